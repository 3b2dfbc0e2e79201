package owner

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// This file decides whether a guarded push is void; see protocol.Push.Guard. A laptop changes the edits of such a push
// without being told, so one that is void must stay so. The laptop's end is guard.go in package replica.

// A grant is a Grant entry that this owner has logged.
type grant struct{ ask, index uint64 }

// typists knows where the log last has one kind of typing, for all laptops but any one.
type typists struct {
	laptop, index uint64 // the last to type so
	other         uint64 // the index of the last such entry by another
}

// lastBesides returns the index of the last such entry that is not by a given laptop, or 0.
func (t *typists) lastBesides(laptop uint64) uint64 {
	if laptop == t.laptop {
		return t.other
	}
	return t.index
}

// noteTyping is given each entry that the ledger has just applied.
func (o *Owner) noteTyping(e *manuscriptlog.Entry) {
	if typing := protocol.TypingOf(e); typing != protocol.NoText {
		laptop, t := o.ledger.Members[e.Member].ID, &o.typists[typing]
		*t = typists{laptop, o.ledger.Index, t.lastBesides(laptop)}
	}
}

// followsGrant reports whether a push was made after its laptop's latest grant, and this owner made that. If so, typists
// covers all that the laptop had not read.
func (o *Owner) followsGrant(s *Session, m *manuscriptlog.Member, p *protocol.Push) bool {
	return s.grant.ask == m.Ask && o.ledger.Adopted < s.grant.index && s.grant.index <= p.At.Index
}

// isOvertaken reports whether another laptop's typing, which a push's laptop had not read, can tie with its guard.
func (o *Owner) isOvertaken(s *Session, p *protocol.Push) bool {
	for typing := range o.typists {
		if p.Guard.Ties(protocol.Typing(typing)) && o.typists[typing].lastBesides(s.id) > p.At.Index {
			return true
		}
	}
	return false
}
