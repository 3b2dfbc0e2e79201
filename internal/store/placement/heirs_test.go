package placement

import (
	"fmt"
	"testing"
)

func TestALostZonesPartitionsPassEvenly(t *testing.T) {
	for _, c := range []struct{ nodes, replicas, most int }{{6, 3, 2}, {12, 5, 2}, {12, 3, 3}, {24, 3, 3}} {
		p := Plan{Nodes: make([]Node, c.nodes), Replicas: c.replicas, Homes: make([][]uint64, 4*c.nodes)}
		p.Place()
		for i := range p.Nodes {
			p.Nodes[i].Zone = fmt.Sprint(i * 3 / c.nodes)
		}
		p.Place()
		inherits := map[string]int{}
		for _, homes := range p.Homes {
			heir := fmt.Sprint("node ", homes[1], ", from zone ", p.zoneOf(homes[0]))
			if inherits[heir]++; inherits[heir] > c.most || p.zoneOf(homes[1]) == p.zoneOf(homes[0]) {
				t.Errorf("of %d nodes with %d replicas, %s inherits %d partitions", c.nodes, c.replicas, heir, inherits[heir])
			}
		}
	}
}
