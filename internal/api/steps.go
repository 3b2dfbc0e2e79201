package api

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// The ledger says how many ticks of an interrupted import were saved. Which text that made cannot be worked out afterwards: a
// word that is put beside a deleted link joins it, and takes one more edit to come out of it. So an attempt first stores its
// steps: for each edit, its last tick and what it changes.
//
// They hold no text, so nothing has to erase them. An insertion is a length, to be taken from the import's patch, and a
// mark is a hash, to be looked for in the texts.

// A madeEdits describes the edits that a laptop has made.
type madeEdits struct {
	count int
	last  text.Stamp
	steps wire.Writer
}

func (m *madeEdits) add(edits []text.Edit) {
	m.count += len(edits)
	if len(edits) > 0 {
		m.last = edits[len(edits)-1].LastStamp()
	}
}

// inParts reports whether some of the edits can be saved without the rest, and their steps are known.
func (m *madeEdits) inParts() bool { return m.count > 1 && len(m.steps) > 0 }

// record adds a step for each change to a text, until stop is called. It leaves out the marks that the text's reading has set aside.
func (m *madeEdits) record(doc *text.Doc, reading versions.Reading) (stop func()) {
	long := versions.Keys(reading.Long)
	doc.Watch(func(patch delta.Delta) {
		m.steps.Uint32(doc.LatestTick())
		m.steps.Int(len(patch))
		for _, op := range patch {
			m.steps.Int(len(op.Insert))
			m.steps.Int(op.Retain)
			m.steps.Int(op.Delete)
			marks := slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return long[versions.KeyOf(a)] })
			m.steps.Int(len(marks))
			for _, a := range marks {
				m.steps.Fixed(conversion.HashOfMark(a))
			}
		}
	})
	return func() { doc.Watch(nil) }
}
