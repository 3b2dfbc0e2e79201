package text

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/compress"
)

// A snapshot tells the text from start to end as a series of events. This one has "a", a deleted "bc", and "d", with
// "a" and "b" bold:
//
//	set bold; run of 1; run of 1, deleted; unset bold; 1 more; run of 1, resuming the first; end
//
// Marks often start and end where others do, or where a run does. Told this way, such a place is stored only once.
// README.md has the details.

// The events.
const (
	eventMore        = iota // more records of the same run
	eventGap                // the marks now in force are those of the gap after the last record
	eventEnd                //
	eventUnset              // a mark ends
	eventUnsetRecent        // plus its place among the most recent marks that are in force

	eventRun = eventUnsetRecent + maxRecent // plus its origin times deaths, plus its death
	eventSet = eventRun + origins*deaths    // plus its class's number, or 0 for a new class
)

// Where a run's stamp and birth come from.
const (
	originRankOnly = iota // its birth follows, and it has no stamp but a cut
	originFar             // they follow in full
	originNear            // they are those of the run before, apart from the era and the tick
	originResumed         // plus how many runs back the one is that it carries on from

	origins = originResumed + maxResumable
)

// When a run died.
const (
	deathNone    = iota
	deathAtBirth // in the window in which it was born
	deathAsLast  // in the last window that was given
	deathGiven
	deaths
)

const (
	maxRecent    = 8
	maxResumable = 12
)

// The columns of a snapshot.
const (
	colCounts = iota
	colHeader
	colText
	colEvents
	colLiveLength
	colDeadLength
	colBorn
	colLag
	colDied
	colNearEra
	colNearTick
	colRunReplica // then its era and its tick
	_
	_
	colMarkReplica // likewise
	_
	_
	colGroups // then a group for each of the first mark types to appear; later types share the last
)

// The columns of a group.
const (
	colCut = iota
	colAttr
	colName
	colSince
	colValue
	groupColumns

	groups       = 6
	plainColumns = colGroups + groups*groupColumns
)

// The further columns of a text in which some record has a fate.
const (
	colLiveFate = plainColumns + iota
	colDeadFate
	colSameRunFate
	colFateParts
	colHide // then the same for a piece that goes on with its run, and for one that would fill the latest Hide
	_
	_
	colHideSize
	colRunRecent
	colMarkRecent
	colSlot
	colSlotSize
	colSlotCut
	colSlotReplica
	colSlotEra
	colSlotTick
	snapshotColumns
)

// unsealSnapshot opens a snapshot of either version, and reports whether it has fates.
func unsealSnapshot(b []byte, memory int64) (_ *reader, fated bool, _ error) {
	return unsealColumns(b, memory, func(int) bool { return true })
}

// unsealColumns is unsealSnapshot for a reader that needs only some of the columns.
func unsealColumns(b []byte, memory int64, wanted func(column int) bool) (_ *reader, fated bool, _ error) {
	kind, columns := byte(snapshotV2), plainColumns
	if fated = len(b) > 0 && b[0] == snapshotV3; fated {
		kind, columns = snapshotV3, snapshotColumns
	}
	r, err := findColumns(b, kind, columns, memory)
	if err != nil {
		return nil, fated, err
	}
	return r, fated, r.expand(wanted)
}

// hasLabels reports whether a column has the names or the values of marks.
func hasLabels(column int) bool {
	part := (column - colGroups) % groupColumns
	return colGroups <= column && column < plainColumns && (part == colName || part == colValue)
}

// group returns the first of the columns that hold a list's attrs.
func group(list uint32) int { return colGroups + int(min(list/2, groups-1))*groupColumns }

// About what loading allocates, in bytes, for each thing that a snapshot counts.
const (
	pieceMemory = 128
	markMemory  = 256
	nodeMemory  = 48
	pinMemory   = 4
	tickMemory  = 128
	fateMemory  = 256 // a fate, or an item in one of its lists
)

// changeMemory is for one mark's start or end. Under many marks, that copies only a path of the format before.
func changeMemory(inForce int) int64 { return nodeMemory * int64(min(inForce, 64)) }

// maxRecords keeps ids, with all that may be inserted later, within 32 bits.
const maxRecords = 1 << 30

// attrList returns which list an attr is numbered in. Each type has one for its values and one for its removals.
func attrList(kind int, removal bool) uint32 {
	if removal {
		return uint32(2*kind + 1)
	}
	return uint32(2 * kind)
}

// A markClass is what many marks have in common. A snapshot defines each class once, and then refers to it by number.
type markClass struct {
	list    uint32
	cut     uint32 // of its stamp, plus 1; or 0 if each mark gives its own
	fresh   bool   // its key and value have not appeared before
	stamped bool   // more of its stamp is remembered than the cut
}

// fewPins is the most with which marks have so few cuts among them that those are best made part of their classes.
const fewPins = 8

// number packs all but the cut.
func (s markClass) number() uint64 {
	n := uint64(s.list) << 2
	if s.fresh {
		n |= 2
	}
	if s.stamped {
		n |= 1
	}
	return n
}

// A snapshotContext is what both the encoder and the loader know from the events so far.
type snapshotContext struct {
	replicaIDs replicas
	classes    []markClass

	latest  []uint32 // the attrs of the last few marks to be set that are still in force, the latest last
	inForce int

	// Typing in the middle of a run splits it, and its second half comes after all that was typed there. So runs nest
	// like brackets, and this is the stack of the last few that may be resumed. The current run is on top.
	open     []openRun
	lastDied int32
	left     map[writer]Stamp // where each writer's last run left off

	fateContext
	recent map[writer]*recentStamps
}

type openRun struct {
	next Stamp // of the record that would follow
	born int32
}

func (c *snapshotContext) current() *openRun { return &c.open[len(c.open)-1] }

// begin makes a run the current one.
func (c *snapshotContext) begin(stamp Stamp, born int32, origin int) {
	if len(c.open) > 0 {
		if last := c.current().next; last.Tick != 0 && (last.Cut != stamp.Cut || last.Replica != stamp.Replica) {
			c.leave(last)
		}
	}
	if origin >= originResumed {
		c.open = c.open[:len(c.open)-1-(origin-originResumed)]
	}
	if len(c.open) == maxResumable {
		c.open = slices.Delete(c.open, 0, 1)
	}
	c.open = append(c.open, openRun{next: stamp, born: born})
	c.sameRun = false
}

// advance passes over n records of the current run.
func (c *snapshotContext) advance(n uint32) {
	if next := &c.current().next; next.Tick != 0 {
		next.Tick += n
	}
}

func (c *snapshotContext) leave(s Stamp) {
	if c.left == nil {
		c.left = map[writer]Stamp{}
	}
	c.left[writer{s.Cut, s.Replica}] = s
}

// expected returns the stamp that a writer's next is stored relative to.
func (c *snapshotContext) expected(w writer) Stamp {
	if len(c.open) > 0 {
		if next := c.current().next; next.Cut == w.cut && next.Replica == w.replica && next.Tick != 0 {
			return next
		}
	}
	return c.left[w]
}

// previousBirth returns the birth that a run's is stored relative to.
func (c *snapshotContext) previousBirth() int32 {
	if len(c.open) == 0 {
		return -1
	}
	return c.current().born
}

// without is slices.Delete for one number, which is mostly the last.
func without(list []uint32, i int) []uint32 {
	if i+1 < len(list) {
		copy(list[i:], list[i+1:])
	}
	return list[:len(list)-1]
}

func (c *snapshotContext) started(attr uint32) {
	if len(c.latest) == maxRecent {
		c.latest = without(c.latest, 0)
	}
	c.latest = append(c.latest, attr)
	c.inForce++
}

func (c *snapshotContext) ended(attr uint32) {
	if i := slices.Index(c.latest, attr); i >= 0 {
		c.latest = without(c.latest, i)
	}
	c.inForce--
}

// Snapshot returns the logged state, at a cut or within a window, as bytes for Load. It leaves out unsent edits, and
// holds nothing of the content of deleted text, or of text that a cut has found hidden.
func (d *Doc) Snapshot() []byte { return d.snapshot(compress.Quickly, Effort{}) }

// SnapshotSmall is Snapshot for what is stored for long. For a book it is about a third smaller, and several times
// slower to write and to load.
func (d *Doc) SnapshotSmall() []byte { return d.SnapshotWith(Effort{}) }

// SnapshotWith is SnapshotSmall on several cores, or Snapshot if the effort is Loose.
func (d *Doc) SnapshotWith(effort Effort) []byte {
	if effort.Loose {
		return d.snapshot(compress.Quickly, effort)
	}
	return d.snapshot(compress.Tightly, effort)
}

func (d *Doc) snapshot(pack compress.Func, effort Effort) []byte {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	t, counts := d.logged().encodeToStore(work)
	return t.sealWith(counts.kind(), pack, effort)
}

// encodeToStore puts a small state in one column.
func (s *state) encodeToStore(work *workspace) (*table, counts) {
	t, counts := s.encode(work, toStore)
	if counts.isSmall() {
		t = &table{columns: []column{t.columns[colText][:0]}}
		counts.encode(t)
		s.encodeBody(t, toStore)
	}
	return t, counts
}

// hash digests the uncompressed columns, which depend on nothing but the logged state.
func (s *state) hash() Digest {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	t, _ := s.encode(work, toDigest)
	return s.hashColumns(t)
}

func (s *state) hashColumns(t *table) Digest {
	h := sha256.New()
	var lengths []byte
	for _, c := range t.columns {
		for part := range slices.Chunk(c, 64<<10) {
			h.Write(part)
			if s.pause != nil && len(c) > len(part) {
				s.pause()
			}
		}
		lengths = binary.AppendUvarint(lengths, uint64(len(c)))
	}
	h.Write(lengths)
	return Digest(h.Sum(nil))
}

// A purpose says what an encoding is for. A digest leaves out itself, and has a checksum for each attr.
type purpose int

const (
	toStore purpose = iota
	toDigest
	toDigestAndStore // see storeDigested
)

// A workspace is memory that one encoding leaves for the next.
type workspace [snapshotColumns]column

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// counts says how much a snapshot holds.
type counts struct {
	runs, pieces int  // a piece is as much of a run as has the same marks
	marks, attrs int  // a mark is a longest stretch on which one write wins
	overlap      int  // the weight that marks add by lying under many others
	depth        int  // the most marks that are in force at once
	records      int  // characters, deleted or not
	text, labels int  // bytes of text, and of the attrs' strings
	fates        int  // runs that only their fates set apart, and each record's aliases
	items        int  // in the lists of the fates' shapes
	fated        bool // some record has a fate
}

func (c *counts) isSmall() bool { return c.pieces+c.marks < 100 && c.text < 2000 }

func (c *counts) kind() byte {
	if c.fated {
		return snapshotV3
	}
	return snapshotV2
}

func (c *counts) encode(t *table) {
	t.count(colCounts, c.pieces, pieceMemory)
	t.count(colCounts, c.marks, markMemory)
	t.at(colCounts).uint(uint64(c.attrs))
	t.at(colCounts).uint(uint64(c.text))
	if c.fated {
		t.at(colCounts).uint(uint64(c.items))
	}
}

// counts takes a pass over a state that has no unsent edits.
func (s *state) counts() counts {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	_, c := s.encode(work, toStore)
	return c
}

// encode writes a state that has no unsent edits. The values depend on neither its tree's shape nor its formatTable's.
func (s *state) encode(work *workspace, why purpose) (*table, counts) {
	t := &table{columns: work[:]}
	for i := range t.columns {
		t.columns[i] = t.columns[i][:0]
	}
	if why == toDigestAndStore {
		t.checksummed = make([]groupedAttr, 0, len(s.attrs))
	}
	c := s.encodeBody(t, why)
	c.encode(t)
	if !c.fated {
		t.columns = t.columns[:plainColumns]
	}
	return t, c
}
