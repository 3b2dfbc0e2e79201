package raftstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/store"
)

// A NodeState is what an operator is told of a node.
type NodeState struct {
	Addr     string `json:"address"`
	Zone     string `json:"zone,omitempty"`
	Removed  bool   `json:"removed"`
	Replicas int    `json:"replicas"`
	Share    int    `json:"share"`  // the replicas that it should have
	Leads    int    `json:"leads"`  // partitions
	Behind   int    `json:"behind"` // Raft entries that other nodes have applied to its groups, and it has not
	Bytes    int    `json:"bytes"`  // live, in all of its replicas
	Problem  string `json:"problem,omitempty"`
	Warning  string `json:"warning,omitempty"` // why it leads nothing, though it may be ready

	ErasureLate float64 `json:"erasure_late_seconds,omitempty"` // see Status

	id       uint64
	groups   []GroupStatus
	flapping []uint64
}

const mustJoin = "restart it with --join and --advertise in place of --peers, so that it asks the others before it believes its disk"

// Settled reports whether the node is ready, and has just the replicas that it should.
func (n NodeState) Settled() bool {
	return (n.Problem == "" || n.Problem == mustJoin) && n.Replicas == n.Share
}

// LeadersSettled reports whether every node leads as many partitions as it should, unless a Warning says why not.
func LeadersSettled(l *Layout, nodes []NodeState) bool {
	plan := l.plan()
	return !slices.ContainsFunc(nodes, func(n NodeState) bool { return n.Warning == "" && n.Leads < plan.Count(n.id, 1) })
}

const surveyPatience = 2 * time.Second

// Survey asks every node about itself. It leaves out those that have been removed, unless they still have replicas. A removed
// node may be silent or emptied, so each group in which it still votes counts as one. It is for real goroutines only.
func (c *Client) Survey(ctx context.Context, l *Layout) []NodeState {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	nodes := make([]NodeState, len(l.Nodes))
	plan := l.plan()
	var asking sync.WaitGroup
	for i, m := range l.Nodes {
		nodes[i] = NodeState{id: uint64(i + 1), Addr: m.Addr, Zone: m.Zone, Removed: m.Removed, Share: Lanes * plan.Count(uint64(i+1), l.Replicas())}
		if m.Removed && l.Find(m.Addr) != 0 {
			continue // another node has its address now
		}
		asking.Go(func() {
			s, err := c.Status(ctx, m.Addr)
			if err != nil && m.Absent && !m.Removed {
				s = Status{Problem: "it does not answer, and others have been given its share; start it again, or remove it"}
			} else if err != nil {
				s = Status{Problem: "it does not answer"}
			} else if other := l.Addr(s.Node); other != "" && other != m.Addr {
				s = Status{Problem: "its address leads to another node, " + other}
			} else if plan.HasZones() && m.Zone == "" && !m.Removed {
				s.Problem = cmp.Or(s.Problem, "its zone is not known; start it with --zone")
			} else if s.MustJoin && !m.Removed {
				s.Problem = cmp.Or(s.Problem, mustJoin)
			}
			nodes[i].Replicas, nodes[i].Leads, nodes[i].Problem = s.Replicas, s.Leads[Urgent], s.Problem
			nodes[i].groups, nodes[i].flapping = s.Groups, s.Flapping
			nodes[i].ErasureLate = s.ErasureLate.Seconds()
			nodes[i].Zone = cmp.Or(s.Zone, m.Zone)
			if s.Slow {
				nodes[i].Warning = "it is slow, so others lead for it"
			} else if s.Measures.Slow != overload.NotSlow && s.Leads[Urgent] > 0 {
				nodes[i].Warning = "it is slow, and no other node has room for its partitions"
			} else if m.Absent && !m.Removed && err == nil {
				nodes[i].Warning = "it has been away, and gets a share again once it has stayed a while"
			}
		})
	}
	asking.Wait()
	addUpGroups(nodes)
	for i := range nodes {
		if mostSeeFlapping(nodes, uint64(i+1)) {
			nodes[i].Warning = "it keeps falling silent, so others lead for it"
		}
		if n := &nodes[i]; n.Removed {
			n.Replicas = max(n.Replicas, groupsWithVoter(nodes, uint64(i+1)))
		}
	}
	return slices.DeleteFunc(nodes, func(n NodeState) bool { return n.Removed && n.Replicas == 0 })
}

// mostSeeFlapping takes a vote, since to a flapping node it is all the others that do.
func mostSeeFlapping(nodes []NodeState, id uint64) bool {
	votes := 0
	for _, n := range nodes {
		if slices.Contains(n.flapping, id) {
			votes++
		} else if len(n.groups) > 0 {
			votes--
		}
	}
	return votes > 0
}

// groupsWithVoter counts the groups in which any replica takes a node for a voter. One that is behind counts too, since it
// may need that vote to catch up.
func groupsWithVoter(nodes []NodeState, id uint64) int {
	groups := map[int]bool{}
	for _, n := range nodes {
		for _, g := range n.groups {
			if slices.Contains(g.Voters, id) {
				groups[g.Group] = true
			}
		}
	}
	return len(groups)
}

// addUpGroups sets each node's Behind and Bytes.
func addUpGroups(nodes []NodeState) {
	furthest := furthestReplicas(nodes)
	for i := range nodes {
		for _, g := range nodes[i].groups {
			nodes[i].Behind += int(furthest[g.Group].Applied - g.Applied)
			for _, bytes := range g.LiveBytes {
				nodes[i].Bytes += bytes
			}
		}
	}
}

// furthestReplicas returns, for each group, the replica that has applied the most.
func furthestReplicas(nodes []NodeState) map[int]GroupStatus {
	furthest := map[int]GroupStatus{}
	for _, n := range nodes {
		for _, g := range n.groups {
			if g.Applied >= furthest[g.Group].Applied {
				furthest[g.Group] = g
			}
		}
	}
	return furthest
}

// ZoneProblem says which zones the surveyed groups could not do without, or returns "".
func ZoneProblem(l *Layout, nodes []NodeState) string {
	plan, groups := l.plan(), map[string]int{}
	var unknown []string
	for _, n := range nodes { // the layout gets no zones until all have one
		if plan.Nodes[n.id-1].Zone = n.Zone; n.Zone == "" && !n.Removed {
			unknown = append(unknown, n.Addr)
		}
	}
	if plan.HasZones() && len(unknown) > 0 {
		return "some nodes have a --zone, but not " + strings.Join(unknown, ", ")
	}
	for _, g := range furthestReplicas(nodes) {
		if zone := plan.Indispensable(g.Voters); zone != "" {
			groups[zone]++
		}
	}
	var problems []string
	for _, zone := range slices.Sorted(maps.Keys(groups)) {
		problems = append(problems, fmt.Sprintf("%d of the %d groups would stop without zone %s", groups[zone], l.groups(), zone))
	}
	switch {
	case len(problems) == 0:
	case plan.PerZone() > l.Replicas()/2:
		problems = append(problems, "add nodes in other zones")
	default:
		problems = append(problems, "their replicas are being moved")
	}
	return strings.Join(problems, "; ")
}

// StoredBytes returns the live bytes of each kind in one copy of what the surveyed nodes hold.
func StoredBytes(nodes []NodeState) (total [store.Kinds]int) {
	for _, g := range furthestReplicas(nodes) {
		for kind, bytes := range g.LiveBytes {
			total[kind] += bytes
		}
	}
	return total
}
