package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/wire"
)

// A disk cannot know that it is old, and each of a store's groups can go back in time by itself. But none does so without an
// election. So each leader begins an epoch, which has a random id, and a group keeps all of its epochs for good:
//
//	what was lost:    epoch A: 1 2 3 4 5 6 7 | epoch B: 8 9
//	from old disks:   epoch A: 1 2 3 4 | epoch C: 5 6 7 8 9 10       includes A up to 4, and so neither A 5 nor B 8
//
// Whether a store has all that somebody has read from it is then a matter of comparing ids and indexes.

// A History says how far each of some epochs has got: it maps their ids to indexes in their groups. The ids are random, so one
// History serves for any number of groups.
type History map[uint64]uint64

// Includes reports whether all that happened in another history has happened in this one.
func (h History) Includes(other History) bool {
	for epoch, index := range other {
		if h[epoch] < index {
			return false
		}
	}
	return true
}

// Write appends the history to w.
func (h History) Write(w *wire.Writer) {
	w.Int(len(h))
	for _, epoch := range slices.Sorted(maps.Keys(h)) {
		w.Fixed(epoch)
		w.Uint(h[epoch])
	}
}

// ReadHistory reads what Write wrote.
func ReadHistory(r *wire.Reader) History {
	h := History{}
	for n := r.Count(); n > 0 && r.Err == nil; n-- {
		epoch := r.Fixed()
		h[epoch] = r.Uint()
	}
	return h
}

// A ReadSet notes where in their groups' histories some calls were answered. The zero ReadSet is empty and ready to use.
type ReadSet struct {
	mu   sync.Mutex
	seen History
}

type readSetKey struct{}

// Follow returns a context whose calls of any store are noted in this read set, in place of any other.
func (t *ReadSet) Follow(ctx context.Context) context.Context {
	return context.WithValue(ctx, readSetKey{}, t)
}

// Seen returns the least history that includes every answer so far. It has only the epochs in which there was one.
func (t *ReadSet) Seen() History {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.seen)
}

// NoteAnswer is for a store to call with each answer that it gives: how far the group had got, and in which epoch.
func NoteAnswer(ctx context.Context, epoch, index uint64) {
	if t, ok := ctx.Value(readSetKey{}).(*ReadSet); ok {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.seen == nil {
			t.seen = History{}
		}
		t.seen[epoch] = max(t.seen[epoch], index)
	}
}
