package raftstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// A cluster grows from one replica to three or five, or from three to five, by a layout whose partitions have more homes. Each
// group's leader then adds the new members, as it would for any other layout.
//
// The danger is an old disk from when a group had one voter, which would ask nobody before it served. So:
//
//   - Only a lone founder grows from one, and its first peers come in the same layout. No other disk ever has a sole voter.
//   - A sole voter whose layout has more homes waits for their reports; see elsewhere.
//   - A lone founder that takes connections waits a moment for a call, which would bring it that layout.
//   - Afterwards it is started with the addresses of its peers, and so asks them even if they cannot call. Until then the survey
//     says that it has a problem.

// FoundingReplicas returns how many copies the cluster kept at first.
func (l *Layout) FoundingReplicas() int { return cmp.Or(l.firstReplicas, l.Replicas()) }

// MayHaveGrown reports whether a node with this layout cannot tell by itself if it still has the only replicas.
func (l *Layout) MayHaveGrown(id uint64) bool { return id == 1 && l.Founders == 1 && l.Replicas() == 1 }

func (n *Node) awaitsCall() bool {
	return n.layout.MayHaveGrown(n.ID) && !n.Unreachable && n.ticks < aliveWithin
}

// Grow has the cluster keep more copies of everything, and adds some nodes for that. The groups then take on members by themselves.
func (c *Client) Grow(ctx context.Context, replicas int, add []string) (*Layout, error) {
	return c.changeLayout(ctx, func(l *Layout) (*Layout, error) { return l.grown(replicas, add) })
}

func (l *Layout) grown(replicas int, add []string) (*Layout, error) {
	switch {
	case replicas != 3 && replicas != 5:
		return nil, fmt.Errorf("a cluster can grow to 3 or 5 replicas, and not to %d", replicas)
	case replicas < l.Replicas():
		return nil, fmt.Errorf("the cluster keeps %d replicas; to keep fewer, back up and restore", l.Replicas())
	case replicas == l.Replicas():
		return l.changed(add, nil)
	case l.Replicas() == 1 && (l.Founders > 1 || len(l.Nodes) > 1):
		return nil, errors.New("a store with one replica can grow only if it has never had a second node; back up and restore")
	}
	next := l.copied()
	if l.Replicas() == 1 { // the placement controller gives all the nodes their zones together
		next.Nodes[0].Zone, next.LeaderZone = "", ""
	}
	next.add(add)
	plan := next.plan()
	if plan.Replicas = replicas; plan.PerZone() == 0 && plan.HasZones() {
		return nil, fmt.Errorf("%d replicas need as many nodes whose zones are known: first add more, and start them with --zone", replicas)
	} else if plan.PerZone() == 0 {
		return nil, fmt.Errorf("%d replicas need as many nodes: give the addresses of more", replicas)
	}
	next.Version, next.firstReplicas = l.Version+1, l.FoundingReplicas()
	plan.Place()
	return next, nil
}

// mayGrowBy reports whether a group with too few voters should promote a learner. An even number can do without no more
// nodes than one fewer, and two can do without neither. So learners are promoted in pairs.
func (g *replica) mayGrowBy(id uint64, isReady func(id uint64) bool) bool {
	return len(g.members.voters)%2 == 0 || slices.ContainsFunc(g.members.learners, func(other uint64) bool { return other != id && isReady(other) })
}
