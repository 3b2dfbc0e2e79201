package datanode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stetsync/stet/internal/store"
)

// A model is one log, with what its only writer has been told of it.
type model struct {
	log store.Log

	mu      sync.Mutex
	records []store.Record // confirmed, and not yet confirmed trimmed
	keep    uint64         // the furthest trim asked for
}

// noise returns bytes that do not compress, so that files hold them as they are.
func noise(n int) []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	b := make([]byte, n)
	rand.NewChaCha8(seed).Read(b)
	return b
}

func (m *model) end() store.Pos {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.records) == 0 {
		return store.Pos{}
	}
	return m.records[len(m.records)-1].Pos
}

func (m *model) append(ctx context.Context, s store.Store, data []byte) error {
	pos, err := s.Append(ctx, m.log, m.end(), data)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.records = append(m.records, store.Record{Pos: pos, Data: data})
	}
	return err
}

func (m *model) fill(t testing.TB, s store.Store, records, size int) {
	t.Helper()
	ctx := patient(t)
	for range records {
		if err := m.append(ctx, s, noise(size)); err != nil {
			t.Fatal(err)
		}
	}
}

// trim keeps the last n records.
func (m *model) trim(ctx context.Context, s store.Store, n int) error {
	m.mu.Lock()
	rest := m.records[max(0, len(m.records)-n):]
	m.keep = rest[0].Number
	m.mu.Unlock()
	err := s.Trim(ctx, m.log, rest[0].Number, rest[0].Pos)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.records = append([]store.Record(nil), rest...)
	}
	return err
}

// check reads the log while the writer may be at work, and demands all that was confirmed before it began.
func (m *model) check(ctx context.Context, s store.Store) error {
	m.mu.Lock()
	want := m.records
	m.mu.Unlock()
	got, err := s.Read(ctx, m.log, 0)
	if err != nil || len(want) == 0 {
		return err
	}
	m.mu.Lock()
	keep := max(m.keep, want[0].Number)
	m.mu.Unlock()
	if len(got) == 0 || got[0].Number < want[0].Number || got[0].Number > keep {
		return fmt.Errorf("%v: read %d records, which do not start between %d and %d", m.log, len(got), want[0].Number, keep)
	}
	want = want[min(int(got[0].Number-want[0].Number), len(want)):]
	if len(got) < len(want) || !sameRecords(got[:len(want)], want) {
		return fmt.Errorf("%v: the %d records read are not the %d confirmed", m.log, len(got), len(want))
	}
	return nil
}

// checkAll demands that each store has exactly what was confirmed.
func checkAll(t testing.TB, stores []store.Store, models ...*model) {
	t.Helper()
	for i, s := range stores {
		ctx := patient(t)
		for _, m := range models {
			if got, err := s.Read(ctx, m.log, 0); err != nil || !sameRecords(got, m.records) {
				t.Errorf("store %d has %d records of %v that are not the %d confirmed (%v)", i, len(got), m.log, len(m.records), err)
				return
			}
		}
	}
}
