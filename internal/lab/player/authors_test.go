package player

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/authors"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A witness knows who has inserted each letter, since all letters differ. Its clock has an hour for each entry, so a label names one.
type witness struct {
	t      *testing.T
	ledger *manuscriptlog.Ledger
	dates  manuscriptlog.Dates
	typed  map[rune][]authors.Label
	stored []byte

	checked, broughtBack, onShelves int
}

func (w *witness) beforeCompacting(a manuscriptlog.StoredLog, checkpoint uint64) {
	check(a.Each(w.ledger.Index, a.Last(), func(e *manuscriptlog.Entry) error {
		err := w.ledger.Apply(e)
		w.dates = append(w.dates, manuscriptlog.Date{Index: w.ledger.Index, Time: 3600 * w.ledger.Index})
		for _, edit := range e.Edits {
			for _, letter := range edit.Text {
				if edit.Kind == text.Insert {
					w.typed[letter] = append(w.typed[letter], authors.Label{Subject: w.ledger.Members[e.Member].Subject(), Via: authors.Typing, Hour: uint32(w.ledger.Index)})
				}
			}
		}
		return err
	}))
	record := must(authors.Decode(w.stored))
	doc, runs, err := record.Read(a, w.dates)
	check(err)
	letters, at := []rune(doc.Text()), 0
	for _, run := range runs {
		if run.At != at {
			w.t.Fatalf("a run is at %d, not %d", run.At, at)
		}
		for _, letter := range letters[at : at+run.Len] {
			if w.checked++; run.Via == authors.Undo {
				w.broughtBack++
			} else if !slices.Contains(w.typed[letter], run.Label) {
				w.t.Fatalf("at entry %d, %q has %+v, and was inserted by %+v", checkpoint, letter, run.Label, w.typed[letter])
			}
		}
		at += run.Len
	}
	if at != len(letters) {
		w.t.Fatalf("the runs cover %d of %d letters", at, len(letters))
	}
	if a.HoldsShelf() {
		w.onShelves++
	}
	w.stored = must(must(record.Fold(a, w.dates, checkpoint)).Encode())
}

// The histories have moves, undos, restarts, and a laptop that stays away for many cuts. Every other one is on a shelf.
func TestEachLetterHasTheLabelOfItsInsertion(t *testing.T) {
	t.Parallel()
	var checked, broughtBack, onShelves int
	for seed := range uint64(40) {
		random, p := rand.New(rand.NewPCG(seed, 7)), New(text.Pinned, io.Discard, nil)
		w := &witness{t: t, ledger: manuscriptlog.NewLedger(), typed: map[rune][]authors.Label{}}
		m := must(p.manuscript(script.DefaultDoc))
		if m.service.BeforeCompacting = w.beforeCompacting; seed%2 == 1 {
			m.service.Host.Shelves.From = 1
		}
		letter := '一'
		for i := range 300 {
			s := script.Step{Doc: script.DefaultDoc, By: string(rune('a' + random.IntN(4))), At: random.IntN(60), Len: 1 + random.IntN(12), To: random.IntN(60)}
			switch n := random.IntN(100); {
			case n < 30:
				s.Op, s.Text = script.Insert, "\n"[random.IntN(2):]
				for range s.Len {
					letter++
					s.Text += string(letter)
				}
			case n < 45:
				s.Op = script.Delete
			case n < 55:
				s.Op = script.Move
			case n < 65:
				s.Op = script.Undo
			case n < 66:
				s.Op = script.Restart
			case n < 75:
				s.Op = script.Cut
			case s.By == "d" && i%8 != 0:
				continue
			default:
				s.Op = script.Sync
			}
			if s.Op != script.Cut || len(m.laptops) > 0 {
				check(p.Do(s))
			}
		}
		checked, broughtBack, onShelves = checked+w.checked, broughtBack+w.broughtBack, onShelves+w.onShelves
	}
	t.Logf("%d labels, of which %d were brought back; %d cuts on shelves", checked, broughtBack, onShelves)
	if broughtBack == 0 || onShelves == 0 || broughtBack > checked/50 {
		t.Error("the histories are not as they are meant to be")
	}
}
