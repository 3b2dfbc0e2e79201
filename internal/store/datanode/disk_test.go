//go:build linux

package datanode

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/internal/auth"

	"github.com/stetsync/stet/internal/store"
)

func walk(dir string, f func(path string, size int64)) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			f(path, info.Size())
		}
		return nil
	})
}

// locate returns a file under dir that holds data, and where.
func locate(dir string, data []byte) (path string, at int) { return locateIn(dir, "", data) }

// awaitErased waits until no file under dir holds any of some data.
func awaitErased(t testing.TB, dir string, gone ...[]byte) {
	t.Helper()
	for _, data := range gone {
		eventually(t, "the files have forgotten", func() bool {
			path, _ := locate(dir, data)
			return path == ""
		})
	}
}

// Pebble's files, by the ends of their names.
const (
	table         = ".sst"
	writeAheadLog = ".log"
)

func locateIn(dir, suffix string, data []byte) (path string, at int) {
	atRest(dir, func() {
		path, at = "", 0
		walk(dir, func(p string, _ int64) {
			if b, _ := os.ReadFile(p); strings.HasSuffix(p, suffix) && bytes.Contains(b, data) {
				path, at = p, bytes.Index(b, data)
			}
		})
	})
	return path, at
}

// atRest repeats a look at a running node's files until none has come or gone meanwhile. A flush or a compaction moves
// data from a file that has yet to be read to one that was not listed, or not yet filled, and the look would miss it.
func atRest(dir string, look func()) {
	list := func() (paths []string) {
		walk(dir, func(path string, _ int64) { paths = append(paths, path) })
		return paths
	}
	for {
		before := list()
		if look(); slices.Equal(before, list()) {
			return
		}
	}
}

// awaitTable waits until a node's tables hold some data intact and are at rest, and returns where.
func awaitTable(t testing.TB, dir string, data []byte) (path string, at int) {
	t.Helper()
	eventually(t, "the record is in a table", func() bool {
		path, at = locateIn(filepath.Join(dir, liveDir), table, data)
		time.Sleep(500 * time.Millisecond)
		again, _ := locateIn(filepath.Join(dir, liveDir), table, data)
		return path != "" && path == again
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

// A tenth of every table is trimmed, which Pebble by itself would leave.
func testSweep(t *testing.T, s store.Store, dirs ...string) []*model {
	models := []*model{{log: logOf(store.Manuscript, "kept")}, {log: logOf(store.Manuscript, "trimmed")}, {log: logOf(store.Partition, "trimmed")}}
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
		for _, dir := range dirs {
			// Not at once: a write-ahead log may have split the bytes between two of its blocks.
			eventually(t, "the search finds a live record", func() bool {
				path, _ := locate(dir, gone[len(gone)-3])
				return path != ""
			})
		}
		must(0, m.trim(patient(t), s, 1))
	}
	for _, dir := range dirs {
		eventually(t, "the files have shrunk and forgotten", func() bool {
			var size int64
			atRest(dir, func() {
				size = 0
				walk(dir, func(_ string, n int64) { size += n })
			})
			if size > 9_020_000*101/100 {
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
	c.start(nodeC) // it copies logs that are full of holes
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
	cfg := Config{Dir: t.TempDir(), Sweep: time.Second, Logger: testLogger(t)}
	n := startNode(t, cfg)
	if _, err := Start(patient(t), cfg); err == nil {
		t.Error("two nodes opened one directory")
	}
	models := testSweep(t, n.Client(), cfg.Dir)
	models[0].fill(t, n.Client(), 2, 100)
	awaitTable(t, cfg.Dir, models[0].records[100].Data)
	n.Close()
	if _, err := Start(patient(t), Config{Dir: cfg.Dir, Peers: []string{"a:1", "b:1", "c:1"}, Listen: freeAddr(t), Secret: auth.NewSecret()}); err == nil {
		t.Error("a lone node's directory was taken for a replica's")
	}

	// With no other copy, damage is an error, and the data is left as it is.
	for _, r := range []store.Record{models[0].records[40], models[0].records[100]} {
		path, at := locateIn(cfg.Dir, table, r.Data[:16])
		sound := must(os.ReadFile(path))
		flip(path, at)
		if _, err := Start(patient(t), cfg); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("starting with a flipped bit: %v", err)
		}
		os.Remove(path)
		if _, err := Start(patient(t), cfg); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("starting without a table: %v", err)
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}

	// A torn write is not damage.
	cfg.Sweep = time.Hour
	n = startNode(t, cfg)
	models[0].fill(t, n.Client(), 1, 100)
	must(n.Client().Last(patient(t), models[0].log))
	time.Sleep(1500 * time.Millisecond) // until it has nothing more to write
	crashed := t.TempDir()
	// A copy that a write falls into can have its count without its record, which no crash leaves.
	counts := func(dir string) (all string) {
		for _, file := range must(filepath.Glob(filepath.Join(dir, liveDir, "*.count"))) {
			all += string(must(os.ReadFile(file)))
		}
		return all
	}
	for before := ""; before == "" || before != counts(crashed); {
		before = counts(cfg.Dir)
		var failed error
		atRest(cfg.Dir, func() { failed = errors.Join(os.RemoveAll(crashed), os.CopyFS(crashed, os.DirFS(cfg.Dir))) })
		must(0, failed)
	}
	cfg.Dir = crashed
	path, _ := locateIn(cfg.Dir, writeAheadLog, models[0].records[102].Data)
	flipped := t.TempDir()
	must(0, os.CopyFS(flipped, os.DirFS(crashed)))
	flip(locateIn(flipped, writeAheadLog, models[0].records[102].Data))
	if _, err := Start(patient(t), Config{Dir: flipped}); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("starting with a flipped bit in the last write: %v", err)
	}
	f := must(os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0))
	f.Write(noise(100))
	f.Close()
	n = startNode(t, cfg)
	models[0].fill(t, n.Client(), 1, 100)
	checkAll(t, []store.Store{n.Client()}, models...)
}

func TestDamage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second, false)
	m, single := &model{log: logOf(store.Manuscript, "novel")}, &model{log: logOf(store.Manuscript, "note")}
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
		{"a bit flips in the newest record", false, false, nil},
		{"a bit flips in a log's only record while the node is down", true, false, single.records[0].Data},
		{"a table is lost while the node is down", true, true, m.records[12].Data},
	} {
		victim := c.leader(store.Manuscript)
		if harm.data == nil {
			m.fill(t, c.client, 1, 100)
			harm.data = m.records[len(m.records)-1].Data
		}
		c.awaitOnDisk(victim, harm.data)
		t.Log(harm.name, "on node", victim)
		repairs := c.metric(victim, "stet_store_repairs_total")
		if harm.stopped {
			c.kill(victim)
			repairs = 0
		}
		var harmed []string
		strike := func() {
			harmed = nil
			c.harmTables(victim, harm.data, func(path string, at int) {
				if harmed = append(harmed, path); harm.remove {
					os.Remove(path)
				} else {
					flip(path, at+rand.N(len(harm.data)))
				}
			})
		}
		live := must(os.Open(filepath.Join(c.dir(victim), liveDir))) // a repair puts another directory in its place
		defer live.Close()
		strike()
		if harm.stopped {
			c.start(victim)
		}
		eventually(t, "the damage is repaired", func() bool {
			if harm.stopped { // otherwise, the scrub must find it
				checkIfItAnswers(t, nodes[victim], m, single)
				checkAll(t, []store.Store{c.client}, m, single)
			} else if !slices.ContainsFunc(harmed, exists) && isInPlace(live) {
				t.Log("a compaction had read the record already, and has replaced the damaged table by a sound one")
				strike() // which fails the test unless it is sound
			}
			return c.metric(victim, "stet_store_repairs_total") > repairs
		})
		c.awaitReady(victim)
		checkAll(t, nodes, m, single)
		c.awaitOnDisk(victim, harm.data)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// isInPlace reports whether an open file is still the one that has its name.
func isInPlace(f *os.File) bool {
	named, err := os.Stat(f.Name())
	return err == nil && os.SameFile(named, must(f.Stat()))
}

// The sweep's compaction may meet the damage before the scrub does.
func TestDamageDuringSweep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Second, false)
	m, trimmed := &model{log: logOf(store.Manuscript, "novel")}, &model{log: logOf(store.Manuscript, "trimmed")}
	for range 5 {
		m.fill(t, c.client, 1, 50_000)
		trimmed.fill(t, c.client, 1, 100)
	}
	victim, data, nodes := c.leader(store.Manuscript), m.records[2].Data, c.everyNode()
	c.awaitOnDisk(victim, data)
	c.harmTables(victim, data, flip)
	must(0, trimmed.trim(patient(t), c.client, 1))
	c.awaitOnDisk(victim, data)
	c.awaitReady(victim)
	checkAll(t, nodes, m, trimmed)
	c.kill(victim) // so that it reads its disk
	c.start(victim)
	c.awaitReady(victim)
	checkAll(t, nodes, m, trimmed)
}

func (c *cluster) awaitOnDisk(node int, data []byte) (path string, at int) {
	c.Helper()
	return awaitTable(c, c.dir(node), data)
}

// harmTables harms every table of a node that holds some data. The node stands still meanwhile, or a compaction
// could replace the table first.
func (c *cluster) harmTables(node int, data []byte, harm func(path string, at int)) {
	if p := c.procs[node]; p != nil {
		must(0, p.Process.Signal(syscall.SIGSTOP))
		defer p.Process.Signal(syscall.SIGCONT)
		must(syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil))
	}
	harmed := false
	walk(filepath.Join(c.dir(node), liveDir), func(path string, _ int64) {
		if b, _ := os.ReadFile(path); strings.HasSuffix(path, table) && bytes.Contains(b, data) {
			harm(path, bytes.Index(b, data))
			harmed = true
		}
	})
	if !harmed {
		c.Fatal("no table has the data")
	}
}

// checkIfItAnswers lets a damaged node refuse or stay silent, but not answer wrongly.
func checkIfItAnswers(t *testing.T, s store.Store, models ...*model) {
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
	c, m := startCluster(t, time.Second, false), &model{log: logOf(store.Manuscript, "novel")}
	m.fill(t, c.client, 200, 50_000)
	nodes := c.everyNode()
	checkAll(t, nodes, m)
	for i := range 2 {
		c.awaitOnDisk(i, m.records[199].Data)
	}
	c.kill(0, 1, 2)
	for i := range 2 {
		c.harmTables(i, m.records[30*i].Data, flip) // one of them may be the output of a compaction that was cut short
	}
	c.start(0, 1, 2)
	eventually(t, "both are repaired", func() bool {
		checkIfItAnswers(t, nodes[0], m)
		checkIfItAnswers(t, nodes[1], m)
		checkAll(t, []store.Store{c.client}, m)
		return c.metric(0, "stet_store_repairs_total") > 0 && c.metric(1, "stet_store_repairs_total") > 0
	})
	c.awaitReady(0, 1, 2)
	checkAll(t, nodes, m)
	for i := range 2 {
		c.awaitOnDisk(i, m.records[30*i].Data)
	}
}

var everyFile = flag.Int("every-file", 0, "damage each of a node's files this many times, not only its write-ahead log")

// Everything stops at once, and one node comes back with a flipped bit.
func TestDamageInPowerCut(t *testing.T) {
	t.Parallel()
	c, m := startCluster(t, time.Hour, false), &model{log: logOf(store.Partition, "p")}
	nodes := c.everyNode()
	harm := func(node int, where func() (string, int)) {
		c.kill(0, 1, 2)
		if path, at := where(); at >= 0 {
			t.Log("flipping byte", at, "of", path)
			flip(path, at)
		}
		c.start(0, 1, 2)
		c.awaitReady(0, 1, 2)
		checkAll(t, nodes, m)
	}
	victim := c.leader(store.Partition)
	// It may only follow in this log's group, and lag. Once it makes a later write, it has also counted the earlier ones.
	for _, records := range []int{19, 1} {
		m.fill(t, c.client, records, 100)
		eventually(t, "the victim has written the records", func() bool {
			path, _ := locateIn(c.dir(victim), writeAheadLog, m.records[len(m.records)-1].Data)
			return path != ""
		})
	}
	harm(victim, func() (string, int) { return locateIn(c.dir(victim), writeAheadLog, m.records[10].Data) })
	eventually(t, "the damaged record is back on that disk", func() bool {
		logged, _ := locateIn(filepath.Join(c.dir(victim), liveDir, "urgent"), writeAheadLog, m.records[10].Data)
		flushed, _ := locateIn(filepath.Join(c.dir(victim), liveDir, "urgent"), table, m.records[10].Data)
		return logged != "" || flushed != ""
	})
	// A real power cut also takes the count of writes, which is not synced. The damage then looks like a torn write, and
	// is mended as an old disk is, without being counted.
	if !*ownDisks {
		eventually(t, "the damage in the write-ahead log is found", func() bool { return c.metric(victim, "stet_store_repairs_total") == 1 })
	}
	for range *everyFile {
		var paths []string
		walk(c.dir(victim), func(path string, _ int64) { paths = append(paths, path) })
		for _, path := range paths {
			m.fill(t, c.client, 20, 100)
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
	c, m := newCluster(t, time.Second, false), &model{log: logOf(store.Manuscript, "novel")}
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
