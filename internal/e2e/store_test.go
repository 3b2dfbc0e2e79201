//go:build linux

package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

// The store goes back to old disks while a laptop that holds all the later edits is connected. The laptop can prove that
// they were saved, so they must come back exactly.
func TestOldDisksAreNoticedThroughALaptop(t *testing.T) {
	t.Run("stet serve", func(t *testing.T) {
		s := startLoneStore(t)
		ann := s.writer("novel")
		ann.add(firstDraft)
		rig.Terminate(s.server)
		old := s.snapshot(s.server)
		s.up(s.server)
		ann.revise()

		rig.Kill(s.server)
		check(t, s.server.SwapDisk(old))
		s.up(s.server)
		ann.add("Four.\n")
		s.expect("novel", revisedDraft+"Four.\n")
		t.Log("fallbacks:", ann.fellBack())
	})
	t.Run("two old disks of three", func(t *testing.T) {
		s := startStoreCluster(t, 3, "--partitions", "1")
		a, b, c := s.Stores[0], s.Stores[1], s.Stores[2]
		ann := s.writer("novel")
		ann.add(firstDraft)
		rig.Terminate(s.Stores...)
		oldA, oldB := s.snapshot(a), s.snapshot(b)
		s.up(s.Stores...)
		rig.Kill(c)
		ann.revise()

		rig.Kill(a, b)
		check(t, a.SwapDisk(oldA), b.SwapDisk(oldB))
		s.up(s.Stores...)
		ann.add("Four.\n")
		s.expect("novel", revisedDraft+"Four.\n")
		t.Log("fallbacks:", ann.fellBack())
	})
}

// The cluster is moved to new nodes, as docs/operating.md describes. The founders are then started again with their old
// commands and empty disks. No member of the cluster has failed in any way.
func TestRemovedFoundersThatReturnEmptyDoNoHarm(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size, " founders"), func(t *testing.T) {
			t.Parallel()
			s := startStoreCluster(t, size, "--partitions", "1")
			founders := slices.Clone(s.Stores)
			ann := s.writer("novel")
			ann.add(firstDraft)
			ann.laptop.Close()
			var fresh []*rig.Process
			for range size {
				fresh = append(fresh, s.join())
			}
			s.nodes(founders, append([]string{"add"}, storeLinks(fresh...)...)...)
			s.nodes(founders, append([]string{"remove", "--wait"}, storeLinks(founders...)...)...)
			rig.Terminate(founders...)
			s.wipe(founders...)

			// They found a cluster before the real one can call them.
			s.Separate(founders, fresh)
			s.Start(founders...)
			time.Sleep(3 * time.Second)
			s.HealAll()
			time.Sleep(12 * time.Second)
			s.expect("novel", firstDraft)
			if err := s.readyWithin(5*time.Second, fresh...); err != nil {
				t.Error("a member is no longer ready:", err)
			}

			// A server that still names the founders must not be shown an empty store.
			if c, err := datanode.Dial(s.within(3*time.Second), storeLinks(founders...), s.secret); err == nil {
				defer c.Close()
				if !must(c.Layout(patient(t))).SameCluster(must(s.dial(fresh...).Layout(patient(t)))) {
					t.Error("the founders serve a cluster of their own")
				}
			}
		})
	}
}

// The only disk is old, and the laptop that could show that stays away.
func TestOldDisksDoNotServeTheOldText(t *testing.T) {
	knownbug.Open(t, "SV1", `a new laptop reads "One.\nTwo.\nA libel.`)
	s := startLoneStore(t)
	ann := s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.server)
	old := s.snapshot(s.server)
	s.up(s.server)
	ann.revise()
	ann.laptop.Close()
	rig.Kill(s.server)
	check(t, s.server.SwapDisk(old))
	s.up(s.server)
	if got, err := s.read("novel", storePatience); err == nil && got != revisedDraft {
		t.Errorf("a new laptop reads %q", got)
	}
}

// reinstalledFounder moves a cluster with the first draft to a fresh node, and starts its founder empty. The server is down.
// The fresh node can reach neither of them.
func reinstalledFounder(t *testing.T) (s *storeService, founder, fresh *rig.Process) {
	s = startStoreCluster(t, 1, "--partitions", "1")
	ann := s.writer("novel")
	ann.add(firstDraft)
	ann.laptop.Close()
	founder, fresh = s.Stores[0], s.join()
	s.nodes(s.Stores[:1], "add", fresh.Link)
	s.nodes(s.Stores[:1], "remove", "--wait", founder.Link)
	rig.Kill(founder, s.server)
	s.wipe(founder)
	s.Separate([]*rig.Process{founder, s.server}, []*rig.Process{fresh})
	s.up(founder)
	return s, founder, fresh
}

// The server's list has only the founder, so it cannot know better. The operator then follows docs/operating.md.
func TestNothingIsLostThatWasSavedInReinstalledFounders(t *testing.T) {
	t.Parallel()
	s, founder, fresh := reinstalledFounder(t)
	s.up(s.server)
	ben := s.writer("novel")
	ben.add("A preface.\n")
	leaver := s.writer("notes")
	leaver.add("Only this store has these.")
	check(t, leaver.Leave(patient(t)))

	s.HealAll()
	eventually(t, "the founder knows better", func() bool { return founder.Metric("stet_store_ready") == 0 })
	rig.Kill(s.server, founder)
	s.Stores = []*rig.Process{fresh}
	s.Repoint(s.server)
	s.up(s.server)
	eventually(t, "Ben's laptop has brought his words", func() bool {
		text, _ := s.read("novel", storePatience)
		return strings.Contains(text, "A preface.") && strings.Contains(text, "A libel.")
	})

	s.Stores = []*rig.Process{founder}
	s.Move(founder)
	s.up(founder)
	must(s.Run(patience, nil, s.Direct(founder.Link, "backup", s.Path("stray.stet"))...))
	must(s.Run(patience, nil, "extract", s.Path("stray.stet"), "notes", s.Path("notes.md")))
	if notes := string(must(os.ReadFile(s.Path("notes.md")))); !strings.Contains(notes, "Only this store has these") {
		t.Errorf("the notes read %q", notes)
	}
}

func TestAServerDoesNotTakeUpAnEmptyStoreWhileAnotherAddressIsSilent(t *testing.T) {
	t.Parallel()
	s, founder, fresh := reinstalledFounder(t)

	// With another name for the founder, it is most of the list.
	s.server = s.NewServer("later", strings.Join([]string{founder.Link, founder.NodePorts[0], fresh.Link}, ","))
	s.Servers = []*rig.Process{s.server}
	s.Separate(s.Servers, []*rig.Process{fresh})
	s.Start(s.server)
	eventually(t, "the server serves, or says why not", func() bool {
		return s.logged(s.server, "msg=ready") || s.logged(s.server, "may hold the real one")
	})
	if err := catalog.CheckUsed(patient(t), s.dial(founder)); err == nil {
		t.Fatal("the server has put the founder's empty store to use")
	}
	rig.Kill(s.server, founder)
	s.HealAll()
	s.up(s.server)
	s.expect("novel", firstDraft)
}

func TestAFirstStartDoesNotWaitForASpareThatIsNotRunning(t *testing.T) {
	t.Parallel()
	s := newStoreCluster(t, 3, "--partitions", "1")
	spare := s.NewStore(1)[0].NodePorts[0] // no proxy listens there
	s.server = s.NewServer("server", rig.List(s.Stores)+","+spare)
	s.Servers = []*rig.Process{s.server}
	s.up(s.Nodes()...)
	s.writer("novel").add(firstDraft)
}

// After a restore, one node of three comes back with the disk that it had before it.
func TestADiskFromBeforeARestoreDoesNotWin(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "1")
	ann := s.writer("novel")
	ann.add("In the backup.\n")
	s.run("backup", s.Path("monday.stet"))
	for range 4 { // the old cluster has lived longer than the new one will have
		rig.Terminate(s.Stores...)
		s.up(s.Stores...)
	}
	for range 50 {
		ann.add("x")
	}
	ann.laptop.Close()
	rig.Kill(s.Nodes()...)
	old := s.snapshot(s.Stores[2])

	s.wipe(s.Stores...)
	s.up(s.Stores...)
	s.run(s.Direct(rig.List(s.Stores), "restore", s.Path("monday.stet"), "--no-revocations")...)
	s.up(s.server)
	ben := s.writer("novel")
	ben.add("Saved after the restore.\n")
	ben.laptop.Close()

	rig.Kill(s.Stores...)
	check(t, s.Stores[2].SwapDisk(old))
	s.Start(s.Stores...)
	if s.readyWithin(15*time.Second, s.Stores...) != nil {
		// To refuse the disk is right too. The operator then empties it.
		rig.Kill(s.Stores[2])
		s.wipe(s.Stores[2])
		s.Start(s.Stores[2])
	}
	s.expect("novel", "In the backup.\nSaved after the restore.\n")
}

// For two seconds a node can open no more files, as when idle connections have used them all up. Meanwhile it has to read a
// table. Its disk is sound.
func TestTooManyOpenFilesIsNotDamage(t *testing.T) {
	// exhaust calls read while the processes can open no more files. Those that exit meanwhile are started again.
	exhaust := func(s *storeService, read func(), ps ...*rig.Process) {
		var undo []func()
		for _, p := range ps {
			undo = append(undo, limitOpenFiles(s.t, p, 3))
		}
		read()
		for _, f := range undo {
			f()
		}
		time.Sleep(time.Second)
		s.Start(ps...)
	}
	awaitSweep := func(t *testing.T, p *rig.Process, data []byte) {
		eventually(t, "a sweep has moved the data to a table", func() bool {
			inTable, _ := findInFiles(p.Dir, ".sst", data)
			inLog, _ := findInFiles(p.Dir, ".log", data)
			return inTable != "" && inLog == ""
		})
	}

	t.Run("three nodes", func(t *testing.T) {
		t.Parallel()
		s := startStoreCluster(t, 3, "--partitions", "1", "--sweep", "21s")
		log, data := store.Log{Kind: store.Image, Name: "picture"}, storeNoise(1000)
		c := s.dial(s.Stores...)
		must(c.Append(patient(t), log, store.Pos{}, data))
		rig.Terminate(s.server)
		for _, p := range s.Stores {
			awaitSweep(t, p, data[:32])
		}
		time.Sleep(time.Second)
		exhaust(s, func() { c.Last(s.within(2*time.Second), log) }, s.Stores...)
		for _, p := range s.Stores {
			if s.logged(p, "the disk is damaged") {
				t.Errorf("%s has set its sound disk aside, and now says: %s", p.Name, nodePage(p, "/readyz"))
			}
		}
		if last, err := c.Last(s.within(storePatience), log); err != nil || !bytes.Equal(last.Data, data) {
			t.Errorf("the record cannot be read once there are files again: %v", err)
		}
	})
	t.Run("stet serve", func(t *testing.T) {
		t.Parallel()
		s := startLoneStore(t, "--erase-within", "84s") // so it sweeps every 7 s
		ann, ben := s.writer("novel"), s.writer("other")
		ann.add(firstDraft)
		s.run("cut", "novel") // so a new laptop needs the file
		ann.laptop.Close()
		awaitSweep(t, s.server, []byte("A libel."))
		ben.add("Another.")
		s.run("cut", "other")
		awaitSweep(t, s.server, []byte("Another.")) // which rewrites the novel's table, and nothing has opened that yet
		time.Sleep(time.Second)
		exhaust(s, func() { must(ben.laptop.Manuscript("novel")).WaitSynced(s.within(2 * time.Second)) }, s.server)
		s.expect("novel", firstDraft)
	})
}

// Six nodes keep three replicas. A bulk group loses two disks while its third node is behind, so a recovery begins by
// itself. The manuscript's owner is on a node that has run throughout.
func TestRunningOwnersJoinARecovery(t *testing.T) {
	s := startStoreCluster(t, 6, "--partitions", "6", "--erase-within", "16s")
	names, _, file := s.place(1, func(log, file []*rig.Process) bool {
		return !slices.Contains(file, log[0]) && (!slices.Contains(file, log[1]) || !slices.Contains(file, log[2]))
	})
	name, behind, lost := names[0], file[0], file[1:]
	c, ann := s.dial(s.Stores...), s.writer(name)
	ann.add(firstDraft)
	s.awaitFiled(c, name, firstDraft)
	rig.Kill(behind)
	ann.revise()
	s.awaitFiled(c, name, revisedDraft)
	ann.laptop.SetOffline(true)

	rig.Kill(lost...)
	s.wipe(lost...)
	s.up(file...)
	if !s.recovering(c) {
		t.Fatal("no recovery has begun")
	}
	time.Sleep(4 * time.Second) // for the owner to hear of it
	s.glance(name)              // and to find that the file has gone back, so that ST6 plays no part
	ann.laptop.SetOffline(false)
	ann.add("Four.\n")
	s.expect(name, revisedDraft+"Four.\n")
	t.Log("fallbacks:", ann.fellBack())
}

// Four nodes keep three replicas, and two disks are lost. The partition's third node has everything, but the bulk group's
// third node is behind. The owner takes over after the recovery has begun, and the laptop simply goes on typing.
func TestARecoveryWithTheLogAheadOfTheFile(t *testing.T) {
	s := startStoreCluster(t, 4, "--partitions", "4", "--erase-within", "16s")
	var behind *rig.Process
	var lost []*rig.Process
	names, _, _ := s.place(3, func(log, file []*rig.Process) bool {
		lost = slices.DeleteFunc(slices.Clone(file), func(p *rig.Process) bool { return !slices.Contains(log, p) })
		if i := slices.IndexFunc(file, func(p *rig.Process) bool { return !slices.Contains(log, p) }); i >= 0 {
			behind = file[i]
		}
		return len(lost) == 2
	})
	c := s.dial(s.Stores...)
	var writers []*storeWriter
	for _, name := range names {
		writers = append(writers, s.writer(name))
		writers[len(writers)-1].add(firstDraft)
	}
	for _, name := range names {
		s.awaitFiled(c, name, firstDraft)
	}
	rig.Kill(behind)
	for _, w := range writers {
		w.revise()
	}
	for _, name := range names {
		s.awaitFiled(c, name, revisedDraft)
	}
	for _, w := range writers {
		w.add("Four.\n")
		w.laptop.SetOffline(true)
	}

	rig.Kill(s.Stores...)
	s.wipe(lost...)
	for _, p := range s.Stores {
		p.Command = append(p.Command, "--erase-within", "20m") // the default again
	}
	s.up(s.Stores...)
	if !s.recovering(c) {
		t.Fatal("no recovery has begun")
	}
	for _, w := range writers {
		w.laptop.SetOffline(false)
	}
	for _, w := range writers {
		w.add("Five.\n")
	}
	for i, name := range names {
		must(s.read(name, patience)) // the owner must read the file for this, and so finds that it has gone back
		writers[i].add("Six.\n")
		s.expect(name, revisedDraft+"Four.\nFive.\nSix.\n")
		t.Log("fallbacks:", writers[i].fellBack())
	}
}

// A's disk is lost, and while A is still copying, B's is lost too. C was down when the records were saved.
func TestASecondEmptyDiskDuringACopyIsNoticed(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "1")
	a, b, c := s.Stores[0], s.Stores[1], s.Stores[2]
	client, log := s.dial(s.Stores...), store.Log{Kind: store.Image, Name: "picture"}
	rig.Kill(c)
	var end store.Pos
	for range 12 {
		end = must(client.Append(patient(t), log, end, storeNoise(1<<20)))
	}

	// A limit on the size of files stands in for a copy that takes minutes.
	rig.Kill(a)
	s.wipe(a)
	rig.Pause(b)
	s.Start(a, c)
	check(t, a.LimitFiles(512<<10), c.LimitFiles(512<<10))
	rig.Resume(b)
	eventually(t, "A is copying", func() bool { return strings.Contains(nodePage(a, "/readyz"), "full or stalled") })
	rig.Kill(b)
	s.wipe(b)
	check(t, a.LimitFiles(rig.NoLimit), c.LimitFiles(rig.NoLimit))
	s.up(b) // the others may never say that they are ready; that is ST17

	if last := must(client.Last(patient(t), log)); last.Pos != end && !s.recovering(client) {
		t.Errorf("the store answers with %d of %d confirmed records, and no recovery has begun", last.Number, end.Number)
	}
}

// Several nodes have one flipped bit each, in different Raft groups. So every group still has two sound replicas.
func TestOneFlippedBitDoesNotCostTheOtherGroups(t *testing.T) {
	start := func(t *testing.T) (s *storeService, logs []store.Log, data [][]byte) {
		s = startStoreCluster(t, 3, "--partitions", "4", "--sweep", "3s")
		c := s.dial(s.Stores...)
		for i := 0; len(logs) < 4; i++ {
			if name := fmt.Sprint("picture", i); bulkGroupOf(name, 4) == len(logs) {
				log := store.Log{Kind: store.Image, Name: name}
				// Records of 50 kB on both sides keep the flipped bit's block to its own group.
				end := must(c.Append(patient(t), log, store.Pos{}, storeNoise(50_000)))
				logs, data = append(logs, log), append(data, storeNoise(50_000))
				end = must(c.Append(patient(t), log, end, data[len(data)-1]))
				must(c.Append(patient(t), log, end, storeNoise(50_000)))
			}
		}
		for _, p := range s.Stores {
			eventually(t, "the records are in tables", func() bool {
				path, _ := findInFiles(p.Dir, ".sst", data[3][:32])
				return path != ""
			})
		}
		time.Sleep(2 * time.Second)
		return s, logs, data
	}
	// spoil flips a bit of some data in every table that has it.
	spoil := func(t *testing.T, p *rig.Process, data []byte) {
		for path := "?"; path != ""; path, _ = findInFiles(p.Dir, ".sst", data[:32]) {
			flipBit(t, p.Dir, ".sst", data[:32])
		}
	}

	t.Run("on two nodes, while the third is behind", func(t *testing.T) {
		s, logs, data := start(t)
		c := s.dial(s.Stores...)
		rig.Kill(s.Stores[2])
		saved := storeNoise(100)
		must(c.Append(patient(t), logs[3], must(c.Last(patient(t), logs[3])).Pos, saved))
		rig.Kill(s.Stores...)
		spoil(t, s.Stores[0], data[0])
		spoil(t, s.Stores[1], data[1])
		s.up(s.Stores...)
		if last := must(c.Last(patient(t), logs[3])); !bytes.Equal(last.Data, saved) {
			time.Sleep(time.Second)
			onA, _ := findInFiles(s.Stores[0].Dir, "", saved)
			onB, _ := findInFiles(s.Stores[1].Dir, "", saved)
			t.Errorf("a confirmed record of a group with no damage is gone; files that still have it: %q", onA+onB)
		}
	})
	t.Run("on all three", func(t *testing.T) {
		s, logs, data := start(t)
		c := s.dial(s.Stores...)
		rig.Kill(s.Stores...)
		for i, p := range s.Stores {
			spoil(t, p, data[i])
		}
		s.Start(s.Stores...)
		for i, log := range logs {
			if records, err := c.Read(s.within(storePatience), log, 0); err != nil || len(records) != 3 || !bytes.Equal(records[1].Data, data[i]) {
				t.Fatalf("%v cannot be read (%v); a node says: %s", log, err, nodePage(s.Stores[0], "/readyz"))
			}
		}
	})
}

// After a power cut, stet serve finds a flipped bit in a write that it had synced and confirmed, with more such after it.
func TestDamageAtTheEndOfALoneLogIsNoticed(t *testing.T) {
	s := startLoneStore(t)
	ann := s.writer("novel")
	ann.add(firstDraft)
	time.Sleep(time.Second)
	counts := map[string][]byte{}
	for _, file := range must(filepath.Glob(filepath.Join(s.server.Dir, "store", "pebble", "*.count"))) {
		counts[file] = must(os.ReadFile(file))
	}
	ann.add("A marker.\n")
	ann.revise()
	want := ann.Text()

	rig.Kill(s.server)
	for file, count := range counts { // these are never synced, so a power cut takes their last seconds
		check(t, os.WriteFile(file, count, 0o600))
	}
	flipBit(t, filepath.Join(s.server.Dir, "store", "pebble", "urgent"), ".log", []byte("A marker."))
	s.Start(s.server)
	eventually(t, "it is ready or has exited", func() bool { return !s.server.Running() || nodePage(s.server, "/readyz") == "ready" })
	if !s.server.Running() {
		return // it has noticed
	}
	ann.add("Four.\n")
	s.expect("novel", want+"Four.\n")
	t.Log("fallbacks:", ann.fellBack())
}

// A node is removed, and its address is added again.
func TestAnAddressCanBeAddedAgain(t *testing.T) {
	start := func(t *testing.T) (s *storeService, d *rig.Process) {
		s = startStoreCluster(t, 3, "--partitions", "4")
		d = s.join()
		s.nodes(s.Stores[:1], "add", d.Link, "--wait")
		return s, d
	}
	answers := func(s *storeService, p *rig.Process) {
		s.t.Helper()
		time.Sleep(5 * time.Second)
		if p.Running() && nodePage(p, "/readyz") == "" && nodePage(p, "/readyz") == "" {
			s.t.Fatalf("%s is running, but hangs", p.Name)
		}
	}
	t.Run("for a new machine with an empty disk", func(t *testing.T) {
		t.Parallel()
		s, d := start(t)
		rig.Kill(d)
		s.wipe(d)
		c := s.dial(s.Stores[:3]...)
		must(c.ChangeNodes(patient(t), nil, storeLinks(d))) // stet nodes remove, without --wait
		if _, err := c.ChangeNodes(patient(t), storeLinks(d), nil); err != nil {
			return // to refuse this until the removal is complete is right too
		}
		s.Start(d)
		answers(s, d)
		if said, err := s.Run(storePatience, nil, s.Direct(s.Stores[0].Link, "nodes", "--wait")...); err != nil {
			t.Errorf("the nodes do not settle: %v: %s", err, said)
		}
	})
	t.Run("by an operator who undoes a removal", func(t *testing.T) {
		t.Parallel()
		s, d := start(t)
		s.nodes(s.Stores[:1], "remove", d.Link)
		s.Run(patience, nil, s.Direct(s.Stores[0].Link, "nodes", "add", d.Link)...) // it may refuse
		answers(s, d)
	})
}

// With one replica, a dead node's groups have no quorum.
func TestAChangeOfNodesSaysWhyItWaits(t *testing.T) {
	s := newStoreCluster(t, 2, "--replicas", "1", "--partitions", "2")
	s.up(s.Stores...)
	living, dead := s.Stores[0], s.Stores[1]
	rig.Kill(dead)
	remove := exec.CommandContext(patient(t), s.Stet, s.Direct(living.Link, "nodes", "remove", dead.Link, "--wait")...)
	remove.Dir = s.Dir
	said := bufio.NewReader(must(remove.StderrPipe()))
	check(t, remove.Start())
	if line, _ := said.ReadString('\n'); !strings.Contains(line, "some group does not answer") {
		t.Errorf("the command says %q", line)
	}
	s.Start(dead)
	check(t, remove.Wait())
}

// The first node in --stores is started on an empty disk with a wrong flag. The other two go on, and a server restarts.
func TestAMisconfiguredNodeTakesNoPart(t *testing.T) {
	for name, wrong := range map[string]func(a *rig.Process){
		"--partitions": func(a *rig.Process) { a.Command = append(a.Command, "--partitions", "2") },
		"--peers":      func(a *rig.Process) { a.Command[slices.Index(a.Command, "--peers")+1] = a.Link },
	} {
		t.Run(name, func(t *testing.T) {
			s := startStoreCluster(t, 3, "--partitions", "1")
			ann := s.writer("novel")
			ann.add(firstDraft)
			ann.laptop.Close()
			a := s.Stores[0]
			rig.Kill(a)
			s.wipe(a)
			wrong(a)
			s.Start(a)
			eventually(t, "it runs", func() bool { return nodePage(a, "/healthz") != "" || !a.Running() })
			s.expect("novel", firstDraft) // through the server that was running

			rig.Terminate(s.server)
			s.Start(s.server)
			s.expect("novel", firstDraft)
		})
	}
}

// A majority of each group's voters run, on sound disks, and one other node is dead.
func TestAMajorityThatRestartsGoesOn(t *testing.T) {
	t.Run("four of five replicas", func(t *testing.T) {
		t.Parallel()
		s := startStoreCluster(t, 5, "--partitions", "1")
		s.writer("novel").add(firstDraft)
		rig.Kill(s.Stores[2:]...)
		s.Start(s.Stores[2:4]...)
		s.expect("novel", firstDraft)
		t.Log(s.Stores[2].Name, "says:", nodePage(s.Stores[2], "/readyz"))
	})
	t.Run("all three voters, without a node that was being added", func(t *testing.T) {
		t.Parallel()
		s := startStoreCluster(t, 3, "--partitions", "4")
		founders := slices.Clone(s.Stores)
		s.writer("novel").add(firstDraft)
		c := s.dial(founders...)
		for i := range 32 {
			for _, kind := range []store.Kind{store.Partition, store.Image} { // so that every group has too much for it
				must(c.Append(patient(t), store.Log{Kind: kind, Name: fmt.Sprint("ballast", i)}, store.Pos{}, storeNoise(200_000)))
			}
		}
		d := s.join()
		check(t, d.LimitFiles(100<<10)) // this stands in for a copy that takes minutes
		s.nodes(founders, "add", d.Link)
		eventually(t, "it is copying", func() bool { return strings.Contains(nodePage(d, "/readyz"), "full or stalled") })
		rig.Kill(s.Stores...)
		s.Start(founders...)
		if err := s.readyWithin(storePatience, founders...); err != nil {
			t.Error(err)
		}
	})
}

// A node's disk is full, and it has fallen behind the others' Raft logs. Nothing more is being saved.
func TestAFullDiskDoesNotFillTheMemory(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "2", "--sweep", "4s", "--profile")
	c, full := s.dial(s.Stores[:2]...), s.Stores[2]
	check(t, full.LimitFiles(1))
	ends := map[store.Log]store.Pos{}
	for i := 0; i < 16; i++ {
		log := store.Log{Kind: store.Image, Name: fmt.Sprint("picture", i%8)}
		ends[log] = must(c.Append(patient(t), log, ends[log], storeNoise(store.MaxRecord)))
	}
	heap := func() int {
		nodePage(full, "/debug/pprof/heap?gc=1") // the second collection empties the pools
		found := regexp.MustCompile(`HeapAlloc = (\d+)`).FindStringSubmatch(nodePage(full, "/debug/pprof/heap?gc=1&debug=1"))
		if found == nil {
			t.Fatal("the node does not answer")
		}
		return must(strconv.Atoi(found[1]))
	}
	time.Sleep(8 * time.Second)
	before := heap()
	time.Sleep(42 * time.Second)
	if grown := heap() - before; grown > 6<<20 {
		t.Errorf("its live heap grew by %d MB in 42 s", grown>>20)
	}
}

// A directory survives a power cut only if its parent has been synced since it was made.
func TestServeSyncsTheDirectoriesThatItMakes(t *testing.T) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("it needs strace")
	}
	r := newRig(t)
	p := r.NewLone("new/data", "")
	p.Name, p.Family, p.MayExit = "serve", true, true
	p.Command = append([]string{strace, "-f", "-y", "-o", r.Path("trace"), "-e", "trace=fsync,fdatasync"}, p.Command...)
	r.Start(p)
	check(t, r.Ready(p))
	rig.Terminate(p)
	trace := string(must(os.ReadFile(r.Path("trace"))))
	for _, dir := range []string{p.Dir, r.Path("new"), r.Dir} {
		if !strings.Contains(trace, "<"+must(filepath.EvalSymlinks(dir))+">") {
			t.Errorf("it has made a directory in %s, and is ready without having synced that", dir)
		}
	}
}

// Two disks of three are lost while the third node is catching up. All three must become ready.
func TestTheSurvivorOfALossBecomesReady(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "1")
	lost, survivor := s.Stores[:2], s.Stores[2]
	client, log := s.dial(lost...), store.Log{Kind: store.Image, Name: "picture"}
	rig.Kill(survivor)
	var end store.Pos
	for range 400 {
		end = must(client.Append(patient(t), log, end, storeNoise(20_000)))
	}
	s.Start(survivor)
	check(t, survivor.LimitFiles(512<<10)) // this stands in for a catching up that takes minutes
	eventually(t, "it is catching up", func() bool { return strings.Contains(nodePage(survivor, "/readyz"), "full or stalled") })
	rig.Kill(lost...)
	s.wipe(lost...)
	check(t, survivor.LimitFiles(rig.NoLimit))
	s.up(lost...)
	time.Sleep(8 * time.Second) // the survivor leads at first, and a leader is always ready
	check(t, s.readyWithin(storePatience, s.Stores...))
}

// B and C have gone on with --trust-disk, and B's disk was old. Then A's machine comes back by itself, as it was.
func TestANodeThatReturnsAfterTrustDiskDoesNotStopTheOthers(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "1")
	a, b, c := s.Stores[0], s.Stores[1], s.Stores[2]
	ann := s.writer("novel")
	ann.add(firstDraft)
	rig.Terminate(s.Stores...)
	old := s.snapshot(b)
	s.up(s.Stores...)
	rig.Kill(c)
	for range 100 {
		ann.add("x")
	}
	rig.Kill(a, b)
	check(t, b.SwapDisk(old))
	b.Command, c.Command = append(b.Command, rig.TrustDisk), append(c.Command, rig.TrustDisk)
	s.up(b, c)
	ann.add("\nFour.\n")

	s.Start(a)
	time.Sleep(3 * time.Second)
	for i := range 200 {
		check(t, ann.Insert(ann.Len(), "y"))
		if err := ann.WaitSaved(s.within(storePatience)); err != nil {
			t.Fatalf("saving stopped after %d more edits: %v", i, err)
		}
	}
	s.expect("novel", ann.Text())
}

// A node joined through the founders, which have since been removed. It restarts with a flipped bit.
func TestADamagedNodeRepairsItselfWithoutItsJoinList(t *testing.T) {
	s := startStoreCluster(t, 3, "--partitions", "1", "--sweep", "3s")
	founders, data := slices.Clone(s.Stores), storeNoise(5000)
	must(s.dial(founders...).Append(patient(t), store.Log{Kind: store.Image, Name: "picture"}, store.Pos{}, data))
	fresh := []*rig.Process{s.join(), s.join(), s.join()}
	s.nodes(founders, append([]string{"add"}, storeLinks(fresh...)...)...)
	s.nodes(founders, append([]string{"remove", "--wait"}, storeLinks(founders...)...)...)
	rig.Terminate(founders...)
	d := fresh[0]
	eventually(t, "the record is in a table", func() bool {
		path, _ := findInFiles(d.Dir, ".sst", data[:32])
		return path != ""
	})
	time.Sleep(2 * time.Second)
	rig.Kill(d)
	s.up(d) // with a sound disk it needs no list
	rig.Kill(d)
	for path := "?"; path != ""; path, _ = findInFiles(d.Dir, ".sst", data[:32]) {
		flipBit(t, d.Dir, ".sst", data[:32])
	}
	s.Start(d)
	check(t, s.readyWithin(storePatience, d))
}
