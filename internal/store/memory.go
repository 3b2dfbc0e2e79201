package store

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Memory is a Store that keeps everything in memory, for tests and for a part of a backup.
// The zero Memory is empty and ready to use.
type Memory struct {
	mu        sync.Mutex
	logs      map[Log][]heldRecord
	listeners []*listener

	// It is one group, whose index counts its writes.
	earlier       History // the epochs before this one
	epoch, writes uint64
	changed       map[Log]uint64 // the last write to each log
}

type heldRecord struct {
	Record
	written uint64
}

var _ Store = (*Memory)(nil)

// Clone returns a store with the same records, as a copy of a disk would be. It goes on in an epoch of its own.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &Memory{logs: map[Log][]heldRecord{}, earlier: m.history(), writes: m.writes, changed: map[Log]uint64{}}
	maps.Copy(clone.changed, m.changed)
	for log, records := range m.logs {
		clone.logs[log] = slices.Clone(records)
	}
	return clone
}

func (m *Memory) history() History {
	for m.epoch == 0 {
		m.epoch, m.writes = rand.Uint64(), m.writes+1
	}
	h := History{m.epoch: m.writes}
	maps.Copy(h, m.earlier)
	return h
}

// answer notes the answer to a call, and releases the lock.
func (m *Memory) answer(ctx context.Context) {
	if m.epoch == 0 {
		m.history()
	}
	NoteAnswer(ctx, m.epoch, m.writes)
	m.mu.Unlock()
}

// History implements Store.
func (m *Memory) History(ctx context.Context) (History, error) {
	m.mu.Lock()
	defer m.answer(ctx)
	return m.history(), ctx.Err()
}

// from returns the records numbered number or more.
func (m *Memory) from(log Log, number uint64) []heldRecord {
	i, _ := slices.BinarySearchFunc(m.logs[log], number, func(r heldRecord, n uint64) int { return cmp.Compare(r.Number, n) })
	return m.logs[log][i:]
}

func (m *Memory) last(log Log) Record {
	if records := m.logs[log]; len(records) > 0 {
		return records[len(records)-1].Record
	}
	return Record{}
}

// Append implements Store.
func (m *Memory) Append(ctx context.Context, log Log, after Pos, data []byte) (Pos, error) {
	if err := cmp.Or(CheckAppend(log, data), ctx.Err()); err != nil {
		return Pos{}, err
	}
	pos := Pos{after.Number + 1, xxhash.Sum64(data) + 31*after.Sum + 1}
	m.mu.Lock()
	defer m.answer(ctx)
	if held := m.from(log, after.Number+1); len(held) > 0 && held[0].Pos == pos {
		return held[0].Pos, nil
	}
	if last := m.last(log); last.Number != after.Number || last.Sum != after.Sum {
		return Pos{}, ErrConflict
	}
	if m.logs == nil {
		m.logs, m.changed = map[Log][]heldRecord{}, map[Log]uint64{}
	}
	m.writes++
	m.logs[log] = append(m.logs[log], heldRecord{Record{pos, bytes.Clone(data)}, m.writes})
	m.changed[log] = m.writes
	return pos, nil
}

// Last implements Store.
func (m *Memory) Last(ctx context.Context, log Log) (Record, error) {
	if err := cmp.Or(log.Check(), ctx.Err()); err != nil {
		return Record{}, err
	}
	m.mu.Lock()
	defer m.answer(ctx)
	last := m.last(log)
	return Record{last.Pos, bytes.Clone(last.Data)}, nil
}

// Peek implements Store.
func (m *Memory) Peek(ctx context.Context, log Log) ([]byte, error) {
	last, err := m.Last(ctx, log)
	return last.Head(), err
}

// Read implements Store.
func (m *Memory) Read(ctx context.Context, log Log, from uint64) ([]Record, error) {
	return m.ReadPage(ctx, log, from, math.MaxInt)
}

// ReadPage implements Store.
func (m *Memory) ReadPage(ctx context.Context, log Log, from uint64, size int) (records []Record, err error) {
	if err := cmp.Or(log.Check(), ctx.Err()); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.answer(ctx)
	for _, r := range m.from(log, from) {
		records = append(records, Record{r.Pos, bytes.Clone(r.Data)})
		if size -= len(r.Data); size <= 0 {
			break
		}
	}
	return records, nil
}

// Trim implements Store.
func (m *Memory) Trim(ctx context.Context, log Log, keep uint64, end Pos) error {
	if err := cmp.Or(log.Check(), ctx.Err()); err != nil || keep == 0 {
		return err
	}
	m.mu.Lock()
	defer m.answer(ctx)
	if held := m.from(log, end.Number); keep > end.Number || len(held) == 0 || held[0].Number == end.Number && held[0].Sum != end.Sum {
		return ErrConflict
	}
	m.writes++
	if kept := m.from(log, keep); len(kept) < len(m.logs[log]) {
		m.logs[log], m.changed[log] = slices.Clone(kept), m.writes
	}
	return nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, kind Kind) (names []string, err error) {
	if err := cmp.Or(Log{Kind: kind}.Check(), ctx.Err()); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.answer(ctx)
	for log := range m.logs {
		if log.Kind == kind {
			names = append(names, log.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

type listener struct {
	topic string
	news  chan []byte
}

// Announce implements Store.
func (m *Memory) Announce(topic string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.listeners {
		if l.topic == topic && len(l.news) < cap(l.news) {
			l.news <- bytes.Clone(data)
		}
	}
}

// Listen implements Store.
func (m *Memory) Listen(topic string, hear func(data []byte)) (stop func()) {
	l := &listener{topic, make(chan []byte, 1024)}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.listeners = append(m.listeners, l)
	go func() {
		for data := range l.news {
			hear(data)
		}
	}()
	return sync.OnceFunc(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.listeners = slices.DeleteFunc(m.listeners, func(other *listener) bool { return other == l })
		close(l.news)
	})
}
