package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// rollBack is a Rollback of the real store. After so long every node goes back to the disks that it has now.
func (c *cluster) rollBack(d time.Duration) {
	c.copyDisks(func(putBack func()) {
		c.w.after(d, nil, func() {
			if !c.w.healed {
				putBack()
				c.w.wentBack()
			}
		})
	})
}

// copyDisks calls use with a function that gives every node the disks that it has now, which is also what old disks beside a
// node that has been down amount to. In half of the cases most of a group's nodes then lose theirs.
//
// It waits until all the replicas are level, so that the cellar's mirror is just what any one of them has.
func (c *cluster) copyDisks(use func(putBack func())) {
	w := c.w
	if w.healed || w.restoring {
		return
	} else if !c.level() {
		w.after(7*time.Millisecond, nil, func() { c.copyDisks(use) })
		return
	}
	mirror, applied, reached := w.store.clone(), maps.Clone(c.applied), maps.Clone(c.reached)
	disks := map[*host][raftstore.Lanes]contents{}
	for _, h := range c.nodes {
		disks[h] = h.data.disks
	}
	use(func() {
		for _, h := range c.nodes {
			h.crash()
			h.data.disks = disks[h]
		}
		w.count(nil, "the store goes back in time")
		if homes := oneOf(w, c.layout.Homes...); len(homes) > 1 && w.chance(0.5) {
			w.count(nil, "most of a group's disks are emptied")
			c.mayLose = true
			for _, i := range w.Perm(len(homes))[:len(homes)/2+1] {
				c.host(c.layout.Addr(homes[i])).data.disks = [raftstore.Lanes]contents{}
			}
		}
		w.store.cellarState, c.applied, c.reached = mirror, applied, reached
		w.onOldDisks = c.commandsOnDisks()
	})
}

func (c *cluster) commandsOnDisks() map[uint64]bool {
	sums := map[uint64]bool{}
	for _, h := range c.nodes {
		for _, held := range slices.Concat(h.data.disks[:]...) {
			if sum, isCommand := raftstore.SumOfCommand(held); isCommand {
				sums[sum] = true
			}
		}
	}
	return sums
}

// wipe empties the disks of nodes that have all stopped, so that they found a new cluster.
func (c *cluster) wipe() {
	for _, h := range c.nodes {
		h.data.disks = [raftstore.Lanes]contents{}
	}
	c.applied, c.reached = map[[2]uint64]string{}, map[int]uint64{}
}

// level reports whether every replica has applied, and synced, as much as the others of its group.
func (c *cluster) level() bool {
	if c.unsettled() != nil || slices.ContainsFunc(c.nodes, func(h *host) bool { return h.data.writing > 0 }) {
		return false
	}
	applied := map[int]uint64{}
	for _, h := range c.nodes {
		for _, g := range h.data.node.Status().Groups {
			if other, seen := applied[g.Group]; seen && other != g.Applied {
				return false
			}
			applied[g.Group] = g.Applied
		}
	}
	return true
}

// reportLoss does for a node what "stet store" does.
func (c *cluster) reportLoss(e *env) {
	client := raftstore.NewClient(e, []string{e.host.name}, e.host.name)
	defer client.Close()
	for {
		ctx, _ := e.Timeout(5 * time.Second)
		if recovery.ReportLoss(store.Unwitnessed(ctx), client, uint32(e.Random()), e.Wall()) == nil {
			return
		}
	}
}

// put appends a record for an operator, unless the log has moved on from the given one.
func (c *cluster) put(log store.Log, after store.Pos, data []byte) {
	if c.operator == nil {
		c.operator = c.w.newClientMachine("operator")
	}
	c.operator.Go(func() {
		client := raftstore.NewClient(c.operator, c.addrs(), "")
		defer client.Close()
		ctx, _ := c.operator.Timeout(time.Second)
		_, _ = client.Append(ctx, log, after, data)
	})
}
