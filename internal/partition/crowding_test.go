package partition_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// stalledQueue returns a function that sends a subject's largest push to a partition that takes none, and reports whether it was queued.
func stalledQueue(t *testing.T) (*servertest.Target, func(subject string) bool) {
	g, c := servertest.Start(t, unreadFiles{new(store.Memory), t.Context()}), new(servertest.Tap)
	h, sessions := g.AcceptLink(c), uint64(0)
	return g, func(subject string) bool {
		open := wire.Writer{0}
		open.Text(subject)
		open.Text(subject)
		open.Text("book of " + subject)
		open.Bool(false) // it has limits
		open.Bool(true)  // and is not the API's
		auth.Book{}.Write(&open)
		var w wire.Writer
		if sessions++; sessions == 1 {
			transport.PutFrame(&w, link.FrameHello, 0, []byte(link.Version))
			h.Receive(w)
			w = nil
		}
		transport.PutFrame(&w, link.FrameOpen, sessions, open)
		transport.PutFrame(&w, link.FrameData, sessions, make([]byte, protocol.MaxMessage))
		before := g.Backlog()
		h.Receive(w)
		return g.Backlog() > before
	}
}

func TestDozensOfSubjectsCannotKeepOthersOutOfAPartitionsQueue(t *testing.T) {
	knownbug.Open(t, "X28", "Ann's message is turned away")
	_, queues := stalledQueue(t)
	for i := range 100 {
		for queues(fmt.Sprint("mallory", i)) {
		}
	}
	if !queues("ann") {
		t.Error("Ann's message is turned away")
	}
}

func TestAFewSubjectsCannotKeepOthersOutOfAPartitionsQueue(t *testing.T) {
	g, queues := stalledQueue(t)
	for i := range 8 {
		for queues(fmt.Sprint("mallory", i)) {
		}
	}
	if full := g.Backlog(); full < 64<<20 || !queues("ann") {
		t.Errorf("with %d MiB queued by others, Ann's message is turned away", full>>20)
	}
	for i := 0; queues(fmt.Sprint("crowd", i)); i++ {
	}
	if g.Backlog() > 130<<20 {
		t.Errorf("%d MiB are queued", g.Backlog()>>20)
	}
}

// unreadFiles is a store in which no manuscript loads, or fails to, until a context ends.
type unreadFiles struct {
	store.Store
	until context.Context
}

func (s unreadFiles) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if log.Kind == store.Manuscript {
		<-s.until.Done()
	}
	return s.Store.Last(ctx, log)
}
