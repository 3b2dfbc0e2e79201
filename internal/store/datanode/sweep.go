package datanode

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/stetsync/stet/internal/store/raftstore"
)

// Deleted bytes stay in a table until a compaction brings the deletion down to it. So a sweep takes every table to the bottom
// level. That needs no list of what is still to be erased, and so none is lost in a crash.
//
// But a compaction rewrites all that lies below its input, and a flush has keys from one end of the database to the other.
// So Pebble is told to end its files where an untouched table begins, and the tables are small. Here only B, D and E are rewritten:
//
//	flushed           [x]           [x     x x]
//	bottom    [ A ] [  B  ] [ C ] [  D  ] [  E  ] [ F ]
//
// A trimmed record then costs at most about tableBytes, however much is stored. See journal/sweeping-what-changed.md.
const tableBytes = 1 << 20

// A span is a table of the bottom level, or several small ones that should be one. It goes on to the start of the next.
type span struct {
	start, last []byte
	tables      int
	size        uint64
	touched     atomic.Bool // a file may go on into it, so that many changes side by side do not make as many files
}

// spans are only advice: if they are out of date, more is rewritten or more files are made.
type spans []*span

func spansOf(d *disk) (all spans) {
	levels := d.levels()
	for _, table := range levels[len(levels)-1] {
		if len(all) == 0 || all[len(all)-1].size+table.Size > tableBytes/2 {
			all = append(all, &span{start: table.Smallest.UserKey})
		}
		s := all[len(all)-1]
		s.last, s.tables, s.size = table.Largest.UserKey, s.tables+1, s.size+table.Size
	}
	return all
}

// after returns the place of the first span that starts after a key.
func (all spans) after(key []byte) int {
	place, found := slices.BinarySearchFunc(all, key, func(s *span, key []byte) int { return bytes.Compare(s.start, key) })
	if found {
		place++
	}
	return place
}

// spansAtOnce is about the most that one compaction rewrites. It needs room for them twice.
const spansAtOnce = 32

func (all spans) touch(c raftstore.Change) {
	first := all.after(c.Key)
	for _, s := range all[max(0, first-1):max(first, all.after(c.End))] {
		s.touched.Store(xxhash.Sum64(s.start)%spansAtOnce != 0) // so every flush is cut at the same places
	}
}

// endOfFile returns the key before which a file must end, given its first; or nil.
func (all spans) endOfFile(first []byte) []byte {
	for _, s := range all[all.after(first):] {
		if !s.touched.Load() {
			return s.start
		}
	}
	return nil
}

// followChanges sets the options that keep compactions to what has changed.
func (d *disk) followChanges() {
	o := d.options
	d.spans.Store(new(spans))
	o.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, d.spans.Load().endOfFile(first), nil
	}
	o.EventListener.FlushEnd = func(pebble.FlushInfo) { d.flushed.Store(true) }
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = tableBytes
	}
	o.LBaseMaxBytes = 1 << 50 // so there is no level between the top and the bottom
	o.L0CompactionFileThreshold = 20_000
	o.FlushSplitBytes = spansAtOnce * tableBytes
	// The sweeps leave nothing for Pebble's other compactions to find, and their statistics take reading every table at a start.
	o.DisableTableStats, o.Experimental.ReadSamplingMultiplier = true, -1
}

func (d *disk) updateSpans() { d.spans.Store(new(spansOf(d))) }

// sweep removes the bytes of all that has been deleted from the files. They can be in a write-ahead log, even one that
// only waits to be reused, or in a table that has not yet met the deletion.
func (d *disk) sweep(ctx context.Context) error {
	if !d.dirty.Swap(false) {
		return nil
	}
	var err error
	d.files.noReuse.Store(true)
	for range memTables + 3 {
		err = errors.Join(err, d.db.Flush()) // each takes the oldest log that waits
	}
	d.files.noReuse.Store(false)
	if err = errors.Join(err, d.compactToBottom(ctx, nil), d.joinSmallTables(ctx)); err != nil {
		d.dirty.Store(true)
	}
	return err
}

// sweepGently is sweep, with rests that make it longer by at most the given time.
func (d *disk) sweepGently(ctx context.Context, most time.Duration) error {
	d.files.pacer.slowDown(ctx, most)
	defer d.files.pacer.hurry()
	return d.sweep(ctx)
}

// joinSmallTables has small neighbours rewritten as one, or trims would in time leave a table for each record. Pebble
// rewrites a bottom table only for what lies above it, so this deletes a key on each side that does not exist.
func (d *disk) joinSmallTables(ctx context.Context) (err error) {
	var ranges []pebble.KeyRange
	var previous []byte
	for _, s := range *d.spans.Load() {
		if s.tables > 1 {
			r := pebble.KeyRange{Start: justAfter(previous), End: justAfter(s.last)}
			ranges, err = append(ranges, r), errors.Join(err, d.db.Delete(r.Start, pebble.NoSync), d.db.Delete(r.End, pebble.NoSync))
		}
		previous = s.last
	}
	if len(ranges) == 0 {
		return nil
	}
	return errors.Join(err, d.compactToBottom(ctx, ranges))
}

// justAfter returns a key that is too long for raftstore to use, with none that it does use in between.
func justAfter(key []byte) []byte {
	return slices.Concat(key, make([]byte, max(1, raftstore.MaxKey+1-len(key))))
}

// compactToBottom compacts some ranges, and those of all the tables above the bottom level.
func (d *disk) compactToBottom(ctx context.Context, ranges []pebble.KeyRange) (err error) {
	defer d.updateSpans()
	levels := d.levels()
	for _, r := range joinOverlapping(append(ranges, rangesOf(slices.Concat(levels[:len(levels)-1]...))...)) {
		if failure := d.db.Compact(ctx, r.Start, r.End, false); ctx.Err() != nil {
			return ctx.Err()
		} else if failure != nil {
			err = failure // the others are still due
		}
	}
	return err
}

func rangesOf(tables []pebble.SSTableInfo) (ranges []pebble.KeyRange) {
	for _, table := range tables {
		ranges = append(ranges, pebble.KeyRange{Start: table.Smallest.UserKey, End: justAfter(table.Largest.UserKey)})
	}
	return ranges
}

func joinOverlapping(ranges []pebble.KeyRange) (joined []pebble.KeyRange) {
	slices.SortFunc(ranges, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		if last := len(joined) - 1; last < 0 || bytes.Compare(joined[last].End, r.Start) < 0 {
			joined = append(joined, r)
		} else if bytes.Compare(joined[last].End, r.End) < 0 {
			joined[last].End = r.End
		}
	}
	return joined
}
