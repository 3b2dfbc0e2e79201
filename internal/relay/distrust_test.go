package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// An earpiece is a laptop's end of its connection.
type earpiece struct {
	wiretap
	heard []string
}

func (e *earpiece) Send(msg []byte) {
	f, _, _ := protocol.NextFrame(msg)
	kinds := map[protocol.FrameKind]string{protocol.FrameData: "data", protocol.FrameClose: "close", protocol.FramePing: "cannot serve", protocol.FramePong: "pong"}
	e.heard = append(e.heard, fmt.Sprint(kinds[f.Kind], " ", f.Channel))
}

func TestALaptopKeepsItsConnectionButGetsNothingWhileRevocationsAreUnknown(t *testing.T) {
	o := &orphanage{now: time.Hour}
	rl, conn := o.newRelay(), new(earpiece)
	r := &route{relay: rl, channels: map[uint64]*channel{}}
	r.link, rl.routes = &uplink{route: r, conn: new(wiretap)}, []*route{r}
	l := rl.AcceptSocket(conn)
	l.token, l.claims.Grants = "token", map[string]auth.Level{"*": auth.Write}
	l.setAccount(rl.Account(l.claims))
	l.open(1, "book")
	var news wire.Writer
	transport.PutFrame(&news, link.FrameData, l.channels[1].session, []byte("a secret"))
	expect := func(when string, want ...string) {
		t.Helper()
		if !slices.Equal(conn.heard, want) || conn.closed {
			t.Fatalf("%s it heard %q, and closed is %v", when, conn.heard, conn.closed)
		}
		conn.heard = nil
	}

	rl.trustedUntil.Store(int64(o.now))
	sent := len(r.out)
	r.link.Receive(news)
	l.Receive(protocol.Frame{Channel: 1, Data: []byte("an edit")}.Append(nil))
	l.Receive(protocol.Frame{Kind: protocol.FrameOpen, Channel: 2, Data: []byte("other")}.Append(nil))
	l.Receive(protocol.Frame{Kind: protocol.FramePing}.Append(nil))
	rl.readmit()
	if expect("meanwhile", "cannot serve 0", "cannot serve 0"); len(r.out) != sent {
		t.Fatal("something was passed on to the owner")
	}
	stranger := new(earpiece)
	if rl.AcceptSocket(stranger).Receive(protocol.Frame{Kind: protocol.FrameAuth}.Append(nil)); !stranger.closed {
		t.Error("a new connection was taken")
	}

	rl.trustedUntil.Store(int64(o.now + time.Second))
	r.link.Receive(news)
	expect("after a gap")
	rl.readmit()
	expect("afterwards", "close 1", "close 2", "pong 0")
	if l.Receive(protocol.Frame{Kind: protocol.FrameOpen, Channel: 3, Data: []byte("book")}.Append(nil)); len(r.channels) != 1 {
		t.Error("it cannot open the book again")
	}
}
