package engine

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A page gets its text as JSON, which spells out every mark on every stretch. One long value under very many short
// marks can make gigabytes of that, and running out of memory would stop every manuscript in every tab.
const maxMarkBytes = 128 << 20

var errTooBulky = errors.New("the manuscript is too heavily marked to show; restore an earlier version of it")

// reading returns what a page is to show.
func (m *manuscript) reading() (delta.Delta, error) {
	doc := m.laptop.Doc()
	exact := doc.Exact()
	read := exact.Delta
	if m.engine.config.MarkLimit > 0 {
		read = doc.Delta
	}
	if reading := read(); !exact.GaveUp() && !tooBulky(reading) {
		return reading, nil
	}
	return nil, errTooBulky
}

func tooBulky(d delta.Delta) bool {
	bytes := 0
	for _, op := range d {
		for _, a := range op.Attributes {
			bytes += len(a.Type) + len(a.Name) + len(a.Value)
		}
		if bytes > maxMarkBytes {
			return true
		}
	}
	return false
}

// failSessions ends the sessions of all pages that have the manuscript open. It goes on syncing.
func (m *manuscript) failSessions(why error) {
	for _, s := range slices.Clone(m.attached) {
		s.fail(why)
	}
}
