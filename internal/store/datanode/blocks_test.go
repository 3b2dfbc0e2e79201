//go:build linux

package datanode

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestDamageInALongRecordIsFoundWithoutPebblesSearch(t *testing.T) {
	t.Parallel()
	var reported atomic.Bool
	d := must(openDisk(vfs.Default, t.TempDir()+"/db", slog.New(slog.DiscardHandler), func(error) { reported.Store(true) }))
	defer d.close()
	record := bytes.Repeat([]byte("x"), store.MaxRecord)
	for range 2 { // so that a compaction reads long blocks too
		d.writeNow(raftstore.Change{Key: []byte("a"), Value: record}, raftstore.Change{Key: []byte("b"), Value: record[:longBlock]})
		must(0, d.db.Flush())
	}
	if err := errors.Join(d.db.Compact(t.Context(), []byte("a"), []byte("z"), false), d.scrub(t.Context(), math.MaxUint64, 0)); err != nil || reported.Load() {
		t.Fatalf("sound tables are taken for damaged: %v", err)
	}

	path := d.pathOf(d.tables()[0])
	table := must(os.ReadFile(path))
	table[len(table)/2] ^= 1
	must(0, os.WriteFile(path, table, 0o600))
	v := d.View()
	defer v.Close()
	_, err := v.Get([]byte("a"))
	for _, err := range []error{err, d.scrub(t.Context(), math.MaxUint64, 0)} {
		if !errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "does not match its checksum") || !reported.Load() {
			t.Errorf("the error is %v; the node was told: %v", err, reported.Load())
		}
	}
}

func TestFullMemtablesLeaveRoomInTheBlockCache(t *testing.T) {
	t.Parallel()
	d := must(openDisk(vfs.NewMem(), "db", slog.New(slog.DiscardHandler), func(error) {}))
	defer d.close()
	for i := range 3 * memTableBytes >> 16 { // memtables start small, and double
		d.writeNow(raftstore.Change{Key: []byte{byte(i >> 8), byte(i)}, Value: make([]byte, 1<<16)})
	}
	must(0, d.db.Flush())
	before := d.db.Metrics().BlockCache
	for range 1000 {
		v := d.View()
		must(v.Get([]byte{0, 1}))
		v.Close()
	}
	if after := d.db.Metrics().BlockCache; after.Hits-before.Hits < 1000 {
		t.Errorf("rereading a key hit the cache %d times, and missed it %d times", after.Hits-before.Hits, after.Misses-before.Misses)
	}
}
