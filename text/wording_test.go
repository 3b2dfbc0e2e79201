package text_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestRandomErasuresOfWordingReadAsTheReplayDoes(t *testing.T) {
	t.Parallel()
	trySeeds(t, *histories/2, func(seed int) error {
		var shelf *shelving
		if seed%3 == 2 {
			shelf = newShelving(seed)
		}
		return playErasing(shelf, seed)
	})
}

func playErasing(shelf *shelving, seed int) error {
	return playWith(shelf, 50*(seed/49)+seed%49, seed%4 == 0, true, func(h *randomHistory, l *laptop, hostile bool) {
		h.erases = seed%2 == 0 || h.erases != (h.IntN(30) == 0)
		a := delta.Attribute{Type: []string{"atom.alt", "atom.src"}[h.IntN(2)], Value: []string{"", "1", `"a"`, fmt.Sprintf(`"%d"`, len(h.log))}[min(3, h.IntN(6))]}
		switch at := h.IntN(l.Len() + 1); {
		case h.IntN(4) == 0:
			l.insert(at, "\uFFFC")
			l.mark(at, 1, a)
		case h.IntN(3) == 0:
			l.mark(at, min(l.Len()-at, 6), a)
		case hostile && h.IntN(4) == 0:
			h.attacks += 4
			stamp := text.Stamp{Cut: l.held[0], Era: uint32(1 + h.IntN(9)), Tick: 1, Replica: 1000 + h.attacks + 2}
			from := text.Name{Number: uint32(1 + h.IntN(12))}
			_ = h.append("attacker", text.Edit{Stamp: stamp, Kind: text.Mark, At: from, End: from.Plus(uint32(h.IntN(3))),
				Through: h.IntN(3) > 0, Key: text.Key{Type: a.Type}, Value: a.Value})
		}
	})
}

func describedAs(words string) delta.Attribute {
	return delta.Attribute{Type: "atom.alt", Value: delta.Quote(words)}
}

// illustrated starts a text with an image in it, which three laptops have.
func illustrated(shelf *shelving) (w *world, ann, ben, cyd *laptop) {
	w = newWorld(text.Pinned)
	w.erases, w.shelving = true, shelf
	ann, ben, cyd = w.join(), w.join(), w.join()
	ann.insert(0, "\nA \uFFFC here.\nEnd.")
	ann.mark(3, 1, describedAs("secret"))
	w.settle()
	return w, ann, ben, cyd
}

func TestAnOfflineMoveBringsBackWordingThatCutsHaveErased(t *testing.T) {
	for _, shelf := range []*shelving{nil, newShelving(1)} {
		w, ann, ben, _ := illustrated(shelf)
		ben.move(0, 10, 15, true)
		ann.hide(0, 10, text.Claim{})
		for range text.Grace + 3 {
			ann.push(all)
			w.cut()
			ann.pull(all)
			stored := w.doc.Snapshot()
			if shelf != nil {
				stored = shelf.shelf.Bytes()
			}
			if get(text.Mentions(stored, "secret")) {
				t.Fatalf("cut %d has kept the description", w.doc.Cut())
			}
		}
		if w.settle(); !slices.Contains(ann.Range(8, 1)[0].Attributes, describedAs("secret")) {
			t.Errorf("the text reads %v", ann.Delta())
		}
	}
}

func TestAnUndoBringsBackWordingAsCoEditorsHaveLeftIt(t *testing.T) {
	for _, comesLate := range []bool{false, true} {
		w, ann, _, cyd := illustrated(nil)
		cyd.mark(3, 1, describedAs("better"))
		ids, words := ann.IDs(1, 5), ann.Slice(1, 6).Text()
		if ann.hide(1, 5, text.Claim{}); !comesLate {
			cyd.push(all)
		}
		ann.push(all)
		ann.pull(all)
		w.cut()
		ann.pull(all)
		ann.wrote(ann.Unhide(ann.author, ann.PassageOf(ids, words), ann.author.Replica, text.Claim{}))
		if w.settle(); !slices.Contains(ann.Range(3, 1)[0].Attributes, describedAs("better")) {
			t.Errorf("the text reads %v", ann.Delta())
		}
	}
}

func TestWordingThatOneKeepCannotCarryComesBackWhole(t *testing.T) {
	w, ann, _, _ := illustrated(nil)
	for i := range 9 {
		ann.mark(3, 1, delta.Attribute{Type: fmt.Sprint("atom.part", i), Value: delta.Quote(strings.Repeat("x", text.MaxValue-2))})
	}
	want, passage := ann.Delta(), ann.hide(1, 5, text.Claim{})
	ann.push(all)
	w.cut()
	ann.pull(all)
	ann.wrote(ann.Unhide(ann.author, passage, ann.author.Replica, text.Claim{}))
	if w.settle(); !w.doc.Delta().Equal(want) {
		t.Errorf("the image has %d attributes", len(w.doc.Range(3, 1)[0].Attributes))
	}
}
