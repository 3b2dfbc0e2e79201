package datanode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// A snapshot lies among records that die within minutes, so in a table it would be rewritten by nearly every sweep. Pebble
// therefore puts a large value in a blob file as it flushes it, and the tables only point to that.
//
// Pebble deletes a blob file when no table points to it. So that a sweep erases, none may hold a second value:
// while one is open, no other value is let in, and it stays in its table. That is the rule, and the rest is advice.
// A flush makes a blob file for each table, so it is told to end a table after each large value. See journal/bytes-written.md.
const (
	largeValue = 64 << 10

	// A file of its own costs a value three syncs. A node that takes a copy has too many for that, and leaves them in the tables.
	// Nor may one flush make more than a memtable can hold, or writes could wait seconds for it.
	blobsPerSecond, blobsAtOnce = 40, memTableBytes / largeValue
)

const tableSuffix, blobSuffix = ".sst", ".blob"

func isDataFile(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, blobSuffix)
}

// largeKeys are those of the large values that have lately been written.
type largeKeys struct {
	allowance *rate.Limiter

	mu       sync.Mutex
	recent   [3][][]byte // by how many flushes have begun since; the third takes them at the latest
	flushing [][]byte    // all of those, in order, while a flush is under way that makes blob files
}

func (l *largeKeys) note(key, value []byte) {
	if len(value) >= largeValue {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.recent[0] = append(l.recent[0], bytes.Clone(key))
	}
}

func (l *largeKeys) beginFlush(pebble.FlushInfo) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.allowance.AllowN(time.Now(), len(l.recent[0])) {
		l.flushing = slices.Concat(l.recent[:]...)
		slices.SortFunc(l.flushing, bytes.Compare)
	}
	l.recent = [3][][]byte{nil, l.recent[0], l.recent[1]}
}

// leastSeparated returns the size from which a flush or a compaction that begins now puts values in blob files.
func (l *largeKeys) leastSeparated() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.flushing) == 0 {
		return math.MaxInt
	}
	return largeValue
}

func (l *largeKeys) endFlush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flushing = nil
}

// endOfFile returns the key before which a file must end, given its first and where it would end otherwise. Either end may be nil.
func (l *largeKeys) endOfFile(first, end []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	place, _ := slices.BinarySearchFunc(l.flushing, first, bytes.Compare)
	if place == len(l.flushing) || end != nil && bytes.Compare(end, l.flushing[place]) <= 0 {
		return end
	}
	return justAfter(l.flushing[place])
}

var errBlobIsOpen = errors.New("another value's blob file is open")

// separateLargeValues sets the options for blob files.
func (d *disk) separateLargeValues() {
	o := d.options
	d.large.allowance = rate.NewLimiter(blobsPerSecond, blobsAtOnce)
	o.EventListener.FlushBegin = d.large.beginFlush
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { // with which it never rewrites a blob file
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: d.large.leastSeparated(), MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: 1}
	}
	// Pebble calls this for each value that it is about to separate, and leaves it in the table if that fails.
	o.Experimental.ShortAttributeExtractor = func([]byte, int, []byte) (pebble.ShortAttribute, error) {
		if d.files.blobIsOpen.Swap(true) {
			return 0, errBlobIsOpen
		}
		return 0, nil
	}
}

// A newBlobFile is one that is being written.
type newBlobFile struct {
	vfs.File
	isOpen *atomic.Bool
}

func (f newBlobFile) Close() error {
	defer f.isOpen.Store(false)
	return f.File.Close()
}

// A dataFile is a table or a blob file.
type dataFile struct {
	path   string
	number uint64 // later files have higher ones
	size   uint64
}

// blobFiles returns them by their numbers.
func (d *disk) blobFiles() map[uint64]dataFile {
	for {
		version := d.db.DebugCurrentVersion() // no other call lists them; it may be read only while a view holds it
		v := d.View()
		if version != d.db.DebugCurrentVersion() {
			v.Close()
			continue
		}
		all := make(map[uint64]dataFile, version.BlobFiles.Count())
		for f := range version.BlobFiles.All() {
			number := f.Physical.FileNum
			all[uint64(f.FileID)] = dataFile{d.files.PathJoin(d.dir, number.String()+blobSuffix), uint64(number), f.Physical.Size}
		}
		v.Close()
		return all
	}
}

// filesOf returns a table's own file, and those of some blob files that it points to.
func (d *disk) filesOf(table pebble.SSTableInfo, blobs map[uint64]dataFile) []dataFile {
	all := []dataFile{{d.pathOf(table), uint64(table.FileNum), table.Size}}
	for _, id := range table.GetBlobReferenceFiles() {
		if f, exists := blobs[uint64(id)]; exists {
			all = append(all, f)
		}
	}
	return all
}

// checkBlobsExist does what Pebble, as it opens, does only for tables. It would panic at a read of one that was missing then.
func (d *disk) checkBlobsExist() error {
	for _, f := range d.blobFiles() {
		if info, err := d.files.Stat(f.path); err != nil {
			return err
		} else if uint64(info.Size()) != f.size {
			return fmt.Errorf("%s has %d bytes, and should have %d", f.path, info.Size(), f.size)
		}
	}
	return nil
}

// checkBlobFile reads its index and its one value, which checks their sums.
func checkBlobFile(ctx context.Context, readable objstorage.Readable) error {
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	index.Release()
	value, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Length: reader.IndexHandle().Offset - block.TrailerLen})
	if err == nil {
		value.Release()
	}
	return err
}
