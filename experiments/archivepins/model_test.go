package archivepins

import (
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/slow"
)

type findings struct {
	worlds               int
	failure              string // a shortest way to one
	marks, cuts, settles int    // the most live marks, cuts that are kept for them, and cuts that settling takes
	steps                map[string]bool
}

// explore visits every world that can be reached, nearest first.
func explore(r rules) (f findings) {
	type visit struct {
		world
		from int32
		what string
	}
	f.steps = map[string]bool{}
	queue, seen := []visit{{newWorld(), -1, ""}}, map[world]bool{newWorld(): true}
	for i := 0; i < len(queue); i++ {
		w := queue[i].world
		f.worlds++
		why, settles := w.broken(), w.settle(r)
		if settles < 0 {
			why = "it is cut for ever"
		}
		if why != "" {
			story := []string{why}
			for v := queue[i]; v.from >= 0; v = queue[v.from] {
				story = append(story, v.what)
			}
			slices.Reverse(story)
			f.failure = strings.Join(story, "; ")
			return f
		}
		alone := w
		alone.ledger.pin = none
		f.marks = max(f.marks, bits.OnesCount16(uint16(w.live)))
		f.cuts = max(f.cuts, bits.OnesCount16(uint16(alone.needed(r))))
		f.settles = max(f.settles, settles)
		w.next(r, func(what string, after world) {
			f.steps[what] = true
			if after = after.canonical(); !seen[after] {
				seen[after] = true
				queue = append(queue, visit{after, int32(i), what})
			}
		})
	}
	return f
}

// canonical forgets what can no longer matter, so that there are fewer worlds.
func (w world) canonical() world {
	for _, l := range []*ledger{&w.archive.bytes, &w.sealed.bytes, &w.inFlight[0].bytes, &w.shippers[0].bytes, &w.shippers[1].bytes} {
		// A restore uses only the newest cut. Its mark is new, and so has no row.
		if *l != (ledger{}) {
			newest := l.newest
			*l = newWorld().ledger
			l.newest, l.kept = newest, set(0).with(newest)
		}
	}
	for mark := range w.ledger.rows {
		// A deposed shipper may still look at the row of its released mark.
		if !w.live.has(int8(mark)) && w.shippers[1].mark != int8(mark) {
			w.ledger.rows[mark] = none
		}
	}
	w.lost = ledger{newest: w.lost.newest, kept: w.lost.kept, edited: w.lost.edited}
	return w
}

func TestEveryRestoreIsExactAndTheArchiveKeepsAtMostTwoCuts(t *testing.T) {
	slow.Test(t)
	f := explore(rules{})
	t.Logf("%d worlds; at most %d marks, %d cuts kept for them, and %d more to settle", f.worlds, f.marks, f.cuts, f.settles)
	if f.failure != "" || f.marks > 2 || f.cuts > 2 || f.settles > 2 {
		t.Errorf("%+v", f)
	}
	for _, rare := range []string{"pin again", "a manifest arrives late", "send the sealed manifest again", "the furthest state is adopted"} {
		if !f.steps[rare] {
			t.Errorf("never: %s", rare)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, off := range []rule{markFirst, cutSeesMarks, repin, checkBytes, releaseOnReply, highestWins, adoptSeesMarks, leaversRow, fenced} {
		failure := explore(rules{off}).failure
		t.Logf("unless %s: %s", off, failure)
		if failure == "" {
			t.Errorf("nothing goes wrong unless %s", off)
		}
	}
}

func TestWithoutSealingAnOutageKeepsEveryCut(t *testing.T) {
	w, r := newWorld(), rules{sealFirst}
	w.ledger.pin = none
	for range maxCuts {
		w.mark(r) // and its pass fails
		w.cut(r)
	}
	if all := set(1)<<(maxCuts+1) - 1; w.ledger.kept != all {
		t.Errorf("it keeps %b", w.ledger.kept)
	}
}
