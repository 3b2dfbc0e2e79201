//go:build linux

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/server"
)

// startPrevious starts a cluster of the previous release. The simulator's tests of this need no such binary.
func startPrevious(t *testing.T) *storeService {
	if *previous == "" {
		t.Skip("give -previous")
	}
	t.Parallel()
	s := newStoreCluster(t, 3, "--partitions", "1")
	for _, p := range s.Nodes() {
		p.Command[0] = *previous
	}
	s.up(s.Nodes()...)
	return s
}

// upgradeStores moves the store nodes to this release, one by one.
func (s *storeService) upgradeStores() {
	for _, p := range s.Stores {
		rig.Terminate(p)
		p.Command[0] = stet
		s.up(p)
	}
}

func TestAfterAnUpgradeADiskFromBeforeARestoreDoesNotWin(t *testing.T) {
	s := startPrevious(t)
	ann := s.writer("novel")
	ann.add("In the backup.\n")
	s.Stet = *previous
	s.run("backup", s.Path("monday.stet"))
	for range 12 { // the old cluster has lived longer than the new one will have
		rig.Terminate(s.Stores...)
		s.up(s.Stores...)
	}
	ann.add("Not in the backup.\n")
	ann.laptop.Close()
	rig.Kill(s.Nodes()...)
	old := s.snapshot(s.Stores[2])

	s.wipe(s.Stores...)
	s.up(s.Stores...)
	s.run(s.Direct(rig.List(s.Stores), "restore", s.Path("monday.stet"))...)
	s.Stet = stet
	s.up(s.server)
	s.upgradeStores()
	eventually(t, "both groups have begun a new history", func() bool {
		return !slices.ContainsFunc([]string{"0", "1"}, func(group string) bool {
			return !slices.ContainsFunc(s.Stores, func(p *rig.Process) bool { return s.logged(p, `a new range of terms" group=`+group) })
		})
	})
	ben := s.writer("novel")
	ben.add("Saved after the restore.\n")
	ben.laptop.Close()
	check(t, s.Ready(s.Stores...))

	rig.Kill(s.Stores...)
	check(t, s.Stores[2].SwapDisk(old))
	s.up(s.Stores...)
	s.expect("novel", "In the backup.\nSaved after the restore.\n")
}

func TestAfterAnUpgradeRemovedFoundersThatReturnEmptyDoNoHarm(t *testing.T) {
	s := startPrevious(t)
	founders := slices.Clone(s.Stores)
	ann := s.writer("novel")
	ann.add(firstDraft)
	ann.laptop.Close()
	s.upgradeStores()
	fresh := []*rig.Process{s.join(), s.join(), s.join()}
	s.nodes(founders, append([]string{"add"}, storeLinks(fresh...)...)...)
	s.nodes(founders, append([]string{"remove", "--wait"}, storeLinks(founders...)...)...)
	rig.Terminate(founders...)
	s.wipe(founders...)

	s.Separate(founders, fresh)
	s.Start(founders...)
	time.Sleep(3 * time.Second)
	s.HealAll()
	time.Sleep(12 * time.Second) // the cluster calls removed nodes every 5 s
	s.expect("novel", firstDraft)
	check(t, s.Ready(fresh...))
}

// Five store nodes keep three replicas, so some groups are wholly back on the previous release before the last nodes are.
func TestAfterAnUpgradeTheWayBackIsOpen(t *testing.T) {
	if *previous == "" {
		t.Skip("give -previous")
	}
	t.Parallel()
	s := newStoreCluster(t, 5, "--replicas", "3", "--partitions", "5")
	for _, p := range s.Nodes() {
		p.Command[0] = *previous
	}
	s.up(s.Nodes()...)
	var writers []*storeWriter
	saved, books := "", 0
	for i := range 8 {
		writers = append(writers, s.writer(fmt.Sprint("novel", i)))
	}
	replace := func(binary string, ps ...*rig.Process) {
		for _, p := range ps {
			rig.Terminate(p)
			p.Command[0] = binary
			s.up(p)
			eventually(t, "stet status succeeds", func() bool { _, err := s.try("status"); return err == nil })
			saved += p.Name + "\n"
			for _, w := range writers {
				w.add(p.Name + "\n")
				books++
				newcomer := s.writer(fmt.Sprint("new", books))
				newcomer.add("A new book.")
				newcomer.laptop.Close()
			}
		}
	}
	replace(stet, s.Nodes()...)
	eventually(t, "every group has begun a new history", func() bool {
		for group := range 10 {
			if !slices.ContainsFunc(s.Stores, func(p *rig.Process) bool { return s.logged(p, fmt.Sprint(`a new range of terms" group=`, group)) }) {
				return false
			}
		}
		return true
	})
	replace(*previous, s.server)
	homes := must(s.dial(s.Stores...).Layout(patient(t))).Homes[bulkGroupOf(server.BackupsLog.Name, 5)] // an owner needs these for a new book
	for _, first := range []bool{true, false} {
		for i, p := range s.Stores {
			if slices.Contains(homes, uint64(i+1)) == first {
				replace(*previous, p)
			}
		}
	}
	for i, w := range writers {
		if s.expect(fmt.Sprint("novel", i), saved); len(w.fellBack()) > 0 {
			t.Errorf("a laptop has fallen back: %v", w.fellBack())
		}
	}
}
