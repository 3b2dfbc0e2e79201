//go:build linux

package store

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/internal/auth"
)

// locate returns a file under dir that holds data, and where.
func locate(dir string, data []byte) (path string, at int) {
	disk(dir).walk(func(p string, _ int64) {
		b, _ := os.ReadFile(p)
		if i := bytes.Index(b, data); i >= 0 {
			path, at = p, i
		}
	})
	return path, at
}

func flip(path string, at int) {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	b := []byte{0}
	must(f.ReadAt(b, int64(at)))
	must(f.WriteAt([]byte{b[0] ^ 1<<rand.N(8)}, int64(at)))
}

// A tenth of every block is trimmed, which NATS by itself would leave.
func testSweep(t *testing.T, s Store, dirs ...string) []*model {
	models := []*model{{log: Log{Manuscript, "kept"}}, {log: Log{Manuscript, "trimmed"}}, {log: Log{Partition, "trimmed"}}}
	for range 100 {
		models[0].fill(t, s, 1, 90_000)
		models[1].fill(t, s, 1, 10_000)
		models[2].fill(t, s, 1, 10_000)
	}
	var gone [][]byte
	for _, m := range models[1:] {
		for _, i := range []int{0, 50, 98} {
			gone = append(gone, m.records[i].Data[:16])
		}
		if path, _ := locate(dirs[0], gone[len(gone)-3]); path == "" {
			t.Fatal("the search cannot find even a live record")
		}
		must(0, m.trim(patient(t), s, 1))
	}
	for _, dir := range dirs {
		eventually(t, "the files have shrunk and forgotten", func() bool {
			var size int64
			if disk(dir).walk(func(_ string, n int64) { size += n }); size > 9_020_000*101/100 {
				return false
			}
			for _, data := range gone {
				if path, _ := locate(dir, data); path != "" {
					return false
				}
			}
			return true
		})
	}
	return models
}

func TestSweep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second, false)
	c.kill(nodeC)
	models := testSweep(t, c.client, c.dir(nodeA), c.dir(nodeB))
	c.start(nodeC) // it copies a stream that is full of holes
	checkAll(t, c.everyNode(), models...)
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	checkAll(t, c.everyNode(), models...)
	for i := range 3 {
		if c.metric(i, "stet_store_repairs_total")+c.metric(i, "stet_store_damaged") > 0 {
			t.Errorf("node %d took a sweep for damage", i)
		}
	}
}

func TestLoneNode(t *testing.T) {
	t.Parallel()
	cfg := NodeConfig{Dir: t.TempDir(), Sweep: time.Second, Logger: testLogger(t)}
	n := startNode(t, cfg)
	if _, err := Start(patient(t), cfg); err == nil {
		t.Error("two nodes opened one directory")
	}
	models := testSweep(t, n.Client(), cfg.Dir)
	models[0].fill(t, n.Client(), 2, 100)
	n.Close()
	if _, err := Start(patient(t), NodeConfig{Dir: cfg.Dir, Peers: []string{"a:1", "b:1", "c:1"}, Listen: freeAddr(t), Secret: auth.NewSecret()}); err == nil {
		t.Error("a lone node's directory was taken for a replica's")
	}

	// With no other copy, damage is an error, and the files are left as they are.
	for _, r := range []Record{models[0].records[40], models[0].records[100]} {
		path, at := locate(cfg.Dir, r.Data[:16])
		sound := must(os.ReadFile(path))
		flip(path, at)
		if _, err := Start(patient(t), cfg); !errors.Is(err, ErrDamaged) {
			t.Fatalf("starting with a flipped bit: %v", err)
		}
		os.Remove(path)
		if r.Number == 41 {
			if _, err := Start(patient(t), cfg); !errors.Is(err, ErrDamaged) {
				t.Fatalf("starting without a block: %v", err)
			}
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}

	// A torn write is not damage.
	blocks := must(blockFiles(n.disk.streamDir(Manuscript)))
	f := must(os.OpenFile(blocks[len(blocks)-1].path, os.O_APPEND|os.O_WRONLY, 0))
	f.Write(noise(100))
	f.Close()
	n = startNode(t, cfg)
	models[0].fill(t, n.Client(), 1, 100)
	checkAll(t, []Store{n.Client()}, models...)
}

func TestDamage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second, false)
	m, single := &model{log: Log{Manuscript, "novel"}}, &model{log: Log{Manuscript, "note"}}
	m.fill(t, c.client, 20, 50_000)
	single.fill(t, c.client, 1, 100)
	m.fill(t, c.client, 20, 50_000)
	nodes := c.everyNode()
	for _, harm := range []struct {
		name            string
		stopped, remove bool
		data            []byte
	}{
		{"a bit flips", false, false, m.records[5].Data},
		{"a bit flips in the stream's last message", false, false, nil},
		{"a bit flips in a log's only record while the node is down", true, false, single.records[0].Data},
		{"a block is lost while the node is down", true, true, m.records[12].Data},
	} {
		victim := c.leader(Manuscript)
		// Let the sweeps finish, as one could mend the block by writing it out again from memory.
		scrubs := c.metric(victim, "stet_store_scrubs_total")
		eventually(t, "all is quiet", func() bool { return c.metric(victim, "stet_store_scrubs_total") > scrubs+1 })
		if harm.data == nil {
			m.fill(t, c.client, 1, 100)
			harm.data = m.records[len(m.records)-1].Data
			c.awaitOnDisk(victim, harm.data)
		}
		t.Log(harm.name, "on node", victim)
		repairs := c.metric(victim, "stet_store_repairs_total")
		if harm.stopped {
			c.kill(victim)
			repairs = 0
		}
		if path, at := locate(c.disk(victim).streamDir(Manuscript), harm.data); harm.remove {
			os.Remove(path)
		} else {
			flip(path, at+rand.N(len(harm.data)))
		}
		if harm.stopped {
			c.start(victim)
		}
		eventually(t, "the damage is repaired", func() bool {
			if harm.stopped { // otherwise, the scrub must find it
				checkIfItAnswers(t, nodes[victim], m, single)
				checkAll(t, []Store{c.client}, m, single)
			}
			return c.metric(victim, "stet_store_repairs_total") > repairs
		})
		c.awaitReady(victim)
		checkAll(t, nodes, m, single)
		c.awaitOnDisk(victim, harm.data)
	}
}

// A sweep may mend a block from memory before the scrub sees it, or else the node is repaired. Either will do.
func TestDamageDuringSweep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second, false)
	m, trimmed := &model{log: Log{Manuscript, "novel"}}, &model{log: Log{Manuscript, "trimmed"}}
	for range 5 {
		m.fill(t, c.client, 1, 50_000)
		trimmed.fill(t, c.client, 1, 100)
	}
	victim, data, nodes := c.leader(Manuscript), m.records[2].Data, c.everyNode()
	must(0, trimmed.trim(patient(t), c.client, 1))
	flip(c.awaitOnDisk(victim, data))
	c.awaitOnDisk(victim, data)
	c.awaitReady(victim)
	checkAll(t, nodes, m, trimmed)
	c.kill(victim) // so that it reads its disk
	c.start(victim)
	c.awaitReady(victim)
	checkAll(t, nodes, m, trimmed)
}

// awaitOnDisk waits until a node's files hold a manuscript's record intact, and returns where.
func (c *cluster) awaitOnDisk(node int, data []byte) (path string, at int) {
	c.Helper()
	eventually(c, "the record is on the disk", func() bool {
		path, at = locate(c.disk(node).streamDir(Manuscript), data)
		return path != ""
	})
	return path, at
}

// checkIfItAnswers lets a damaged node refuse or stay silent, but not answer wrongly.
func checkIfItAnswers(t *testing.T, s Store, models ...*model) {
	t.Helper()
	for _, m := range models {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		got, err := s.Read(ctx, m.log, 0)
		if cancel(); err == nil && !sameRecords(got, m.records) {
			t.Errorf("a damaged node has %d records of %v that are not the %d confirmed", len(got), m.log, len(m.records))
		}
	}
}

// Two replicas are damaged at once, in different records.
func TestTwoDamaged(t *testing.T) {
	t.Parallel()
	c, m := startCluster(t, time.Hour, false), &model{log: Log{Manuscript, "novel"}}
	m.fill(t, c.client, 200, 50_000) // enough for the Raft log to let go of the first
	for i := range 2 {
		eventually(t, "the Raft log is cut", func() bool {
			m.fill(t, c.client, 1, 50_000)
			path, _ := locate(c.disk(i).groupDir(""), m.records[30].Data)
			return path == ""
		})
	}
	nodes := c.everyNode()
	checkAll(t, nodes, m)
	c.kill(0, 1, 2)
	for i := range 2 {
		flip(locate(c.disk(i).streamDir(Manuscript), m.records[30*i].Data))
	}
	c.start(0, 1, 2)
	eventually(t, "both are repaired", func() bool {
		checkIfItAnswers(t, nodes[0], m)
		checkIfItAnswers(t, nodes[1], m)
		checkAll(t, []Store{c.client}, m)
		return c.metric(0, "stet_store_repairs_total") > 0 && c.metric(1, "stet_store_repairs_total") > 0
	})
	c.awaitReady(0, 1, 2)
	checkAll(t, nodes, m)
	for i := range 2 {
		c.awaitOnDisk(i, m.records[30*i].Data)
	}
}

var everyFile = flag.Int("every-file", 0, "damage each of a node's files this many times, not only its Raft log")

// Everything stops at once, and one node comes back with a flipped bit.
func TestDamageInPowerCut(t *testing.T) {
	t.Parallel()
	c, m := startCluster(t, time.Hour, false), &model{log: Log{Partition, "p"}}
	nodes := c.everyNode()
	harm := func(node int, where func() (string, int)) {
		m.fill(t, c.client, 20, 100)
		c.kill(0, 1, 2)
		if path, at := where(); at >= 0 {
			t.Log("flipping byte", at, "of", path)
			flip(path, at)
		}
		c.start(0, 1, 2)
		c.awaitReady(0, 1, 2)
		checkAll(t, nodes, m)
	}
	victim := c.leader(Partition)
	harm(victim, func() (string, int) { return locate(c.disk(victim).groupDir(""), m.records[10].Data) })
	if c.metric(victim, "stet_store_repairs_total") != 1 {
		t.Error("the damage in the Raft log was not found")
	}
	for range *everyFile {
		var paths []string
		c.disk(victim).walk(func(path string, _ int64) { paths = append(paths, path) })
		for _, path := range paths {
			harm(victim, func() (string, int) {
				if b, _ := os.ReadFile(path); len(b) > 0 {
					return path, rand.N(len(b))
				}
				return "", -1
			})
		}
	}
}

// Without -own-disks, a limit on the size of files stands in for a full disk.
func TestFullDisk(t *testing.T) {
	t.Parallel()
	c, m := newCluster(t, time.Second, false), &model{log: Log{Manuscript, "novel"}}
	limit := func(size uint64) {
		must(0, unix.Prlimit(c.procs[nodeA].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
	}
	fill, free := func() { limit(1000) }, func() { limit(unix.RLIM_INFINITY) }
	if *ownDisks {
		ballast := filepath.Join(c.mountPoint(nodeA), "ballast")
		free = func() { os.Remove(ballast) }
		fill = func() {
			f := must(os.Create(ballast))
			defer f.Close()
			unix.Fallocate(int(f.Fd()), 0, 0, 1<<33) // takes all that there is
		}
	}
	c.start(0, 1, 2)
	for range 2 {
		c.awaitReady(0, 1, 2)
		m.fill(t, c.client, 20, 50_000)
		fill()
		eventually(t, "the full node is out of service", func() bool {
			m.fill(t, c.client, 5, 50_000)
			return c.metric(nodeA, "stet_store_ready") == 0
		})
		m.fill(t, c.client, 20, 50_000)
		free()
		checkAll(t, c.everyNode(), m)
	}
}
