package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

// loseTwoDisks has Ann save two edits while one store node of three is cut off. Then the other two get new disks.
// Ben is the first to write afterwards, on a new laptop. Ann has all that was saved, so nothing need be lost.
func loseTwoDisks(t *testing.T, old bool) {
	s, book := startTwoServers(t, 3, 3), manuscriptPath("novel")
	ann := s.open("ann", "novel")
	check(t, ann.Insert(0, "one two three"), ann.WaitSaved(patient(t)))
	s.want(200, 1, "POST", book+"/cut", "")
	eventually(t, "Ann has confirmed the cut", func() bool { return strings.Contains(s.call(1, "GET", book, "").body, `"name":"ops/ann","cut":1`) })
	check(t, s.Ready(s.Stores...))
	time.Sleep(2 * time.Second) // so that all three nodes have that
	disks := []string{"", ""}
	for i := 0; old && i < 2; i++ {
		disks[i] = s.Path(fmt.Sprint("copy", i))
		check(t, s.Stores[i].CopyDisk(disks[i]))
		rig.Resume(s.Stores[i])
	}
	rig.Kill(s.Stores[2])

	ann.remove(t, "two ")
	check(t, ann.Insert(ann.Len(), " four"), ann.WaitSaved(patient(t)))
	s.want(200, 1, "POST", book+"/cut", "")
	eventually(t, "Ann has confirmed the cut", func() bool { return strings.Contains(s.call(1, "GET", book, "").body, `"name":"ops/ann","cut":2`) })
	s.want(200, 1, "POST", book+"/cut", "")
	check(t, ann.WaitSynced(patient(t)))
	ann.laptop.SetOffline(true)

	rig.Kill(s.Nodes()...)
	check(t, s.Stores[0].SwapDisk(disks[0]), s.Stores[1].SwapDisk(disks[1]))
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))

	var ben *siteLaptop
	word := ""
	if !old { // with old disks, it is enough that Ann comes back
		ben, word = s.connect("ben", "novel"), "zero "
		soon, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		t.Log("Ben syncs:", ben.WaitSynced(soon)) // to make him wait for Ann is right too
		check(t, ben.Insert(0, word))
		t.Log("Ben saves:", ben.WaitSaved(soon))
	}
	ann.laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	eventually(t, "Ben's word is saved", func() bool { return ben == nil || ben.Status().Unsaved == 0 })
	const want = "one three four"
	if got := s.open("reader", "novel").Text(); !strings.Contains(got, word) || strings.Replace(got, word, "", 1) != want {
		t.Errorf("the manuscript reads %q after %d fallbacks, want %q and Ben's %q", got, ann.fallbacks.Load(), want, word)
	}
}

func TestTheRecoveryAfterTwoLostDisksIsExact(t *testing.T) {
	t.Parallel()
	loseTwoDisks(t, false)
}

func TestTwoOldDisksBringNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	loseTwoDisks(t, true)
}

// Two disks are old, and Ben's laptop, which is behind even those, returns a moment before the one that can show it.
func TestALaptopThatCatchesUpFromOldDisksDoesNotFallBack(t *testing.T) {
	knownbug.Open(t, "AD3", "there were 1 fallbacks")
	t.Parallel()
	s, book := startTwoServers(t, 3, 3), manuscriptPath("novel")
	ann := s.open("ann", "novel")
	check(t, ann.Insert(0, "one two three"), ann.WaitSaved(patient(t)))
	ben := s.open("ben", "novel")
	ben.laptop.SetOffline(true)
	// Until then a cut is granted to Ben too. The lost log would keep it for him, and he would not fall back.
	eventually(t, "the owner knows that Ben has gone", func() bool { return strings.Contains(s.call(1, "GET", book, "").body, `"connected":1,`) })
	cut := func(number int) {
		s.want(200, 1, "POST", book+"/cut", "")
		eventually(t, "Ann has confirmed the cut", func() bool {
			return strings.Contains(s.call(1, "GET", book, "").body, fmt.Sprint(`"name":"ops/ann","cut":`, number))
		})
	}
	cut(1)
	rig.Terminate(s.Nodes()...)
	for i, p := range s.Stores {
		check(t, os.CopyFS(s.Path(fmt.Sprint("copy", i)), os.DirFS(p.Dir)))
	}
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	ann.remove(t, "two ")
	cut(2)
	cut(3)
	check(t, ann.WaitSynced(patient(t)))
	ann.laptop.SetOffline(true)

	rig.Kill(s.Nodes()...)
	for i, p := range s.Stores {
		check(t, p.SwapDisk(s.Path(fmt.Sprint("copy", i))))
	}
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	ben.laptop.SetOffline(false)
	check(t, ben.WaitSynced(patient(t)))
	ben.laptop.SetOffline(true)
	check(t, ben.Insert(0, "zero "))
	ann.laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	ben.laptop.SetOffline(false)
	check(t, ben.WaitSynced(patient(t)))
	if n := ann.fallbacks.Load() + ben.fallbacks.Load(); n > 0 || ben.Text() != "zero one three" {
		t.Errorf("there were %d fallbacks, and the manuscript reads %q", n, ben.Text())
	}
}

func TestTheRecoveryIsExactThoughTheSurvivorHasAnUncommittedEdit(t *testing.T) {
	t.Parallel()
	surviveWithUncommitted(t, false, false)
}

func TestTheRecoveryIsExactThoughTheSurvivorHasAnUncommittedCut(t *testing.T) {
	t.Parallel()
	surviveWithUncommitted(t, true, false)
}

func TestAnUncommittedCutWaitsForTheLaptopsThatCanShowOldDisks(t *testing.T) {
	t.Parallel()
	surviveWithUncommitted(t, true, true)
}

// surviveWithUncommitted gives two nodes empty or old disks. The third was cut off while it led, so its log ends with an
// edit or a cut that was never committed.
func surviveWithUncommitted(t *testing.T, cut, old bool) {
	s, disks := startTwoServers(t, 3, 1), map[*rig.Process]string{}
	if cut { // so that a deletion is cut soon, with no call that would first need a majority
		rig.Terminate(s.Stores...)
		for _, p := range s.Stores {
			p.Command = append(p.Command, "--settle", "300ms", "--cut-min", "100")
			if old {
				disks[p] = s.Path("copy of " + p.Name)
				check(t, os.CopyFS(disks[p], os.DirFS(p.Dir)))
			}
		}
		s.Start(s.Stores...)
		check(t, s.Ready(s.Nodes()...))
	}
	ann := s.open("ann", "novel")
	check(t, ann.Insert(0, "one two three"), ann.WaitSaved(patient(t)))
	var survivor *rig.Process
	eventually(t, "a node leads", func() bool {
		for _, p := range s.Stores {
			if p.Leads() {
				survivor = p
			}
		}
		return survivor != nil
	})
	lost := slices.DeleteFunc(slices.Clone(s.Stores), func(p *rig.Process) bool { return p == survivor })
	s.LoseLastWords = true
	if draft := rand.Text() + rand.Text() + rand.Text(); cut {
		check(t, ann.Insert(0, draft), ann.WaitSaved(patient(t)), ann.Delete(0, len(draft)), ann.WaitSaved(patient(t)))
	}
	s.Separate([]*rig.Process{survivor}, lost)
	if cut {
		time.Sleep(2 * time.Second)
	}
	check(t, ann.Insert(ann.Len(), " four"), ann.WaitSaved(patient(t)))
	ann.remove(t, "two ")
	ann.laptop.SetOffline(true)

	rig.Kill(s.Nodes()...)
	s.HealAll()
	check(t, lost[0].SwapDisk(disks[lost[0]]), lost[1].SwapDisk(disks[lost[1]]))
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	if cut && !old { // the new owner gets time in which it could wrongly compact
		s.want(200, 1, "GET", manuscriptPath("novel")+"/recovery", "")
		time.Sleep(3 * time.Second)
	}

	ann.laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	if got, want := s.open("reader", "novel").Text(), "one three four"; got != want {
		t.Errorf("the manuscript reads %q after %d fallbacks, want %q", got, ann.fallbacks.Load(), want)
	}
}

// Her state is several times the size of a record, and of a commit.
func TestAStateOfManyMegabytesIsAdoptedAndOutlivesItsOwner(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := startTwoServers(t, 3, 1)
	ann := s.open("ann", "novel")
	check(t, ann.Insert(0, "The opening."), ann.WaitSaved(patient(t)))
	must(s.Run(patience, nil, s.through("backup", s.Path("monday.stet"))...))
	for range 8 {
		noise := make([]byte, 1<<20)
		rand.Read(noise)
		check(t, ann.Insert(ann.Len(), fmt.Sprintf("%x", noise)), ann.WaitSaved(patient(t)))
	}
	want := ann.Text()
	ann.laptop.SetOffline(true)
	s.restore(s.Path("monday.stet"))
	ann.laptop.SetOffline(false)
	check(t, ann.Insert(0, "New. "), ann.WaitSaved(patient(t)), ann.laptop.Close())

	rig.Kill(s.Nodes()...)
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	if got := s.open("ben", "novel").Text(); got != "New. "+want || ann.fallbacks.Load() > 0 {
		t.Errorf("%d of %d characters are back, after %d fallbacks", len(got), len(want), ann.fallbacks.Load())
	}
}
