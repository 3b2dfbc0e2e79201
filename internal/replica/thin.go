package replica

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// At each cut a laptop drops the pins that the log calls cold, so that it weighs the same however many others are away. When one
// of those returns with edits, the laptop cannot place them. It stops before the first, and asks for a snapshot. That either has
// the pin or has the edits already. A laptop whose own pin has gone cold does the same.

// askForColdPins has the next ask be for a snapshot.
func (m *Manuscript) askForColdPins() error {
	m.lacksColdPins = true
	return errMustAsk
}

// LacksColdPins reports whether the laptop has yet to get that snapshot.
func (m *Manuscript) LacksColdPins() bool { return m.lacksColdPins }

// lacks reports whether a ledger keeps a cut that is not among a text's pins.
func lacks(pins []uint32, l *manuscriptlog.Ledger, cut uint32) bool {
	return l.Pin(cut) != nil && !slices.Contains(pins, cut)
}

// previewEntries applies an answer's entries to a copy of the ledger. It fails if the text would lack a pin that they need, or
// would have dropped the laptop's own by their end.
func (m *Manuscript) previewEntries(a manuscriptlog.Archive, l *manuscriptlog.Ledger) error {
	pins := m.state.Doc.Pins()
	err := a.Each(l.Index, a.Last(), func(e *manuscriptlog.Entry) error {
		if !manuscriptlog.HasAll(pins, l.Needs(e)) {
			return m.askForColdPins()
		}
		err := l.Apply(e)
		if l.Checkpoint == l.Index {
			pins = l.Hot(l.Kept())
		}
		return err
	})
	if err == nil && (lacks(pins, l, m.member(l).Held) || lacks(pins, l, m.heldCut)) {
		return m.askForColdPins()
	}
	return err
}
