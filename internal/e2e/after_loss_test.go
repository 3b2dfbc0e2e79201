//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/recovery"
)

// Ann alone holds what two lost disks had, and stays away. Ben must wait, the operator must see why, and must be able to
// end that. Readers and new manuscripts do not wait.
func TestWritersWaitAfterALoss(t *testing.T) {
	t.Parallel()
	s := startStoreCluster(t, 3, "--partitions", "1")
	ann := s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.Stores...)
	s.up(s.Stores...) // so that all three have the draft
	rig.Kill(s.Stores[2])
	ann.revise()
	ann.laptop.SetOffline(true)
	rig.Kill(s.Stores...)
	s.wipe(s.Stores[:2]...)
	s.up(s.Stores...)

	s.glance("novel")
	s.writer("another").add("A new book.\n")
	ben := s.open("novel")
	eventually(t, "stet status fails, and says why", func() bool {
		said, err := s.try("status")
		return err != nil && strings.Contains(said, "EDITS WAIT") && strings.Contains(said, `"novel"`)
	})
	if ben.Status().Following {
		t.Error("Ben was granted a cut that Ann's state may have dropped")
	}
	s.run("recovery", "novel", "--end")
	check(t, ben.WaitSynced(patient(t)))
	ben.add("Ben goes on.\n")
	eventually(t, "stet status succeeds, and still tells of the loss", func() bool {
		said, err := s.try("status")
		return err == nil && strings.Contains(said, "MAY HAVE BEEN LOST")
	})
}

// Ben holds more of the lost log than Ann, but returns only after the recovery that she began. If he could begin another,
// anybody with an old state could stop compaction at will.
func TestALossIsProvedOnlyOnce(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	ann, ben := s.writer("novel"), s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.server)
	old := s.snapshot(s.server)
	s.up(s.server)
	ann.add("Ann's.\n")
	ann.laptop.SetOffline(true)
	eventually(t, "Ben has read it", func() bool { return strings.Contains(ben.Text(), "Ann's.") })
	ben.add("Ben's.\n")
	ben.laptop.SetOffline(true)
	rig.Kill(s.server)
	check(t, s.server.SwapDisk(old))
	s.up(s.server)

	ann.laptop.SetOffline(false)
	ann.add("Again.\n")
	if said := s.run("recovery"); strings.Contains(said, "none under way") {
		t.Fatal("Ann has not begun a recovery:", said)
	}
	s.run("recovery", "--end")
	eventually(t, "the manuscript is cut", func() bool { _, err := s.try("cut", "novel"); return err == nil })
	ben.laptop.SetOffline(false)
	ben.add("Late.\n")
	if said := s.run("recovery"); !strings.Contains(said, "none under way") {
		t.Error("Ben has begun another recovery:", said)
	}
	if text := must(s.read("novel", patience)); !strings.Contains(text, "Ben's.") {
		t.Errorf("Ben's saved edit is not in %q", text)
	}
}

// Another id would shut out the laptops that have yet to return from the first loss.
func TestALossDuringARecoveryKeepsItsID(t *testing.T) {
	t.Parallel()
	s := startStoreCluster(t, 3, "--partitions", "1")
	c, trusted := s.dial(s.Stores...), s.Stores[0]
	trusted.Command = append(trusted.Command, rig.TrustDisk)
	var ids []uint32
	for range 2 {
		rig.Kill(trusted)
		s.up(trusted)
		setting, _, err := recovery.Read(patient(t), c)
		if check(t, err); !setting.Loss || !setting.Open(time.Now()) {
			t.Fatalf("no recovery has begun: %+v", setting)
		}
		ids = append(ids, setting.ID)
	}
	if ids[0] != ids[1] {
		t.Error("the second start has begun another recovery")
	}
}

// The disk goes back twice to one snapshot. The second time it has also forgotten the recovery, on whose branch Ann is.
func TestADiskFromBeforeARecoveryIsNoticed(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	ann := s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.server)
	disks := []string{s.snapshot(s.server), s.snapshot(s.server)}
	s.up(s.server)
	ann.revise()
	for _, old := range disks {
		rig.Kill(s.server)
		check(t, s.server.SwapDisk(old))
		s.up(s.server)
		ann.add("More.\n")
		if said := s.run("recovery"); strings.Contains(said, "none under way") {
			t.Error("no recovery has begun:", said)
		}
	}
	s.expect("novel", revisedDraft+"More.\nMore.\n")
	if fallbacks := ann.fellBack(); len(fallbacks) > 0 {
		t.Error("Ann has fallen back:", fallbacks)
	}
}

// One node runs on while the other two restart, perhaps with old disks. It leads afterwards, long after its own start, and
// must not cut before laptops can be back.
func TestANodeThatOutlivesAnOutageHoldsItsCuts(t *testing.T) {
	t.Parallel()
	s := startStoreCluster(t, 3, "--partitions", "1")
	ann := s.writer("novel")
	ann.add(firstDraft)
	time.Sleep(6 * time.Second) // the hold after its own start runs out
	leader := -1
	eventually(t, "a node leads", func() bool { leader = slices.IndexFunc(s.Stores, (*rig.Process).Leads); return leader >= 0 })
	others := slices.Delete(slices.Clone(s.Stores), leader, leader+1)

	rig.Kill(others...)
	check(t, ann.Insert(0, "This makes its log the longest.\n"))
	eventually(t, "it has given up", func() bool { return !s.Stores[leader].Leads() })
	time.Sleep(2 * time.Second) // an outage that it cannot miss
	began := time.Now()
	s.up(others...)
	eventually(t, "the manuscript is cut", func() bool { _, err := s.try("cut", "novel"); return err == nil })
	if took := time.Since(began); took < 5*time.Second {
		t.Errorf("it was cut after %v", took)
	}
}
