package owner

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Whoever misses an import after a restore will make it again, and a laptop may then bring the first one back. An exact
// merge of the two would have the text twice. The receipts show such a repeat.

// A repeat is an import of this log that may have the file of one which only an offered state has.
type repeat struct {
	*manuscriptlog.Member
	same bool // it certainly has, and its edits are as long
}

func repeatsOf(own, offered *manuscriptlog.Ledger) (repeats []repeat) {
	lost := offered.ReceiptsBeyond(own, 0)
	for _, made := range own.ReceiptsBeyond(offered, 0) {
		m := own.Member(made.Laptop)
		mayBeSame := func(r manuscriptlog.Receipt) bool {
			return !r.Harmless && (r.File == made.File || r.File == 0 || made.File == 0)
		}
		isSame := func(r manuscriptlog.Receipt) bool {
			return r.File == made.File && r.File != 0 && offered.Member(r.Laptop).Last.Tick == m.Last.Tick
		}
		if !made.Harmless && m.Last.Tick > 0 && slices.ContainsFunc(lost, mayBeSame) {
			repeats = append(repeats, repeat{m, slices.ContainsFunc(lost, isSame)})
		}
	}
	return repeats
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
