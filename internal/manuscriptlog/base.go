package manuscriptlog

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A Base is a state of a lost log whose effect this log has: the backup's, one that was adopted, or one that was merged by
// paragraphs. A state that comes back too late to be adopted is compared with it, to tell what the lost log had changed.
type Base struct {
	Ledger *Ledger
	Text   func() (delta.Delta, error)
	Note   string // for the laptop whose state this was, if it was merged: what could not be made
	Since  Place  // from where on this log has its effect, or later
}

// InEffect returns those of some stored bases, oldest first, whose effect a log has. They are stored apart from it, so a
// backup or an old disk can pair them with a log that ends too soon.
func InEffect(bases []Base, l *Ledger) []Base { return inEffect(bases, l.Descends) }

func inEffect(bases []Base, descends func(Place) bool) (kept []Base) {
	for _, base := range slices.Backward(bases) {
		brings := func(later Base) bool { return later.Ledger.Descends(base.Since) }
		if descends(base.Since) || slices.ContainsFunc(kept, brings) {
			kept = append(kept, base)
		}
	}
	slices.Reverse(kept)
	return kept
}

// Bases returns those that a stored log's own entries give.
func (a StoredLog) Bases() (bases []Base, err error) {
	err = a.Each(a.Base, a.Last(), func(e *Entry) (err error) {
		var base Base
		switch index, snapshot := e.Number, e.Snapshot; {
		case e.Kind == Restore && index >= a.Base:
			base, err = a.BaseAt(index)
		case e.Kind == Adopt:
			base.Ledger, _, err = SplitSnapshot(snapshot)
			base.Text = func() (delta.Delta, error) { return readState(ThawSnapshot(snapshot)) }
		default:
			return nil
		}
		bases = append(bases, base)
		return err
	})
	return bases, err
}

// Origins compares each character of a state that includes the base with it.
func (b Base) Origins(l *Ledger, doc *text.Doc) []text.Origin {
	lastBefore := map[uint64]text.Stamp{} // for each replica that may have written since: its last stamp in the base, if any
	for _, m := range l.Members {
		was := b.Ledger.Member(m.ID)
		for _, w := range m.writers {
			if w.first > was.Count {
				lastBefore[w.replica] = text.Stamp{}
			} else if w.replica == was.Last.Replica {
				lastBefore[w.replica] = was.Last
			}
		}
	}
	stopped, lastInBase := map[uint64]bool{}, map[uint64]text.Stamp{} // of the replicas that the base remembers
	for _, m := range b.Ledger.Members {
		lastInBase[m.Last.Replica] = m.Last
		for _, w := range m.writers {
			stopped[w.replica] = w.replica != m.LastWriter()
		}
	}
	follows := func(s, last text.Stamp) bool { return s.Cut > last.Cut || s.Cut == last.Cut && s.Tick > last.Tick }
	return doc.Origins(text.Point{
		Cut: b.Ledger.Newest().Cut,
		IsLater: func(s text.Stamp) bool {
			last, known := lastBefore[s.Replica]
			return known && follows(s, last)
		},
		IsEarlier: func(s text.Stamp) bool {
			last, known := lastInBase[s.Replica]
			return stopped[s.Replica] || known && !follows(s, last)
		},
	})
}

// BaseAt returns the state at an index from Base to Last, as a base.
func (a StoredLog) BaseAt(index uint64) (Base, error) {
	ledger, err := a.LedgerAt(index)
	return Base{Ledger: ledger, Text: func() (delta.Delta, error) { return readState(a.At(index)) }}, err
}

func readState(s State, err error) (delta.Delta, error) {
	if err != nil {
		return nil, err
	}
	return ReadWhole(s.Doc)
}

// ErrTooManyMarks means that a text would take gigabytes to read.
var ErrTooManyMarks = errors.New("too many marks overlap")

// maxSpelledOut bounds the bytes of a reading's marks, each counted on every piece of text that it covers.
const maxSpelledOut = 512 << 20

// ReadWhole returns a text with all of its marks, or ErrTooManyMarks.
func ReadWhole(doc *text.Doc) (delta.Delta, error) {
	exact := doc.Exact()
	reading, size := exact.Delta(), int64(0)
	for _, op := range reading {
		for _, a := range op.Attributes {
			size += int64(len(a.Type) + len(a.Name) + len(a.Value))
		}
	}
	if exact.GaveUp() || size > maxSpelledOut {
		return nil, ErrTooManyMarks
	}
	return reading, nil
}
