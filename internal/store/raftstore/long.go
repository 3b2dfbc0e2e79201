package raftstore

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/stetsync/stet/internal/transport"
)

// On a thin link, a long record takes longer than followers wait for their leader, and every heartbeat of its lane is behind it.
// So bytes that keep arriving count as the sender's heartbeats, and the receiver says so in place of its answers.
//
// Heartbeats could have a connection of their own. But then a leader whose records do not get through would stay a leader.

// leastFlow is how many bytes a link must bring in a tick to count as working. That is about 5 Mbit/s.
const leastFlow = 64 << 10

// A flow is what has come in on a connection.
type flow struct {
	lane      int
	arrived   int64 // by the last tick
	delivered bool  // a whole message, since then
	holdsLong bool  // a client's long request has waited since then
}

// arrived returns transport.Pipe.Arrived, or 0 for a connection that delivers at once.
func arrived(conn transport.Conn) int64 {
	if pipe, ok := conn.(interface{ Arrived() int64 }); ok {
		return pipe.Arrived()
	}
	return 0
}

func (q *request) noteIfLong() { q.from.holdsLong = q.from.holdsLong || len(q.encoded) >= leastFlow }

// watchFlow notices if a peer has spent the whole of the last tick on one message. It also tells a client that its long request
// is in hand, or that would send it again over the same links.
func (c *inbound) watchFlow() {
	n, p, before := c.n, c.peer, c.flow
	c.flow = flow{lane: c.lane, arrived: arrived(c.conn)}
	flows := c.arrived-before.arrived >= leastFlow
	if p == nil && (flows || before.holdsLong) {
		c.conn.Send(frame(frameReceiving))
	}
	if p == nil || !p.alive() || before.delivered || !flows {
		return
	}
	p.send(Urgent, frameReceiving, []byte{byte(c.lane)})
	p.since = n.env.Now()
	if c.lane == Urgent {
		p.heard = n.ticks
		p.hearOf()
	}
	p.countAsHeartbeats(c.lane)
}

// countAsHeartbeats keeps the groups that the peer leads from missing it.
func (p *peer) countAsHeartbeats(lane int) {
	for _, g := range p.n.replicas {
		if g != nil && g.leader == p.id && p.n.layout.laneOf(g.group) == lane {
			g.silence = 0
		}
	}
}

func (p *peer) hearReceiving(lane int) {
	p.lanes[lane].receiving, p.since = p.n.ticks, p.n.env.Now()
	p.countAsAnswers(lane)
}

// countAsAnswers keeps the groups that this node leads from missing the peer. It confirms no read, as it names none.
func (p *peer) countAsAnswers(lane int) {
	n := p.n
	for _, g := range n.replicas {
		if g != nil && g.leader == n.ID && n.layout.laneOf(g.group) == lane {
			_ = g.touch().Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(p.id), To: new(n.ID), Term: new(g.term)})
		}
	}
}

// isOnItsWay notes a long message, and reports whether it repeats one that may still be arriving. The library sends an append
// again for each heartbeat, for as long as it is unsure where a member's log ends.
func (g *replica) isOnItsWay(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp {
		return false
	}
	if g.longAfter == nil {
		g.longAfter = map[uint64]uint64{}
	}
	repeats := g.longAfter[m.GetTo()] == m.GetIndex()
	g.longAfter[m.GetTo()] = m.GetIndex()
	receiving := g.n.peer(m.GetTo()).lanes[g.n.layout.laneOf(g.group)].receiving
	return repeats && receiving > 0 && g.n.ticks-receiving <= aliveWithin
}
