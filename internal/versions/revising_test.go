package versions

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// A revisedBook is one in which a word is now and then replaced everywhere.
type revisedBook struct {
	*draftedLog
	random *rand.Rand
	stored manuscriptlog.StoredLog // as of the last cut
}

func newRevisedBook(marks int) *revisedBook {
	b := &revisedBook{draftedLog: newDraftedLog("ann"), random: rand.New(rand.NewPCG(1, 1))}
	b.made(b.doc.Insert(authorOf(0), 0, book.Prose(1, 840_000)))
	room := b.doc.Len() / (marks / 4)
	for i := range marks {
		mark := []delta.Attribute{
			{Type: "bold", Value: "true"}, {Type: "italic", Value: "true"},
			{Type: "link", Value: fmt.Sprintf(`"https://example.org/%d"`, i)}, {Type: "comment", Name: fmt.Sprint(i), Value: "true"},
		}[i%4]
		n := 1 + b.random.IntN(min(room-1, 40))
		b.made(b.doc.Mark(authorOf(0), i/4*room+b.random.IntN(room-n), n, mark))
		b.send(0)
	}
	b.cut()
	return b
}

// cut returns the stored log that the cut is given.
func (b *revisedBook) cut() manuscriptlog.StoredLog {
	b.entries.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Cut})
	before, index := b.stored.With(b.entries), b.entries.Last
	after, _, _, err := before.Compact(index)
	b.stored, b.entries = must(after, err), manuscriptlog.Segment{After: index, Last: index}
	b.doc = must(after.At(index)).Doc
	return before
}

// revise replaces 800 words three times, with some typing in between.
func (b *revisedBook) revise() manuscriptlog.StoredLog {
	author := authorOf(0)
	author.Hides = true
	for round := range 3 {
		var patch delta.Builder
		for range 800 {
			patch.Retain(b.random.IntN(b.doc.Len()/450), nil).Insert(fmt.Sprint("colour", round), nil).Delete(7)
		}
		b.made(b.doc.Edit(author, patch.Delta()))
		b.send(0)
		for at := range 20 {
			b.made(b.doc.Insert(author, at, "k"))
			b.send(0)
		}
	}
	return b.cut()
}

// This is what versions add to a cut, in a book that has some already.
func BenchmarkThreeVersionsOfARevisedBook(b *testing.B) {
	for _, marks := range []int{7000, 250_000} {
		b.Run(fmt.Sprint(marks, " marks"), func(b *testing.B) {
			revised := newRevisedBook(marks)
			first, second := revised.revise(), revised.revise()
			var firstTook time.Duration
			for b.Loop() {
				b.StopTimer()
				log, started := Of(new(store.Memory), "novel"), time.Now()
				must(0, log.KeepAllMoments(noTimeout, time.Minute, first, started, time.Hour))
				firstTook += time.Since(started)
				b.StartTimer()
				must(0, log.KeepAllMoments(noTimeout, time.Minute, second, started, time.Hour))
				if n := must(log.Summary(b.Context())).Count; n != 6 {
					b.Fatalf("%d versions", n)
				}
			}
			b.ReportMetric(float64(firstTook.Milliseconds())/float64(b.N), "ms/first")
		})
	}
}
