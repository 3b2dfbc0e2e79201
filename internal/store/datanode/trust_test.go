package datanode

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// The founders cannot know that their groups have not moved to the two nodes. Only the operator can.
func TestTrustedDisksThatAreDamagedWaitOnlyForMembers(t *testing.T) {
	t.Parallel()
	_, nodes, client := startThreeFounders(t)
	m := &model{log: logOf(store.Manuscript, "novel")}
	m.fill(t, client, 3, 100)
	layout := must(client.ChangeNodes(patient(t), []string{freeAddr(t), freeAddr(t)}, nil))
	for _, n := range nodes {
		eventually(t, "it knows of the two", func() bool { return n.Core().Status().Layout.Version >= layout.Version && n.Health() == nil })
	}
	for _, n := range nodes {
		must(0, n.Close())
	}
	for _, n := range nodes {
		for lane := range raftstore.Lanes { // the ends of the logs seem lost
			must(0, os.WriteFile(n.lanePath(liveDir, lane)+".count", encodeCount(1<<40), 0o600))
		}
	}
	startTrusted := func(i int) {
		cfg := nodes[i].cfg
		cfg.TrustDisk = true
		nodes[i] = startNode(t, cfg)
	}

	startTrusted(0)
	startTrusted(1)
	soon, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := nodes[0].Client().Last(soon, m.log); err == nil {
		t.Fatal("two damaged disks went on without the third member")
	}
	eventually(t, "it says that it waits", func() bool { return strings.Contains(nodes[0].Core().Status().Problem, "waits") })
	startTrusted(2)
	checkAll(t, []store.Store{nodes[0].Client()}, m)
}
