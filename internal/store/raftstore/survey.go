package raftstore

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A NodeState is what an operator is told of a node.
type NodeState struct {
	Addr     string `json:"address"`
	Removed  bool   `json:"removed"`
	Replicas int    `json:"replicas"`
	Share    int    `json:"share"` // the replicas that it should have
	Leads    int    `json:"leads"` // partitions
	Problem  string `json:"problem,omitempty"`
}

// Settled reports whether the node is ready, and has just the replicas that it should.
func (n NodeState) Settled() bool { return n.Problem == "" && n.Replicas == n.Share }

const surveyPatience = 2 * time.Second

// Survey asks every node about itself. It leaves out those that have been removed, unless they say that they still have
// replicas. It is for real goroutines only.
func (c *Client) Survey(ctx context.Context, l *Layout) []NodeState {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	nodes := make([]NodeState, len(l.Nodes))
	var asking sync.WaitGroup
	for i, m := range l.Nodes {
		nodes[i] = NodeState{Addr: m.Addr, Removed: m.Removed, Share: Lanes * l.count(uint64(i+1), l.Replicas())}
		if m.Removed && l.Find(m.Addr) != 0 {
			continue // another node has its address now
		}
		asking.Go(func() {
			s, err := c.Status(ctx, m.Addr)
			nodes[i].Replicas, nodes[i].Leads, nodes[i].Problem = s.Replicas, s.Leads[Urgent], s.Problem
			if err != nil {
				nodes[i].Problem = "it does not answer"
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(nodes, func(n NodeState) bool { return n.Removed && n.Replicas == 0 })
}
