package datanode

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

var crashes = flag.Int("crashes", 40, "how many power cuts TestPowerCuts makes")

// A lone node has no peer to make up for a lost write. Its power is cut at random moments, among appends, trims,
// flushes and sweeps, and some of what it had not synced survives. All that it had confirmed must be there.
func TestPowerCuts(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	logs := []store.Log{logOf(store.Partition, "0"), logOf(store.Partition, "1"), logOf(store.Manuscript, "a"), logOf(store.Manuscript, "b")}
	confirmed := make([][]store.Record, len(logs))
	for range *crashes {
		n, err := Start(patient(t), Config{Dir: "/a/b", FS: files, Sweep: 90 * time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		var mu sync.Mutex // holds the confirmations still while the power is cut
		var writers sync.WaitGroup
		cut := false
		for i, log := range logs {
			held := must(n.Client().Read(patient(t), log, 0))
			checkHeld(t, held, confirmed[i])
			confirmed[i] = held
			writers.Go(func() {
				for m := (&model{log: log, records: held}); ; {
					err := m.append(t.Context(), n.Client(), noise(1<<rand.N(18)))
					mu.Lock()
					if err != nil || cut {
						mu.Unlock()
						return
					}
					confirmed[i] = m.records[max(0, len(m.records)-keptByTrims):]
					mu.Unlock()
					if rand.N(5) == 0 {
						m.trim(t.Context(), n.Client(), 2*keptByTrims)
					}
				}
			})
		}
		time.Sleep(rand.N(150 * time.Millisecond))
		mu.Lock()
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rand.N(3) * 40, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
		cut = true
		mu.Unlock()
		n.Close()
		writers.Wait()
	}
}

const keptByTrims = 4

func checkHeld(t *testing.T, held, confirmed []store.Record) {
	t.Helper()
	if len(confirmed) == 0 {
		return
	}
	for len(held) > 0 && held[0].Number < confirmed[0].Number {
		held = held[1:]
	}
	if len(held) < len(confirmed) || !sameRecords(held[:len(confirmed)], confirmed) {
		t.Fatalf("records %d to %d were confirmed, and are not all there", confirmed[0].Number, confirmed[len(confirmed)-1].Number)
	}
}

// Pebble takes damage in its last writes for a torn write. Only a count that has survived the power cut can tell.
func TestALoneNodeNoticesDamageAfterAPowerCut(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	n := startNode(t, Config{Dir: "/a", FS: files, Sweep: time.Hour})
	m := &model{log: logOf(store.Partition, "0")}
	m.fill(t, n.Client(), 5, 100)
	files = files.CrashClone(vfs.CrashCloneCfg{})

	dir, flipped := n.lanePath(liveDir, raftstore.Urgent), false
	for _, name := range must(files.List(dir)) {
		f := must(files.OpenReadWrite(files.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
		if at := bytes.Index(must(io.ReadAll(f)), m.records[3].Data); at >= 0 {
			must(f.WriteAt([]byte{^m.records[3].Data[0]}, int64(at)))
			flipped = true
		}
		f.Close()
	}
	again, err := Start(patient(t), Config{Dir: "/a", FS: files})
	if err == nil {
		again.Close()
	}
	if !flipped || !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a bit was flipped: %v; the start gave: %v", flipped, err)
	}
}
