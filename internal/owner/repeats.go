package owner

import (
	"path"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Whoever misses an import after a restore will make it again, and a laptop may then bring the first one back. An exact
// merge of the two would have the text twice. Each import's errand stands for its text, so the ledgers show such a repeat.

// repeats returns the imports of this log that repeat one which only an offered state has.
func (o *Owner) repeats(f *Offer) (ids []uint64) {
	isImport := func(m *manuscriptlog.Member) bool { return path.Base(m.Name) == Importer && m.Errand() != 0 }
	lost := map[uint64]bool{}
	for i := range f.ledger.Members {
		if m := &f.ledger.Members[i]; isImport(m) && m.Last.Tick > 0 && m.Last != o.ledger.Member(m.ID).Last {
			lost[m.Errand()] = true
		}
	}
	for i := range o.ledger.Members {
		if m := &o.ledger.Members[i]; isImport(m) && lost[m.Errand()] && f.ledger.Find(m.ID) < 0 {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// stopRepeats retires those that are under way, since they have compared their file with a text that lacks the offer.
func (o *Owner) stopRepeats(f *Offer) {
	if o.mayMerge(f) {
		for _, id := range o.repeats(f) {
			o.Retire(id)
		}
	}
}

// repeatsImport reports whether a repeat has added text in some entries. The offered state must then be merged by
// paragraphs, which sees that both have added the same.
func (o *Owner) repeatsImport(f *Offer, entries []savedEntry) bool {
	repeats := o.repeats(f)
	return slices.ContainsFunc(entries, func(e savedEntry) bool {
		return slices.Contains(repeats, e.laptop) && slices.ContainsFunc(e.Edits, func(edit text.Edit) bool { return edit.Kind == text.Insert })
	})
}
