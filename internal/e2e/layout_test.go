package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A node that dealt manuscripts out differently from the others would give some of them two owners.
func TestAStoreNodeWithAnotherLayoutTakesNoPart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Stores = r.NewStore(3)
	r.Start(r.Stores...)
	check(t, r.Ready(r.Stores...))
	p := r.Stores[2]
	right := p.Command
	rig.Kill(p)
	for _, flags := range [][]string{{"--partitions", "8"}, {"--replicas", "1"}, {"--index", "1"}} {
		if said, err := r.Run(patience, nil, slices.Concat(right[1:], flags)...); err == nil || !strings.Contains(said, "3 replicas and 24 partitions") {
			t.Errorf("with %v: %v\n%s", flags, err, said)
		}
	}

	// With an empty disk it cannot know better, but the others do.
	check(t, p.SwapDisk(""))
	p.Command = slices.Concat(right, []string{"--partitions", "8"})
	r.Start(p)
	awaitLog(t, r, r.Stores[0], "refusing a node that disagrees")
	if p.Metric("stet_store_ready") == 1 || p.Leads() {
		t.Error("it took part")
	}

	// It changed nothing: with the right layout it joins.
	rig.Kill(p)
	check(t, p.SwapDisk(""))
	p.Command = right
	r.Start(p)
	check(t, r.Ready(r.Stores...))
}

func TestAStoreNodeThatIsStoppedBeforeItIsReadySaysWhy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Stores = r.NewStore(3)
	alone := r.Stores[0]
	r.Start(alone)
	eventually(t, "it runs", func() bool { return alone.Metric("go_goroutines") > 0 })
	rig.Terminate(alone)
	awaitLog(t, r, alone, `msg=stopped why="terminated`)
}
