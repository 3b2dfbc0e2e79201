package owner

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Whoever misses an import after a restore will make it again, and a laptop may then bring the first one back. An exact
// merge of the two would have the text twice. Each import's errand stands for its text, so the ledgers show such a repeat.

// A repeat is an import of this log that has the errand of one which only an offered state has. An import of release 1.0 does not
// say what it brings, so it may be the same as any other.
type repeat struct {
	*manuscriptlog.Member
	same bool // it certainly has that one's text, and its edits are as long, so both are whole
}

func repeatsOf(own, offered *manuscriptlog.Ledger) (repeats []repeat) {
	const unknown = manuscriptlog.UnknownErrand
	lost := map[uint64][]uint32{} // by errand, the ticks of each
	for _, m := range own.LostImports(offered) {
		lost[m.Errand()] = append(lost[m.Errand()], m.Last.Tick)
	}
	for i := range own.Members {
		m := &own.Members[i]
		errand := m.Errand()
		mayMatch := lost[errand] != nil || lost[unknown] != nil || errand == unknown && len(lost) > 0
		if mayMatch && m.IsImport() && offered.Find(m.ID) < 0 {
			repeats = append(repeats, repeat{m, errand != unknown && slices.Contains(lost[errand], m.Last.Tick)})
		}
	}
	return repeats
}

// stopRepeats retires those that are under way, since they have compared their file with a text that lacks the offer.
func (o *Owner) stopRepeats(f *Offer) {
	if o.mayMerge(f) {
		for _, r := range repeatsOf(o.ledger, f.ledger) {
			o.Retire(r.ID)
		}
	}
}

// repeatsImport reports whether a repeat has added text in some entries. The offered state must then be merged by
// paragraphs, which sees that both have added the same.
func (o *Owner) repeatsImport(f *Offer, entries []savedEntry) bool {
	return slices.ContainsFunc(repeatsOf(o.ledger, f.ledger), func(r repeat) bool {
		return slices.ContainsFunc(entries, func(e savedEntry) bool {
			return e.laptop == r.ID && slices.ContainsFunc(e.Edits, func(edit text.Edit) bool { return edit.Kind == text.Insert })
		})
	})
}

// textWithRepeats returns the text of a base, and of the repeats that this log has made to just that text. The offered state
// has grown from the same, so what it has changed in the imported paragraphs is then merged as a change.
func (m *merge) textWithRepeats(base *manuscriptlog.Base, f *Offer, stored manuscriptlog.Archive) (delta.Delta, error) {
	repeats, recovery := repeatsOf(m.ledger, f.ledger), m.ledger.Recovery
	if len(repeats) == 0 || base.Ledger.Place() != recovery.Reached || m.ledger.Checkpoint > recovery.Start {
		return base.Text()
	}
	end, onlyRepeats := recovery.Start, true
	err := stored.Each(recovery.Start, m.ledger.Index, func(e *manuscriptlog.Entry) error {
		madeIt := func(r repeat) bool { return r.same && r.LastWriter() == e.Replica }
		if onlyRepeats = onlyRepeats && (e.Kind != manuscriptlog.Edits || slices.ContainsFunc(repeats, madeIt)); onlyRepeats {
			end++
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := stored.At(end)
	if err != nil {
		return nil, err
	}
	return manuscriptlog.ReadWhole(state.Doc)
}
