package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestZonesStaySafeAndEvenThroughAnyChange(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones := 3 + r.IntN(3)
		zone := func() string { return fmt.Sprint("zone", r.IntN(zones)) }
		p := Plan{Nodes: make([]Node, 6+r.IntN(6)), Replicas: 3 + 2*r.IntN(2), Homes: make([][]uint64, 1+r.IntN(48))}
		p.Place()
		for i := range p.Nodes {
			p.Nodes[i].Zone = fmt.Sprint("zone", i*zones/len(p.Nodes)) // a, a, b, b, c, c is the worst order
		}
		for range 12 {
			p.Place()
			check(t, seed, p)
			switch node := &p.Nodes[r.IntN(len(p.Nodes))]; r.IntN(5) {
			case 0:
				p.LeaderZone = []string{"", zone()}[r.IntN(2)]
			case 1, 2:
				p.Nodes = append(p.Nodes, Node{Zone: zone()})
			default:
				if node.Gone = !node.Gone; p.PerZone() != p.Replicas/2 {
					node.Gone = false
				}
			}
		}
	}
}

func check(t *testing.T, seed uint64, p Plan) {
	takers := p.takers()
	inZone := func(zone string) []uint64 {
		return slices.DeleteFunc(slices.Clone(takers), func(id uint64) bool { return p.zoneOf(id) != zone })
	}
	leaders := inZone(p.LeaderZone)
	if len(leaders) == 0 {
		leaders = takers
	}
	for _, homes := range p.Homes {
		perZone := map[string]int{}
		for i, id := range homes {
			if perZone[p.zoneOf(id)]++; 2*perZone[p.zoneOf(id)] > p.Replicas || p.Nodes[id-1].Gone || slices.Index(homes, id) != i {
				t.Fatalf("seed %d: a partition lives on %v of %v", seed, homes, p.Nodes)
			}
		}
		if len(homes) != p.Replicas || !slices.Contains(leaders, homes[0]) {
			t.Fatalf("seed %d: a partition lives on %v, and %v should lead", seed, homes, leaders)
		}
	}
	spread := func(ids []uint64, first int) int {
		least, most := p.extremes(ids, first)
		return p.Count(most, first) - p.Count(least, first)
	}
	if spread(leaders, 1) > 1 {
		t.Errorf("seed %d: the leaders are uneven in %v", seed, p.Homes)
	}
	for _, id := range takers {
		if spread(inZone(p.zoneOf(id)), p.Replicas) > 2 {
			t.Fatalf("seed %d: %s is uneven in %+v", seed, p.zoneOf(id), p)
		}
	}
}

func placed(replicas int, zones ...string) Plan {
	p := Plan{Replicas: replicas, Homes: make([][]uint64, 36)}
	for _, zone := range zones {
		p.Nodes = append(p.Nodes, Node{Zone: zone})
	}
	p.Place()
	return p
}

func TestLosingANodeMovesLittleMoreThanItHad(t *testing.T) {
	for gone := range 9 {
		zones := []string{"a", "a", "a", "b", "b", "b", "c", "c", "c"}
		before, p := placed(3, zones...), placed(3, zones...)
		p.Nodes[gone].Gone = true
		p.Place()
		moved := 0
		for partition, homes := range p.Homes {
			moved += len(slices.DeleteFunc(homes, func(id uint64) bool { return slices.Contains(before.Homes[partition], id) }))
		}
		if had := before.Count(uint64(gone+1), 3); moved > had*3/2 {
			t.Errorf("node %d had %d replicas, and %d have moved", gone+1, had, moved)
		}
	}
}

func TestANodeWhoseZoneIsUnknownIsGivenNothing(t *testing.T) {
	if p := placed(3, "a", "b", "c", ""); p.Count(4, 3) > 0 {
		t.Errorf("the homes are %v", p.Homes)
	}
}

func TestTooFewZonesAreUsedAsWellAsTheyCanBe(t *testing.T) {
	p := placed(3, "a", "a", "a", "b")
	if p.PerZone() != 2 || p.Count(4, 3) != len(p.Homes) || p.Indispensable(p.Homes[0]) != "a" {
		t.Errorf("the homes are %v", p.Homes)
	}
}
