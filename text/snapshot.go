package text

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/compress"
)

// The columns of a snapshot. docs/formats.md describes them.
const (
	colHeader = iota
	colText
	colRunClass
	colClasses
	colLiveLength
	colDeadLength
	colRunReplica
	colRunEra
	colRunTick
	colMarkType
	colMarkStart
	colMarkReplica
	colMarkEra
	colMarkTick
	colGroups // then a group for each of the first mark types to appear; later types share the last
)

// The columns of a group.
const (
	colLength = iota
	colRank
	colAttr
	colName
	colSince
	colValue
	groupColumns

	groups          = 6
	snapshotColumns = colGroups + groups*groupColumns
)

func group(kind int) int { return colGroups + min(kind, groups-1)*groupColumns }

// About what loading allocates, in bytes, for each thing that a snapshot counts.
const (
	runMemory   = 128
	markMemory  = 320
	writeMemory = 24
	pinMemory   = 4
	tickMemory  = 128
)

// writesMemory is for the marks in force. Under many, each span's ends copy only a path of the format before.
func writesMemory(writes, spans int) int64 { return writeMemory * min(int64(writes), 128*int64(spans)) }

// maxRecords keeps cells, and ids with all that may be inserted later, within 32 bits.
const maxRecords = 1 << 30

// Snapshot returns the logged state, at a cut or within a window, as bytes for Load. It leaves out unsent edits, and
// holds nothing of deleted text's content.
func (d *Doc) Snapshot() []byte { return d.snapshot(compress.Quickly) }

// SnapshotSmall is Snapshot for what is stored for long. For a book it is about a third smaller, and several times
// slower to write and to load.
func (d *Doc) SnapshotSmall() []byte { return d.snapshot(compress.Tightly) }

func (d *Doc) snapshot(pack compress.Func) []byte {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	return d.logged().encode(work, false).seal(snapshotV2, pack)
}

// hash digests the uncompressed columns, which depend on nothing but the logged state.
func (s *state) hash() Digest {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	h := sha256.New()
	var lengths []byte
	for _, c := range s.encode(work, true).columns {
		for part := range slices.Chunk(c, 64<<10) {
			if h.Write(part); s.pause != nil && len(c) > len(part) {
				s.pause()
			}
		}
		lengths = binary.AppendUvarint(lengths, uint64(len(c)))
	}
	h.Write(lengths)
	return Digest(h.Sum(nil))
}

// A workspace is memory that one encoding leaves for the next.
type workspace struct {
	columns [snapshotColumns]column
	spans   []markSpan
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// A markSpan is a stretch of cells over which one write wins. Record i has cell 2i for its character and cell 2i+1 for
// the gap after it.
type markSpan struct {
	write
	from, to uint32
}

// markCounts gives the writes in force, summed over every cell where they change, and the distinct attrs.
type markCounts struct{ writes, attrs int }

// markSpans returns the longest such stretches, in order of start and then key. It reuses the given slice.
func (s *state) markSpans(spans []markSpan) (_ []markSpan, counts markCounts) {
	spans = slices.Grow(spans[:0], len(s.nodes))
	latest := make([]uint32, len(s.attrs)) // each attr's last span, plus 1
	cell, previous, inForce := uint32(0), format(0), 0
	var gone, come []write
	cover := func(f format, cells uint32) {
		if cells == 0 {
			return
		}
		known := len(spans)
		gone, come = s.differences(gone[:0], come[:0], previous, f)
		for _, w := range gone {
			spans[latest[w.attr]-1].to = cell
		}
		for _, w := range come {
			if i := latest[w.attr]; i == 0 || spans[i-1].to != cell || spans[i-1].stamp != w.stamp {
				if i == 0 {
					counts.attrs++
				}
				spans = append(spans, markSpan{write: w, from: cell})
				latest[w.attr] = uint32(len(spans))
			}
		}
		if inForce += len(come) - len(gone); len(spans) > known || len(come) != len(gone) {
			counts.writes += inForce
		}
		cell, previous = cell+cells, f
	}
	for r := range s.all() {
		switch {
		case r.on == r.gap:
			cover(r.on, 2*r.n)
		case r.erased(): // a deleted character never shows, so its own cell is like its gap
			cover(r.on, 2*r.n-2)
			cover(r.gap, 2)
		default:
			cover(r.on, 2*r.n-1)
			cover(r.gap, 1)
		}
	}
	cover(0, 1) // ends the last
	return spans, counts
}

// A class is the part of a run's history that many runs have in common.
type class struct {
	cut        uint32
	born, died int32
	stamped    bool
}

// encode writes a state that has no unsent edits. The values depend on neither its tree's shape nor its palette's.
func (s *state) encode(work *workspace, forDigest bool) *table {
	runs, size := 0, 0
	var last *run
	for r := range s.all() {
		if last == nil || !last.precedes(r) {
			runs++
		}
		last, size = r, size+int(r.size)
	}
	spans, counts := s.markSpans(work.spans)
	work.spans = spans
	t := &table{columns: work.columns[:]}
	if runs+len(spans) < 100 && size < 2000 {
		t.columns = t.columns[:1]
	}
	for i := range t.columns {
		t.columns[i] = t.columns[i][:0]
	}

	header := t.at(colHeader)
	t.count(colHeader, len(s.pins), pinMemory)
	previous := uint32(0)
	for _, pin := range s.pins {
		header.uint(uint64(pin - previous))
		previous = pin
	}
	var who replicas
	s.clock.encode(t, &who)
	if s.cut > 0 && !forDigest {
		*header = append(*header, s.digest[:]...)
	}
	t.count(colHeader, runs, runMemory)
	t.count(colHeader, len(spans), markMemory)
	header.uint(uint64(counts.writes))
	t.memory += writesMemory(counts.writes, len(spans))
	header.uint(uint64(counts.attrs))
	header.uint(uint64(size))

	text := t.at(colText)
	*text = slices.Grow(*text, size)
	for r := range s.all() {
		*text = append(*text, s.content(r)...)
	}
	s.encodeMarks(t, spans, &who)
	s.encodeRuns(t, &who)
	return t
}

func (s *state) encodeRuns(t *table, who *replicas) {
	var classes dictionary[class]
	stamps := runStamps(who)
	put := func(r *run) {
		c := class{r.stamp.Cut, r.born, r.died, r.stamp.Tick != 0}
		if _, fresh := classes.put(t.at(colRunClass), c); fresh {
			spelled := t.at(colClasses)
			spelled.uint(rank(r.stamp))
			spelled.int(int64(c.born) - int64(c.cut))
			if r.visible() {
				spelled.uint(0)
			} else {
				spelled.uint(uint64(int64(s.cut) - int64(c.died) + 1))
			}
		}
		if r.visible() {
			t.at(colLiveLength).uint(uint64(r.n))
		} else {
			t.at(colDeadLength).uint(uint64(r.n))
		}
		if c.stamped {
			stamps.write(t, r.stamp, r.n)
		}
	}
	var joined run
	for r := range s.all() {
		if joined.n > 0 && joined.precedes(r) {
			joined.n += r.n
			continue
		}
		if joined.n > 0 {
			put(&joined)
		}
		joined = *r
	}
	if joined.n > 0 {
		put(&joined)
	}
}

func (c *clock) encode(t *table, who *replicas) {
	header, ticks := t.at(colHeader), c.ticks()
	t.count(colHeader, len(ticks), tickMemory)
	for _, last := range ticks {
		who.write(header, header, last.replica)
		header.uint(uint64(last.tick))
	}
	if len(ticks) > 0 {
		header.uint(uint64(c.highest.Era))
		who.write(header, header, c.highest.Replica)
	}
}

// stampColumns stores what is remembered of stamps, apart from their cuts. An era or a tick is stored as its distance
// from where the same replica left off.
type stampColumns struct {
	replica, era, tick int // columns
	who                *replicas
	next               []Stamp // by the replica's index in who
}

func runStamps(who *replicas) stampColumns {
	return stampColumns{replica: colRunReplica, era: colRunEra, tick: colRunTick, who: who}
}

func markStamps(who *replicas) stampColumns {
	return stampColumns{replica: colMarkReplica, era: colMarkEra, tick: colMarkTick, who: who}
}

func (c *stampColumns) expected(replica int) *Stamp {
	for len(c.next) <= replica {
		c.next = append(c.next, Stamp{})
	}
	return &c.next[replica]
}

// write stores the first of n stamps with consecutive ticks.
func (c *stampColumns) write(t *table, s Stamp, n uint32) {
	next := c.expected(c.who.write(t.at(c.replica), t.at(colHeader), s.Replica))
	t.at(c.era).int(int64(s.Era) - int64(next.Era))
	t.at(c.tick).int(int64(s.Tick) - int64(next.Tick))
	next.Era, next.Tick = s.Era, s.Tick+n
}

// rank packs a stamp's cut with whether the rest of it is remembered.
func rank(s Stamp) uint64 { return uint64(s.Cut)<<1 | uint64(min(s.Tick, 1)) }

func (s *state) encodeMarks(t *table, spans []markSpan, who *replicas) {
	var (
		kinds   dictionary[string]
		counts  []uint32                       // by type: its attrs so far
		numbers = make([]uint32, len(s.attrs)) // by attr: its place, from 1, among those of its type
		stamps  = markStamps(who)
		from    uint32
	)
	for i := range spans {
		if i%fill == 0 {
			s.breathe(uint32(i / fill))
		}
		span := &spans[i]
		a := &s.attrs[span.attr]
		kind, fresh := kinds.put(t.at(colMarkType), a.Type)
		if fresh {
			t.at(colHeader).string(a.Type)
			counts = append(counts, 0)
		}
		g := group(kind)
		t.at(colMarkStart).uint(uint64(span.from - from))
		t.at(g + colLength).uint(uint64(span.to - span.from))
		t.at(g + colRank).uint(rank(span.stamp))
		if from = span.from; span.stamp.Tick != 0 {
			stamps.write(t, span.stamp, 1)
		}
		if number := numbers[span.attr]; number > 0 {
			t.at(g + colAttr).uint(uint64(counts[kind] + 1 - number))
			continue
		}
		counts[kind]++
		numbers[span.attr] = counts[kind]
		t.at(g + colAttr).uint(0)
		if t.at(g + colName).string(a.Name); a.Name != "" {
			t.at(g + colSince).uint(uint64(s.since[span.attr]))
		}
		t.at(g + colValue).string(a.Value)
	}
}
