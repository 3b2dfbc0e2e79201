package raftstore

import (
	"slices"
)

// The node that leads the layouts' own group is the placement controller. It logs the changes that need no operator: the zones that the nodes
// say they are in, and which nodes are absent. As with an operator's, the conditional append keeps them in one line.
//
// A node is absent once no other has heard it for Config.HealAfter. Its replicas are then made again elsewhere. That is much
// copying, so it leaves things as they are:
//
//   - if many nodes are silent at once, which is more likely the network, and will end by itself;
//   - if the rest have no room in the right zones, since a zone that has gone may return, and another may fail.
//
// An absent node that returns gets a share again only after it has stayed for a while, so a flapping one starts no more copies.
const (
	controlEvery = 5 // ticks
	silentOneIn  = 4 // of the nodes, or else just one, may be silent for them to be replaced
	returnOneIn  = 5 // of HealAfter, a node must have stayed
)

func (g *replica) controlPlacement() {
	n := g.n
	if n.ticks%controlEvery != 0 || g.group != n.layout.groupOf(layoutLog) {
		return
	}
	next := *n.layout
	next.Nodes = slices.Clone(next.Nodes)
	n.noteZones(&next)
	n.noteAbsences(&next)
	if slices.Equal(next.Nodes, n.layout.Nodes) || next.plan().PerZone() == 0 || !n.mostAgreeOnAddresses() || !n.everyGroupHasBegun() {
		return
	}
	c := command{op: opAppend, log: layoutLog, pos: g.logs.byName[layoutLog].end(), data: next.placed().encode()}
	_ = g.touch().Propose(withoutTicket(c))
}

// noteZones waits until every living node has one, or the first to be given theirs would get all the replicas.
// A node that is started without one stays where it was.
func (n *Node) noteZones(l *Layout) {
	said := map[uint64]string{n.ID: n.Zone}
	for _, p := range n.peers {
		if p.alive() {
			said[p.id] = p.zone
		}
	}
	hasNone := func(id uint64) bool { zone, alive := said[id]; return alive && zone == "" }
	if !l.plan().HasZones() && slices.ContainsFunc(l.Active(), hasNone) {
		return
	}
	for _, id := range l.Active() {
		if said[id] != "" {
			l.Nodes[id-1].Zone = said[id]
		}
	}
}

func (n *Node) noteAbsences(l *Layout) {
	patience := int(n.HealAfter / tick)
	var silent []*peer
	for _, id := range l.Active() {
		switch m, p := &l.Nodes[id-1], n.peer(id); {
		case id == n.ID:
		case m.Absent:
			m.Absent = p.silence() > aliveWithin || n.ticks-p.presentSince < patience/returnOneIn
		case p.silence() > aliveWithin:
			silent = append(silent, p)
		}
	}
	if patience == 0 || l.Replicas() == 1 || len(silent) > max(1, len(l.Active())/silentOneIn) {
		return
	}
	for _, p := range silent {
		if m, before := &l.Nodes[p.id-1], l.plan().PerZone(); p.silence() >= patience {
			m.Absent = true
			m.Absent = l.plan().PerZone() == before
		}
	}
}

// hasBegun reports whether all the groups that the node should hold have committed something.
func (n *Node) hasBegun() bool {
	for group, g := range n.replicas {
		if slices.Contains(n.layout.homesOf(group), n.ID) && (g == nil || g.applied.index <= 1) {
			return false
		}
	}
	return true
}

// everyGroupHasBegun must hold before the first layout is changed, since no founder starts a group after that; see unfound.
func (n *Node) everyGroupHasBegun() bool {
	self := n.hasBegun()
	hasBegun := func(id uint64) bool { return id == n.ID && self || id != n.ID && n.peer(id).begun }
	return n.layout.Version > 1 || !slices.ContainsFunc(n.layout.Homes, func(homes []uint64) bool { return !slices.ContainsFunc(homes, hasBegun) })
}
