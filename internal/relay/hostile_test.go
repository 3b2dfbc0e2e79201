package relay_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/relay"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// These tests are attacks. Each asserts an upper bound on what a relay does, so a slow machine cannot fail one.

func TestFloodsOfTinyMessagesAreReadSlowly(t *testing.T) {
	for name, flood := range map[string]func(*websocket.Conn) error{
		"WebSocket pings without a token": func(ws *websocket.Conn) error { return ws.WriteMessage(websocket.PingMessage, nil) },
		"pings":                           func(ws *websocket.Conn) error { return ws.WriteMessage(websocket.BinaryMessage, servertest.PingFrame) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, started := servertest.Start(t, new(store.Memory)), time.Now()
			ws, _, err := (&websocket.Dialer{Subprotocols: release.Sync.Names()}).Dial("ws"+strings.TrimPrefix(g.URL, "http"), nil)
			g.OK(err)
			defer ws.Close()
			if name == "pings" {
				g.OK(ws.WriteMessage(websocket.BinaryMessage, servertest.AuthFrame))
			}
			go func() {
				for flood(ws) == nil {
				}
			}()
			pongs := 0
			ws.SetPongHandler(func(string) error { pongs++; return nil })
			for ws.SetReadDeadline(started.Add(2 * time.Second)); err == nil; {
				var msg []byte
				_, msg, err = ws.ReadMessage()
				pongs += len(msg) / len(servertest.PingFrame)
			}
			if most := int((time.Since(started)+relay.Allowance)/relay.CostOfData) + 200; pongs > most {
				t.Errorf("%d were answered; the limit allows %d", pongs, most)
			}
		})
	}
}

func TestAConnectionHasOneSessionForEachManuscript(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	_, h := g.Follow(1, "book")
	for channel := 2; channel < 100; channel++ {
		h.Receive(servertest.OpenFrame(channel, "book"))
	}
	report, err := g.Call(t.Context(), "book", link.Stat, 0)
	if g.OK(err); report.Connected != 1 {
		t.Errorf("one connection has %d sessions, and is sent each edit so many times", report.Connected)
	}
}

// A token for a prefix can open any number of names, and each takes memory though no such manuscript exists.
func TestTheManuscriptsThatASubjectHasOpenAreBounded(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	others := g.Account(auth.Claims{})
	defer others.Close()
	others.Count(limits.Channels, limits.Defaults.BufferedMiB<<20-2*relay.ChannelBytes) // in place of opening so many
	const refused = "too many manuscripts are open"
	c, h := g.Follow(1, "a")
	if h.Receive(servertest.OpenFrame(2, "b")); c.Count(refused) > 0 {
		t.Fatal("the last place is refused")
	}
	if h.Receive(servertest.OpenFrame(3, "c")); c.Count(refused) != 1 {
		t.Fatal("one more is not refused")
	}
	h.Closed()
	c, h = g.Follow(2, "c")
	if h.Receive(servertest.OpenFrame(2, "d")); c.Count(refused) > 0 {
		t.Error("the places of a connection that has ended are not free")
	}
}

func TestRenewingATokenIsPaidForByTheChannel(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	c := new(servertest.Tap)
	h := g.AcceptLaptop(c)
	h.Receive(servertest.AuthFrame)
	for channel := 1; channel <= 1000; channel++ {
		h.Receive(servertest.OpenFrame(channel, fmt.Sprint("book", channel)))
	}
	if h.Receive(bytes.Repeat(servertest.AuthFrame, 2000)); c.Count("too many frames") == 0 {
		t.Error("one message had two million channels checked")
	}
}

// An unreadTap is a connection whose laptop reads nothing.
type unreadTap struct{ servertest.Tap }

func (c *unreadTap) Queued() int { return c.Size() }

func (c *unreadTap) Send(msg []byte) {
	if !c.Closed.Load() {
		c.Tap.Send(msg)
	}
}

// Our laptops take one long answer at a time, but nothing makes them.
func TestALaptopThatTakesManyLongAnswersAtOnceAndReadsNoneIsCutOff(t *testing.T) {
	const books, bookBytes = 24, 1 << 20
	s := new(store.Memory)
	ledger, noise := manuscriptlog.NewLedger(), make([]byte, bookBytes)
	ledger.Index = 1
	rand.NewChaCha8([32]byte{}).Read(noise)
	for i := range books {
		if _, err := catalog.FileOf(s, fmt.Sprint("book", i)).Write(t.Context(), catalog.Head{}, manuscriptlog.StoredLog{Base: 1, Snapshot: noise}, ledger); err != nil {
			t.Fatal(err)
		}
	}
	g, c := servertest.Start(t, s), new(unreadTap)
	h := g.AcceptLaptop(c)
	send := func(book int, msg []byte) {
		h.Receive(protocol.Frame{Channel: uint32(book + 1), Data: msg}.Append(nil))
	}
	h.Receive(servertest.AuthFrame)
	for i := range books {
		h.Receive(servertest.OpenFrame(i+1, fmt.Sprint("book", i)))
		send(i, servertest.Hello(1))
		send(i, servertest.AskToRead(1))
	}
	g.Until("the laptop is cut off", func() bool {
		for i, received := range c.PartsReceived() {
			send(int(i)-1, protocol.More{Ask: 1, Received: received}.Encode())
		}
		return c.Closed.Load()
	})
	if most := relay.MaxLaptopQueue + 2*protocol.PieceBytes; c.Size() < relay.MaxLaptopQueue || c.Size() > most {
		t.Errorf("it was cut off with %d bytes queued, and not between %d and %d", c.Size(), relay.MaxLaptopQueue, most)
	}
}
