package partition_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// A filesApart keeps manuscripts' files in a group of their own, whose disks can be changed under a running owner.
type filesApart struct {
	store.Memory
	files atomic.Pointer[store.Memory]
}

func (s *filesApart) of(log store.Log) store.Store {
	if log.Kind == store.Manuscript {
		return s.files.Load()
	}
	return &s.Memory
}

func (s *filesApart) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	return s.of(log).Append(ctx, log, after, data)
}

func (s *filesApart) Last(ctx context.Context, log store.Log) (store.Record, error) {
	return s.of(log).Last(ctx, log)
}

func (s *filesApart) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	return s.of(log).Read(ctx, log, from)
}

func (s *filesApart) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	return s.of(log).Trim(ctx, log, keep, end)
}

func TestATermLastsUntilTheStoreMayHaveGoneBack(t *testing.T) {
	t.Parallel()
	disks := new(filesApart)
	disks.files.Store(new(store.Memory))
	g := &servertest.Target{T: t}
	g.Server = server.Start(server.Config{Addr: "self", Store: disks, Partitions: 1, Alone: true, EraseWithin: 400 * time.Millisecond, Settle: time.Millisecond}, nil, nil)
	defer g.Stop()
	g.Until("the server is ready", g.Ready)
	must(g.Call(t.Context(), "book", link.Create, 0))
	// visit takes the idle book up, and logs something.
	visit := func() *manuscriptlog.Ledger {
		g.Until("the book is idle", func() bool { return !g.Holds("book") })
		l := must(g.Call(t.Context(), "book", link.Cut, 0)).Ledger
		g.Until("the book is idle", func() bool { return !g.Holds("book") })
		return l
	}

	first := visit()
	old := disks.files.Load().Clone()
	lost := visit()
	if lost.Index == first.Index || lost.Position().Term != first.Position().Term {
		t.Errorf("with nothing lost, the log goes from %v to %v", first.Position(), lost.Position())
	}
	disks.files.Store(old)
	visit()
	now := visit()
	if now.Index < lost.Index || now.Descends(lost.Place()) || !now.Includes(first.Place()) {
		t.Errorf("after its file went back, the log at %v takes %v and %v amiss", now.Position(), first.Position(), lost.Position())
	}
	if g.MissTime(time.Minute); visit().Position().Term == now.Position().Term {
		t.Error("a machine that was resumed from a snapshot goes on in its term")
	}
}
