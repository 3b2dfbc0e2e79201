package owner

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A laptop may stand at a place that the ledger forgot in format 3. If its row has gone too, it cannot tell whether its saved words
// were lost or deleted. It asks by offering its state, whose text is never loaded. The MAC shows whether that is this cluster's,
// and the stored Past whether it is this log's.

var errForgotten = errors.New("the service has forgotten that state's place")

// extendPast shows the Past the entries that have come since. If that fails, it stays as it is, and knows less.
func (f *offer) extendPast(a manuscriptlog.StoredLog) {
	if past, err := f.past.Extend(a, a.Last()); err == nil {
		f.past = past
	}
}

// settleBases leaves a merge only the stored bases whose effect the log has, also where its ledger has forgotten their places.
func (f *offer) settleBases(stored manuscriptlog.StoredLog) {
	if m := f.merge; m.ledger.NeedsPast() {
		stored.Segments = append(slices.Clip(stored.Segments), m.tail)
		f.extendPast(stored)
		f.bases = f.past.InEffect(f.bases, m.ledger)
	}
}

// answerFromPast turns down an offer that only asks, with what is known of its place.
func (o *Owner) answerFromPast(f *offer) *protocol.Refusal {
	if last := f.past.Last(); !f.past.IsEmpty() && last < o.ledger.Adopted {
		if last < o.base {
			return protocol.Refuse(protocol.AskAgain, "the manuscript cannot be read just now")
		}
		f.extendPast(manuscriptlog.StoredLog{Base: last, Segments: []manuscriptlog.Segment{o.between(last, o.ledger.Index)}})
	}
	switch {
	case f.damage == errUnattested:
		return notAdopted(protocol.NeverAttested)
	case f.ledgerAttested && f.past.ShowsLost(o.ledger, f.ledger.Place()):
		return notAdopted(protocol.LostLongAgo)
	case f.ledgerAttested && f.past.Has(f.ledger.Position()):
		return notAdopted(protocol.SavedLongAgo)
	}
	return notAdopted(errForgotten.Error())
}
