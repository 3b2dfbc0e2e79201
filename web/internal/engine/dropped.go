package engine

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// droppedAges tells web/src/suggestions/sweep.ts which laptops can disagree with a verdict.
type droppedAges struct {
	Pins   [][2]uint32       `json:"pins"`   // the oldest and the newest cut that a laptop holds, for each such pair
	Oldest map[string]uint32 `json:"oldest"` // by name in the mark "dropped": the oldest cut whose holders can have seen its text

	cutID uint32 // of the cut under which Oldest was worked out
}

// droppedAges is asked for every second, so it passes over the text only once for each cut. A sweep waits for every
// laptop if it finds no age, and could not get further before the next cut anyway.
func (m *manuscript) droppedAges() droppedAges {
	ledger := m.laptop.Ledger()
	if id := ledger.Newest().ID; m.dropped.Oldest == nil || m.dropped.cutID != id {
		m.dropped = droppedAges{Oldest: oldestDropped(m.laptop.Doc()), cutID: id}
	}
	m.dropped.Pins = pinsOf(ledger)
	return m.dropped
}

func pinsOf(l *manuscriptlog.Ledger) [][2]uint32 {
	pins := [][2]uint32{}
	for i := range l.Members {
		m := &l.Members[i]
		pair := [2]uint32{min(m.Held, m.Granted), m.Granted}
		if m.Granted == manuscriptlog.NoCut {
			pair[1] = m.Held
		}
		if !m.Gone() && !slices.Contains(pins, pair) {
			pins = append(pins, pair)
		}
	}
	return pins
}

func oldestDropped(doc *text.Doc) map[string]uint32 {
	ages, oldest := doc.Ages(), map[string]uint32{}
	for _, mark := range doc.Marks() {
		if mark.Type != "dropped" {
			continue
		}
		cut := ages.Oldest(mark.At, mark.Len)
		if other, known := oldest[mark.Name]; !known || cut < other {
			oldest[mark.Name] = cut
		}
	}
	return oldest
}
