package owner

import (
	"math"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A laptop that owes a confirmation cannot read until that is logged, and so are the edits before it; see owesConfirmation. Those cannot be
// sent back. The laptop mends them from its next answer instead, which must then have the log up to just before them. So the host puts off
// the next cut for a while, and a laptop whose pin was cold is given that pin again, in a snapshot from before its batch.

// An unreadPush is the first such of one laptop.
type unreadPush struct {
	time   uint64
	before view // if it was under a cold pin
}

// cannotReadFirst reports whether a push's laptop would only be told to confirm first, if it were sent back.
func cannotReadFirst(l *manuscriptlog.Ledger, p *protocol.Push) bool {
	granted := l.Members[p.Entry.Member].Granted
	return p.Detached && granted != manuscriptlog.NoCut && granted != l.Newest().Cut
}

// notePushedUnread is given the view before the edits, or none if they are under a hot pin.
func (o *Owner) notePushedUnread(s *Session, before view, now uint64) {
	if _, isNoted := o.unread[s.id]; isNoted {
		return
	} else if o.unread == nil {
		o.unread = map[uint64]unreadPush{}
	}
	if before.index > 0 {
		before.pins, before.precedesOwn = o.coldPinsOf(s), true
	}
	o.unread[s.id] = unreadPush{now, before}
}

// firstView returns that of a session which has just asked: none, unless its laptop has yet to mend edits under a pin that it has now released.
func (o *Owner) firstView(s *Session) view {
	v := o.unread[s.id].before
	if s.ask.Reload || !v.precedesOwn || s.ask.At.Index > v.index {
		return view{}
	}
	if held := o.coldPinsOf(s); len(held) > 0 { // it has more cold edits to send, so it can take no graft on the way
		v.pins = append(held, v.pins...)
		for cut, last := range o.cold.byCut {
			if last > v.index {
				v.pins = append(v.pins, cut)
			}
		}
		v.pins = slices.Compact(slices.Sorted(slices.Values(v.pins)))
	}
	return v
}

// AwaitsMend reports whether the next cut would take from some laptop the entries that it has yet to mend by. A laptop has read them once it
// has confirmed the newest cut. It returns when the window's first such edits were logged, and the last that still wait.
func (o *Owner) AwaitsMend() (first, last uint64, ok bool) {
	first = math.MaxUint64
	for id, p := range o.unread {
		first = min(first, p.time)
		if m := o.ledger.Member(id); !m.Gone() && m.Held != o.ledger.Newest().Cut {
			last, ok = max(last, p.time), true
		}
	}
	return first, last, ok
}
