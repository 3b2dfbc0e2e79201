package player

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// These tests measure what it costs that hidden text closes after a while, whoever is still away.

// exactFor returns how long a deletion can be undone exactly, in a manuscript that is cut at a steady pace and has other
// deletions all along. The deletion comes some seconds after a cut.
func exactFor(t *testing.T, every, after uint64, cutsBefore int) time.Duration {
	w := newWorld(text.Pinned)
	w.service.Now = day
	cut := func(wait uint64) {
		w.service.Now += wait
		_ = w.take(parseSteps("ben: insert 0 ..; ben: hide 0 2; ben: live; cut early; ann: live; ben: live")...)
	}
	_ = w.take(parseSteps("ann: insert 0 word; ann: live; ben: live")...)
	for range cutsBefore {
		cut(every)
	}
	_ = w.take(parseSteps("ann: hide word; ann: live")...)
	w.service.Now += after
	start := w.service.Now
	for cut(every - after); w.err == nil && w.devices["ann"].tokens[0].Text != ""; {
		cut(every)
	}
	if w.err != nil {
		t.Fatal(w.err)
	}
	return time.Duration(w.service.Now-start) * time.Second
}

func TestAnUndoIsExactForTenMinutesHoweverOftenCutsCome(t *testing.T) {
	t.Parallel()
	for _, every := range []uint64{10, 60, 150, 600} {
		var lasts []time.Duration
		for i := range uint64(8) {
			lasts = append(lasts, exactFor(t, every, every*i/8, int(1+3*i)))
		}
		if t.Logf("with a cut every %d s: %v to %v", every, slices.Min(lasts), slices.Max(lasts)); slices.Min(lasts) < 10*time.Minute {
			t.Fail()
		}
	}
}

func TestALateUndoBringsBackTheSameCharacters(t *testing.T) {
	knownbug.Open(t, "XE1", `all read "The fee is 100. 250"`)
	playScenario(t, "The fee is 100. ", `cuts 1 ann ben; ben: replace "100" 250; ann: erase "The fee is 100. "; cuts 4 ann; ann: undo`, 0, "The fee is 250. ")
}

// strays has Ben keep a word offline, while Ann drops it, takes some cuts and rearranges. The word has strayed if it then has
// neither of its old neighbours. The text has 40 words of one letter, and up to seven moves.
func strays(seed, cuts int) (bool, error) {
	const length = 40
	r, w := rand.New(rand.NewPCG(uint64(seed), 9)), newWorld(text.Pinned)
	rearrange := func(moves int) {
		for range moves {
			_ = w.take(do("ann", "move", r.IntN(length), 1+r.IntN(10), r.IntN(length+1)))
		}
	}
	for i := range rune(length) {
		_ = w.take(do("ann", "insert", i, string('Ā'+i)))
	}
	rearrange(r.IntN(4))
	_ = w.take(syncsAndCuts(1, []string{"ann", "ben"})...)
	at, was := 1+r.IntN(length-2), []rune(w.devices["ben"].Doc().Text())
	_ = w.take(do("ben", "keep", at, 1), do("ann", "drop", at, 1))
	_ = w.take(syncsAndCuts(cuts, []string{"ann"})...)
	rearrange(1 + r.IntN(4))
	err := w.take(do("", "settle"))
	now := w.devices["ben"].Doc().Text()
	if !strings.ContainsRune(now, was[at]) {
		err = cmp.Or(err, fmt.Errorf("the word is gone from %q", now))
	}
	return hasStrayed(was, at, now), err
}

func hasStrayed(was []rune, at int, now string) bool {
	return !strings.Contains(now, string(was[at-1:at+1])) && !strings.Contains(now, string(was[at:at+2]))
}

// A move cannot name closed text, which therefore goes with its stored neighbour.
func TestRevivedWordsSeldomStray(t *testing.T) {
	t.Parallel()
	percentThatStray(t, text.Grace) // none may be lost
	if percentThatStray(t, text.Grace+1) > 10 {
		t.Error("too many stray")
	}
}

func percentThatStray(t *testing.T, cuts int) float64 {
	n := cmp.Or(*histories, 200)
	var count atomic.Int64
	inParallel(t, n, func(seed int) {
		if strayed, err := strays(seed, cuts); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		} else if strayed {
			count.Add(1)
		}
	})
	t.Logf("after %d cuts, %d of %d stray", cuts, count.Load(), n)
	return float64(100*count.Load()) / float64(n)
}

func TestAWordThatIsKeptAfterTheGraceFollowsMoves(t *testing.T) {
	knownbug.Open(t, "KN102", "some stray")
	if percentThatStray(t, text.Grace+1) > 0 {
		t.Error("some stray")
	}
}

func TestLateTypingKeepsAPassageThatHasClosed(t *testing.T) {
	for _, ends := range [][2]string{{"!", "¶New"}, {"¶New", "!"}} { // the mend of a tie is under the newest cut
		inEveryOrder(t, "¶One. It rains. End", func(ann, ben *hand) {
			ben.on("It ", "type", "sure ")
			ben.on("End", "enter", ends[0])
			ann.on("End", "enter", ends[1])
			ann.on("It rains. ", "mark", "deletion#ann")
			ann.patch(6, 10, nil, view.Manner{Verdict: true})
			for range text.Grace + 3 {
				ann.sync()
				orPanic(ann.m.service.Cut())
			}
		}, reads("¶One. {deletion#ann:It sure rains. }End!¶New"))
	}
}
