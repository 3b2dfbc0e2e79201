package datanode

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store"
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
