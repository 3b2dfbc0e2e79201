package replica

// Only the owner can tell that a commenter's edit touches somebody else's remark or highlight. It names those of a push, and
// the laptop takes the fallback, which makes the others again in a form that is allowed.

import (
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// A veto is the owner's refusal of some edits.
type veto struct {
	reason string
	marks  map[text.Key]bool // that they set, by type and name
}

func (m *Manuscript) editForbidden(e *protocol.Refusal) {
	switch i := e.Number - m.loggedCount() - 1; {
	case i >= uint64(len(m.outbox.items)):
	case m.commentOnly && !m.onlyComments(outboxCheck{logged: int(i)}), m.addsOnly && m.wasFreeToDelete() && protocol.TakesAway(m.Unsent()):
		// A former writer's edits wait, as they are.
		m.stop(protocol.Refuse(protocol.Denied, "%s", e.Reason))
	default:
		m.veto = &veto{e.Reason, map[text.Key]bool{}}
		rest := m.outbox.items[i:]
		for j := range min(len(rest), 1+len(e.Later)) {
			if key := rest[j].edit.Key; j == 0 || e.Later[j-1] == 1 {
				m.veto.marks[text.Key{Type: key.Type, Name: key.Name}] = true
			}
		}
		m.pushRefused(e)
	}
}

// withoutVetoed takes the highlights that the laptop may not change out of a document.
func (m *Manuscript) withoutVetoed(doc delta.Delta) delta.Delta {
	if m.veto == nil {
		return doc
	}
	kept := func(a delta.Attribute) bool { return !m.veto.marks[text.Key{Type: a.Type, Name: a.Name}] }
	var out delta.Builder
	for _, op := range doc {
		out.Insert(op.Insert, keepAttributes(op.Attributes, kept))
	}
	return out.Delta()
}

// disowned takes other people's signatures off the remarks in some passages. Their words are kept, and read as unverified.
func (m *Manuscript) disowned(passages []delta.Delta, next *manuscriptlog.Ledger) []delta.Delta {
	own := m.member(next)
	from := threads.Sender{Subject: own.Subject(), Desk: m.Desk()}
	for i, passage := range passages {
		if lines := threads.Disown(passage.Text(), from, own.IsOf); lines != passage.Text() {
			passages[i] = delta.Delta{{Insert: lines}}
		}
	}
	return passages
}
