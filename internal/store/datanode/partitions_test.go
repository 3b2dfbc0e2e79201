package datanode

import (
	"testing"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
)

// Three founders used to get 12 partitions by default.
func TestAClusterKeepsItsPartitionsWhenTheDefaultChanges(t *testing.T) {
	t.Parallel()
	cfg := Config{Peers: []string{freeAddr(t), freeAddr(t), freeAddr(t)}, Secret: auth.NewSecret(), Partitions: 12}
	dirs, logs := []string{t.TempDir(), t.TempDir(), t.TempDir()}, store.OnePerGroup("log ", 12)
	withCluster := func(use func(store.Store)) {
		var nodes []*Node
		for cfg.Index, cfg.Dir = range dirs {
			nodes = append(nodes, startNode(t, cfg))
		}
		for _, n := range nodes {
			defer n.Close()
			if err := n.Ready(patient(t)); err != nil || n.Core().Status().Replicas != len(logs) {
				t.Fatalf("a node has %d groups: %v", n.Core().Status().Replicas, err)
			}
		}
		use(nodes[0].Client())
	}
	withCluster(func(s store.Store) {
		for _, log := range logs {
			must(s.Append(patient(t), log, store.Pos{}, []byte(log.Name)))
		}
	})
	cfg.Partitions, dirs[0] = 0, t.TempDir()
	withCluster(func(s store.Store) {
		for _, log := range logs {
			if last := must(s.Last(patient(t), log)); string(last.Data) != log.Name {
				t.Errorf("%v ends with %q", log, last.Data)
			}
		}
	})
}
