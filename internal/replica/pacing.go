package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// A laptop's manuscripts share one link, and an answer or an offer is of no use until it is whole. If sixty long ones
// shared a slow link, each would stall behind the others, be given up and begin again. So they take turns:
//
//   - A manuscript that must ask joins a queue, and only maxAsks wait for their answers at a time.
//   - Only one long answer or offer is under way at a time. It is called the transfer.
//   - An owner sends only the start of a long answer until that is acknowledged. If there is a transfer already, the
//     laptop closes that channel instead, and the manuscript is postponed: it asks again when the link is free.
//   - A connection has only so many channels. When all are taken, a manuscript with nothing to say gives up its own,
//     and rests before it joins the queue again.
//
// Short answers, which are all that a failover brings, wait for no transfer.

const (
	maxAsks = 32

	// An ask that has had no answer for so long, over a link that is free, is held up by the service: its partition may
	// be down. It no longer keeps others from asking.
	heldUpAfter = time.Second

	restWithoutChannel = 30 * time.Second
	restPerManuscript  = 10 * time.Millisecond // more, for each that the connection has no channel for
)

// pacing is the state of those turns on one connection.
type pacing struct {
	queue    []*openManuscript // they wait to ask or to offer, the oldest first
	asking   []*openManuscript // they have asked, and had no answer
	transfer *openManuscript   // or nil
	lastPart time.Duration     // when a part of an answer last came
	linkFree time.Duration     // when something last came that had not waited behind an answer
}

// A queueState is where one manuscript stands in that. Unlike its phase, it may be read during a task.
type queueState struct {
	queued    bool    // it is in pacing.queue
	urgency   urgency // as of when it was last found to need a turn
	called    bool    // its turn has come, in this Poll
	offers    bool    // the turn that it needs is for an offer
	postponed bool    // its last answer was long, and had to wait
	resting   bool    // it has given up its channel, and retryAt is for that
	used      uint64  // Laptop.uses, when its host last used it or it got its channel
}

// urgency orders the queue, the most urgent first.
type urgency uint8

const (
	watched urgency = iota // somebody has it open
	unsent                 // the laptop has the only copy of some edits
	fresh                  // the laptop has nothing to show yet
	idle
)

func (d *openManuscript) currentUrgency() urgency {
	switch {
	case len(d.presence) > 0:
		return watched
	case d.outbox.edits > 0:
		return unsent
	case d.state.Ledger.Index == 0:
		return fresh
	}
	return idle
}

// waitsForTurn reports whether a manuscript must send nothing yet. It is then in the queue.
func (r *Laptop) waitsForTurn(d *openManuscript) bool {
	d.offers = d.phase == offering && d.offer.sent == 0
	if d.called || !d.offers && !d.needsToAsk() {
		return false
	}
	d.urgency = d.currentUrgency()
	if !d.queued {
		d.queued = true
		r.queue = append(r.queue, d)
	}
	return true
}

// callQueue gives out the turns that are free.
func (r *Laptop) callQueue(now time.Duration) {
	if len(r.queue) == 0 || r.lost {
		return
	}
	r.asking = slices.DeleteFunc(r.asking, func(d *openManuscript) bool { return r.linkFree >= d.askedAt+heldUpAfter })
	for {
		i := r.nextInQueue(false)
		if i >= 0 && !r.findChannel(r.queue[i], now) {
			i = r.nextInQueue(true) // no channel may come free until those that have one have had their turns
		}
		if i < 0 {
			return
		}
		d := r.queue[i]
		r.queue = slices.Delete(r.queue, i, i+1)
		d.queued = false
		if d.offers {
			r.transfer = d
		}
		d.called = true
		r.service(d, now)
		d.called = false
	}
}

// nextInQueue returns the index of the most urgent manuscript that may go now, or -1.
func (r *Laptop) nextInQueue(withChannel bool) int {
	mayAsk := len(r.asking) < maxAsks
	mayTransfer := r.transfer == nil && !slices.ContainsFunc(r.asking, func(d *openManuscript) bool { return d.postponed })
	next := -1
	for i, d := range r.queue {
		may := mayAsk
		if d.offers || d.postponed {
			may = mayTransfer
		}
		may = may && !d.busy && (d.channel != 0 || !withChannel)
		if may && (next < 0 || d.urgency < r.queue[next].urgency) {
			next = i
		}
	}
	return next
}

// findChannel reports whether a manuscript has a channel or can open one. If need be it takes that of the silent
// manuscript that has gone unused for longest.
func (r *Laptop) findChannel(d *openManuscript, now time.Duration) bool {
	if d.channel != 0 || len(r.byChannel) < protocol.MaxChannels {
		return true
	}
	var silent []*openManuscript
	for _, other := range r.order {
		if other.channel != 0 && other.isSilent() {
			silent = append(silent, other)
		}
	}
	if len(silent) == 0 {
		return false
	}
	oldest := slices.MinFunc(silent, func(a, b *openManuscript) int { return cmp.Compare(a.used, b.used) })
	r.closeChannel(oldest)
	r.endSession(oldest)
	oldest.resting = true
	oldest.retryAt = now + restWithoutChannel + restPerManuscript*time.Duration(len(r.order)-protocol.MaxChannels)
	return true
}

// isSilent reports whether a manuscript has nothing to say: it is settled, watches, listens, or pauses as it keeps being put off.
func (d *openManuscript) isSilent() bool {
	if d.busy || len(d.inbox) > 0 {
		return false
	}
	return d.lastStatus.Settled || d.phase == watching || d.listens || d.phase == mustAsk && d.retryAt != 0
}

// IsTransferring reports whether a manuscript's long answer or offer is under way. Closing it would waste that.
func (r *Laptop) IsTransferring(name string) bool {
	return r.transfer != nil && r.transfer.name == name
}

// markUsed notes that a manuscript is in use, which ends its rest.
func (r *Laptop) markUsed(d *openManuscript) {
	r.uses++
	d.used = r.uses
	if d.resting {
		d.resting = false
		d.retryAt = 0
	}
}

// pace follows the messages that arrive, and reports whether a manuscript may have this one.
func (r *Laptop) pace(d *openManuscript, msg []byte, now time.Duration) bool {
	if protocol.KindOf(msg) == protocol.MsgRefusal {
		r.endTurn(d)
	}
	if protocol.KindOf(msg) != protocol.MsgPart {
		return true
	}
	part, err := protocol.DecodePart(msg)
	r.lastPart = now
	switch {
	case err != nil || part.Offset+len(part.Data) >= part.Total:
		d.postponed = false
		r.endTurn(d)
	case part.Offset > 0 || part.Total <= protocol.LongAnswer:
	case r.transfer == nil || r.transfer == d:
		r.endTurn(d)
		r.transfer = d
	default:
		d.postponed = true
		r.closeChannel(d)
		r.endSession(d)
		return false
	}
	return true
}

// endIdleTransfer takes the turn from a manuscript that has no more use for it. It must not be in a task.
func (r *Laptop) endIdleTransfer(d *openManuscript) {
	receiving := len(d.inbox) > 0 || len(d.answer) > 0
	sending := d.offer.received+protocol.PieceBytes < len(d.offer.snapshot) // the last part is not acknowledged
	if r.transfer == d && !receiving && !sending {
		r.transfer = nil
	}
}

// endTurn notes that a manuscript's ask or transfer is over.
func (r *Laptop) endTurn(d *openManuscript) {
	r.asking = slices.DeleteFunc(r.asking, func(other *openManuscript) bool { return other == d })
	if r.transfer == d {
		r.transfer = nil
	}
}

// othersAreCatchingUp reports whether ending the connection would undo or hold up another manuscript's progress.
func (r *Laptop) othersAreCatchingUp(d *openManuscript, now time.Duration) bool {
	if r.transfer != nil {
		return r.transfer != d
	}
	return len(r.queue) > 0 && r.lastPart > 0 && now-r.lastPart < heldUpAfter
}
