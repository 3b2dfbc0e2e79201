//go:build linux

package e2e

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
)

// A witnessed is a service with an archive. Its nodes reach that through a link, by which a test can take it away.
type witnessed struct {
	*storeService
	link, archive string
}

// startWitnessed starts a cluster with so many store nodes, or with 0 a stet serve.
func startWitnessed(t *testing.T, stores int) *witnessed {
	t.Parallel()
	s := &witnessed{link: filepath.Join(t.TempDir(), "archive"), archive: t.TempDir()}
	check(t, os.Symlink(s.archive, s.link))
	if flags := []string{"--archive", s.link, "--partitions", "4"}; stores == 0 {
		s.storeService = startLoneStore(t, flags...)
	} else {
		s.storeService = startStoreCluster(t, stores, flags...)
	}
	return s
}

func (s *witnessed) linkTo(target string) {
	check(s.t, os.Symlink(target, s.link+".new"), os.Rename(s.link+".new", s.link))
}

// awaitArchive returns once the archive has all that is saved, in every partition.
func (s *witnessed) awaitArchive() {
	s.t.Helper()
	eventually(s.t, "the archive has caught up", func() bool {
		_, err := s.try("retire", "--subject", "nobody")
		return err == nil
	})
}

func (s *witnessed) objects() map[string]string {
	all := map[string]string{}
	check(s.t, filepath.WalkDir(s.archive, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			all[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return all
}

// expectWithheld waits until each node has logged some advice, and then demands that neither they nor the server answer.
func (s *witnessed) expectWithheld(advice string, nodes ...*rig.Process) {
	s.t.Helper()
	for _, p := range nodes {
		if awaitLog(s.t, s.Rig, p, advice); nodePage(p, "/readyz") == "ok" {
			s.t.Errorf("%s is ready", p.Name)
		}
	}
	if got, err := s.read("novel", 2*time.Second); err == nil {
		s.t.Errorf("a new laptop reads %q", got)
	}
}

// restore loses every disk, and follows docs/disasters.md.
func (s *witnessed) restore() {
	s.t.Helper()
	rig.Kill(append(s.Nodes(), s.server)...)
	if len(s.Stores) == 0 {
		check(s.t, os.RemoveAll(filepath.Join(s.server.Dir, "store")))
		s.run("restore", s.link, "--take-over", "--data", s.server.Dir)
	} else {
		s.wipe(s.Stores...)
		s.Stores = s.Stores[:3]
		s.Start(s.Stores...)
		said, err := s.Run(patience, nil, s.Direct(rig.List(s.Stores), "restore", s.link, "--take-over")...)
		if err != nil {
			s.t.Fatalf("%v: %s", err, said)
		}
	}
	s.up(s.server)
}

func TestAnOldDiskIsRefusedWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	ann := s.writer("novel")
	ann.add(firstDraft)
	s.run("versions", "save", "novel", "Draft")
	s.awaitArchive()
	rig.Terminate(s.server)
	old, oldAgain := s.snapshot(s.server), s.snapshot(s.server)
	s.up(s.server)
	ann.revise()
	s.run("versions", "erase", "novel", "--all")
	ann.laptop.Close()
	rig.Kill(s.server)

	check(t, s.server.SwapDisk(old))
	before, command := s.objects(), slices.Clip(s.server.Command)
	for _, s.server.Command = range [][]string{append(command, "--trust-disk"), command} {
		if s.Start(s.server); s.server.Wait() == nil || !s.logged(s.server, "`stet restore "+s.link+"`") {
			t.Fatalf("%v should fail, and say what to do", s.server.Command)
		}
	}
	if !maps.Equal(s.objects(), before) {
		t.Error("the archive has changed")
	}
	s.restore()
	s.expect("novel", revisedDraft)
	if said := s.run("versions", "list", "novel"); strings.Contains(said, "Draft") {
		t.Errorf("an erased version is back:\n%s", said)
	}

	// The operator may keep the old disk instead.
	rig.Kill(s.server)
	check(t, s.server.SwapDisk(oldAgain))
	check(t, os.Mkdir(s.Path("another"), 0o700))
	s.server.Command = append(command, "--archive", s.Path("another"))
	s.up(s.server)
	s.expect("novel", firstDraft)
}

// Ben's laptop is behind even the old disks, and returns first. Ann's has read beyond them.
func TestMostlyOldOrEmptyDisksServeNothingWithAnArchive(t *testing.T) {
	for name, emptied := range map[string]int{"old": 0, "two are empty": 2, "all are empty": 3} {
		t.Run(name, func(t *testing.T) {
			s := startWitnessed(t, 3)
			ann := s.writer("novel")
			ann.add(firstDraft)
			ben := s.writer("novel")
			ben.laptop.SetOffline(true)
			s.run("cut", "novel")
			s.awaitArchive()
			rig.Terminate(s.Stores...)
			var old []string
			for _, p := range s.Stores {
				old = append(old, s.snapshot(p))
			}
			s.up(s.Stores...)
			ann.revise()
			s.run("cut", "novel")
			s.run("cut", "novel")
			s.awaitArchive()
			ann.laptop.SetOffline(true)

			rig.Kill(s.Stores...)
			for i, p := range s.Stores {
				check(t, p.SwapDisk(old[i]))
			}
			s.wipe(s.Stores[:emptied]...)
			before := s.objects()
			check(t, ben.Insert(0, "Zero.\n"))
			ben.laptop.SetOffline(false)
			s.Start(s.Stores...)
			s.expectWithheld("`stet restore "+s.link+"`", s.Stores...)
			if !maps.Equal(s.objects(), before) || ben.Status().Unsaved == 0 {
				t.Errorf("the archive has changed, or Ben has saved: %+v", ben.Status())
			}

			s.restore()
			ann.laptop.SetOffline(false)
			check(t, ben.WaitSynced(patient(t)), ann.WaitSynced(patient(t)))
			s.expect("novel", "Zero.\n"+revisedDraft)
			if reasons := append(ann.fellBack(), ben.fellBack()...); len(reasons) > 0 {
				t.Errorf("there were fallbacks: %q", reasons)
			}
		})
	}
}

func TestReinstalledFoundersServeNothingWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 1)
	s.writer("novel").add(firstDraft)
	s.awaitArchive()
	founder, fresh := s.Stores[0], s.join()
	s.nodes(s.Stores[:1], "add", fresh.Link)
	s.nodes(s.Stores[:1], "remove", "--wait", founder.Link)
	rig.Kill(founder, s.server)
	s.wipe(founder)
	s.Separate([]*rig.Process{founder, s.server}, []*rig.Process{fresh})
	s.Start(founder, s.server)
	s.expectWithheld("the archive was not written by this store", founder)
	awaitLog(t, s.Rig, s.server, "the archive was not written by this store")
	check(t, s.Ready(fresh))
}

// grow adds a fourth node between the two drafts, and returns the founders' disks from before.
func (s *witnessed) grow() (old []string) {
	ann := s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.Stores...)
	for _, p := range s.Stores {
		old = append(old, s.snapshot(p))
	}
	s.up(s.Stores...)
	s.nodes(s.Stores[:3], "add", "--wait", s.join().Link)
	ann.revise()
	ann.laptop.Close()
	s.awaitArchive()
	rig.Kill(s.Stores...)
	return old
}

func TestAMoveIsNotUndoneWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 3)
	old := s.grow()
	check(t, s.Stores[0].SwapDisk(""), s.Stores[1].SwapDisk(old[1]), s.Stores[2].SwapDisk(old[2]))
	s.Start(s.Stores[:3]...)
	s.expectWithheld("`stet restore "+s.link+"`", s.Stores[:3]...)
	s.restore()
	s.expect("novel", revisedDraft)
}

func TestAWhollyLostGroupCostsNothingWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 3)
	s.grow()
	s.wipe(s.Stores[1:]...)
	s.Start(s.Stores...)
	s.expectWithheld("`stet restore "+s.link+"`", s.Stores[0])
	s.restore()
	s.expect("novel", revisedDraft)
}

func TestDamageBesideNodesThatNeverStartedCostsNothingWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 3)
	founders := slices.Clone(s.Stores)
	s.nodes(founders, "add", s.AddStoreNode().Link, s.AddStoreNode().Link)
	ann := s.writer("novel")
	ann.add(firstDraft)
	ann.laptop.Close()
	s.awaitArchive()
	s.restore()
	s.expect("novel", firstDraft)
}

// Each disk is lost the moment that a call has been confirmed, and no laptop has what it did.
func TestWhatIsDestroyedStaysSoWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	ann := s.writer("novel")
	ann.add(firstDraft)
	s.run("versions", "save", "novel", "Draft")
	ben := s.writer("novel")
	ben.laptop.SetOffline(true)
	s.run("create", "notes")
	s.awaitArchive()

	ann.revise()
	ann.laptop.Close()
	s.run("versions", "erase", "novel", "--all")
	s.restore()
	ben.laptop.SetOffline(false)
	check(t, ben.WaitSynced(patient(t)))
	if versions := s.run("versions", "list", "novel"); ben.Text() != revisedDraft || strings.Contains(versions, "Draft") {
		t.Errorf("erased words are back: %q\n%s", ben.Text(), versions)
	}

	s.run("delete", "notes")
	s.restore()
	if said := s.run("list"); strings.Contains(said, "notes") {
		t.Errorf("a deleted manuscript is back:\n%s", said)
	}

	s.run("revoke", "--subject", "mallory")
	s.restore()
	if said := s.run("revoke", "--list"); !strings.Contains(said, "mallory") {
		t.Errorf("a revocation is lost:\n%s", said)
	}
}

func TestALeaversEditsOutlastTheClusterWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.server.HTTP}, Token: s.token, Name: "leaver"}))
	defer laptop.Close()
	m := must(laptop.Manuscript("novel"))
	check(t, m.WaitSynced(patient(t)), m.Insert(0, firstDraft), m.Leave(patient(t)))
	s.restore()
	s.expect("novel", firstDraft)
	eventually(t, "its pin is released", func() bool { return !strings.Contains(s.run("stat", "novel"), "leaver") })
}

func TestAnOutageOfTheArchiveStopsOnlyAColdStart(t *testing.T) {
	s := startWitnessed(t, 3)
	ann := s.writer("novel")
	s.awaitArchive()
	s.linkTo(os.DevNull)
	for i, p := range slices.Concat(s.Stores, s.Stores) {
		if i < len(s.Stores) {
			rig.Terminate(p)
		} else {
			rig.Kill(p)
		}
		ann.add("A line.\n")
		s.Start(p)
		check(t, s.Ready(s.Stores...))
	}
	s.run("cut", "novel")
	eventually(t, "all is well but for the outage", func() bool {
		said, err := s.try("status", "--ignore-archive")
		return err == nil && strings.Contains(said, "FAILING")
	})
	if _, err := s.try("status"); err == nil {
		t.Error("the status succeeds")
	}

	rig.Kill(s.Stores...)
	for _, p := range s.Stores {
		check(t, os.Truncate(s.Log(p), 0))
	}
	s.Start(s.Stores...)
	s.expectWithheld("have not been compared with the archive", s.Stores...)
	s.linkTo(s.archive)
	check(t, s.Ready(s.Nodes()...))
	s.expect("novel", ann.Text())
}

func TestATrustedDiskDoesNotWaitForTheArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	s.writer("novel").add(firstDraft)
	s.awaitArchive()
	rig.Kill(s.server)
	s.linkTo(os.DevNull)
	s.Start(s.server)
	awaitLog(t, s.Rig, s.server, "--trust-disk")
	rig.Terminate(s.server)
	s.server.Command = append(s.server.Command, "--trust-disk")
	s.up(s.server)
	s.expect("novel", firstDraft)
}

func TestCallsSayWhenTheArchiveLacksThem(t *testing.T) {
	s := startWitnessed(t, 0)
	ann := s.writer("novel")
	s.run("create", "notes")
	s.awaitArchive()
	if said := s.run("status"); !strings.Contains(said, s.link) || strings.Contains(said, "neither") {
		t.Errorf("the status does not show the archive:\n%s", said)
	}
	s.linkTo(os.DevNull)
	ann.add(firstDraft)
	check(t, os.WriteFile(s.Path("essay.md"), []byte("An essay."), 0o600))
	s.run("import", "essay", s.Path("essay.md"))
	if said := s.run("versions", "save", "novel", "Draft"); !strings.Contains(said, "the archive is not known to have it") {
		t.Errorf("saving a version says only: %s", said)
	}
	discard := "versions restore essay " + s.saveVersion("essay") + " --discard"
	pinned := s.run("stat", "novel")

	var calls sync.WaitGroup
	for _, call := range []string{"delete notes", "revoke --subject mallory", "versions erase novel --all", discard} {
		calls.Go(func() {
			said, err := s.Run(patience, []string{"STET_SERVER=" + s.server.HTTP, "STET_TOKEN=" + s.token}, strings.Fields(call)...)
			if err == nil || !strings.Contains(said, "has taken effect") {
				t.Errorf("stet %s: %v: %s", call, err, said)
			}
		})
	}
	if why, ok := errors.AsType[*client.Refusal](ann.Leave(patient(t))); !ok || why.Code != client.NotArchived {
		t.Errorf("leaving gives %v", why)
	}
	calls.Wait()
	if said := s.run("stat", "novel"); !strings.Contains(pinned, " ops ") || strings.Contains(said, " ops ") {
		t.Errorf("the leaver's pin has not been released:\n%s\n%s", pinned, said)
	}
	said := s.run("list") + s.run("revoke", "--list") + s.run("versions", "list", "novel")
	if strings.Contains(said, "notes") || !strings.Contains(said, "mallory") || strings.Contains(said, "Draft") {
		t.Errorf("some call has not taken effect:\n%s", said)
	}
	if lag := s.server.Metric("stet_archive_lag_seconds"); lag < 10 {
		t.Errorf("the lag is given as %v s", lag)
	}

	s.linkTo(s.archive)
	ann.laptop.SetOffline(true) // which spares the test its pause
	ann.laptop.SetOffline(false)
	eventually(t, "the laptop has left", func() bool { return ann.Status().Left })
}

func TestAForgottenArchiveFlagIsRefused(t *testing.T) {
	for name, stores := range map[string]int{"serve": 0, "store": 3} {
		t.Run(name, func(t *testing.T) {
			s := startWitnessed(t, stores)
			s.writer("novel").add(firstDraft)
			s.awaitArchive()
			all := append(slices.Clip(s.Stores), s.server)
			p := all[0]
			rig.Kill(all...) // so that there is no store to ask
			at := slices.Index(p.Command, "--archive")
			p.Command = slices.Concat(p.Command[:at], p.Command[at+2:])
			if s.Start(p); p.Wait() == nil || !s.logged(p, "give --archive "+s.link) {
				t.Fatal("it should fail, and say what to do")
			}
			if stores > 0 { // an empty disk learns it from the others
				s.wipe(p)
				check(t, os.Truncate(s.Log(p), 0))
				if s.Start(s.Stores...); p.Wait() == nil || !s.logged(p, "give --archive "+s.link) {
					t.Fatal("with an empty disk too, it should fail, and say what to do")
				}
			}
			p.Command = append(p.Command, "--archive", "none")
			s.up(all...)
			s.expect("novel", firstDraft)
		})
	}
}

func TestADrillIsRefusedTheArchiveOfAnIdleCluster(t *testing.T) {
	s := startWitnessed(t, 0)
	s.run("create", "notes")
	s.awaitArchive()
	s.run("restore", s.link, "--data", s.Path("drill"))
	said, err := s.Run(patience, nil, "serve", "--data", s.Path("drill"), "--archive", s.link, "--listen", "127.0.0.1:0")
	if err == nil || !strings.Contains(said, "may not take it over") {
		t.Errorf("the drill ends with %v: %s", err, said)
	}
	s.run("delete", "notes")
}

func TestTheStatusSaysIfTheArchiveIsNotShared(t *testing.T) {
	t.Parallel()
	s := newStoreCluster(t, 3, "--partitions", "3")
	for _, p := range s.Stores {
		p.Command = append(slices.Clip(p.Command), "--archive", t.TempDir())
	}
	s.up(s.Nodes()...)
	eventually(t, "the status says so", func() bool {
		said, _ := s.try("status")
		return strings.Contains(said, "the same, shared --archive")
	})
}
