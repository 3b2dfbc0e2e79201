//go:build linux

package audit

// The faults of --zones, which take the place of the usual ones of the nodes. The log keeps one history.

import (
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

const (
	zoneCount    = 3
	nodesPerZone = 2
	healAfter    = 3 * time.Second // about as long as the longest of the short faults, so that some of those begin a healing too
)

func (t troublemaker) zones() {
	for _, way := range []string{"kill", "pause", "cut off", "empty"} {
		t.withoutZone(way, t.shuffledZones()[0])
		t.awaitSafety()

		// Once a dead node has been replaced, the store must again be able to do without any zone.
		zones := t.shuffledZones()
		dead, spare := zones[0][0], zones[0][1]
		t.note("kill " + dead.Name + " until the cluster has healed")
		rig.Kill(dead)
		t.expect(spare.Name+" to have every replica", func() bool { return t.holdsAll(spare) })
		t.withoutZone([]string{"pause", "cut off"}[t.IntN(2)], zones[1])
		if t.IntN(2) == 0 {
			sure(dead.SwapDisk(""))
		}
		t.Start(dead)
		for range 3 { // while it gets its share back
			t.hit(ways[t.IntN(len(ways))], t.leaderFirst()[0])
			t.ready()
		}
		t.awaitSafety()
	}
	t.note("kill every node")
	rig.Kill(t.Nodes()...)
	t.outage()
	t.Start(t.Nodes()...)
	t.awaitSafety()
}

func (t troublemaker) shuffledZones() [][]*process {
	zones := slices.Collect(slices.Chunk(t.Stores, nodesPerZone))
	t.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	return zones
}

// withoutZone demands that saving goes on while a zone's store nodes are out.
func (t troublemaker) withoutZone(way string, zone []*process) {
	t.note(way + " the zone of " + storm.Names(zone))
	switch way {
	case "pause":
		rig.Pause(zone...)
		defer rig.Resume(zone...)
	case "cut off":
		for _, p := range zone {
			defer t.Isolate(p.Name, offline)()
		}
	default:
		rig.Kill(zone...)
		defer t.Start(zone...)
	}
	for i := 0; i < len(zone) && way == "empty"; i++ {
		sure(zone[i].SwapDisk(""))
	}
	t.linger()
	for _, doc := range []string{"one", "two", "three", "four"} {
		t.api("POST", pathOf(doc)+"/cut", "")
	}
}

// holdsAll reports whether a node is ready, with a replica of every partition.
func (g *auditor) holdsAll(p *process) bool {
	type node struct {
		Address, Problem string
		Replicas, Share  int
	}
	said, isListed := strings.CutPrefix(g.try(patience, g.Direct(g.peers, "nodes", "--json")...), "ok: ")
	if !isListed {
		return false
	}
	var nodes []node
	decode([]byte(said), &nodes)
	replicas := 0
	for _, n := range nodes {
		replicas += n.Share
	}
	return slices.Contains(nodes, node{p.Link, "", replicas / zoneCount, replicas / zoneCount})
}

// awaitSafety waits until stet status says that any one zone may fail.
func (g *auditor) awaitSafety() {
	g.expect("the status to be good", func() bool { return strings.HasPrefix(g.try(patience, "status"), "ok: ") })
	g.progress("entry", 500)
}
