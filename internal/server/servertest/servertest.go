// Package servertest runs one real server for the tests of its parts, and talks to it frame by frame.
package servertest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// A Target is one server with one partition. Any token may write to any manuscript.
type Target struct {
	*testing.T
	*server.Server
	URL string
}

// Start starts one over a store, and waits until it is ready.
func Start(t *testing.T, s store.Store) *Target {
	g := &Target{T: t}
	g.Server = server.Start(server.Config{Addr: "self", Store: s, Partitions: 1, Alone: true, EraseWithin: 16 * time.Second, Verify: func(string, time.Time) (auth.Claims, error) {
		return auth.Claims{Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Write}}, nil
	}}, nil, nil)
	web := httptest.NewUnstartedServer(http.HandlerFunc(g.ServeSync))
	web.Listener = socket.Listener(web.Listener)
	web.Start()
	t.Cleanup(func() { g.Stop(); web.Close() })
	g.URL = web.URL
	g.Until("the server is ready", g.Ready)
	return g
}

// OK ends the test if there is an error.
func (g *Target) OK(err error) {
	if g.Helper(); err != nil {
		g.Fatal(err)
	}
}

// Until waits for a condition.
func (g *Target) Until(what string, done func() bool) {
	g.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A Tap is a connection that keeps what it is sent.
type Tap struct {
	Backlog atomic.Int64 // what it claims has not left yet
	Closed  atomic.Bool
	Sends   atomic.Int64
	mu      sync.Mutex
	got     []byte
}

func (c *Tap) Queued() int { return int(c.Backlog.Load()) }
func (c *Tap) Close()      { c.Closed.Store(true) }

func (c *Tap) Send(msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.got = append(c.got, msg...)
	c.Sends.Add(1)
}

// Size returns how many bytes it has been sent.
func (c *Tap) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.got)
}

// Count returns how often it has been sent a string.
func (c *Tap) Count(s string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Count(c.got, []byte(s))
}

// The bytes of docs/protocol.md.
var (
	AuthFrame = protocol.Frame{Kind: protocol.FrameAuth, Data: []byte("token")}.Append(nil)
	PingFrame = protocol.Frame{Kind: protocol.FramePing}.Append(nil)
)

func OpenFrame(channel int, name string) []byte {
	return protocol.Frame{Kind: protocol.FrameOpen, Channel: uint32(channel), Data: []byte(name)}.Append(nil)
}

func DataFrame(msg []byte) []byte { return protocol.Frame{Channel: 1, Data: msg}.Append(nil) }
func Hello(key byte) []byte       { return append(append([]byte{1, key}, make([]byte, 15)...), 0) }
func Presence(s string) []byte    { return append([]byte{5}, s...) }

func AskToRead(number int) []byte {
	return protocol.Ask{Number: uint64(number), Holds: manuscriptlog.NoCut}.Encode()
}

// Follow connects a reader, and returns once it has been answered.
func (g *Target) Follow(key byte, name string) (*Tap, transport.Handler) {
	c := new(Tap)
	h := g.AcceptLaptop(c)
	h.Receive(slices.Concat(AuthFrame, OpenFrame(1, name), DataFrame(Hello(key)), DataFrame(AskToRead(1))))
	g.Until("the reader is answered", func() bool { return c.Size() > 0 })
	return c, h
}

// Link connects as a relay does, and opens session 1.
func (g *Target) Link(c transport.Conn, name string) (send func(msg []byte)) {
	h := g.AcceptLink(c)
	put := func(kind byte, number uint64, data []byte) {
		var w wire.Writer
		transport.PutFrame(&w, kind, number, data)
		h.Receive(w)
	}
	open := wire.Writer{0, 0, 0}
	open.Text(name)
	open.Bool(false)         // it has limits
	open.Bool(true)          // and is not the API's
	auth.Book{}.Write(&open) // nor a link's
	put(link.FrameHello, 0, []byte(link.Version))
	put(link.FrameOpen, 1, open)
	return func(msg []byte) { put(link.FrameData, 1, msg) }
}

// PartsReceived returns how much of its answer each channel has been sent.
func (c *Tap) PartsReceived() map[uint32]int {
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

// AnswerBase returns the index at which the first answer that it has been sent begins, or 0.
func (c *Tap) AnswerBase() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f, rest, err := protocol.NextFrame(c.got); err == nil; f, rest, err = protocol.NextFrame(rest) {
		if part, err := protocol.DecodePart(f.Data); err == nil && protocol.KindOf(f.Data) == protocol.MsgPart {
			return (&wire.Reader{Rest: part.Data[len(protocol.Answer{}.Head()):]}).Uint()
		}
	}
	return 0
}

// OpenLaptop starts a new laptop on "book".
func (g *Target) OpenLaptop(offline bool) (*client.Laptop, *client.Manuscript) {
	l, err := client.Open(g.TempDir(), client.Options{Servers: []string{g.URL}, Token: "token", Offline: offline})
	g.OK(err)
	g.Cleanup(func() { l.Close() })
	m, err := l.Manuscript("book")
	g.OK(err)
	return l, m
}
