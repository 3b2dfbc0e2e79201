package engine

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A page gets its text as JSON, which spells out every mark on every stretch. One long value under very many short
// marks can make gigabytes of that, and running out of memory would stop every manuscript in every tab.
const maxMarkBytes = 128 << 20

var errTooBulky = errors.New("the manuscript is too heavily marked to show; open it again, or else restore an earlier version of it")

// reading returns what a page is to show. If that is too bulky and there is a limit on marks, it shows fewer comments,
// since nobody who may only comment must keep the writers out.
func (m *manuscript) reading() (delta.Delta, error) {
	doc := m.laptop.Doc()
	if m.engine.config.MarkLimit == 0 {
		exact := doc.Exact()
		if reading := exact.Delta(); !exact.GaveUp() && !tooBulky(reading) {
			return reading, nil
		}
		return nil, errTooBulky
	}
	for {
		if reading := doc.Delta(); !tooBulky(reading) {
			return reading, nil
		}
		m.failSessions(errTooBulky) // other pages show more comments than their patches would from now on
		if !doc.HalveComments() {
			return nil, errTooBulky
		}
	}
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
