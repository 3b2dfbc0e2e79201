package text_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/text"
)

func TestRandomMovesReadAsTheReplayDoes(t *testing.T) {
	t.Parallel()
	tryHistories(t, *histories, false, true)
}

func TestRandomMovesWithUnfinishedCuts(t *testing.T) {
	t.Parallel()
	tryHistories(t, *histories/2, true, true)
}

// Each rule is needed, and the random histories get far enough to show it. Without some, an honest edit is invalid.
func TestEveryFlawOfHidingIsCaught(t *testing.T) {
	slow.Test(t)
	for _, f := range flaw.OfHiding {
		t.Run(string(f), func(t *testing.T) {
			defer flaw.Plant(t, f)()
			for seed := range 1000 {
				if err := play(50*(seed/49)+seed%49, false, true); errors.Is(err, errMisread) || errors.Is(err, text.ErrInvalid) {
					t.Logf("caught after %d histories", seed+1)
					return
				}
			}
			t.Error("nothing was misread or refused")
		})
	}
}

// moveOrHide has a laptop move, hide, keep, undo or paste, and checks what that does to its own text.
func (h *randomHistory) moveOrHide(l *laptop, hostile bool) {
	if hostile && h.IntN(4) == 0 {
		h.forge()
	}
	l.author.Generation = uint32(len(l.edits) / 8 * int(l.author.Replica%3))
	size := l.Len()
	if size == 0 {
		return
	}
	at := h.IntN(size)
	n := 1 + h.IntN(min(size-at, []int{2, 6, 60}[h.IntN(3)]))
	switch k := h.IntN(12); {
	case k < 3:
		l.move(at, n, h.IntN(size+1), k > 0)
	case k < 5:
		l.hide(at, n, text.Claim{Verdict: h.IntN(3) == 0})
	case k == 5:
		l.wrote(l.Keep(l.author, at, n, text.Claim{Verdict: true}))
	case k < 9 && len(l.hidden) > 0:
		i := max(0, len(l.hidden)-1-h.IntN(4))
		if k == 6 {
			l.wrote(l.Paste(l.author, l.hidden[i], l.author.Replica, h.IntN(size+1)))
		} else {
			l.wrote(l.Unhide(l.author, l.hidden[i], l.author.Replica, text.Claim{}))
		}
		l.hidden = slices.Delete(l.hidden, i, i+1)
	case k == 9:
		l.author.Hides = true
		h.patch(l, at)
		l.author.Hides = false
	}
}

// move moves a passage, and checks that the text and a cursor within the passage do as an array would.
func (l *laptop) move(at, n, to int, keep bool) {
	before := l.Delta()
	passage, lands := before.Slice(at, at+n), at
	if to < at {
		lands = to
	} else if to > at+n {
		lands = to - n
	}
	var out, in delta.Builder
	in.Retain(lands, nil)
	for _, op := range passage {
		in.Insert(op.Insert, op.Attributes)
	}
	want := delta.Compose(delta.Compose(before, out.Retain(at, nil).Delete(n).Delta()), in.Delta())

	cursor := l.Cursor(at+1, text.Left)
	defer cursor.Close()
	if keep {
		l.wrote(l.Move(l.author, at, n, to))
	} else {
		l.wrote(l.Shift(l.author, at, n, to))
	}
	require(l.Delta().Equal(want), "moving %d+%d to %d in %v gave %v", at, n, to, before, l.Delta())
	require(cursor.Pos() == lands+1, "a cursor in the moved passage is at %d, not %d", cursor.Pos(), lands+1)
}

func (l *laptop) hide(at, n int, claim text.Claim) text.Passage {
	passage, before := l.Passage(at, n), []rune(l.Text())
	l.wrote(l.Hide(l.author, at, n, claim))
	require(l.Text() == string(slices.Delete(slices.Clone(before), at, at+n)), "hiding %d+%d in %q gave %q", at, n, string(before), l.Text())
	l.hidden = append(l.hidden, passage)
	return passage
}

// forge logs a Move, a Hide or a Keep that names records at random, under any cut that is held.
func (h *randomHistory) forge() {
	held := h.laptops[h.IntN(len(h.laptops))].held
	h.attacks += 4
	e := text.Edit{Stamp: text.Stamp{Cut: held[h.IntN(len(held))], Era: uint32(1 + h.IntN(30)), Tick: uint32(h.attacks), Replica: 500 + uint64(h.IntN(12))}}
	recent := func() text.Edit {
		if len(h.log) == 0 {
			return text.Edit{}
		}
		return h.log[max(0, len(h.log)-1-h.IntN(40))].edit
	}
	name := func() text.Name {
		switch other := recent(); {
		case h.IntN(3) > 0:
			return text.Name{Number: uint32(h.IntN(min(h.length, 50) + 4))}
		case other.Kind == text.Keep:
			return text.Name{Stamp: other.Stamp, Number: uint32(1 + h.IntN(3))}
		default:
			return text.Name{Stamp: other.Stamp}
		}
	}
	e.Claim = text.Claim{Size: uint32(h.IntN(8)), Verdict: h.IntN(3) == 0}
	switch e.Kind = []text.Kind{text.Move, text.Hide, text.Keep, text.Keep, text.Delete}[h.IntN(5)]; e.Kind {
	case text.Move:
		e.At, e.Claim.Verdict, e.Stamp.Replica = name(), false, 1000+h.attacks+1
		for range 1 + h.IntN(4) {
			r := text.Range{At: name(), End: name()}
			if h.IntN(3) == 0 {
				r.From = name()
			}
			if h.IntN(5) == 0 {
				r.End = r.At
			}
			e.Ranges = append(e.Ranges, r)
		}
	case text.Hide:
		e.Generation = uint32(h.IntN(5))
		for range h.IntN(4) {
			e.Seen = append(e.Seen, recent().Stamp)
		}
	case text.Keep:
		e.Undoes = []uint64{0, 1, 2, 500}[h.IntN(4)]
	}
	for i := 0; e.Kind != text.Move && (i == 0 || h.IntN(3) == 0); i++ {
		span := text.Span{From: name(), Len: uint32(1 + h.IntN(3))}
		if e.Spans = append(e.Spans, span); e.Kind == text.Keep {
			e.Text += strings.Repeat([]string{"F", "Ж", "🙃"}[h.IntN(3)], int(span.Len))
		}
	}
	if e.Check() == nil {
		_ = h.append("attacker", e)
	}
}

// closeHidden cuts until nothing should remain of any Hide or Keep.
func (h *randomHistory) closeHidden() {
	for range 2 {
		h.settle()
	}
	report, err := text.Inspect(h.doc.Snapshot())
	must(err)
	require(h.policy == text.Off || !slices.ContainsFunc(report.Columns, func(c text.ColumnReport) bool { return c.Name == "hide size" }), "a Hide survives")
}

// checkRestriction checks that what a cut keeps for some pins does not depend on which others were kept before.
func (h *randomHistory) checkRestriction() {
	kept := slices.DeleteFunc(h.doc.Pins(), func(uint32) bool { return h.IntN(2) == 0 })
	early, late := h.doc.Clone(), h.doc.Clone()
	for _, step := range []struct {
		doc  *text.Doc
		keep []uint32
	}{{early, kept}, {early, kept}, {late, late.Pins()}, {late, kept}} {
		_, err := step.doc.Compact(step.keep)
		must(err)
	}
	require(bytes.Equal(early.Snapshot(), late.Snapshot()), "releasing all but %v a cut sooner leaves another state", kept)
}

// A forged Keep has given a character other content. While a cut that erases it is unfinished, an unsent Keep must show its own.
func TestAnUnsentKeepBringsItsWordsThroughAnUnfinishedCut(t *testing.T) {
	t.Parallel()
	if err := play(401112, true, true); err != nil {
		t.Error(err)
	}
}
