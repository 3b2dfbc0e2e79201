package raftstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A group's keys are its number, one of these tags, and for an entry its generation and index.
//
// Above the base, the entries are an ordinary Raft log. At and below it, only those remain that were live at the base:
// the records, the epochs, and each trim that is its log's last change. They are the group's snapshot. Here x has been
// trimmed, so moving the base to 6 deletes 2 and 5, and moving it to 7 deletes 6:
//
//	index    2          3          | 5        6              7
//	entry    append x   append y   | no-op    trim x         append z
//	                             base = 4
const (
	tagSnapshotMeta = 'b'
	tagEntry        = 'e'
	tagHardState    = 'h'
	tagDirectory    = 'i'
	tagDebt         = 'o' // see debt
	tagTombstone    = 't' // the members that were last heard of, when this node dropped its replica
)

// nodeKey holds the format, the node's id and the layout, on the urgent disk.
var nodeKey = []byte{0xff, 0xff}

// lastFormatOfNodes is the last that a node's disk had apart from wire.Version. In format 1 a cluster had no id.
const lastFormatOfNodes = 2

func key(group int, tag byte) []byte { return []byte{byte(group >> 8), byte(group), tag} }

func entryKey(group int, generation uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key(group, tagEntry), generation), index)
}

func indexOf(entryKey []byte) uint64 { return binary.BigEndian.Uint64(entryKey[len(entryKey)-8:]) }

func deleteGeneration(group int, generation uint32) Change {
	return Change{Key: entryKey(group, generation, 0), End: entryKey(group, generation+1, 0)}
}

func encodeEntry(e *pb.Entry) []byte {
	w := append(make(wire.Writer, 0, len(e.GetData())+6), byte(e.GetType()))
	w.Uint(e.GetTerm())
	w.Raw(e.GetData())
	return w
}

func readEntry(index uint64, stored []byte) (*pb.Entry, error) {
	r := wire.Reader{Rest: stored}
	e := &pb.Entry{Index: &index, Type: pb.EntryType(r.Byte()).Enum(), Term: new(r.Uint())}
	e.Data = r.Rest
	return e, r.Err
}

// A position is a place in a Raft log.
type position struct{ term, index uint64 }

// before is Raft's order: a log that ends before another is less up to date.
func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// latest returns the most up to date of some positions.
func latest(positions ...position) (last position) {
	for _, p := range positions {
		if last.before(p) {
			last = p
		}
	}
	return last
}

func (p position) write(w *wire.Writer) {
	w.Uint(p.term)
	w.Uint(p.index)
}

func readPosition(r *wire.Reader) position { return position{r.Uint(), r.Uint()} }

// members is a group's configuration. Its slices are never changed in place.
type members struct {
	index            uint64 // of the entry that made it; 0 if none is known
	voters, learners []uint64
}

func (m members) all() []uint64        { return slices.Concat(m.voters, m.learners) }
func (m members) votes(id uint64) bool { return slices.Contains(m.voters, id) }
func (m members) has(id uint64) bool   { return m.votes(id) || slices.Contains(m.learners, id) }

func (m members) confState() *pb.ConfState {
	return &pb.ConfState{Voters: m.voters, Learners: m.learners, AutoLeave: new(false)}
}

func (m members) write(w *wire.Writer) {
	w.Uint(m.index)
	writeIDs(w, m.voters)
	writeIDs(w, m.learners)
}

func readMembers(r *wire.Reader) members { return members{r.Uint(), readIDs(r), readIDs(r)} }

// A snapshotMeta describes a group's state at the point where its Raft log starts.
type snapshotMeta struct {
	position
	generation uint32 // of the entries' keys; a copy from another node is written under the next
	members    members
	digest     uint64
}

func (b snapshotMeta) encode() []byte {
	var w wire.Writer
	b.position.write(&w)
	w.Uint32(b.generation)
	b.members.write(&w)
	w.Fixed(b.digest)
	return w
}

func readSnapshotMeta(r *wire.Reader) snapshotMeta {
	return snapshotMeta{readPosition(r), r.Uint32(), readMembers(r), r.Fixed()}
}

func (b snapshotMeta) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &b.index, Term: &b.term, ConfState: b.members.confState()}}
}

// A writeQueue gathers all the groups' changes while one write is under way, and makes them the next.
type writeQueue struct {
	disk    Disk
	held    bool // nothing may be written yet; see Node.settle
	changes []Change
	waiting []func() // for those changes
	writing bool
	since   int      // the tick at which that write began
	written []func() // waiting for that write
}

func (l *writeQueue) stalled(now int) bool { return l.writing && now-l.since > stalledDisk }

func (l *writeQueue) put(changes ...Change) { l.changes = append(l.changes, changes...) }

// whenDurable calls f, with the node's lock, once all the changes so far are synced.
func (l *writeQueue) whenDurable(f func()) {
	switch {
	case len(l.changes) > 0:
		l.waiting = append(l.waiting, f)
	case l.writing:
		l.written = append(l.written, f)
	default:
		f()
	}
}

// write starts the next write, if it can.
func (n *Node) write(l *writeQueue) {
	if l.writing || l.held || len(l.changes) == 0 {
		return
	}
	changes := l.changes
	l.writing, l.since, l.written = true, n.ticks, l.waiting
	l.changes, l.waiting = nil, nil
	l.disk.Write(changes, func() {
		n.do(func() {
			written := l.written
			l.writing, l.written = false, nil
			for _, f := range written {
				f()
			}
		})
	})
}

// raftStorage is what the library reads. Entries go there before they are synced, so a leader with a slow disk can
// apply what its followers have synced. Only acknowledgements and votes wait for the disk.
type raftStorage struct {
	*raft.MemoryStorage
	g *replica
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.g.snapshotMeta.snapshot(), nil }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	g := s.g
	return &pb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.applied.index)}, g.members.confState(), nil
}

// end returns where the replica's Raft log ends.
func (g *replica) end() position {
	index, _ := g.log.LastIndex()
	term, _ := g.log.Term(index)
	return position{term, index}
}

// startAt empties the Raft log, and makes a snapshot the replica's state.
func (g *replica) startAt(b snapshotMeta, c contents) {
	g.snapshotMeta, g.applied, g.members, g.steps, g.stepBytes = b, b.position, b.members, nil, 0
	g.logs, g.directory = c.logs, c.directory
	g.log.MemoryStorage = raft.NewMemoryStorage()
	if b.index > 0 {
		must(g.log.ApplySnapshot(b.snapshot()))
	}
}

func (g *replica) saveSnapshotMeta() {
	g.queue.put(Change{Key: key(g.group, tagSnapshotMeta), Value: g.snapshotMeta.encode()})
}

func (g *replica) saveHardState(commit uint64) {
	var w wire.Writer
	w.Uint(g.term)
	w.Uint(g.vote)
	w.Uint(commit)
	g.queue.put(Change{Key: key(g.group, tagHardState), Value: w})
}

// saveEntries adds entries to the Raft log, in place of any at or after their indexes.
func (g *replica) saveEntries(entries []*pb.Entry) {
	before := g.end().index
	must(g.log.Append(entries))
	for _, e := range entries {
		g.queue.put(Change{Key: entryKey(g.group, g.snapshotMeta.generation, e.GetIndex()), Value: encodeEntry(e)})
	}
	for index := g.end().index + 1; index <= before; index++ {
		g.queue.put(Change{Key: entryKey(g.group, g.snapshotMeta.generation, index)})
	}
}

// A step is what must be remembered of an applied entry until the base passes it.
type step struct {
	effect
	digest  uint64
	members members
	size    int
	tick    int
}

// truncate moves the base forward to an applied entry, and deletes what was garbage by then.
func (g *replica) truncate(index uint64) {
	if index <= g.snapshotMeta.index {
		return
	}
	passed := g.steps[:index-g.snapshotMeta.index]
	for _, s := range passed {
		g.stepBytes -= s.size
		for _, needless := range s.garbage {
			g.queue.put(Change{Key: entryKey(g.group, g.snapshotMeta.generation, needless)})
		}
	}
	g.queue.put(g.directory.advance(g.group, passed)...)
	last := passed[len(passed)-1]
	term, _ := g.log.Term(index)
	g.snapshotMeta = snapshotMeta{position{term, index}, g.snapshotMeta.generation, last.members, last.digest}
	g.steps = slices.Delete(g.steps, 0, len(passed))
	must(g.log.Compact(index))
	g.saveSnapshotMeta()
}

func errLacksEntries(group int) error {
	return fmt.Errorf("%w: group %d lacks some of its entries", store.ErrDamaged, group)
}

// loadBase makes a stored snapshot the replica's state. It reads the records themselves only if it must.
func (g *replica) loadBase(v View, base snapshotMeta) error {
	c, err := readDirectory(v, g.group, g.n.checking)
	if err != nil {
		return err
	}
	usable := c.logs.digest == base.digest
	if !usable || g.n.thorough {
		if c, err = readEntries(v, g.group, base); err != nil {
			return err
		}
	}
	if g.startAt(base, c); !usable {
		g.saveDirectory()
	}
	return nil
}

// load reads a replica from the disk, and checks that its Raft log is whole. verify.go checks the rest.
func (g *replica) load(v View, storedBase []byte) error {
	hardState, err := v.Get(key(g.group, tagHardState))
	storedDebt, err2 := v.Get(key(g.group, tagDebt))
	if err := cmp.Or(err, err2); err != nil {
		return err
	}
	g.debt = readDebt(&wire.Reader{Rest: storedDebt})
	r, h := &wire.Reader{Rest: storedBase}, &wire.Reader{Rest: hardState}
	base := readSnapshotMeta(r)
	g.term, g.vote = h.Uint(), h.Uint()
	commit := h.Uint()
	if err := g.loadBase(v, base); err != nil {
		return err
	}

	generation, damage := base.generation, cmp.Or(r.Done(), h.Done())
	err = v.Scan(entryKey(g.group, generation, base.index+1), entryKey(g.group, generation+1, 0), func(key, stored []byte) bool {
		index := indexOf(key)
		if e, err := readEntry(index, stored); err != nil || index != g.end().index+1 || e.GetTerm() < g.end().term {
			damage = fmt.Errorf("entry %d is out of place", index)
		} else {
			must(g.log.Append([]*pb.Entry{e}))
		}
		return damage == nil
	})
	switch {
	case err != nil:
		return err
	case damage != nil:
		return fmt.Errorf("%w: group %d: %v", store.ErrDamaged, g.group, damage)
	case commit > g.end().index:
		return errLacksEntries(g.group)
	}
	if commit > g.snapshotMeta.index {
		entries, err := g.log.Entries(g.snapshotMeta.index+1, commit+1, 1<<62)
		must(err)
		g.apply(entries)
	}
	g.queue.put(deleteGeneration(g.group, generation+1)) // a copy may have been cut short
	return g.loadLoggedLayout(v)
}

// loadLoggedLayout adopts the last layout that the group has applied, which the node may not have saved; see saveLayout.
func (g *replica) loadLoggedLayout(v View) error {
	held := g.logs.byName[layoutLog]
	if held == nil {
		return nil
	}
	last := held.records[len(held.records)-1]
	data, err := fetch(v, entryKey(g.group, g.snapshotMeta.generation, last.index), last.sum)
	if err == nil {
		g.n.adoptLogged(data)
	}
	return err
}

// must is for calls into the library that fail only if this package has a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
