package raftstore

import (
	"slices"
	"time"
)

// A node that is starved of processor time, or whose network has become slow, still answers in time to stay a leader.
// So the nodes time their round trips to each other, and each tells the others its delay, which is that to the middle one of its
// peers. One slow node raises only its own:
//
//	A -- 1 ms -- B        A and B have a delay of 1 ms, and C of 250 ms.
//	 \          /         So C hands over what it leads.
//	 250      250
//	    \    /
//	      C
//
// This decides only who leads, so a wrong verdict costs a hand-over and nothing more.
const (
	tripsKept   = 30                    // one for each tick
	slowDelay   = 75 * time.Millisecond // the least that counts
	slowerThan  = 3                     // times the others' delay
	slowLingers = 100                   // ticks, so that a node on the edge does not take its partitions back and forth
)

// A node that falls silent again within flapsWithin of its return must stay twice as long before it is handed anything.
const (
	flapsWithin  = 600 // ticks
	mostDoubling = 4
)

// peerHealth is what a node has seen of another.
type peerHealth struct {
	trips     []time.Duration // the latest round trips
	since     time.Duration   // those that began earlier would measure a silence
	theirTrip time.Duration   // its median, to this node; a starved node's own are short, as it sends only while it runs
	delay     time.Duration   // as it says
	flaps     int             // returns from a silence, each soon after the one before
}

// lowerMedian returns 0 if there are no values.
func lowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

func (p *peer) hearEcho(sent time.Duration) {
	if sent >= p.since {
		p.trips = append(p.trips[max(0, len(p.trips)+1-tripsKept):], p.n.env.Now()-sent)
	}
}

// trip is 0 until it is known.
func (p *peer) trip() time.Duration {
	if len(p.trips) < tripsKept {
		return 0
	}
	return lowerMedian(p.trips)
}

func (p *peer) shortestTrip() time.Duration {
	if len(p.trips) == 0 {
		return 0
	}
	return slices.Min(p.trips)
}

// judgeDelay returns the node's delay, and notes whether that makes it slow. A zone that is to lead may be far from the
// others on purpose, so its nodes are compared only with each other. If there is just one, it is also compared with its own best:
// distance is in every round trip, while a starved node answers at once now and then.
func (n *Node) judgeDelay() time.Duration {
	var trips, shortest, delays, neighbours []time.Duration
	for _, p := range n.peers {
		if !p.alive() {
			continue
		}
		trips = append(trips, max(p.trip(), p.theirTrip))
		shortest, delays = append(shortest, p.shortestTrip()), append(delays, p.delay)
		if p.zone == n.Zone {
			neighbours = append(neighbours, p.delay)
		}
	}
	delay, usual, mustLast := lowerMedian(trips), lowerMedian(delays), 0
	switch {
	case n.Zone == "" || n.Zone != n.layout.LeaderZone:
	case len(neighbours) > 0:
		usual = lowerMedian(neighbours)
	default:
		usual, mustLast = max(usual, lowerMedian(shortest)), tripsKept // a change of distance looks the same until all the trips are new
	}
	if usual == 0 || delay <= max(slowDelay, slowerThan*usual) {
		n.promptAt = n.ticks
	} else if n.ticks-n.promptAt > mustLast {
		if !n.slow() {
			n.Logger.Warn("this node is far slower to reach than the others, so it hands over what it leads", "round trip", delay, "theirs", usual)
		}
		n.slowUntil = n.ticks + slowLingers
	}
	return delay
}

func (n *Node) slow() bool { return n.ticks < n.slowUntil }

func (p *peer) noteReturn() {
	if p.flaps++; p.returned == 0 || p.n.ticks-p.returned > flapsWithin {
		p.flaps = 0
	}
	p.returned, p.trips, p.since = p.n.ticks, nil, p.n.env.Now()
}

// steady reports whether the peer has been fit for long enough to be handed a group for balance's sake.
func (p *peer) steady() bool { return p.n.ticks-p.fitSince >= steadyFor<<min(p.flaps, mostDoubling) }

// flapping returns the peers that are kept waiting for longer than usual.
func (n *Node) flapping() (ids []uint64) {
	for _, p := range n.peers {
		if p.flaps > 0 && !p.steady() {
			ids = append(ids, p.id)
		}
	}
	return ids
}
