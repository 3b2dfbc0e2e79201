package server

import (
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/protocol"
)

const recordVersion = 1

// A record is one append to a partition's log. A new owner's first is empty, and fences the old owner.
type record struct {
	addr  string // the owner's
	epoch uint64 // the number of its first record
	nonce uint64 // in that one, so that no two takeovers look like one append repeated
	more  bool   // the commit goes on in the next record, and counts only if that follows
	data  []byte // notes
}

func (c record) encode() []byte {
	w := append(make(wire.Writer, 0, len(c.data)+len(c.addr)+16), recordVersion)
	w.Text(c.addr)
	w.Uint(c.epoch)
	w.Uint(c.nonce)
	w.Bool(c.more)
	w.Raw(c.data)
	return w
}

func readRecord(b []byte) (record, error) {
	r := wire.Reader{Rest: b}
	r.Require(r.Byte() == recordVersion)
	c := record{addr: r.Text(), epoch: r.Uint(), nonce: r.Uint(), more: r.Bool()}
	c.data = r.Rest
	return c, r.Err
}

// A note is one manuscript's part of a commit. Its first note in each round also has its ledger, so a new owner can
// go on ordering edits after reading only the partition's log.
type note struct {
	name    string
	entries protocol.Segment
	ledger  []byte        // after the entries
	eraseIn time.Duration // with a ledger: how long its deleted text may still stay; or 0
}

func (n note) write(w *wire.Writer) {
	w.Text(n.name)
	*w = n.entries.Append(*w)
	if w.Bytes(n.ledger); len(n.ledger) > 0 {
		w.Uint(uint64(n.eraseIn))
	}
}

func readNote(r *wire.Reader) note {
	n := note{name: r.Text(), entries: protocol.ReadSegment(r), ledger: r.Bytes()}
	if len(n.ledger) > 0 {
		n.eraseIn = time.Duration(r.Upto(1 << 62))
	}
	return n
}

// A recent manuscript is one that a partition's log tells of.
type recent struct {
	name    string
	ledger  *protocol.Ledger // nil if its first note has been trimmed; then its file has all of it
	tail    protocol.Segment
	eraseIn time.Duration
}

// recoverLog folds a partition's log into the ledgers and the last entries of its manuscripts.
func recoverLog(records []store.Record) ([]*recent, error) {
	var list []*recent
	byName := map[string]*recent{}
	var commit record
	for _, stored := range records {
		c, err := readRecord(stored.Data)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", stored.Number, err)
		}
		if commit.more && commit.epoch == c.epoch {
			c.data = append(commit.data[:len(commit.data):len(commit.data)], c.data...)
		}
		commit = c
		for r := (wire.Reader{Rest: c.data}); !c.more && r.More(); {
			n := readNote(&r)
			if byName[n.name] == nil {
				byName[n.name] = &recent{name: n.name}
				list = append(list, byName[n.name])
			}
			if err = r.Err; err == nil {
				err = byName[n.name].add(n)
			}
			if err != nil {
				return nil, fmt.Errorf("record %d, manuscript %q: %w", stored.Number, n.name, err)
			}
		}
	}
	return list, nil
}

func (m *recent) add(n note) (err error) {
	continues := n.entries.After == m.tail.Last
	if len(n.ledger) > 0 {
		before := m.ledger
		if m.ledger, err = protocol.DecodeLedger(n.ledger); err != nil {
			return err
		}
		m.eraseIn, continues = n.eraseIn, continues && (before == nil || m.ledger.Has(before.Position()))
	} else if m.ledger != nil {
		if !continues {
			return fmt.Errorf("entry %d is missing", m.tail.Last+1)
		}
		err = n.entries.Each(0, func(_ uint64, e *protocol.Entry) error { return m.ledger.Apply(e) })
	}
	if !continues {
		m.tail = protocol.Segment{After: n.entries.After}
	}
	m.tail.Last, m.tail.Data = n.entries.Last, append(m.tail.Data, n.entries.Data...)
	return err
}
