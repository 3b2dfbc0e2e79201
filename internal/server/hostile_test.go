package server

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// These tests are attacks. Each asserts an upper bound on what the server does, so a slow machine cannot fail one.

// A target is one server with one partition. Any token may write to any manuscript.
type target struct {
	*testing.T
	*Server
	url string
}

func newTarget(t *testing.T, s store.Store) *target {
	g := &target{T: t}
	g.Server = Start(Config{Addr: "self", Store: s, Partitions: 1, Alone: true, EraseWithin: 16 * time.Second, Verify: func(string, time.Time) (auth.Claims, error) {
		return auth.Claims{Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Write}}, nil
	}}, nil, nil)
	web := httptest.NewUnstartedServer(http.HandlerFunc(g.ServeSync))
	web.Listener = Listener(web.Listener)
	web.Start()
	t.Cleanup(func() { g.Stop(); web.Close() })
	g.url = web.URL
	g.until("the server is ready", g.Ready)
	return g
}

func (g *target) ok(err error) {
	if g.Helper(); err != nil {
		g.Fatal(err)
	}
}

func (g *target) until(what string, done func() bool) {
	g.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A tap is a connection that keeps what it is sent.
type tap struct {
	queued atomic.Int64 // what it claims has not left yet
	closed atomic.Bool
	mu     sync.Mutex
	got    []byte
}

func (c *tap) Queued() int { return int(c.queued.Load()) }
func (c *tap) Close()      { c.closed.Store(true) }

func (c *tap) Send(msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.got = append(c.got, msg...)
}

func (c *tap) size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.got)
}

func (c *tap) count(s string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Count(c.got, []byte(s))
}

// The bytes of docs/protocol.md.
var (
	authFrame = protocol.Frame{Kind: protocol.FrameAuth, Data: []byte("token")}.Append(nil)
	pingFrame = protocol.Frame{Kind: protocol.FramePing}.Append(nil)
)

func openFrame(channel int, name string) []byte {
	return protocol.Frame{Kind: protocol.FrameOpen, Channel: uint32(channel), Data: []byte(name)}.Append(nil)
}

func dataFrame(msg []byte) []byte { return protocol.Frame{Channel: 1, Data: msg}.Append(nil) }
func hello(key byte) []byte       { return append(append([]byte{1, key}, make([]byte, 15)...), 0) }
func presence(s string) []byte    { return append([]byte{5}, s...) }

func askToRead(number int) []byte {
	return protocol.Ask{Number: uint64(number), Holds: manuscriptlog.NoCut}.Encode()
}

// follow connects a reader, and returns once it has been answered.
func (g *target) follow(key byte, name string) (*tap, Handler) {
	c := new(tap)
	h := g.AcceptLaptop(c)
	h.Receive(slices.Concat(authFrame, openFrame(1, name), dataFrame(hello(key)), dataFrame(askToRead(1))))
	g.until("the reader is answered", func() bool { return c.size() > 0 })
	return c, h
}

// link connects as a relay does, and opens session 1.
func (g *target) link(c Conn, name string) (send func(msg []byte)) {
	h := g.AcceptLink(c)
	put := func(kind byte, number uint64, data []byte) {
		var w wire.Writer
		putFrame(&w, kind, number, data)
		h.Receive(w)
	}
	open := wire.Writer{0, 0, 0}
	open.Text(name)
	open.Bool(false) // it has limits
	open.Bool(true)  // and is not the API's
	put(linkHello, 0, []byte(linkVersion))
	put(linkOpen, 1, open)
	return func(msg []byte) { put(linkData, 1, msg) }
}

func TestFloodsOfTinyMessagesAreReadSlowly(t *testing.T) {
	for name, flood := range map[string]func(*websocket.Conn) error{
		"WebSocket pings without a token": func(ws *websocket.Conn) error { return ws.WriteMessage(websocket.PingMessage, nil) },
		"pings":                           func(ws *websocket.Conn) error { return ws.WriteMessage(websocket.BinaryMessage, pingFrame) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, started := newTarget(t, new(store.Memory)), time.Now()
			ws, _, err := (&websocket.Dialer{Subprotocols: release.Sync.Names()}).Dial("ws"+strings.TrimPrefix(g.url, "http"), nil)
			g.ok(err)
			defer ws.Close()
			if name == "pings" {
				g.ok(ws.WriteMessage(websocket.BinaryMessage, authFrame))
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
				pongs += len(msg) / len(pingFrame)
			}
			if most := int((time.Since(started)+allowance)/costOfData) + 200; pongs > most {
				t.Errorf("%d were answered; the limit allows %d", pongs, most)
			}
		})
	}
}

func TestAConnectionHasOneSessionForEachManuscript(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	_, h := g.follow(1, "book")
	for channel := 2; channel < 100; channel++ {
		h.Receive(openFrame(channel, "book"))
	}
	report, err := g.Call(t.Context(), "book", link.Stat, 0)
	if g.ok(err); report.Connected != 1 {
		t.Errorf("one connection has %d sessions, and is sent each edit so many times", report.Connected)
	}
}

// A token for a prefix can open any number of names, and each takes memory though no such manuscript exists.
func TestTheManuscriptsThatASubjectHasOpenAreBounded(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	others := g.Account(auth.Claims{})
	defer others.Close()
	others.Count(limits.Channels, limits.Defaults.BufferedMiB<<20-2*channelBytes) // in place of opening so many
	const refused = "too many manuscripts are open"
	c, h := g.follow(1, "a")
	if h.Receive(openFrame(2, "b")); c.count(refused) > 0 {
		t.Fatal("the last place is refused")
	}
	if h.Receive(openFrame(3, "c")); c.count(refused) != 1 {
		t.Fatal("one more is not refused")
	}
	h.Closed()
	c, h = g.follow(2, "c")
	if h.Receive(openFrame(2, "d")); c.count(refused) > 0 {
		t.Error("the places of a connection that has ended are not free")
	}
}

func TestRenewingATokenIsPaidForByTheChannel(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	c := new(tap)
	h := g.AcceptLaptop(c)
	h.Receive(authFrame)
	for channel := 1; channel <= 1000; channel++ {
		h.Receive(openFrame(channel, fmt.Sprint("book", channel)))
	}
	if h.Receive(bytes.Repeat(authFrame, 2000)); c.count("too many frames") == 0 {
		t.Error("one message had two million channels checked")
	}
}

func TestAFloodOfPresenceIsThinnedAndItsLastArrives(t *testing.T) {
	g, started := newTarget(t, new(store.Memory)), time.Now()
	victim, _ := g.follow(1, "book")
	_, h := g.follow(2, "book")
	for range 2000 {
		h.Receive(dataFrame(presence("flood")))
	}
	h.Receive(dataFrame(presence("last")))
	g.until("the last arrives", func() bool { return victim.count("last") == 1 })
	if got, most := victim.count("flood"), 1+int(time.Since(started)/(10*time.Millisecond)); got > most {
		t.Errorf("a co-editor was sent %d announcements; at most %d should be", got, most)
	}
}

func TestAskingAgainAndAgainQueuesOneWindow(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	l, err := client.Open(t.TempDir(), client.Options{Servers: []string{g.url}, Token: "token"})
	g.ok(err)
	defer l.Close()
	m, err := l.Manuscript("book")
	g.ok(err)
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	g.ok(m.Insert(0, hex.EncodeToString(noise)))
	g.ok(m.WaitSaved(t.Context()))

	c := new(tap)
	c.queued.Store(bulkQueue) // the link is busy
	send := g.link(c, "book")
	send(hello(1))
	for number := 1; number <= 20; number++ {
		send(askToRead(number))
		_, err := g.Call(t.Context(), "book", link.Stat, 0) // so that it is answered
		g.ok(err)
		send(protocol.More{Ask: uint64(number), Received: 1 << 10}.Encode()) // which opens the answer's window
	}
	c.queued.Store(0)
	g.until("the link has caught up", func() bool {
		send(protocol.More{Ask: 20, Received: 1 << 10}.Encode()) // in case the last answer had not begun
		return c.size() > 500<<10
	})
	if _, err = g.Call(t.Context(), "book", link.Stat, 0); c.size() > 2<<20 {
		t.Errorf("the owner had queued %d bytes for one laptop (%v)", c.size(), err)
	}
}

// An unreadTap is a connection whose laptop reads nothing.
type unreadTap struct{ tap }

func (c *unreadTap) Queued() int { return c.size() }

func (c *unreadTap) Send(msg []byte) {
	if !c.closed.Load() {
		c.tap.Send(msg)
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
		if _, err := catalog.FileOf(s, fmt.Sprint("book", i)).Write(t.Context(), catalog.Head{}, manuscriptlog.Archive{Base: 1, Snapshot: noise}, ledger); err != nil {
			t.Fatal(err)
		}
	}
	g, c := newTarget(t, s), new(unreadTap)
	h := g.AcceptLaptop(c)
	send := func(book int, msg []byte) {
		h.Receive(protocol.Frame{Channel: uint32(book + 1), Data: msg}.Append(nil))
	}
	h.Receive(authFrame)
	for i := range books {
		h.Receive(openFrame(i+1, fmt.Sprint("book", i)))
		send(i, hello(1))
		send(i, askToRead(1))
	}
	g.until("the laptop is cut off", func() bool {
		for i, received := range c.partsReceived() {
			send(int(i)-1, protocol.More{Ask: 1, Received: received}.Encode())
		}
		return c.closed.Load()
	})
	if most := maxLaptopQueue + 2*protocol.PieceBytes; c.size() < maxLaptopQueue || c.size() > most {
		t.Errorf("it was cut off with %d bytes queued, and not between %d and %d", c.size(), maxLaptopQueue, most)
	}
}

// partsReceived returns how much of its answer each channel has been sent.
func (c *tap) partsReceived() map[uint32]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	received := map[uint32]int{}
	for f, rest, err := protocol.NextFrame(c.got); err == nil; f, rest, err = protocol.NextFrame(rest) {
		if part, err := protocol.DecodePart(f.Data); err == nil && protocol.KindOf(f.Data) == protocol.MsgPart {
			received[f.Channel] = part.Offset + len(part.Data)
		}
	}
	return received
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
	g, c := newTarget(t, stuckFiles{new(store.Memory)}), new(tap)
	send := g.link(c, "book")
	for range 100_000 {
		send(nil)
	}
	if c.count("too much") != 1 {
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
	_, err := catalog.FileOf(s, "book").Write(ctx, catalog.Head{}, manuscriptlog.Archive{Base: 1, Snapshot: snapshot.Sum()}, ledger)
	g := newTarget(t, s)
	g.ok(err)
	g.Ask("book", link.Cut, 0, func(link.Report, error) {})
	g.until("the cut is logged and moved to the file, so that the partition's log can be trimmed", func() bool {
		h, err := catalog.FileOf(s, "book").Head(ctx)
		return err == nil && h.Ledger.Newest().Cut == 1
	})
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = g.Call(ctx, "book", link.Erase, 0)
	g.ok(err)
}
