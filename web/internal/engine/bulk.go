package engine

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A page gets its text as JSON, which spells out every mark on every stretch. One long value under very many short
// marks can make gigabytes of that, and running out of memory would stop every manuscript in every tab.
const maxMarkBytes = 128 << 20

var errTooBulky = errors.New("the manuscript is too heavily marked to show; open it again, or else restore an earlier version of it")

// reading returns what a page is to show. If that is too bulky, it takes a limit on marks and then shows fewer comments,
// since nobody who may only comment must keep the writers out.
func (m *manuscript) reading() (delta.Delta, error) {
	doc := m.laptop.Doc()
	if m.engine.config.MarkLimit == 0 && !m.isCrowded {
		exact := doc.Exact()
		if reading := exact.Delta(); !exact.GaveUp() && !tooBulky(reading) {
			return reading, nil
		}
		m.failSessions(errTooBulky)
		doc.LimitMarks(text.UsualMarkLimit)
		m.isCrowded = true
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

func bulk(a *delta.Attribute) int { return len(a.Type) + len(a.Name) + len(a.Value) }

func tooBulky(d delta.Delta) bool {
	bytes := 0
	for _, op := range d {
		for i := range op.Attributes {
			bytes += bulk(&op.Attributes[i])
		}
		if bytes > maxMarkBytes {
			return true
		}
	}
	return false
}

// shallow gives a page each value that nests too deep as a string of its JSON.
func shallow(d delta.Delta) delta.Delta {
	hasDeep := func(op delta.Op) bool { return slices.ContainsFunc(op.Attributes, isTooDeep) }
	if !slices.ContainsFunc(d, hasDeep) {
		return d
	}
	d = slices.Clone(d)
	for i := range d {
		marks := slices.Clone(d[i].Attributes)
		for j, a := range marks {
			marks[j].Value = text.Shallow(a.Value)
		}
		d[i].Attributes = marks
	}
	return d
}

func isTooDeep(a delta.Attribute) bool { return text.CheckDepth(a.Value) != nil }

// failSessions ends the sessions of all pages that have the manuscript open. It goes on syncing.
func (m *manuscript) failSessions(why error) {
	for _, s := range slices.Clone(m.attached) {
		s.fail(why)
	}
}
