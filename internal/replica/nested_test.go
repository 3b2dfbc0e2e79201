package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// overlaps are ways for the ith of n comments to lie on 2n characters.
var overlaps = []struct {
	name  string
	place func(i, n int) (first, last int)
}{
	{"inwards", func(i, n int) (int, int) { return i, 2*n - 1 - i }},
	{"outwards", func(i, n int) (int, int) { return n - 1 - i, n + i }},
	{"sliding", func(i, n int) (int, int) { return i, n + i }},
}

// commentsLog returns a log of n such comments, and perhaps a cut.
func commentsLog(n int, place func(i, n int) (first, last int), cut bool) manuscriptlog.StoredLog {
	stamp := func(tick int) text.Stamp { return text.Stamp{Era: 1, Tick: uint32(1 + tick), Replica: 1} }
	var edits []text.Edit
	for at := 0; at < 2*n; at += text.MaxText {
		e := text.Edit{Stamp: stamp(at), Text: strings.Repeat("x", min(text.MaxText, 2*n-at))}
		if at > 0 {
			e.At.Stamp = stamp(at - 1)
		}
		edits = append(edits, e)
	}
	for i := range n {
		first, last := place(i, n)
		edits = append(edits, text.Edit{Stamp: stamp(2*n + i), Kind: text.Mark, Through: true, Value: "true",
			At: text.Name{Stamp: stamp(first)}, End: text.Name{Stamp: stamp(last)}, Key: text.Key{Type: "comment", Name: fmt.Sprint(i)}})
	}
	entries := []manuscriptlog.Entry{{Kind: manuscriptlog.Grant, ID: 1}}
	for some := range slices.Chunk(edits, 1000) {
		entries = append(entries, manuscriptlog.Entry{Kind: manuscriptlog.Edits, Replica: 1, Edits: some})
	}
	if cut {
		entries = append(entries, manuscriptlog.Entry{Kind: manuscriptlog.Cut})
	}
	var log wire.Writer
	for _, e := range entries {
		e.Write(&log)
	}
	return manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{{Last: uint64(len(entries)), Data: log}}}
}

// cutComments returns the work of a server's cut after such a log, which returns the size of the snapshot.
func cutComments(t testing.TB, n int, place func(i, n int) (first, last int)) func() int {
	a := commentsLog(n, place, true)
	return func() int {
		next, _, stats, err := a.Compact(a.Last())
		if err != nil || stats.MarkRuns != n {
			t.Fatalf("%d of %d comments were kept: %v", stats.MarkRuns, n, err)
		}
		return len(next.Snapshot)
	}
}

func TestCommentsThatAllOverlapAreCutInProportion(t *testing.T) {
	for _, o := range overlaps {
		n := 4000
		if o.name == "outwards" && !testing.Short() {
			n = 47_000 // the marks in force, summed over the characters, pass 31 bits
		}
		var before, after runtime.MemStats
		cut := cutComments(t, n, o.place)
		runtime.ReadMemStats(&before)
		size := cut()
		runtime.ReadMemStats(&after)
		if memory := after.TotalAlloc - before.TotalAlloc; size > 10*n || memory > 40_000*uint64(n) {
			t.Errorf("%s: the snapshot has %d bytes, and %d were allocated", o.name, size, memory)
		}
	}
}

// A server catches up like this for an export, and before a manuscript's first cut it does so by the log.
func TestCommentsThatAllOverlapAreCaughtUpWithInProportion(t *testing.T) {
	const n = 3000
	a := commentsLog(n, overlaps[1].place, false)
	l, _ := Open(nil, Options{Random: rand.Uint64, ReadOnly: true})
	end, _ := a.LedgerAt(a.Last())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := l.catchUp(protocol.Answer{ByLog: true, Ledger: protocol.SumOf(end.Hash()), StoredLog: a})
	runtime.ReadMemStats(&after)
	if got := len(l.Doc().Range(n, 1)[0].Attributes); err != nil || got != n {
		t.Fatalf("it shows %d of %d comments: %v", got, n, err)
	}
	if memory := after.TotalAlloc - before.TotalAlloc; memory > 10_000*n {
		t.Errorf("%d bytes were allocated", memory)
	}
}

func TestALaptopThatMayNotFallBackKeepsItsEditsAndSaysSo(t *testing.T) {
	s := newScene(t)
	s.bob.options.NoFallback = true
	s.service.Retire(s.bob.ID())
	before, shown := s.bob.Status().Unsaved, s.bob.Doc().Delta()
	s.ok(s.sync(s.bob))
	if got := s.bob.Status(); got.Refusal == nil || got.Following || got.Unsaved != before || !shown.Equal(s.bob.Doc().Delta()) {
		t.Errorf("bob has %+v", got)
	}
}

func BenchmarkCutComments(b *testing.B) {
	for _, o := range overlaps {
		for _, n := range []int{2000, 4000, 8000, 64000} {
			b.Run(fmt.Sprint(o.name, "/", n), func(b *testing.B) {
				cut := cutComments(b, n, o.place)
				for b.ReportAllocs(); b.Loop(); {
					b.ReportMetric(float64(cut()), "snapshot-bytes")
				}
			})
		}
	}
}
