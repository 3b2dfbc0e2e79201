package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Record is one append to a partition's log. A new owner's first is empty, and fences the old owner.
type Record struct {
	Addr   string // the owner's
	Epoch  uint64 // the number of its first record
	Nonce  uint64 // in that one, so that no two takeovers look like one append repeated
	Time   uint64 // of the commit, in Unix seconds, which dates its changes; formats up to 6 have none
	more   bool   // the commit goes on in the next record, and counts only if that follows
	points bool   // the commit starts with the partition's BackupPoints
	data   []byte // then come its sections
}

// Encode returns the record as it is stored.
func (c Record) Encode() []byte {
	w := append(make(wire.Writer, 0, len(c.data)+len(c.Addr)+24), wire.Version)
	w.Text(c.Addr)
	w.Uint(c.Epoch)
	w.Uint(c.Nonce)
	if w.Flags(c.more, c.points, c.Time > 0); c.Time > 0 {
		w.Uint(c.Time)
	}
	w.Raw(c.data)
	return w
}

// ReadRecord is the inverse of Encode.
func ReadRecord(b []byte) (Record, error) {
	r := wire.Reader{Rest: b}
	if err := r.Version(); err != nil {
		return Record{}, err
	}
	c := Record{Addr: r.Text(), Epoch: r.Uint(), Nonce: r.Uint()}
	var hasTime bool
	if r.Flags(&c.more, &c.points, &hasTime); hasTime {
		c.Time = r.Upto(1 << 40)
	}
	c.data = r.Rest
	return c, r.Err
}

// CheckVersion fails if a record of a partition's log or of a file is of another version. Only a chunk has none.
func CheckVersion(data []byte) error {
	if len(data) == 0 || data[0] == kindChunk {
		return nil
	}
	return wire.CheckVersion(int(data[0]))
}

// A Section is one manuscript's part of a commit. Its first section in each round also has its ledger, so a new owner can
// go on ordering edits after reading only the partition's log. A busy manuscript repeats its ledger every few seconds,
// as a new owner must apply the entries after the last one.
type Section struct {
	Name    string
	Entries manuscriptlog.Segment
	Ledger  []byte   // after the entries
	Erase   Deadline // with a ledger: when its deleted text must be cut, if it has any
	Repeats bool     // with a ledger: the same owner wrote the one before, so it is certainly the same history

	Editors manuscriptlog.Editors // of the entries; only noted if there are webhooks

	time uint64 // that of its Record, if EachSection has read it
}

// A Deadline is noted twice: as a date, which no takeover moves, and as the time that was left, which no wrong clock does.
type Deadline struct {
	In time.Duration // or 0 if there is no deadline
	At int64         // in Unix milliseconds; formats up to 6 have none
}

// Write appends the note to a commit.
func (n Section) Write(w *wire.Writer) {
	if !n.Editors.IsEmpty() {
		w.Text("") // which is no manuscript's name
		n.Editors.Write(w)
	}
	w.Text(n.Name)
	*w = n.Entries.Append(*w)
	w.Bytes(n.Ledger)
	if len(n.Ledger) > 0 {
		w.Uint(uint64(n.Erase.In))
		if w.Flags(n.Repeats, n.Erase.At > 0); n.Erase.At > 0 {
			w.Uint(uint64(n.Erase.At))
		}
	}
}

// ReadSection reads what Write wrote.
func ReadSection(r *wire.Reader) Section {
	n := Section{Name: r.Text()}
	if n.Name == "" {
		n.Editors, n.Name = manuscriptlog.ReadEditors(r), r.Text()
	}
	n.Entries, n.Ledger = manuscriptlog.ReadSegment(r), r.Bytes()
	if len(n.Ledger) > 0 {
		var isDated bool
		n.Erase.In = time.Duration(r.Upto(1 << 62))
		if r.Flags(&n.Repeats, &isDated); isDated {
			n.Erase.At = int64(r.Upto(1 << 62))
		}
	}
	return n
}

// A Recent manuscript is one that a partition's log tells of.
type Recent struct {
	Name   string
	Ledger *manuscriptlog.Ledger // nil if its first section has been trimmed; then its file has all of it
	Tail   manuscriptlog.Segment
	Starts []int               // where each entry begins in the tail
	Dates  manuscriptlog.Dates // of the tail's changes; the last may be Pending
	Erase  Deadline
	Damage error  // why its sections cannot be folded; its ledger is then nil
	Last   uint64 // the entry at which they end

	pieces     [][]byte // entries that have yet to be joined to the tail; one copy at the end is far quicker than many
	tailBytes  int      // with those
	noted      []byte   // its last ledger in the log so far
	notedUpTo  uint64   // the last entry that that has
	notedBytes int      // where the entries after it start in the tail

	skipped manuscriptlog.Entry // scratch for addStarts
}

// EachSection calls f on the sections of each whole commit in a partition's log, until it fails. The number is that of the
// commit's last record.
func EachSection(records []store.Record, f func(number uint64, n Section) error) error {
	return eachCommit(records, func(number, time uint64, _, sections []byte) error {
		for r := (wire.Reader{Rest: sections}); r.More(); {
			n := ReadSection(&r)
			err := r.Err
			if n.time = time; err == nil {
				err = f(number, n)
			}
			if err != nil {
				return fmt.Errorf("record %d, manuscript %q: %w", number, n.Name, err)
			}
		}
		return nil
	})
}

// eachCommit is EachSection for whole commits. The backup points are nil in most.
func eachCommit(records []store.Record, f func(number, time uint64, points, sections []byte) error) error {
	var commit Record
	for _, stored := range records {
		c, err := ReadRecord(stored.Data)
		if err != nil {
			return fmt.Errorf("record %d: %w", stored.Number, err)
		}
		if commit.more && commit.Epoch == c.Epoch {
			c.data = append(commit.data[:len(commit.data):len(commit.data)], c.data...)
		}
		if commit = c; c.more {
			continue
		}
		r, points := wire.Reader{Rest: c.data}, []byte(nil)
		if c.points {
			points = r.Bytes()
		}
		if r.Err != nil {
			return fmt.Errorf("record %d: %w", stored.Number, r.Err)
		}
		if err := f(stored.Number, c.Time, points, r.Rest); err != nil {
			return err
		}
	}
	return nil
}

// FoldLog folds a partition's log into the ledgers and the last entries of its manuscripts. One whose sections make no
// sense is marked, and does not stop the others.
func FoldLog(records []store.Record) (list []*Recent, err error) {
	byName := map[string]*Recent{}
	err = EachSection(records, func(_ uint64, n Section) error {
		m := byName[n.Name]
		if m == nil {
			m = &Recent{Name: n.Name}
			byName[n.Name], list = m, append(list, m)
		}
		if m.Damage != nil && len(n.Ledger) > 0 && !n.Repeats && !errors.Is(m.Damage, wire.ErrVersion) {
			*m = Recent{Name: n.Name} // a later owner has set the earlier sections aside, and has gone on from the file
		}
		if m.Last = n.Entries.Last; m.Damage == nil {
			m.Damage = m.add(n)
		}
		return nil
	})
	for _, m := range list {
		if err == nil && m.Damage == nil {
			m.Ledger, m.Damage = m.fold()
		}
		if errors.Is(m.Damage, wire.ErrVersion) { // a later release can read it
			err = fmt.Errorf("manuscript %q: %w", m.Name, m.Damage)
		}
		if m.Damage != nil {
			m.Ledger = nil
		}
	}
	return list, err
}

func (m *Recent) add(n Section) error {
	continues := n.Entries.After == m.Tail.Last
	switch {
	case m.noted == nil:
	case len(n.Ledger) == 0 && !continues:
		return fmt.Errorf("entry %d is missing", m.Tail.Last+1)
	case len(n.Ledger) > 0 && continues && !n.Repeats:
		after, err := manuscriptlog.DecodeLedger(n.Ledger)
		if err != nil {
			return err
		}
		before, err := m.fold()
		if errors.Is(err, wire.ErrVersion) {
			return err
		}
		continues = err == nil && after.Has(before.Position())
	}
	if !continues {
		m.Tail, m.Starts, m.Dates, m.pieces, m.tailBytes = manuscriptlog.Segment{After: n.Entries.After}, nil, nil, nil, 0
	}
	if n.time > 0 {
		m.Dates.By(n.time)
	}
	if n.Entries.HasChange() {
		m.Dates = m.Dates.Add(manuscriptlog.Date{Index: n.Entries.Last, Time: cmp.Or(n.time, manuscriptlog.Pending)})
	}
	m.addStarts(n.Entries)
	m.Tail.Last = n.Entries.Last
	m.pieces = append(m.pieces, n.Entries.Data)
	m.tailBytes += len(n.Entries.Data)
	if len(n.Ledger) > 0 {
		m.noted, m.notedUpTo, m.notedBytes, m.Erase = n.Ledger, m.Tail.Last, m.tailBytes, n.Erase
	}
	return nil
}

// addStarts need not decode a section that has one entry, as most do. If an entry is unsound, it leaves the count short.
func (m *Recent) addStarts(s manuscriptlog.Segment) {
	r := wire.Reader{Rest: s.Data}
	for left := s.Last - s.After; left > 0 && r.More(); left-- {
		if m.Starts = append(m.Starts, m.tailBytes+len(s.Data)-len(r.Rest)); left > 1 {
			m.skipped.Read(&r)
		}
	}
}

// fold returns the ledger at the end of the tail, or nil if none has been noted.
func (m *Recent) fold() (*manuscriptlog.Ledger, error) {
	if m.noted == nil {
		return nil, nil
	}
	m.Tail.Data = slices.Grow(m.Tail.Data, m.tailBytes-len(m.Tail.Data))
	for _, piece := range m.pieces {
		m.Tail.Data = append(m.Tail.Data, piece...)
	}
	m.pieces = nil
	ledger, err := manuscriptlog.DecodeLedger(m.noted)
	if err != nil {
		return nil, err
	}
	since := manuscriptlog.Segment{After: m.notedUpTo, Last: m.Tail.Last, Data: m.Tail.Data[m.notedBytes:]}
	return ledger, since.Each(0, func(_ uint64, e *manuscriptlog.Entry) error { return ledger.Apply(e) })
}

// AppendCommit splits sections over as many records as they need, each with the address, epoch and time of c. The backup points may be nil.
func AppendCommit(ctx context.Context, s store.Store, partition int, c Record, end store.Pos, points *BackupPoints, sections []byte) (first, _ store.Pos, err error) {
	if c.points = points != nil; c.points {
		var w wire.Writer
		w.Bytes(points.encode())
		sections = append(w, sections...)
	}
	for c.more = true; c.more && err == nil; {
		n := min(len(sections), store.MaxRecord-1024)
		c.data, c.more, sections = sections[:n], n < len(sections), sections[n:]
		end, err = s.Append(ctx, PartitionLog(partition), end, c.Encode())
		if first.Number == 0 {
			first = end
		}
	}
	return first, end, err
}

// Continues reports whether what a partition's log has of a manuscript goes on from its file.
func (m *Recent) Continues(h Head) bool {
	return h.Ledger.Index >= m.Tail.After && !m.Ledger.Lacks(h.Ledger.Position())
}

// Erasable reports whether the log since the cut may hold words that no longer show.
func Erasable(l *manuscriptlog.Ledger) bool { return l.Window.Deleted+l.Window.Marks > 0 }
