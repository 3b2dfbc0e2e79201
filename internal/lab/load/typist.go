package load

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// prose is more than a full-size manuscript of made-up text, from which everything is typed and pasted.
var prose = sync.OnceValue(func() string { return book.Prose(1, 4<<20) })

// excerpt returns about n bytes of prose.
func excerpt(rng *rand.Rand, n int) string {
	all := prose()
	boundary := func(i int) int {
		for !utf8.RuneStart(all[i]) {
			i++
		}
		return i
	}
	from := boundary(rng.IntN(len(all) - n - 8))
	return all[from:boundary(from+n)]
}

// A typist writes at one place, a keystroke at a time, and now and then moves on, formats, pastes or cuts.
type typist struct {
	rng    *rand.Rand
	size   int     // that the manuscript stays near
	jumps  float64 // the share of its steps before which it moves on
	retype bool    // it does nothing but replace passages, marks and all
	cursor cursor
	ahead  string // what is still to be typed at this place

	selects bool         // as the editor does; see presence.go
	atCaret bool         // its selection is at its cursor
	clicked *script.Step // the next, for which it has just selected; or nil
}

// A cursor is a position that moves with the text around it.
type cursor interface {
	Pos() int
	Move(pos int)
}

// edit takes the typist's next step, or only clicks for it.
func (t *typist) edit(c core) ([]text.Edit, error) {
	switch m := c.(type) {
	case *light.Manuscript:
		t.cursor = m
	case *replica.Manuscript:
		if t.retype {
			return m.Edit(t.retyping(m.Doc()))
		}
		if t.cursor == nil {
			t.cursor = m.Doc().Cursor(t.rng.IntN(m.Doc().Len()+1), text.Left)
		}
	}
	length := lengthOf(c)
	var s script.Step
	if t.clicked != nil {
		s, t.clicked = *t.clicked, nil
	} else if s = t.next(length); t.selects && t.clicks(c, s, length) {
		t.clicked = new(script.Step)
		*t.clicked = s
		return nil, nil
	}
	edits, err := s.EditIn(c, length)
	if len(edits) > 0 && s.Op == script.Insert {
		t.cursor.Move(s.At + utf8.RuneCountInString(s.Text))
	}
	if len(edits) > 0 && t.selects {
		selectAfter(c, s, edits)
	}
	return edits, err
}

func (t *typist) next(length int) script.Step {
	if t.ahead == "" || t.jumps > 0 && t.rng.Float64() < t.jumps {
		t.ahead = excerpt(t.rng, 10+t.rng.IntN(150))
		t.cursor.Move(t.rng.IntN(length + 1))
		t.atCaret = false
	}
	at := t.cursor.Pos()
	switch p := t.rng.IntN(1000); {
	case p < 2:
		return script.Step{Op: script.Insert, At: at, Text: excerpt(t.rng, 20+t.rng.IntN(400))}
	case length < 10:
	case p < 17:
		return markStep(t.rng, length)
	case p < 20 || p < 35 && length > t.size:
		return script.Step{Op: script.Delete, At: t.rng.IntN(length), Len: 5 + t.rng.IntN(150)}
	case p >= 880 && at > 0:
		return script.Step{Op: script.Delete, At: at - 1, Len: 1}
	}
	_, n := utf8.DecodeRuneInString(t.ahead)
	key := t.ahead[:n]
	t.ahead = t.ahead[n:]
	return script.Step{Op: script.Insert, At: at, Text: key}
}

// retyping returns a patch that types a passage again with the same marks, and deletes the old one with all their
// anchors. Two who retype one passage at once double it, so while the text is too long some patches only delete.
func (t *typist) retyping(doc *text.Doc) delta.Delta {
	n := min(1+t.rng.IntN(20), doc.Len())
	at := t.rng.IntN(doc.Len() - n + 1)
	patch := new(delta.Builder).Retain(at, nil)
	if doc.Len() <= t.size || t.rng.IntN(10) > 0 {
		for _, op := range doc.Range(at, n) {
			patch.Push(op)
		}
	}
	return patch.Delete(n).Delta()
}

func markStep(rng *rand.Rand, length int) script.Step {
	s := script.Step{Op: script.Mark, At: rng.IntN(length), Len: 3 + rng.IntN(40), Type: "italic"}
	switch p := rng.IntN(100); {
	case p < 25:
		s.Type = "bold"
	case p < 35:
		s.Type, s.Value = "link", "https://example.org/"+strconv.Itoa(rng.IntN(100_000))
	case p < 45:
		s.Type, s.Value = "comment", "c"+strconv.Itoa(rng.IntN(1_000_000))
	case p < 60:
		s.Op = script.Unmark
	}
	return s
}

// separateMark returns the ith of so many marks, of which none hides or joins another if the text has room for that.
func separateMark(rng *rand.Rand, i, marks, length int) script.Step {
	types := []string{"bold", "italic", "link", "comment"}
	slots := (marks + len(types) - 1) / len(types)
	slot, room := i/len(types), max(1, length/slots-1)
	s := script.Step{Op: script.Mark, Len: 1 + rng.IntN(room), Type: types[i%len(types)]}
	s.At = slot*length/slots + rng.IntN(room-s.Len+1)
	switch s.Type {
	case "link":
		s.Value = "https://example.org/" + strconv.Itoa(rng.IntN(100_000))
	case "comment":
		s.Value = "m" + strconv.Itoa(slot)
	}
	return s
}
