package datanode

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// All the founders are replaced while a client writes. Then the new nodes must start cold, with nobody to join.
func TestEveryNodeIsReplaced(t *testing.T) {
	t.Parallel()
	secret, ctx := auth.NewSecret(), patient(t)
	old, fresh := []string{freeAddr(t), freeAddr(t), freeAddr(t)}, []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	var nodes []*Node
	for i := range old {
		nodes = append(nodes, startNode(t, Config{Dir: t.TempDir(), Peers: old, Index: i, Secret: secret, Partitions: 3}))
	}
	client := must(Dial(ctx, old, secret))
	defer client.Close()
	models := []*model{{log: logOf(store.Manuscript, "novel")}, {log: logOf(store.Partition, "1")}}
	models[0].fill(t, client, 30, 50_000)

	if _, err := client.ChangeNodes(ctx, nil, old[:1]); err == nil {
		t.Error("it was left with fewer nodes than replicas")
	}
	layout := must(client.ChangeNodes(ctx, fresh, old))
	var configs []Config
	for _, addr := range fresh {
		configs = append(configs, Config{Dir: t.TempDir(), Join: old, Addr: addr, Secret: secret})
		nodes = append(nodes, startNode(t, configs[len(configs)-1]))
	}
	eventually(t, "the replicas have moved", func() bool {
		for _, m := range models {
			m.fill(t, client, 1, 100)
		}
		return !slices.ContainsFunc(client.Survey(ctx, layout), func(n raftstore.NodeState) bool { return !n.Settled() })
	})

	for _, n := range nodes {
		n.Close()
	}
	for _, cfg := range configs {
		startNode(t, cfg)
	}
	checkAll(t, []store.Store{client}, models...)
}

// With one replica, a group that moves has two voters for a while, and needs both. The operator cannot reach the one that leaves.
func TestARemovedNodeThatDoesNotAnswerIsNotSettledWhileItVotes(t *testing.T) {
	t.Parallel()
	cfg, ctx := Config{Peers: []string{freeAddr(t), freeAddr(t)}, Secret: auth.NewSecret(), Replicas: 1, Partitions: 4}, patient(t)
	var nodes []*Node
	for cfg.Index = range cfg.Peers {
		cfg.Dir = t.TempDir()
		nodes = append(nodes, startNode(t, cfg))
	}
	client := must(Dial(ctx, cfg.Peers, cfg.Secret))
	defer client.Close()
	var models []*model
	for _, log := range store.OnePerGroup("log ", cfg.Partitions) {
		m := &model{log: log}
		m.fill(t, client, 1, 100)
		models = append(models, m)
	}

	layout := *must(client.ChangeNodes(ctx, nil, cfg.Peers[:1]))
	layout.Nodes = slices.Clone(layout.Nodes)
	layout.Nodes[0].Addr = freeAddr(t)
	patience := 100 * time.Millisecond
	eventually(t, "the replicas have moved", func() bool {
		patience += 10 * time.Millisecond
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return !slices.ContainsFunc(client.Survey(ctx, &layout), func(n raftstore.NodeState) bool { return !n.Settled() })
	})
	nodes[0].Close()
	for _, m := range models {
		m.fill(t, client, 1, 100)
	}
	checkAll(t, []store.Store{client}, models...)
}

func TestANodeIsNotCountedAgainUnderAnotherName(t *testing.T) {
	t.Parallel()
	cfg, ctx := Config{Dir: t.TempDir(), Peers: []string{freeAddr(t)}, Secret: auth.NewSecret(), Partitions: 2}, patient(t)
	startNode(t, cfg)
	client := must(Dial(ctx, cfg.Peers, cfg.Secret))
	defer client.Close()
	alias := []string{strings.Replace(cfg.Peers[0], "127.0.0.1", "[::ffff:127.0.0.1]", 1)}

	layout := must(client.ChangeNodes(ctx, alias, nil))
	var added raftstore.NodeState
	eventually(t, "somebody answers at the new address", func() bool {
		added = client.Survey(ctx, layout)[1]
		return added.Problem != "it does not answer"
	})
	if added.Replicas > 0 || !strings.Contains(added.Problem, cfg.Peers[0]) {
		t.Errorf("it has %d replicas, and the problem %q", added.Replicas, added.Problem)
	}

	layout = must(client.ChangeNodes(ctx, nil, alias))
	eventually(t, "the mistake is undone", func() bool {
		nodes := client.Survey(ctx, layout)
		return len(nodes) == 1 && nodes[0].Settled()
	})
}

func TestFiveNodesTakeOneBackWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	cfg, ctx := Config{Secret: auth.NewSecret(), Partitions: 2, Sweep: time.Minute}, patient(t)
	for range 5 {
		cfg.Peers = append(cfg.Peers, freeAddr(t))
	}
	var nodes []*Node
	for cfg.Index = range cfg.Peers {
		cfg.Dir = t.TempDir()
		nodes = append(nodes, startNode(t, cfg))
	}
	for _, n := range nodes {
		must(0, n.Ready(ctx))
	}
	m := &model{log: logOf(store.Partition, "0")}
	m.fill(t, nodes[2].Client(), 10, 100)
	nodes[0].Close()
	nodes[4].Close()
	m.fill(t, nodes[2].Client(), 10, 100)

	cfg.Dir = t.TempDir() // and it has lost its disk
	must(0, startNode(t, cfg).Ready(ctx))
	nodes[1].Close() // so the quorum now needs it
	m.fill(t, nodes[2].Client(), 10, 100)
	checkAll(t, []store.Store{nodes[3].Client()}, m)
}

func TestARunningClientLearnsAFoundersNewAddress(t *testing.T) {
	t.Parallel()
	secret, ctx := auth.NewSecret(), patient(t)
	dirs, addrs := []string{t.TempDir(), t.TempDir(), t.TempDir()}, []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	startAll := func(addrs []string) (nodes []*Node) {
		for i, dir := range dirs {
			nodes = append(nodes, startNode(t, Config{Dir: dir, Peers: addrs, Index: i, Secret: secret, Partitions: 3}))
		}
		return nodes
	}
	nodes := startAll(addrs)
	client := raftstore.NewClient(&env{tls: secret.NodeTLS()}, addrs, "")
	defer client.Close()
	must(client.List(ctx, store.Manuscript))
	for _, n := range nodes {
		n.Close()
	}

	moved := []string{addrs[0], addrs[1], freeAddr(t)}
	startAll(moved)
	must(client.List(ctx, store.Manuscript))
	if layout := must(client.Layout(ctx)); layout.Addr(3) != moved[2] {
		t.Errorf("the client has %v, and the founders are at %v", layout.Nodes, moved)
	}
}

func TestAFounderWithWrongAddressesMisleadsNoClient(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int{1, 2} { // with one, it can still lead
		secret, ctx := auth.NewSecret(), patient(t)
		dirs, addrs := []string{t.TempDir(), t.TempDir(), t.TempDir()}, []string{freeAddr(t), freeAddr(t), freeAddr(t)}
		var nodes []*Node
		for i, dir := range dirs {
			nodes = append(nodes, startNode(t, Config{Dir: dir, Peers: addrs, Index: i, Secret: secret, Partitions: 3}))
		}
		client := raftstore.NewClient(&env{tls: secret.NodeTLS()}, addrs, "")
		defer client.Close()
		must(client.List(ctx, store.Manuscript))
		nodes[2].Close()

		mistyped := slices.Clone(addrs)
		for i := range wrong {
			mistyped[i] = freeAddr(t)
		}
		startNode(t, Config{Dir: dirs[2], Peers: mistyped, Index: 2, Secret: secret, Partitions: 3})
		for range 20 {
			must(client.Status(ctx, addrs[2]))
			if layout := must(client.Layout(ctx)); layout.Addr(1) != addrs[0] || layout.Addr(2) != addrs[1] {
				t.Fatalf("the client has %v, and the founders are at %v", layout.Nodes, addrs)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}
