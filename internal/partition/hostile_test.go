package partition_test

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/partition"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// These tests are attacks. Each asserts an upper bound on what an owner does, so a slow machine cannot fail one.

func TestAFloodOfPresenceIsThinnedAndItsLastArrives(t *testing.T) {
	g, started := servertest.Start(t, new(store.Memory)), time.Now()
	victim, _ := g.Follow(1, "book")
	_, h := g.Follow(2, "book")
	for range 2000 {
		h.Receive(servertest.DataFrame(servertest.Presence("flood")))
	}
	h.Receive(servertest.DataFrame(servertest.Presence("last")))
	g.Until("the last arrives", func() bool { return victim.Count("last") == 1 })
	if got, most := victim.Count("flood"), 1+int(time.Since(started)/(10*time.Millisecond)); got > most {
		t.Errorf("a co-editor was sent %d announcements; at most %d should be", got, most)
	}
}

func TestAskingAgainAndAgainQueuesOneWindow(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	l, err := client.Open(t.TempDir(), client.Options{Servers: []string{g.URL}, Token: "token"})
	g.OK(err)
	defer l.Close()
	m, err := l.Manuscript("book")
	g.OK(err)
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	g.OK(m.Insert(0, hex.EncodeToString(noise)))
	g.OK(m.WaitSaved(t.Context()))

	c := new(servertest.Tap)
	c.Backlog.Store(partition.BulkQueue) // the link is busy
	send := g.Link(c, "book")
	send(servertest.Hello(1))
	for number := 1; number <= 20; number++ {
		send(servertest.AskToRead(number))
		_, err := g.Call(t.Context(), "book", link.Stat, 0) // so that it is answered
		g.OK(err)
		send(protocol.More{Ask: uint64(number), Received: 1 << 10}.Encode()) // which opens the answer's window
	}
	c.Backlog.Store(0)
	g.Until("the link has caught up", func() bool {
		send(protocol.More{Ask: 20, Received: 1 << 10}.Encode()) // in case the last answer had not begun
		return c.Size() > 500<<10
	})
	if _, err = g.Call(t.Context(), "book", link.Stat, 0); c.Size() > 2<<20 {
		t.Errorf("the owner had queued %d bytes for one laptop (%v)", c.Size(), err)
	}
}

// A stuckFiles is a store in which manuscripts' files cannot be read.
type stuckFiles struct{ store.Store }

func (s stuckFiles) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if log.Kind == store.Manuscript {
		<-ctx.Done()
	}
	return s.Store.Last(ctx, log)
}

func TestWhatWaitsForAManuscriptToLoadIsBounded(t *testing.T) {
	g, c := servertest.Start(t, stuckFiles{new(store.Memory)}), new(servertest.Tap)
	send := g.Link(c, "book")
	for range 100_000 {
		send(nil)
	}
	if c.Count("too much") != 1 {
		t.Error("the owner kept them all")
	}
}

func TestAManuscriptThatCannotBeCutHoldsUpNoOtherAndCanBeDeleted(t *testing.T) {
	s, ctx := new(store.Memory), t.Context()
	ledger := manuscriptlog.NewLedger()
	ledger.Index = 1
	snapshot := append(wire.Writer("stet"), wire.Version)
	snapshot.Bytes(ledger.Encode())
	snapshot.Bytes(nil) // no aliases
	snapshot.Text("not a text")
	_, err := catalog.FileOf(s, "book").Write(ctx, catalog.Head{}, manuscriptlog.StoredLog{Base: 1, Snapshot: snapshot.Sum()}, ledger)
	g := servertest.Start(t, s)
	g.OK(err)
	g.Ask("book", link.Cut, 0, func(link.Report, error) {})
	g.Until("the cut is logged and moved to the file, so that the partition's log can be trimmed", func() bool {
		h, err := catalog.FileOf(s, "book").Head(ctx)
		return err == nil && h.Ledger.Newest().Cut == 1
	})
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = g.Call(ctx, "book", link.Erase, 0)
	g.OK(err)
}
