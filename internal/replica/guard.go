package replica

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Swap needs text that the log will never get as it is. So a laptop that mends ties guards its pushes of text; see
// protocol.Push.Guard. It then learns from the log itself that a push is void, and its items are private again:
//
//	Ann                          owner                        Ben
//	Push "A", read to 7     →    logs it as 8            ←    Push "¶", read to 7
//	                             drops Ben's             →    reads 8, swaps
//	                             logs it as 9            ←    Push "¶", read to 8
//
// Only the owner of one term can log a guarded push. If the log has gone on in another term, it may have lost an end that
// had the push, which a co-editor could bring back. Such items are never private again.

// A laptop makes way for co-editors' typing until that has cost it too much, and then insists on all that it has. These
// limits decide only whether a tie is mended, and how soon an edit is saved.
const (
	maxSetbacks = 3 // the typing is mostly somewhere else

	// A break that has been moved behind a co-editor's words would split them, if it were logged while they go on. So it
	// follows them for about a sentence, within which a typist will pause.
	maxSetbacksAfterSwap = 50

	maxBytesInVain = maxSetbacks * protocol.PushWindow // either way
)

// setbacks is what making way has cost a laptop, since its outbox was empty or it insisted.
type setbacks struct {
	isNew      bool // since the last try at pushing, a push has become void or a passage has been swapped
	count      int  // how many tries that has happened before
	bytes      int  // of the pushes that had to be sent again
	hasSwapped bool
}

func (s *setbacks) areTooMany() bool {
	return s.count >= maxSetbacks && !s.hasSwapped || s.count >= maxSetbacksAfterSwap || s.bytes >= maxBytesInVain
}

// guardSupport is what a laptop knows of whether its session's owner takes guards. One of release 1.0 does not.
type guardSupport uint8

const (
	guardsUntried guardSupport = iota
	guardsTried
	guardsRefused
)

// yields reports whether the laptop's unsent text makes way for what co-editors type now.
func (m *Manuscript) yields() bool {
	return m.MendsTies && m.phase == following && m.outbox.insisted == 0
}

// guard returns the guard for the next push. It is void whenever one that is in flight is, since it cannot follow that.
func (m *Manuscript) guard(e *manuscriptlog.Entry) protocol.Typing {
	if !m.yields() || m.guards == guardsRefused {
		return protocol.NoText
	}
	return max(protocol.TypingOf(e), m.outbox.guardInFlight())
}

// guardInFlight returns the guard of the last push that is in flight.
func (o *outbox) guardInFlight() protocol.Typing {
	if len(o.inFlight) == 0 {
		return protocol.NoText
	}
	return o.inFlight[len(o.inFlight)-1].guard
}

// notePush notes that a push has the next items to be sent.
func (o *outbox) notePush(p *protocol.Push) {
	if o.term != p.At.Term {
		o.term = p.At.Term
		for i := range o.items {
			o.items[i].guard = protocol.NoText
		}
	}
	for i := o.sent; i < o.sent+p.Entry.Items(); i++ {
		if it := &o.items[i]; i >= len(o.items)-o.private || p.Guard < it.guard {
			it.guard = p.Guard
		}
	}
}

// voidPushes notes that the log has just got to a position, and that the pushes whose guards tie with some typing are void.
func (o *outbox) voidPushes(at manuscriptlog.Position, by protocol.Typing) {
	void := slices.ContainsFunc(o.inFlight, func(f inFlight) bool { return f.guard.Ties(by) })
	for at.Term == o.term && o.private < len(o.items)-o.saved && o.items[len(o.items)-o.private-1].guard.Ties(by) {
		o.private++
		void = true
	}
	if void {
		o.setbacks.isNew = true
		o.setbacks.bytes += o.bytesInFlight()
		o.rewind()
	}
}

// countSetback comes before each try at pushing, so that a co-editor who never pauses cannot keep the laptop's edits out.
func (o *outbox) countSetback() {
	if o.setbacks.isNew {
		o.setbacks.isNew = false
		o.setbacks.count++
	}
	if o.setbacks.areTooMany() {
		o.setbacks, o.insisted = setbacks{}, len(o.items)
		o.rewind()
	}
}

// takeRefusalOfGuard is given a refusal as Malformed, and reports whether that may only be for a guard. The laptop then
// asks again. The answer comes after all such refusals, and it pushes without guards for the rest of the session.
func (m *Manuscript) takeRefusalOfGuard() bool {
	if m.guards == guardsTried {
		m.guards = guardsRefused
		m.enter(mustAsk)
	}
	return m.guards == guardsRefused && (m.needsToAsk() || m.phase == asking)
}
