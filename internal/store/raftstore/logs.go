package raftstore

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// What a client can ask for. Appends and trims go through the Raft log.
const (
	opAppend = iota
	opTrim
	opLast
	opPeek
	opRead
	opList
	opHistory
	opStatus
	opEpoch = 16 // no client may ask for this; see epochs.go
)

// A command is one request.
type command struct {
	op     byte
	log    store.Log
	pos    store.Pos // what an append comes after, or what a trim relies on; for a read, its Number is a page's bytes, or 0; for an epoch, its term
	number uint64    // the first record that a trim keeps or a read returns; the group to ask; where an epoch starts
	data   []byte
}

func (c command) encode() []byte {
	w := append(make(wire.Writer, 0, len(c.data)+len(c.log.Name)+32), c.op, byte(c.log.Kind))
	w.Text(c.log.Name)
	w.Uint(c.pos.Number)
	w.Fixed(c.pos.Sum)
	w.Uint(c.number)
	w.Raw(c.data)
	return w
}

func readCommand(b []byte) (command, error) {
	r := wire.Reader{Rest: b}
	c := command{op: r.Byte(), log: store.Log{Kind: store.Kind(r.Byte()), Name: r.Text()}}
	c.pos = store.Pos{Number: r.Uint(), Sum: r.Fixed()}
	c.number = r.Uint()
	c.data = r.Rest
	return c, r.Err
}

// logs is a group's state machine. It holds no data, because a record is the Raft entry that appended it: that entry
// simply stays on the disk when the Raft log is truncated. So data is written once, and applying an entry needs no I/O.
type logs struct {
	byName map[store.Log]*heldLog
	epochs []epoch            // oldest first
	digest uint64             // of all the records, and of those
	bytes  map[store.Kind]int // of their data
}

// A heldLog is the records of one log that have not been trimmed. There is at least one.
type heldLog struct {
	first   uint64 // the number of records[0]
	records []record
}

type record struct {
	index uint64 // of its Raft entry
	sum   uint64 // of its command, which has the sum of the record before
	size  int
}

func newLogs() *logs {
	return &logs{byName: map[store.Log]*heldLog{}, bytes: map[store.Kind]int{}}
}

// end returns the position of a log's last record.
func (h *heldLog) end() store.Pos {
	if h == nil {
		return store.Pos{}
	}
	last := len(h.records) - 1
	return store.Pos{Number: h.first + uint64(last), Sum: h.records[last].sum}
}

// from returns the records whose number is at least the one given, and the number of the first of them.
func (h *heldLog) from(number uint64) (first uint64, records []record) {
	if h == nil || number > h.end().Number {
		return 0, nil
	}
	first = max(number, h.first)
	return first, h.records[first-h.first:]
}

// apply carries out the append or trim in a Raft entry. It reports whether it succeeded, and returns the entries that
// it has made needless, perhaps its own.
func (s *logs) apply(index uint64, c command, sum uint64) (ok bool, garbage []uint64) {
	if c.op == opEpoch {
		s.add(index, c, sum)
		return true, nil
	}
	h := s.byName[c.log]
	if c.op == opAppend {
		if h.end() == c.pos {
			s.add(index, c, sum)
			return true, nil
		}
		_, next := h.from(c.pos.Number + 1)
		return len(next) > 0 && next[0].sum == sum, []uint64{index}
	}

	garbage = []uint64{index}
	first, rest := h.from(c.pos.Number)
	if c.number > c.pos.Number || len(rest) == 0 || first == c.pos.Number && rest[0].sum != c.pos.Sum {
		return false, garbage
	}
	first, kept := h.from(c.number)
	for _, r := range h.records[:first-h.first] {
		garbage = append(garbage, r.index)
		s.digest -= r.sum ^ r.index
		s.bytes[c.log.Kind] -= r.size
	}
	h.first, h.records = first, slices.Clone(kept)
	return true, garbage
}

func (s *logs) add(index uint64, c command, sum uint64) {
	s.digest += sum ^ index
	if c.op == opEpoch {
		s.epochs = append(s.epochs, epoch{id: sum, start: c.number, term: c.pos.Number})
		return
	}
	h := s.byName[c.log]
	if h == nil {
		h = &heldLog{first: c.pos.Number + 1}
		s.byName[c.log] = h
	}
	h.records = append(h.records, record{index, sum, len(c.data)})
	s.bytes[c.log.Kind] += len(c.data)
}

// restore adds a record from a disk. Afterwards, the digest tells whether they were the right ones.
func (s *logs) restore(index uint64, stored []byte) error {
	c, sum, err := readRecord(stored)
	if err == nil {
		s.add(index, c, sum)
	}
	return err
}

// readRecord decodes a stored Raft entry that appended a record.
func readRecord(stored []byte) (c command, sum uint64, err error) {
	e, err := readEntry(0, stored)
	if err != nil {
		return c, 0, err
	}
	_, c, sum, err = readProposal(e.GetData())
	return c, sum, err
}

// readProposal decodes a Raft entry's data: the ticket by which its proposer knows it, and a command.
func readProposal(data []byte) (ticket uint64, c command, sum uint64, err error) {
	r := wire.Reader{Rest: data}
	ticket = r.Fixed()
	c, err = readCommand(r.Rest)
	return ticket, c, xxhash.Sum64(r.Rest), err
}
