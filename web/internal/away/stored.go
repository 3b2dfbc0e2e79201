package away

import (
	"cmp"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Stored is a report as JSON. IDs last only while a Doc is in memory, so it has positions, and goes to the disk in the same
// commit as the text.
type Stored struct {
	Changes []StoredChange `json:",omitempty"`
	Strays  []StoredStray  `json:",omitempty"`

	MoreChanges, MoreStrays bool
	Revision                int

	// Back is how releases 1.0 and 1.1 stored the changes: as the patch that would take them back.
	Back delta.Delta `json:",omitempty"`
}

// A StoredChange is a range of the text, which is empty if Text was removed there.
type StoredChange struct {
	Range
	Kind string
	Text string `json:",omitempty"`
}

// A StoredStray is a stray, and the ranges where it shows.
type StoredStray struct {
	ID    int
	Kind  string
	Mine  bool
	Was   []Part
	Where []Range

	// Edits is where releases 1.0 and 1.1 stored what had been typed.
	Edits []struct{ Left Range } `json:",omitempty"`
}

// Store returns the report in terms of the text as it is now.
func (r *Report) Store(doc *text.Doc) *Stored {
	s := &Stored{MoreChanges: r.moreChanges, MoreStrays: r.moreStrays, Revision: r.Revision}
	for i := range r.changes {
		for _, where := range r.changes[i].ranges(doc) {
			s.Changes = append(s.Changes, StoredChange{where, r.changes[i].kind, r.changes[i].text})
		}
	}
	for i, t := range r.strays {
		if where := r.strays[i].ranges(doc); len(where) > 0 {
			s.Strays = append(s.Strays, StoredStray{ID: t.id, Kind: t.kind, Mine: t.mine, Was: t.was, Where: where})
		}
	}
	return s
}

// Load returns the report that was stored with a text.
func (s *Stored) Load(doc *text.Doc) *Report {
	r := &Report{moreChanges: s.MoreChanges, moreStrays: s.MoreStrays, Revision: s.Revision}
	for _, c := range append(changesOf(s.Back), s.Changes...) {
		if p := placeOf(doc, c.Range); len(p.ids) > 0 != (c.Kind == removed) {
			r.changes = append(r.changes, change{place: p, kind: c.Kind, text: c.Text})
		}
	}
	for _, t := range s.Strays {
		for _, e := range t.Edits {
			t.Where = append(t.Where, e.Left)
		}
		loaded := stray{id: t.ID, kind: cmp.Or(t.Kind, stranded), mine: t.Mine, was: t.Was}
		for _, where := range t.Where {
			ids := loaded.ids
			loaded.place = placeOf(doc, where)
			loaded.ids = append(ids, loaded.ids...)
		}
		r.strays = append(r.strays, loaded)
	}
	return r
}

func changesOf(back delta.Delta) (list []StoredChange) {
	at := 0
	for _, op := range back {
		here := Range{at, at + op.Retain + op.Delete}
		switch {
		case op.Insert != "":
			list = append(list, StoredChange{here, removed, op.Insert})
		case op.Delete > 0:
			list = append(list, StoredChange{Range: here, Kind: added})
		case len(op.Attributes) > 0:
			list = append(list, StoredChange{Range: here, Kind: formatted})
		}
		at = here.To
	}
	return list
}
