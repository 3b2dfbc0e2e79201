package versions

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// A draftedLog is a manuscript's log in which some writers take turns.
type draftedLog struct {
	doc     *text.Doc
	entries manuscriptlog.Segment
	unsent  []text.Edit
}

func newDraftedLog(writers ...string) *draftedLog {
	l := &draftedLog{doc: text.New()}
	for i, name := range writers {
		l.entries.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: uint64(100 + i), Name: name})
	}
	return l
}

func authorOf(writer int) text.Author { return text.Author{Replica: uint64(writer + 1)} }

func (l *draftedLog) made(edits []text.Edit, err error) {
	for _, e := range must(edits, err) {
		must(0, l.doc.Apply(e))
		l.unsent = append(l.unsent, e)
	}
}

// send logs the edits that have been made as one entry.
func (l *draftedLog) send(writer int) {
	if len(l.unsent) > 0 {
		l.entries.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Edits, Member: writer, Replica: authorOf(writer).Replica, Edits: l.unsent})
	}
	l.unsent = nil
}

// draft writes some words and deletes them again. It returns the digest from in between.
func (l *draftedLog) draft(writer int, words string) (digest string) {
	l.made(l.doc.Insert(authorOf(writer), 0, words))
	l.send(writer)
	digest = l.doc.Delta().Digest()
	l.made(l.doc.Delete(authorOf(writer), 0, len(words)))
	l.send(writer)
	return digest
}

func (l *draftedLog) archive() manuscriptlog.StoredLog {
	return manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{l.entries}}
}

func pageNumbered(n int) string { return fmt.Sprint(n, strings.Repeat(" page", 500)) }

func noTimeout() (context.Context, context.CancelFunc) { return context.Background(), func() {} }

// There are enough long marks for a batch to defer some, and the points are within entries as well as between them.
func TestOneReplayReadsAtEachPointAsTheTextDid(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 100 versions")
	}
	for seed := range uint64(5) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newDraftedLog("ann", "ben")
		l.made(l.doc.Insert(authorOf(0), 0, pageNumbered(0)))
		l.send(0)
		var points []point
		var readings []delta.Delta
		for writer, i := 0, 0; i < 600; i++ {
			author, at := authorOf(writer), random.IntN(l.doc.Len()-10)
			mark := delta.Attribute{Type: "comment", Name: fmt.Sprint(random.IntN(50)), Value: []string{"", "true", "true"}[random.IntN(3)]}
			switch random.IntN(5) {
			case 0:
				l.made(l.doc.Insert(author, at, "é word"))
			case 1:
				l.made(l.doc.Delete(author, at, 5))
			default:
				l.made(l.doc.Mark(author, at, 1+random.IntN(l.doc.Len()-at), mark))
			}
			if random.IntN(30) == 0 {
				points, readings = append(points, point{l.entries.Last + 1, len(l.unsent)}), append(readings, l.doc.Delta())
			}
			if random.IntN(20) == 0 || i == 599 {
				l.send(writer)
				writer = random.IntN(2)
			}
		}
		replay, set := replayer{storedLog: l.archive()}, new(Set)
		defer replay.close()
		for i, p := range points {
			must(0, set.addMoment(&replay, moment{id: uint64(i), state: state{point: p}, reason: Deletion}, madeAt(Deletion, 0)))
		}
		stored := Set{versions: set.List()}
		for i, want := range readings {
			if v, _ := stored.Find(want.Digest()); v.ID == 0 || !must(stored.Read(v.ID)).Equal(want) {
				t.Fatalf("seed %d: no version has the text at %v", seed, points[i])
			}
		}
		for _, i := range random.Perm(len(points)) {
			if !must(replay.stateAt(points[i])).Doc.Delta().Equal(readings[i]) {
				t.Fatalf("seed %d: out of order, it misreads the text at %v", seed, points[i])
			}
		}
	}
}

// Each version of this text is much work, as its marks are long. All of them would outlast a timeout, so if they were saved
// together, no listing and no cut would ever get through.
func TestHeavyVersionsAreNotAllLostToOneTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares heavily marked texts")
	}
	l, author := newDraftedLog("ann"), authorOf(0)
	l.made(l.doc.Insert(author, 0, strings.Repeat("words ", 4000)))
	for i := range 300 {
		l.made(l.doc.Mark(author, 0, l.doc.Len(), delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"}))
	}
	const drafts = 8
	for i := range drafts {
		l.made(l.doc.Mark(author, 0, l.doc.Len(), delta.Attribute{Type: "link", Value: fmt.Sprint(i)}))
		l.send(0)
		l.draft(0, pageNumbered(i))
	}
	log := Of(new(store.Memory), "novel")
	must(0, log.KeepMoments(t.Context(), l.archive(), time.Now(), time.Hour))
	var saved []int
	for _, record := range must(log.store.Read(t.Context(), log.log, 0)) {
		if c := must(decodeRecord(record.Data)); c != nil {
			saved = append(saved, c.Count)
		}
	}
	if len(saved) < 2 || saved[len(saved)-1] != drafts {
		t.Errorf("after each write there were %v versions", saved)
	}
}

// Mallory's deletions are more work than the cut affords, and each is larger than Ann's.
func TestACutThatHasSpentItsWorkEndsSoonAndSparesOtherWriters(t *testing.T) {
	l := newDraftedLog("mallory", "ann")
	for i := range 100 {
		l.draft(0, pageNumbered(i)+" and more")
	}
	anns, log := l.draft(1, pageNumbered(0)), Of(new(store.Memory), "novel")
	must(0, keeper{log, l.archive(), time.Now(), time.Hour, maxPerCut, time.Nanosecond, noTimeout}.keep())
	set := must(log.Load(t.Context()))
	read := 0
	for _, v := range set.List() {
		if !strings.HasPrefix(v.Digest, stepDigest) {
			read++
		}
	}
	if _, kept := set.Find(anns); !kept || read != 2*maxMoments+1 { // the steps start from one
		t.Errorf("the whole text was read for %d versions; Ann's is one: %v", read, kept)
	}
}

// The second log has the same items of Ann's at later indexes, as it would after an adoption.
func TestAnErasedVersionOfAFallbackStaysAwayIfThatIsLoggedAgain(t *testing.T) {
	log := Of(new(store.Memory), "novel")
	keep := func(writers ...string) (kept int) {
		l := newDraftedLog(writers...)
		l.made(l.doc.Insert(authorOf(0), 0, "A libel."))
		l.send(0)
		l.entries.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Fallback, Replica: authorOf(0).Replica})
		must(0, log.KeepMoments(t.Context(), l.archive(), time.Now(), time.Hour))
		return must(log.Summary(t.Context())).Count
	}
	if keep("ann") != 1 {
		t.Fatal("the fallback has no version")
	}
	must(0, log.Update(t.Context(), func(s *Set) error { return s.Remove(func(Version) bool { return true }) }))
	if keep("ann", "ben") != 0 {
		t.Error("its version is back")
	}
}
