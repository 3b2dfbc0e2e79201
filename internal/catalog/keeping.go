package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// Keeping is how much of its manuscripts' past a cluster keeps. It is in the store, so that no two nodes can differ, and in backups.
type Keeping struct {
	Authors bool          // who entered each character, and in which hour
	History time.Duration // for so long, the text at the end of each hour in which it changed
}

// Any reports whether either is on.
func (k Keeping) Any() bool { return k != Keeping{} }

var keepingLog = store.Log{Kind: store.Setting, Name: "keeping"}

func readKeeping(ctx context.Context, s store.Store) (k Keeping, end store.Pos, err error) {
	last, err := s.Last(ctx, keepingLog)
	if err != nil || last.Number == 0 {
		return k, end, err
	}
	r := wire.Reader{Rest: last.Data}
	if err := r.Version(); err != nil {
		return k, end, err
	}
	k.Authors, k.History = r.Bool(), time.Duration(r.Upto(1<<33))*time.Second
	return k, last.Pos, r.Done()
}

// ChangeKeeping changes the setting. It writes nothing if that stays as it was.
func ChangeKeeping(ctx context.Context, s store.Store, change func(*Keeping)) error {
	for {
		was, end, err := readKeeping(ctx, s)
		k := was
		if change(&k); err != nil || k == was {
			return err
		}
		w := wire.Writer{wire.Version}
		w.Bool(k.Authors)
		w.Uint(uint64(min((k.History-1)/time.Second+1, k.History, 1<<33)))
		if _, err := s.Append(ctx, keepingLog, end, w); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// keepingEvery is how soon a node learns of a change.
const keepingEvery = 2 * time.Second

// FollowKeeping reads the setting again and again, until ctx ends. It returns after its first try, with a function that gives the last
// that it has read, and never blocks.
func FollowKeeping(ctx context.Context, s store.Store) func() (_ Keeping, isKnown bool) {
	var known atomic.Pointer[Keeping]
	read := func() {
		briefly, cancel := context.WithTimeout(ctx, keepingEvery)
		defer cancel()
		if k, _, err := readKeeping(briefly, s); err == nil {
			known.Store(&k)
		}
	}
	read()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(keepingEvery):
				read()
			}
		}
	}()
	return func() (Keeping, bool) {
		if k := known.Load(); k != nil {
			return *k, true
		}
		return Keeping{}, false
	}
}
