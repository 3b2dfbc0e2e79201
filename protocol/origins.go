package protocol

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// Two salvages may put the same passages in different orders, and texts alone cannot tell that from two writers using
// the same words. So a salvage that has to compare texts first finds out what it can of where they came from.

// copies returns, for each character of the next text, whether it is known to be another salvage's copy of something
// within the given reach. A salvage from before the recent entries is not known.
func (r *review) copies(mine reach) []bool {
	s, err := r.recent.At(r.recent.Base)
	if err != nil {
		return nil
	}
	var patches []delta.Delta
	var label delta.Attributes // for what is typed now
	note := func(patch delta.Delta) {
		patches = append(patches, relabel(patch, label))
	}
	note(s.Doc.Delta())
	s.Doc.Watch(note)
	err = r.recent.each(r.recent.Base, r.recent.Last(), func(e *Entry) error {
		if e.Kind != Salvage || !mine.covers(e.Lost) {
			return s.apply(e)
		}
		for i := range e.Edits {
			if uint64(i) < e.Number {
				label = labelled
			}
			_ = s.Doc.Apply(e.Edits[i])
			label = nil
		}
		return s.Ledger.Apply(e)
	})
	if err != nil {
		return nil
	}
	for _, patch := range r.patched {
		note(patch)
	}
	return labels(composeAll(patches))
}

// A label is a format that follows some characters through patches.
var labelled = delta.Attributes{{Type: "label", Value: "true"}}

// relabel returns a patch that changes no formats, and gives what it inserts the label.
func relabel(patch delta.Delta, label delta.Attributes) delta.Delta {
	var b delta.Builder
	for _, o := range patch {
		b.Retain(o.Retain, nil).Insert(o.Insert, label).Delete(o.Delete)
	}
	return b.Delta()
}

func labels(doc delta.Delta) (has []bool) {
	for _, o := range doc {
		has = append(has, slices.Repeat([]bool{len(o.Attributes) > 0}, o.Len())...)
	}
	return has
}
