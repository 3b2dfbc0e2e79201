package datanode

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestDialBelievesMostOfTheAddresses(t *testing.T) {
	t.Parallel()
	cluster := func(id uint64, founders ...string) *raftstore.Layout {
		l := must(raftstore.NewLayout(founders, 1, 1))
		l.Cluster = id
		return l
	}
	real, old, lone := cluster(2, "a", "b", "c"), cluster(1, "a", "b", "c"), cluster(3, "a")
	moved := func(id uint64) *raftstore.Layout {
		l := cluster(id, "a", "b", "c")
		for i := range l.Nodes {
			l.Nodes[i].Removed = true
		}
		l.Version, l.Nodes = 2, append(l.Nodes, raftstore.Member{Addr: "d"})
		return l
	}
	first, firstMoved := cluster(0, "a", "b", "c"), moved(0)
	for name, c := range map[string]struct {
		addrs   string
		answers []*raftstore.Layout // of the first addresses, in order
		want    *raftstore.Layout   // nil for an error
	}{
		"the first has an old disk":               {"a b c", []*raftstore.Layout{old, real, real}, real},
		"the first names only itself":             {"a b c", []*raftstore.Layout{lone, real}, real},
		"only one answers":                        {"a b c", []*raftstore.Layout{real}, real},
		"half are spares":                         {"a b c d e f", []*raftstore.Layout{real, real, real}, real},
		"they have other names":                   {"x y z", []*raftstore.Layout{real}, real},
		"most are removed founders":               {"a b c d", []*raftstore.Layout{real, real, real, moved(1)}, nil},
		"most are removed founders without an id": {"a b c d", []*raftstore.Layout{first, first, first, firstMoved}, firstMoved},
		"a tie": {"a b c", []*raftstore.Layout{old, real}, nil},
		"only one that names only itself answers": {"a b c", []*raftstore.Layout{lone}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addrs, answers := strings.Fields(c.addrs), make(chan claim, len(c.answers))
			for i, layout := range c.answers {
				answers <- claim{layout, slices.Clone(addrs[i : i+1])}
			}
			ctx := patient(t)
			if c.want == nil {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, stragglersFor+time.Second)
				defer cancel()
			}
			if got, err := poll(ctx, addrs, answers); got != c.want {
				t.Errorf("it chose %+v, with the error %v", got, err)
			}
		})
	}
}

func TestALongPartitionLogIsReadInPages(t *testing.T) {
	t.Parallel()
	n, m := startNode(t, Config{Dir: t.TempDir()}), &model{log: logOf(store.Partition, "0")}
	for _, records := range []int{16, 3} { // exactly one page, and then a bit more
		m.fill(t, n.Client(), records, store.MaxRecord)
		if !sameRecords(must(n.Client().Read(patient(t), m.log, 0)), m.records) {
			t.Errorf("a log of %d records reads back changed", len(m.records))
		}
	}
}
