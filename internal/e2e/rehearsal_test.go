//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// Of three copies of a running cluster's disks, one is given an archive of its own, then all, and then all but one.
func TestARehearsalNeverWritesTheRunningClustersArchive(t *testing.T) {
	s := startWitnessed(t, 3)
	books := strings.Fields("a b c d e f g h")
	for _, book := range books {
		w := s.writer(book)
		w.add(firstDraft)
		w.laptop.Close()
	}
	s.awaitArchive()
	copied := newStoreCluster(t, 3, s.StoreFlags...)
	rig.Terminate(s.Stores...)
	for i, p := range s.Stores {
		check(t, copied.Stores[i].SwapDisk(s.snapshot(p)))
	}
	s.up(s.Stores...)
	s.awaitArchive()

	own, first, rest := t.TempDir(), copied.Stores[0], copied.Stores[1:]
	oldCommand := first.Command
	first.Command = append(slices.Clip(oldCommand), "--archive", own)
	copied.Start(copied.Nodes()...)
	for _, p := range rest {
		awaitLog(t, copied.Rig, p, "a new, empty place for --archive")
	}
	if got, err := copied.read("a", 10*time.Second); err == nil {
		t.Errorf("with one node changed, the rehearsal reads %q", got)
	}

	rig.Kill(rest...)
	for _, p := range rest {
		p.Command = append(slices.Clip(p.Command), "--archive", own)
	}
	copied.up(rest...)
	copied.awaitStatus(true, own)
	rig.Terminate(first)
	first.Command = oldCommand
	copied.Start(first)
	eventually(t, "the rehearsal knows that its nodes differ", func() bool {
		said, _ := copied.try("status")
		return strings.Contains(said, "has another --archive")
	})
	for _, book := range books {
		copied.run("delete", book)
	}
	rig.Terminate(copied.Nodes()...)

	s.awaitArchive()
	s.awaitStatus(true, s.link)
	s.restore()
	for _, book := range books {
		s.expect(book, firstDraft)
	}
}
