package raftstore

import (
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/transport"
)

// An overloaded node's heartbeats wait behind its other work, at times for longer than its peers wait for them. An election would
// only add to everybody's work. So while a tick is overdue, a timer that needs no lock and waits in no line says that the node is busy.
// That counts as its heartbeats and its answers. A node that is dead, paused or cut off says nothing, and is found as soon as ever.
//
// One that is stuck for good must not lead for ever, so the excuse lasts only so long.
const mostExcuses = 15 // a tick apart

// excuseIfLate prepares for the next tick being late.
func (n *Node) excuseIfLate() {
	var conns []transport.Conn
	for _, p := range n.peers {
		if conn := p.lanes[Urgent].conn; conn != nil {
			conns = append(conns, conn)
		}
	}
	number := n.pulse.Add(1)
	var excuse func(after time.Duration, left int)
	excuse = func(after time.Duration, left int) {
		n.env.Interrupt(after, func() {
			if n.pulse.Load() != number || left == 0 {
				return
			}
			for _, conn := range conns {
				conn.Send(frame(frameBusy))
			}
			excuse(tick, left-1)
		})
	}
	if len(conns) > 0 && !flaw.Planted(flaw.SilentWhileBusy) {
		excuse(2*tick, mostExcuses)
	}
}

func (p *peer) hearBusy() {
	if !p.alive() {
		return // its return is news, which only a heartbeat brings
	}
	p.heard = p.n.ticks
	p.hearOf()
	for lane := range Lanes {
		p.countAsHeartbeats(lane)
		p.countAsAnswers(lane)
	}
}
