package owner

import (
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner/crossing"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A mend needs a laptop to read a co-editor's edit while its own is unlogged. Afterwards it may be too late: the connection is lost, and a
// cut folds both into a snapshot. So a push is logged only if its laptop has read all that it crosses. If not, it is *sent back*: the
// laptop reads, mends, and pushes again. Nothing has to be kept for that, so no cut or takeover can spoil it.
//
// A follower is being sent those entries anyway. So its push only waits, until it has answered a Vouch that came after them.
//
// A slow laptop could be sent back for ever. So the second time in a row it gets a *claim* on that place, during which pushes that cross its own wait.
//
// This file is for pushes under hot pins, which are placed by their names. batches.go is for those under cold ones.

const (
	claimFor    = 3        // seconds, at most
	vouchWithin = 2        // seconds; a follower that takes longer is sent back from then on
	maxScanned  = 64 << 10 // bytes of unread entries; of more, only the kinds count
)

type claims struct {
	holder *Session
	place  crossing.Footprint // of its push, once that has been sent back
	until  uint64

	yielding []*Session // their next push crosses that place, or a batch's
	line     []*Session // they wait to make a claim, the oldest first
	reading  []*Session // they are followers, and have yet to vouch for what their next push crosses
}

// A reader is a session's part of that.
type reader struct {
	sentBack uint64 // the number of the last push that crossed something unread
	vouched  uint64 // the index up to which it has shown that it has read

	asked, until uint64 // the index that its Vouch followed, or 0 if that has yet to be sent; and the end of the wait
	isTooSlow    bool
}

// refuseUnread is a Gap, since a laptop that gets one reads before it pushes again, whatever its phase. The pushes that follow get one anyway.
func refuseUnread() *protocol.Refusal {
	return protocol.Refuse(protocol.Gap, "the laptop must first read the edits that cross its own")
}

// readUpTo returns the index up to which a push's laptop has read this very log, or 0.
func readUpTo(l *manuscriptlog.Ledger, p *protocol.Push) uint64 {
	if !l.Has(p.At.Position) {
		return 0
	}
	return p.At.Index
}

// admit returns nil if the new part of a push may be logged now, and otherwise a refusal or heldBack.
func (o *Owner) admit(s *Session, p *protocol.Push, now uint64) *protocol.Refusal {
	edits, t := p.Entry.Edits, &o.claims
	if o.ledger.IsCold(&p.Entry) {
		return o.admitCold(s, p, now)
	} else if len(edits) == 0 || s.CommentOnly || s.AddsOnly { // these write no mends
		return nil
	}
	kinds := crossing.KindsOf(edits)
	if o.mustYield(s, edits, kinds) {
		if t.yielding = append(t.yielding, s); t.holder == s {
			o.endClaim(now)
		}
		return heldBack
	}
	isImport := len(p.Entry.Receipts) > 0
	if isImport { // it must stay one entry, so it cannot mend. It is planned again, but only if words are at stake
		edits = crossing.OnlyInline(edits)
		kinds = crossing.KindsOf(edits)
	}
	crosses := o.crossesUnread(s, p, edits, kinds)
	if crosses && !isImport && cannotReadFirst(o.ledger, p) {
		o.notePushedUnread(s, view{}, now)
		crosses = false
	}
	switch {
	case !crosses:
		if t.holder == s {
			o.endClaim(now)
		}
		return nil
	case isImport:
		return protocol.Refuse(protocol.Overtaken, "a writer has changed an inline node since this import read the text")
	case s.reader.sentBack != p.Number:
	case t.holder == nil:
		t.holder, t.until = s, now+claimFor
	case t.holder != s:
		t.line = append(t.line, s)
		return heldBack
	}
	if s.reader.sentBack = p.Number; t.holder == s {
		t.place = crossing.ByNames(edits)
	}
	if !s.following || p.Detached || s.reader.isTooSlow || slices.ContainsFunc(s.inbox, isHello) {
		return refuseUnread()
	}
	s.reader.asked, s.reader.until, t.reading = 0, now+vouchWithin, append(t.reading, s)
	return heldBack
}

// isHello is true of the message with which a laptop begins to ask. It then answers no Vouch.
func isHello(msg []byte) bool { return protocol.KindOf(msg) == protocol.MsgHello }

// askReaders is called once a commit has been delivered.
func (o *Owner) askReaders() {
	for _, s := range o.claims.reading {
		if s.following && s.reader.asked == 0 {
			s.reader.asked, s.probes = o.saved, append(s.probes, nil)
			o.sendTo(s, protocol.Vouch())
		}
	}
}

// stopReading has a session's push handled again, if that waits for its Vouch.
func (o *Owner) stopReading(s *Session) {
	if i := slices.Index(o.claims.reading, s); i >= 0 {
		o.claims.reading, o.woken = slices.Delete(o.claims.reading, i, i+1), append(o.woken, s)
	}
}

func (o *Owner) mustYield(s *Session, edits []text.Edit, kinds crossing.Kinds) bool {
	if b := o.returns.batch; b != nil && b.maySetInline && kinds&crossing.Inline != 0 {
		return true
	} else if t := &o.claims; t.holder == nil || t.holder == s {
		return false
	}
	ours := crossing.ByNames(edits)
	return ours.Crosses(&o.claims.place)
}

var errCrosses = errors.New("crosses")

// crossesUnread reports whether some of a push's edits cross any that its laptop had not read.
func (o *Owner) crossesUnread(s *Session, p *protocol.Push, edits []text.Edit, kinds crossing.Kinds) bool {
	l, at := o.ledger, max(readUpTo(o.ledger, p), s.reader.vouched)
	theirs := o.recent.Unread(s.id, at)
	if !kinds.MayCross(theirs) {
		return false
	} else if at < max(o.base, l.Adopted) || len(o.rows)-o.offset(at) > maxScanned {
		return kinds.Crosses(theirs)
	}
	unread, ours, earlier := o.between(at, l.Index), crossing.ByNames(edits), l.Members[p.Entry.Member].LastWriter()
	s.Meter.Charge(byteCost * time.Duration(max(0, len(unread.Data)-smallPush)))
	return unread.Each(at, func(_ uint64, e *manuscriptlog.Entry) error {
		if len(e.Edits) == 0 || e.Replica == p.Entry.Replica || e.Replica == earlier {
			return nil
		} else if len(p.Entry.Receipts) > 0 {
			e.Edits = crossing.OnlyInline(e.Edits)
		}
		if theirs := crossing.ByNames(e.Edits); ours.Crosses(&theirs) {
			return errCrosses
		}
		return nil
	}) != nil
}

// noteKinds is given each entry once the ledger has it.
func (o *Owner) noteKinds(e *manuscriptlog.Entry) {
	if l := o.ledger; e.Kind == manuscriptlog.Edits {
		o.recent.Note(l.Members[e.Member].ID, l.Index, crossing.KindsOf(e.Edits))
	} else if e.Kind == manuscriptlog.Adopt {
		o.recent = crossing.RecentAfter(l.Index)
	}
}

// endClaim lets those go first that have yielded, and lets the next in line make its claim.
func (o *Owner) endClaim(now uint64) {
	t := &o.claims
	o.stopYielding()
	t.holder, t.place = nil, crossing.Footprint{}
	if t.line = slices.DeleteFunc(t.line, (*Session).isClosed); len(t.line) > 0 {
		t.holder, t.until = t.line[0], now+claimFor
		t.line = slices.Delete(t.line, 0, 1)
		o.woken = append(o.woken, t.holder)
	}
}

func (o *Owner) stopYielding() {
	o.woken = append(o.woken, o.claims.yielding...)
	o.claims.yielding = nil
}

// watchClaim is Tick's part. A claim that runs out while others wait is charged to its holder, so that nobody can hold them up for long.
func (o *Owner) watchClaim(now uint64) {
	t := &o.claims
	for _, s := range slices.Clone(t.reading) {
		if now >= s.reader.until || s.closed {
			s.reader.isTooSlow, s.reader.sentBack = true, 0
			o.stopReading(s)
		}
	}
	if t.holder == nil || !t.holder.closed && now < t.until {
		return
	} else if now >= t.until && len(t.yielding)+len(t.line) > 0 {
		t.holder.Meter.Charge(claimFor * time.Second)
	}
	o.endClaim(now)
}

// HoldsCrossing reports whether some push under a hot pin waits, or may have to.
func (o *Owner) HoldsCrossing() bool { return o.claims.holder != nil || len(o.claims.reading) > 0 }

func (s *Session) isClosed() bool { return s.closed }
