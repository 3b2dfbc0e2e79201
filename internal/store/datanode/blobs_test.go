//go:build linux

package datanode

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestASnapshotIsNotRewrittenWhenItsNeighboursGo(t *testing.T) {
	t.Parallel()
	files, dir := &meteredFS{FS: vfs.Default}, t.TempDir()
	withBulkDisk(files, dir, func(d *disk) {
		var values [][]byte
		for i := range 120 {
			values = append(values, noise([]int{200_000, 200_000, 200}[i%3]))
			d.writeNow(raftstore.Change{Key: numbered(i), Value: values[i]})
		}
		must(0, d.sweep(t.Context()))
		if written := files.written.Swap(0); written > 80*210_000 {
			t.Errorf("80 values of 200 kB took %d bytes", written)
		}
		for i := range values {
			if i%3 > 0 {
				d.writeNow(raftstore.Change{Key: numbered(i)})
			}
		}
		must(0, d.sweep(t.Context()))
		if written := files.written.Load(); written >= 200_000 {
			t.Errorf("erasing two values of every three wrote %d bytes", written)
		}
		awaitErased(t, dir, values[1][:16], values[2][:16], values[61][:16], values[118][:16], values[119][:16])
	})
}

// anyFileHolds reports whether a file in a directory may have any of some data.
func anyFileHolds(files vfs.FS, dir string, all [][]byte) bool {
	return slices.ContainsFunc(must(files.List(dir)), func(name string) bool {
		f, err := files.Open(files.PathJoin(dir, name))
		if err != nil {
			return true // it has just been deleted, so look again
		}
		defer f.Close()
		stored := must(io.ReadAll(f))
		return slices.ContainsFunc(all, func(data []byte) bool { return bytes.Contains(stored, data) })
	})
}

// A fusedFS keeps what a power cut would have left just before one of the files was made.
type fusedFS struct {
	*vfs.MemFS
	fuse atomic.Int64
	blow func()
}

func (f *fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.fuse.Add(-1) == 0 {
		f.blow()
	}
	return f.MemFS.Create(name, category)
}

// Values of all sizes come and go, in blob files or in tables, and the power is cut during sweeps.
func TestLargeValuesSurvivePowerCutsAndAreErased(t *testing.T) {
	t.Parallel()
	const keys, dir = 60, "/pebble/bulk"
	rng, files := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	must(0, makeDir(files, dir))
	held := map[int][]byte{}
	var gone [][]byte
	for round := range 24 {
		fused := &fusedFS{MemFS: files}
		cut := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(round), 0))}
		fused.blow = sync.OnceFunc(func() { files = fused.CrashClone(cut) })
		withBulkDisk(fused, "/", func(d *disk) {
			v := d.View()
			for i := range keys {
				if !bytes.Equal(must(v.Get(numbered(i))), held[i]) {
					t.Errorf("in round %d, value %d is wrong", round, i)
				}
			}
			v.Close()
			must(0, errors.Join(d.checkBlobsExist(), d.scrub(t.Context(), math.MaxUint64, 0)))
			if round%4 == 3 {
				must(0, d.sweep(t.Context()))
				eventually(t, "the files have forgotten", func() bool { return !anyFileHolds(fused, dir, gone) })
				gone = nil
			}
			d.large.allowance = rate.NewLimiter(0, rng.IntN(24))
			for range 25 {
				i := rng.IntN(keys)
				if held[i] != nil {
					gone = append(gone, held[i][:16])
				}
				if delete(held, i); rng.IntN(3) > 0 {
					held[i] = noise([]int{100, largeValue - 1, largeValue, 100_000}[rng.IntN(4)])
				}
				d.writeNow(raftstore.Change{Key: numbered(i), Value: held[i]})
			}
			fused.fuse.Store(1 + rng.Int64N(40))
			must(0, d.sweep(t.Context()))
			fused.blow()
		})
	}
}

// Without the advice, a flush would put ten values in each blob file.
func TestNoBlobFileHoldsTwoValues(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d := newDisk(vfs.Default, dir, slog.New(slog.DiscardHandler), func(err error) { panic(err) })
	d.options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) { return pebble.SpanPolicy{}, nil, nil }
	must(d.open(slog.New(slog.DiscardHandler)))
	defer d.close()
	starts := fillDisk(t, d, 30)
	if len(d.blobFiles()) == 0 {
		t.Fatal("there is no blob file")
	}
	for _, f := range d.blobFiles() {
		if f.size > 101_000 {
			t.Errorf("%s has %d bytes", f.path, f.size)
		}
	}
	d.writeNow(raftstore.Change{Key: numbered(0)}, raftstore.Change{Key: numbered(5)})
	must(0, d.sweep(t.Context()))
	awaitErased(t, dir, starts[0], starts[5])
}

// Pebble itself would panic at most of these.
func TestDamageInABlobFileIsReported(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(path string, size int){
		"the value":   func(path string, size int) { flip(path, size/2) },
		"the index":   func(path string, size int) { flip(path, size-50) },
		"the footer":  func(path string, size int) { flip(path, size-20) },
		"it is short": func(path string, size int) { must(0, os.Truncate(path, int64(size-100))) },
		"it is empty": func(path string, _ int) { must(0, os.Truncate(path, 0)) },
		"it is gone":  func(path string, _ int) { must(0, os.Remove(path)) },
	} {
		var reported error
		d := must(openDisk(vfs.Default, t.TempDir()+"/db", slog.New(slog.DiscardHandler), func(err error) { reported = err }))
		fillDisk(t, d, 1)
		blob := slices.Collect(maps.Values(d.blobFiles()))[0]
		harm(blob.path, int(blob.size))
		v := d.View()
		_, err := v.Get(numbered(0))
		v.Close()
		for _, err := range []error{err, reported, d.scrub(t.Context(), math.MaxUint64, 0)} {
			if named, _ := errors.AsType[tableError](err); named.path != blob.path || !errors.Is(err, store.ErrDamaged) {
				t.Errorf("%s: the error is %v", name, err)
			}
		}
		must(0, d.close())
	}
}

// Releases up to 1.3 kept large values in the tables.
func TestLargeValuesInTheTablesOfAnEarlierReleaseAreKeptAndErased(t *testing.T) {
	t.Parallel()
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	old := newDisk(vfs.Default, dir+"/pebble/bulk", log, func(err error) { panic(err) })
	old.options.FormatMajorVersion = pebble.FormatWALSyncChunks
	starts := fillDisk(t, must(old.open(log)), 30)
	if must(0, old.close()); slices.ContainsFunc(must(vfs.Default.List(old.dir)), func(name string) bool { return strings.HasSuffix(name, blobSuffix) }) {
		t.Fatal("the old format has blob files")
	}
	withBulkDisk(vfs.Default, dir, func(d *disk) {
		for _, i := range []int{3, 4, 29} {
			d.writeNow(raftstore.Change{Key: numbered(i)})
			must(0, d.sweep(t.Context()))
			awaitErased(t, dir, starts[i])
			starts[i] = nil
		}
		v := d.View()
		defer v.Close()
		for i, start := range starts {
			if value := must(v.Get(numbered(i))); !bytes.HasPrefix(value, start) || (value == nil) != (start == nil) {
				t.Errorf("value %d is wrong", i)
			}
		}
	})
}

// A blob file that is shorter than a large value counts as damaged, which holds only while nothing is compressed.
func TestALargeValueThatCouldBeCompressedIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	withBulkDisk(vfs.Default, t.TempDir(), func(d *disk) {
		d.writeNow(raftstore.Change{Key: numbered(0), Value: make([]byte, largeValue)})
		must(0, errors.Join(d.sweep(t.Context()), d.scrub(t.Context(), math.MaxUint64, 0)))
		v := d.View()
		defer v.Close()
		if len(d.blobFiles()) != 1 || len(must(v.Get(numbered(0)))) != largeValue {
			t.Errorf("there are %d blob files", len(d.blobFiles()))
		}
	})
}
