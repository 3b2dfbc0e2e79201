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
	opChanges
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
	trim    uint64 // the entry that trimmed it, if that was its last change; or 0. It stays live, for changes.go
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

// holds reports whether an append has been made, and its record is still there. The sum covers the place in the log.
func (s *logs) holds(c command, sum uint64) bool {
	_, next := s.byName[c.log].from(c.pos.Number + 1)
	return len(next) > 0 && next[0].sum == sum
}

// An effect is what applying an entry did.
type effect struct {
	live    summary  // the entry's own, unless it has changed nothing
	garbage []uint64 // the entries that it has made needless, perhaps its own
}

func noEffect(index uint64) effect { return effect{garbage: []uint64{index}} }

// apply carries out the command in a Raft entry, and reports whether it succeeded.
func (s *logs) apply(index uint64, c command, sum uint64) (e effect, ok bool) {
	h := s.byName[c.log]
	switch c.op {
	case opEpoch:
		h = nil
	case opAppend:
		if h.end() != c.pos {
			return noEffect(index), s.holds(c, sum)
		}
	case opTrim:
		first, rest := h.from(c.pos.Number)
		if c.number > c.pos.Number || len(rest) == 0 || first == c.pos.Number && rest[0].sum != c.pos.Sum {
			return noEffect(index), false
		}
		if c.number <= h.first {
			return noEffect(index), true
		}
		e.garbage = s.trim(h, c.log.Kind, c.number)
	}
	if h != nil && h.trim != 0 {
		e.garbage = append(e.garbage, h.trim)
	}
	e.live = summarize(index, c, sum)
	s.add(e.live)
	return e, true
}

// trim drops the records before a number, and returns their entries.
func (s *logs) trim(h *heldLog, kind store.Kind, keep uint64) (garbage []uint64) {
	for _, r := range h.records[:keep-h.first] {
		garbage = append(garbage, r.index)
		s.digest -= r.sum ^ r.index
		s.bytes[kind] -= r.size
	}
	h.first, h.records = keep, slices.Clone(h.records[keep-h.first:])
	return garbage
}

// add takes in a live entry that is later than all the others.
func (s *logs) add(e summary) {
	s.digest += e.digest()
	switch h := s.byName[e.log]; {
	case e.op == opEpoch:
		s.epochs = append(s.epochs, epoch{id: e.sum, start: e.number, term: e.after})
	case e.op == opAppend:
		if h == nil {
			h = &heldLog{first: e.after + 1}
			s.byName[e.log] = h
		}
		h.records, h.trim = append(h.records, record{e.index, e.sum, e.size}), 0
		s.bytes[e.log.Kind] += e.size
	case h != nil:
		h.trim = e.index
	}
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

// SumOfCommand returns the sum that Config.OnApply would give for something on a disk, if that is a command.
func SumOfCommand(held Change) (sum uint64, isCommand bool) {
	_, sum, err := readRecord(held.Value)
	return sum, err == nil && len(held.Key) == MaxKey
}

// readProposal decodes a Raft entry's data: the ticket by which its proposer knows it, and a command.
func readProposal(data []byte) (ticket uint64, c command, sum uint64, err error) {
	r := wire.Reader{Rest: data}
	ticket = r.Fixed()
	c, err = readCommand(r.Rest)
	return ticket, c, xxhash.Sum64(r.Rest), err
}
