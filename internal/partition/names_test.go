package partition_test

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// A relay that counts the partitions differently must not give a manuscript a second owner.
func TestAnOwnerRefusesANameOfAnotherPartition(t *testing.T) {
	t.Parallel()
	s := server.Start(server.Config{Addr: "self", Store: new(store.Memory), Partitions: 2, Alone: true, EraseWithin: time.Hour}, nil, nil)
	t.Cleanup(s.Stop)
	g := &servertest.Target{T: t, Server: s}
	g.Until("the server is ready", g.Ready)
	own, foreign := catalog.NameIn(0, 2), catalog.NameIn(1, 2)
	const refusal = "is in partition 1 of 2"

	laptop := new(servertest.Tap)
	g.Link(laptop, foreign)(servertest.Hello(1))
	if laptop.Count(refusal) != 1 {
		t.Error("a laptop's session was not refused")
	}
	for _, op := range []link.Op{link.Create, link.Defer} {
		operator := new(servertest.Tap)
		h := g.AcceptLink(operator)
		call := wire.Writer{byte(op), 0}
		call.Text(foreign)
		var hello, frame wire.Writer
		transport.PutFrame(&hello, link.FrameHello, 0, []byte(link.Version))
		transport.PutFrame(&frame, link.FrameCall, 1, call)
		h.Receive(hello)
		if h.Receive(frame); operator.Count(refusal) != 1 {
			t.Errorf("call %d was not refused", op)
		}
	}
	if n := g.Totals().Manuscripts; n != 0 {
		t.Errorf("%d manuscripts were loaded", n)
	}
	if g.Link(laptop, own); laptop.Count(refusal) != 1 || g.Totals().Manuscripts != 1 {
		t.Error("its own name was not opened")
	}
}
