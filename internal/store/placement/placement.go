// Package placement decides which nodes should hold each partition, and which of them should lead it.
//
// Zones come first: no zone gets half of a partition's replicas, if the nodes allow that. Then the leaders are evened out,
// and then the replicas. No more is moved than that takes.
package placement

import (
	"cmp"
	"slices"
)

// A Node is known by its place in a Plan, from 1.
type Node struct {
	// Zone is "" if it is not known. If other nodes have zones, such a node keeps what it has and is given nothing.
	Zone string
	Gone bool // it must hold nothing
}

// A Plan is some nodes, and what they should hold.
type Plan struct {
	Nodes      []Node
	Replicas   int
	LeaderZone string     // if it has nodes, only they lead
	Homes      [][]uint64 // for each partition, in the order in which they should lead it
}

func (p Plan) zoneOf(id uint64) string {
	if id > uint64(len(p.Nodes)) {
		return ""
	}
	return p.Nodes[id-1].Zone
}

// HasZones reports whether any of the nodes that are there has a zone.
func (p Plan) HasZones() bool {
	return slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.Zone != "" && !n.Gone })
}

// takers returns the nodes that may be given replicas.
func (p Plan) takers() (ids []uint64) {
	hasZones := p.HasZones()
	for i, n := range p.Nodes {
		if !n.Gone && (n.Zone != "" || !hasZones) {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// Beside returns how many of some nodes are known to be in the zone of another, apart from that one.
func (p Plan) Beside(id uint64, ids []uint64) (n int) {
	for _, other := range ids {
		if other != id && p.zoneOf(id) != "" && p.zoneOf(other) == p.zoneOf(id) {
			n++
		}
	}
	return n
}

// Indispensable returns a zone without which some voters have no majority, or "". A lone voter does not count.
func (p Plan) Indispensable(voters []uint64) string {
	for _, id := range voters {
		if beside := p.Beside(id, voters); beside > 0 && 2*(beside+1) >= len(voters) {
			return p.zoneOf(id)
		}
	}
	return ""
}

// PerZone returns how many of a partition's replicas one zone may have: under half, or else as few as can be.
// It is 0 if there are too few nodes.
func (p Plan) PerZone() int {
	for most := max(1, p.Replicas/2); most <= p.Replicas; most++ {
		var chosen []uint64
		for _, id := range p.takers() {
			if p.Beside(id, chosen) < most {
				chosen = append(chosen, id)
			}
		}
		if len(chosen) >= p.Replicas {
			return most
		}
	}
	return 0
}

// Count returns how many partitions have a node among their first homes.
func (p Plan) Count(id uint64, first int) (n int) {
	for _, homes := range p.Homes {
		if i := slices.Index(homes, id); i >= 0 && i < first {
			n++
		}
	}
	return n
}

// extremes returns the nodes with the least and the greatest Count.
func (p Plan) extremes(ids []uint64, first int) (least, most uint64) {
	byCount := func(a, b uint64) int { return cmp.Compare(p.Count(a, first), p.Count(b, first)) }
	return slices.MinFunc(ids, byCount), slices.MaxFunc(ids, byCount)
}

// Place changes Homes to suit the nodes. PerZone must not be 0.
//
// Its result for new nodes without zones must never change, since a founder with an empty disk works that out again.
func (p Plan) Place() {
	pl := placer{p, p.PerZone()}
	takers := p.takers()
	for partition := range p.Homes {
		pl.fill(partition, takers)
	}
	leaders := slices.DeleteFunc(slices.Clone(takers), func(id uint64) bool { return p.zoneOf(id) != p.LeaderZone })
	if len(leaders) == 0 {
		leaders = takers
	} else {
		pl.leadFrom(leaders)
	}
	for pl.moveLeader(leaders) {
	}
	for pl.moveFollower(p.extremes(takers, p.Replicas)) || p.HasZones() && pl.moveAnyFollower(takers) {
	}
	if pl.orderFollowers(); p.HasZones() {
		pl.spreadHeirs()
	}
}

type placer struct {
	Plan
	perZone int
}

// mayReplace reports whether a node may take one place among a partition's homes. That may be a new one at the end.
func (p placer) mayReplace(homes []uint64, place int, id uint64) bool {
	others := slices.Concat(homes[:place], homes[min(place+1, len(homes)):])
	return !slices.Contains(others, id) && p.Beside(id, others) < p.perZone
}

// fill takes from a partition the homes that it may not have, and gives it others.
func (p placer) fill(partition int, takers []uint64) {
	var homes []uint64
	for _, id := range p.Homes[partition] {
		if !p.Nodes[id-1].Gone && p.mayReplace(homes, len(homes), id) {
			homes = append(homes, id)
		}
	}
	// Ties fall differently for each partition, so that the same nodes are not always together.
	turn := (partition + partition/len(takers)) % len(takers)
	for p.Homes[partition] = homes; len(homes) < p.Replicas; p.Homes[partition] = homes {
		others := slices.DeleteFunc(slices.Concat(takers[turn:], takers[:turn]), func(id uint64) bool { return !p.mayReplace(homes, len(homes), id) })
		least, _ := p.extremes(others, len(homes)+1)
		homes = append(homes, least)
	}
}

// lead makes a node the first of some homes. If it is not among them, it replaces the first that it may.
func (p placer) lead(homes []uint64, id uint64) {
	place := 0
	for !p.mayReplace(homes, place, id) {
		place++
	}
	homes[place], homes[0] = homes[0], id
}

// leadFrom gives every partition one of some leaders, which already holds it if any does.
func (p placer) leadFrom(leaders []uint64) {
	for _, homes := range p.Homes {
		if slices.Contains(leaders, homes[0]) {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(leaders), func(id uint64) bool { return !slices.Contains(homes, id) })
		if len(holders) == 0 {
			holders = leaders
		}
		least, _ := p.extremes(holders, 1)
		p.lead(homes, least)
	}
}

func (p placer) moveLeader(leaders []uint64) (moved bool) {
	least, most := p.extremes(leaders, 1)
	if p.Count(most, 1) <= p.Count(least, 1)+1 {
		return false
	}
	partition := slices.IndexFunc(p.Homes, func(homes []uint64) bool { return homes[0] == most && slices.Contains(homes, least) })
	if partition < 0 {
		partition = slices.IndexFunc(p.Homes, func(homes []uint64) bool { return homes[0] == most })
	}
	p.lead(p.Homes[partition], least)
	return true
}

func (p placer) moveFollower(to, from uint64) (moved bool) {
	if p.Count(from, p.Replicas) <= p.Count(to, p.Replicas)+1 {
		return false
	}
	for _, homes := range p.Homes {
		if place := slices.Index(homes, from); place > 0 && p.mayReplace(homes, place, to) {
			homes[place] = to
			return true
		}
	}
	return false
}

// moveAnyFollower tries every pair, the most unequal first, since the zones may forbid a move between the extremes.
func (p placer) moveAnyFollower(takers []uint64) (moved bool) {
	byCount := slices.SortedStableFunc(slices.Values(takers), func(a, b uint64) int { return cmp.Compare(p.Count(a, p.Replicas), p.Count(b, p.Replicas)) })
	for i, to := range byCount {
		for _, from := range slices.Backward(byCount[i+1:]) {
			if p.moveFollower(to, from) {
				return true
			}
		}
	}
	return false
}

// orderFollowers has a dead node's partitions pass to different nodes, which then take them over side by side.
func (p placer) orderFollowers() {
	led := map[uint64]int{}
	for _, homes := range p.Homes {
		if followers := homes[1:]; len(followers) > 0 {
			slices.Sort(followers)
			first := slices.IndexFunc(followers, func(id uint64) bool { return p.LeaderZone != "" && p.zoneOf(id) == p.LeaderZone })
			if first < 0 {
				first = led[homes[0]] % len(followers)
			}
			followers[0], followers[first] = followers[first], followers[0]
			led[homes[0]]++
		}
	}
}
