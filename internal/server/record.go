package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A record is one append to a partition's log. A new owner's first is empty, and fences the old owner.
type record struct {
	addr  string // the owner's
	epoch uint64 // the number of its first record
	nonce uint64 // in that one, so that no two takeovers look like one append repeated
	more  bool   // the commit goes on in the next record, and counts only if that follows
	data  []byte // notes
}

func (c record) encode() []byte {
	w := append(make(wire.Writer, 0, len(c.data)+len(c.addr)+16), wire.Version)
	w.Text(c.addr)
	w.Uint(c.epoch)
	w.Uint(c.nonce)
	w.Bool(c.more)
	w.Raw(c.data)
	return w
}

func readRecord(b []byte) (record, error) {
	r := wire.Reader{Rest: b}
	if err := r.Version(); err != nil {
		return record{}, err
	}
	c := record{addr: r.Text(), epoch: r.Uint(), nonce: r.Uint(), more: r.Bool()}
	c.data = r.Rest
	return c, r.Err
}

// checkVersion fails if a record of a partition's log or of a file is of another version. Only a chunk has none.
func checkVersion(data []byte) error {
	if len(data) == 0 || data[0] == kindChunk {
		return nil
	}
	return wire.CheckVersion(int(data[0]))
}

// A Note is one manuscript's part of a commit. Its first note in each round also has its ledger, so a new owner can
// go on ordering edits after reading only the partition's log. A busy manuscript repeats its ledger every few seconds,
// as a new owner must apply the entries after the last one.
type Note struct {
	Name    string
	Entries manuscriptlog.Segment
	Ledger  []byte        // after the entries
	eraseIn time.Duration // with a ledger: how long its deleted text may still stay; or 0
	repeats bool          // with a ledger: the same owner wrote the one before, so it is certainly the same history
}

func (n Note) write(w *wire.Writer) {
	w.Text(n.Name)
	*w = n.Entries.Append(*w)
	w.Bytes(n.Ledger)
	if len(n.Ledger) > 0 {
		w.Uint(uint64(n.eraseIn))
		w.Bool(n.repeats)
	}
}

func readNote(r *wire.Reader) Note {
	n := Note{Name: r.Text(), Entries: manuscriptlog.ReadSegment(r), Ledger: r.Bytes()}
	if len(n.Ledger) > 0 {
		n.eraseIn, n.repeats = time.Duration(r.Upto(1<<62)), r.Bool()
	}
	return n
}

// A recent manuscript is one that a partition's log tells of.
type recent struct {
	name    string
	ledger  *manuscriptlog.Ledger // nil if its first note has been trimmed; then its file has all of it
	tail    manuscriptlog.Segment
	eraseIn time.Duration
	damage  error  // why its notes cannot be folded; its ledger is then nil
	last    uint64 // the entry at which they end

	pieces     [][]byte // entries that have yet to be joined to the tail; one copy at the end is far quicker than many
	tailBytes  int      // with those
	noted      []byte   // its last ledger in the log so far
	notedUpTo  uint64   // the last entry that that has
	notedBytes int      // where the entries after it start in the tail
}

// EachNote calls f on the notes of each whole commit in a partition's log, until it fails. The number is that of the
// commit's last record.
func EachNote(records []store.Record, f func(number uint64, n Note) error) error {
	var commit record
	for _, stored := range records {
		c, err := readRecord(stored.Data)
		if err != nil {
			return fmt.Errorf("record %d: %w", stored.Number, err)
		}
		if commit.more && commit.epoch == c.epoch {
			c.data = append(commit.data[:len(commit.data):len(commit.data)], c.data...)
		}
		commit = c
		for r := (wire.Reader{Rest: c.data}); !c.more && r.More(); {
			n := readNote(&r)
			if err = r.Err; err == nil {
				err = f(stored.Number, n)
			}
			if err != nil {
				return fmt.Errorf("record %d, manuscript %q: %w", stored.Number, n.Name, err)
			}
		}
	}
	return nil
}

// recoverLog folds a partition's log into the ledgers and the last entries of its manuscripts. One whose notes make no
// sense is marked, and does not stop the others.
func recoverLog(records []store.Record) (list []*recent, err error) {
	byName := map[string]*recent{}
	err = EachNote(records, func(_ uint64, n Note) error {
		m := byName[n.Name]
		if m == nil {
			m = &recent{name: n.Name}
			byName[n.Name], list = m, append(list, m)
		}
		if m.damage != nil && len(n.Ledger) > 0 && !n.repeats && !errors.Is(m.damage, wire.ErrVersion) {
			*m = recent{name: n.Name} // a later owner has set the earlier notes aside, and has gone on from the file
		}
		if m.last = n.Entries.Last; m.damage == nil {
			m.damage = m.add(n)
		}
		return nil
	})
	for _, m := range list {
		if err == nil && m.damage == nil {
			m.ledger, m.damage = m.fold()
		}
		if errors.Is(m.damage, wire.ErrVersion) { // a later release can read it
			err = fmt.Errorf("manuscript %q: %w", m.name, m.damage)
		}
		if m.damage != nil {
			m.ledger = nil
		}
	}
	return list, err
}

func (m *recent) add(n Note) error {
	continues := n.Entries.After == m.tail.Last
	switch {
	case m.noted == nil:
	case len(n.Ledger) == 0 && !continues:
		return fmt.Errorf("entry %d is missing", m.tail.Last+1)
	case len(n.Ledger) > 0 && continues && !n.repeats:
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
		m.tail, m.pieces, m.tailBytes = manuscriptlog.Segment{After: n.Entries.After}, nil, 0
	}
	m.tail.Last = n.Entries.Last
	m.pieces = append(m.pieces, n.Entries.Data)
	m.tailBytes += len(n.Entries.Data)
	if len(n.Ledger) > 0 {
		m.noted, m.notedUpTo, m.notedBytes, m.eraseIn = n.Ledger, m.tail.Last, m.tailBytes, n.eraseIn
	}
	return nil
}

// fold returns the ledger at the end of the tail, or nil if none has been noted.
func (m *recent) fold() (*manuscriptlog.Ledger, error) {
	if m.noted == nil {
		return nil, nil
	}
	m.tail.Data = slices.Grow(m.tail.Data, m.tailBytes-len(m.tail.Data))
	for _, piece := range m.pieces {
		m.tail.Data = append(m.tail.Data, piece...)
	}
	m.pieces = nil
	ledger, err := manuscriptlog.DecodeLedger(m.noted)
	if err != nil {
		return nil, err
	}
	since := manuscriptlog.Segment{After: m.notedUpTo, Last: m.tail.Last, Data: m.tail.Data[m.notedBytes:]}
	return ledger, since.Each(0, func(_ uint64, e *manuscriptlog.Entry) error { return ledger.Apply(e) })
}
