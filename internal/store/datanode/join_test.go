package datanode

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

func startThreeFounders(t *testing.T) (cfg Config, nodes []*Node, client *raftstore.Client) {
	cfg = Config{Peers: []string{freeAddr(t), freeAddr(t), freeAddr(t)}, Secret: auth.NewSecret(), Partitions: 3}
	for cfg.Index = range cfg.Peers {
		cfg.Dir = t.TempDir()
		nodes = append(nodes, startNode(t, cfg))
	}
	client = must(Dial(patient(t), cfg.Peers, cfg.Secret))
	t.Cleanup(client.Close)
	return cfg, nodes, client
}

func TestANodeWithALostDiskReturnsThoughThoseThatItJoinedAreGone(t *testing.T) {
	t.Parallel()
	old, nodes, client := startThreeFounders(t)
	m := &model{log: logOf(store.Manuscript, "novel")}
	m.fill(t, client, 3, 100)
	fresh := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	layout := must(client.ChangeNodes(patient(t), fresh, old.Peers))
	isSettled := func() bool {
		return !slices.ContainsFunc(client.Survey(t.Context(), layout), func(n raftstore.NodeState) bool { return !n.Settled() })
	}
	startEmpty := func(addr string) *Node {
		return startNode(t, Config{Dir: t.TempDir(), Join: old.Peers, Addr: addr, Secret: old.Secret})
	}
	for _, addr := range fresh {
		nodes = append(nodes, startEmpty(addr))
	}
	eventually(t, "the replicas have moved", isSettled)

	for _, n := range nodes[:4] {
		n.Close()
	}
	returned := startEmpty(fresh[0])
	must(0, returned.Ready(patient(t)))
	checkAll(t, []store.Store{returned.Client()}, m)
}

func TestARemovedNodeThatStillVotesIsNotReadyAlone(t *testing.T) {
	t.Parallel()
	cfg, nodes, client := startThreeFounders(t)
	layout := must(client.ChangeNodes(patient(t), []string{freeAddr(t)}, cfg.Peers[:1]))
	eventually(t, "it knows of its removal, and is ready", func() bool {
		return nodes[0].Core().Status().Layout.Version >= layout.Version && nodes[0].Health() == nil
	})
	nodes[1].Close()
	nodes[2].Close()
	eventually(t, "it is not ready", func() bool { return nodes[0].Health() != nil })
}
