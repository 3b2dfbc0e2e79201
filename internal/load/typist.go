package load

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/script"
	"github.com/stetsync/stet/text"
)

// prose is more than a full-size manuscript of made-up text, from which everything is typed and pasted.
var prose = sync.OnceValue(func() string { return manuscript.Prose(1, 4<<20) })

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
	cursor *text.Cursor
	ahead  string // what is still to be typed at this place
}

func (t *typist) next(doc *text.Doc) script.Step {
	length := doc.Len()
	if t.cursor == nil {
		t.cursor = doc.Cursor(t.rng.IntN(length+1), text.Left)
	}
	if t.ahead == "" || t.jumps > 0 && t.rng.Float64() < t.jumps {
		t.ahead = excerpt(t.rng, 10+t.rng.IntN(150))
		t.cursor.Move(t.rng.IntN(length + 1))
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

// did moves the cursor past what a step typed.
func (t *typist) did(s script.Step) {
	if s.Op == script.Insert {
		t.cursor.Move(s.At + utf8.RuneCountInString(s.Text))
	}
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
