package raftstore

import (
	"sync/atomic"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/transport"
)

// An overloaded node's heartbeats wait behind its other work, at times for longer than its peers wait for them. An election would
// only add to everybody's work. So while a tick is overdue, a timer that needs no lock and waits in no line says that the node is busy.
// That counts as its heartbeats and its answers. A node that is dead, paused or cut off says nothing, and is found as soon as ever.
//
// So is one whose store is stuck. Before each excuse, a probe joins the end of the line for a core. If that gets its turn while the tick is
// still overdue and the lock has not changed hands, it is not a core that the node waits for. And no excuse lasts for ever.
const mostExcuses = 15 // a tick apart

// excuseIfLate prepares for the next tick being late.
func (n *Node) excuseIfLate() {
	var conns []transport.Conn
	for _, p := range n.peers {
		if conn := p.lanes[Urgent].conn; conn != nil {
			conns = append(conns, conn)
		}
	}
	e := &excuse{n: n, conns: conns, pulse: n.pulse.Add(1), left: mostExcuses}
	if len(conns) > 0 && !flaw.Planted(flaw.SilentWhileBusy) {
		n.env.Interrupt(tick+tick/2, e.probe)
	}
}

// An excuse is for one tick.
type excuse struct {
	n       *Node
	conns   []transport.Conn
	pulse   uint64
	left    int
	stuckAt atomic.Uint64 // Node.turns, when a probe last found that it stood still
}

func (e *excuse) probe() {
	n := e.n
	if n.pulse.Load() != e.pulse || e.left == 0 {
		return
	}
	turns := n.turns.Load()
	n.env.Go(func() {
		if n.env.Yield(); n.turns.Load() == turns {
			e.stuckAt.Store(turns)
		}
	})
	n.env.Interrupt(tick/2, e.send)
}

func (e *excuse) send() {
	n := e.n
	if n.pulse.Load() != e.pulse {
		return
	}
	if e.left--; e.stuckAt.Load() != n.turns.Load() {
		for _, conn := range e.conns {
			conn.Send(frame(frameBusy))
		}
	}
	n.env.Interrupt(tick/2, e.probe)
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
