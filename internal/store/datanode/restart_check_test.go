//go:build linux

package datanode

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

const nodeA, nodeB, nodeC = 0, 1, 2

// forget brings a cluster to where A and B are dead, B's disk has lost writes that only they had, and C, which never
// saw them, is running. B's disk is rolled back by no more than those writes take.
func forget(t *testing.T, empty bool) (*cluster, *model) {
	c, m := startCluster(t, time.Minute, true), &model{log: logOf(store.Partition, "p")}
	m.fill(t, c.client, 100, 50)
	old := t.TempDir()
	c.kill(nodeB)
	if !empty {
		must(0, os.CopyFS(old, os.DirFS(c.dir(nodeB))))
	}
	c.start(nodeB)
	c.awaitReady(nodeA, nodeB, nodeC)
	c.isolate(nodeC, true, true)
	m.fill(t, c.client, 100, 50)
	c.kill(nodeA, nodeB)
	c.losses.Add(1)
	must(0, errors.Join(os.RemoveAll(c.dir(nodeB)), os.CopyFS(c.dir(nodeB), os.DirFS(old))))
	c.isolate(nodeC, false, false)
	return c, m
}

// refusesAll demands that the cluster neither confirms a write nor answers a read.
func (c *cluster) refusesAll(m *model) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	read := make(chan error)
	go func() {
		_, err := c.client.Last(ctx, m.log)
		read <- err
	}()
	if _, err := c.client.Append(ctx, m.log, m.records[99].Pos, []byte("evil")); err == nil {
		c.Error("a write was confirmed over lost ones")
	}
	if <-read == nil {
		c.Error("a read was answered without the only complete copy")
	}
}

func TestOldDisk(t *testing.T) {
	for name, empty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, m := forget(t, empty)
			c.start(nodeB)
			c.refusesAll(m)

			// With A running but unheard, B and C must still not elect each other.
			c.isolate(nodeA, true, false)
			c.start(nodeA)
			c.refusesAll(m)
			c.kill(nodeB, nodeC) // and the same from a cold start
			c.start(nodeB, nodeC)
			c.refusesAll(m)

			c.isolate(nodeA, false, false)
			checkAll(t, c.everyNode(), m)
			c.awaitReady(nodeA, nodeB, nodeC)
			c.kill(nodeA)
			m.fill(t, c.client, 1, 50)
			checkAll(t, []store.Store{c.client}, m)
		})
	}
}

// The override does what it says, and shows that the sequence above would lose writes without the restart check.
func TestTrustDisk(t *testing.T) {
	t.Parallel()
	c, m := forget(t, false)
	c.specs[nodeB].TrustDisk = true
	c.start(nodeB)
	if last := must(c.client.Last(patient(t), m.log)); last.Number >= m.end().Number {
		t.Errorf("B and C have %d records: the test no longer makes them forget", last.Number)
	}
}

func TestTwoEmptyDisksAreReportedAsALoss(t *testing.T) {
	t.Parallel()
	c, m := startCluster(t, time.Minute, false), &model{log: logOf(store.Partition, "p")}
	m.fill(t, c.client, 10, 50)
	reportedAfterEmptying := func(nodes ...int) bool {
		c.awaitReady(nodeA, nodeB, nodeC)
		c.kill(nodes...)
		for _, node := range nodes {
			must(0, os.RemoveAll(c.dir(node)))
		}
		c.start(nodes...)
		must(c.client.Last(patient(t), m.log)) // a partition answers only after the report
		return must(c.client.Last(patient(t), lossLog)).Number > 0
	}
	if reportedAfterEmptying(nodeA) {
		t.Error("one empty disk was taken for a loss")
	}
	if !reportedAfterEmptying(nodeB, nodeC) {
		t.Error("two empty disks were not")
	}
}
