package sim

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

func TestThreeNodesGrowToOneForEachPartition(t *testing.T) {
	const partitions = 24
	t.Parallel()
	w := newWorld(*from, Options{})
	err := w.run(func() {
		w.latency = time.Millisecond
		s := &site{cluster: w.newCluster(3, 3, partitions)}
		w.cluster, s.onCommit = s.cluster, func(*machine, store.Log, store.Record) {}
		startAll(s.nodes...)
		s.settle()
		s.scribe = w.startScribe()
		var added []string
		for len(s.nodes) < partitions {
			added = append(added, s.addHost().name)
		}
		s.change(added, nil)
		w.pass(time.Second)
		startAll(s.nodes...)
		s.settle()
		for _, h := range s.nodes {
			if leads := h.data.node.Status().Leads; leads[0] != 1 {
				w.fail("%s leads %v", h.name, leads)
			}
		}
		s.scribe.stopped = true
		s.checkNothingIsLost()
	})
	if err != nil {
		t.Error(err)
	}
}
