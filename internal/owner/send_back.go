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
// If that runs out, its link is too slow for co-editors to wait for. From then on it reads once, and is then logged as in unread.go. Only where
// words are at stake, in an inline node, does it go on claiming, for twice as long each time.
//
// This file is for pushes under hot pins, which are placed by their names. batches.go is for those under cold ones.

const (
	claimFor     = 3 // seconds, at first
	longestClaim = 60
	vouchWithin  = 10       // seconds of silence; a follower that takes longer is sent back from then on
	maxScanned   = 64 << 10 // bytes of unread entries; of more, only the kinds count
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
	neverVouches bool

	lapses   uint // of its claims
	isWaived bool // it is slow, and has read once for all that is in its inbox

	claimsInline bool // under a cold pin, when it is next sent back
	claimsUntil  uint64
}

// claimLength returns the seconds that its next claim lasts.
func (r *reader) claimLength() uint64 {
	return min(uint64(claimFor)<<min(r.lapses, 8), longestClaim)
}

// isBefore reports whether a wait of at most so many seconds has yet to end. It has, if the clock has been set back.
func isBefore(now, until, seconds uint64) bool { return now < until && until <= now+seconds }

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
	switch r := &s.reader; {
	case !crosses || isImport:
	case cannotReadFirst(o.ledger, p):
		o.notePushedUnread(s, view{}, now)
		crosses = false
	case r.lapses > 0 && (r.isWaived || r.sentBack == p.Number):
		r.isWaived, edits = true, crossing.OnlyInline(edits)
		if crosses = o.crossesUnread(s, p, edits, crossing.KindsOf(edits)); !crosses {
			o.notePushedUnread(s, view{}, now)
		}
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
		t.holder, t.until = s, now+s.reader.claimLength()
	case t.holder != s:
		t.line = append(t.line, s)
		return heldBack
	}
	if s.reader.sentBack = p.Number; t.holder == s {
		t.place = crossing.ByNames(edits)
	}
	if !s.following || p.Detached || s.reader.neverVouches || slices.ContainsFunc(s.inbox, isHello) {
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
	if kinds&crossing.Inline != 0 && o.returnClaimsInline(o.now) {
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
		} else if len(p.Entry.Receipts) > 0 || s.reader.isWaived {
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
		t.holder, t.until = t.line[0], now+t.line[0].reader.claimLength()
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
	o.now = now // for messages that come before the next Take
	for _, s := range slices.Clone(t.reading) {
		if !isBefore(now, s.reader.until, vouchWithin) || s.closed {
			s.reader.neverVouches, s.reader.sentBack = true, 0
			o.stopReading(s)
		}
	}
	if t.holder == nil && !o.returnClaimsInline(now) {
		o.stopYielding()
	}
	if t.holder == nil || !t.holder.closed && isBefore(now, t.until, longestClaim) {
		return
	} else if now >= t.until && len(t.yielding)+len(t.line) > 0 {
		t.holder.Meter.Charge(claimFor * time.Second)
	}
	t.holder.reader.lapses++
	o.endClaim(now)
}

// returnClaimsInline reports whether changes to inline nodes must wait for some under a cold pin: while the graft of those is made, and from
// when their laptop has been sent back for one.
func (o *Owner) returnClaimsInline(now uint64) bool {
	r := &o.returns
	return r.batch != nil && r.batch.maySetInline || slices.ContainsFunc(r.called, func(s *Session) bool {
		return s.reader.claimsInline && (isBefore(now, s.reader.claimsUntil, longestClaim) || slices.Contains(r.held, s))
	})
}

// HoldsCrossing reports whether some push under a hot pin waits, or may have to.
func (o *Owner) HoldsCrossing() bool {
	return o.claims.holder != nil || len(o.claims.reading)+len(o.claims.yielding) > 0
}

func (s *Session) isClosed() bool { return s.closed }
