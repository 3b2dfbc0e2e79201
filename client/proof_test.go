package client_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A mirroredStore also writes to a second store, until that is set aside as an old disk.
type mirroredStore struct {
	store.Memory
	mu     sync.Mutex
	mirror *store.Memory
}

func (s *mirroredStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pos, err := s.Memory.Append(ctx, log, after, data)
	if err == nil && s.mirror != nil {
		_, err = s.mirror.Append(context.WithoutCancel(ctx), log, after, data)
	}
	return pos, err
}

func (s *mirroredStore) setMirrorAside() (old *store.Memory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, s.mirror = s.mirror, nil
	return old
}

// A breakingConn breaks when it reads some words, as long as it has breaks left.
type breakingConn struct {
	net.Conn
	at     string
	breaks *atomic.Int64
}

func (c breakingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if bytes.Contains(b[:n], []byte(c.at)) && c.breaks.Add(-1) >= 0 {
		c.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

// The store goes back to an old disk, and only Ann can prove it. Her connection breaks several times between the owner's
// request for her state and its first part. That gap is long if the offer must wait for another book's transfer.
func TestALaptopProvesALossThoughItsConnectionKeepsBreaking(t *testing.T) {
	disks := &mirroredStore{mirror: new(store.Memory)}
	s := &novelSite{Site: apitest.New(t, 1).Start(server.Config{Store: disks, Partitions: 1}), t: t}
	var breaks atomic.Int64
	ann := s.open(t.TempDir(), client.Options{
		Token: s.token("ann", auth.Write),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return breakingConn{conn, "has read further", &breaks}, err
		},
	})
	ann.sync()
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	old := disks.setMirrorAside()
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.remove("\nFour figs.")
	ben.sync()
	ben.goOffline()
	ann.sync()
	ann.goOffline()
	s.Stop()
	s.Start(server.Config{Store: old, Partitions: 1})

	breaks.Store(3)
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", ""))
	if why := ann.told(client.FellBack); len(why) > 0 {
		t.Errorf("Ann fell back: %q", why)
	}
}

// askAsIfAhead opens a channel, and asks as a laptop that has read further than the service.
func (w *handWire) askAsIfAhead(channel uint32, name string) {
	at := manuscriptlog.Place{Position: manuscriptlog.Position{Index: 1000, Term: 1000}}
	w.write(protocol.Frame{Kind: protocol.FrameOpen, Channel: channel, Data: []byte(name)})
	for _, msg := range [][]byte{
		protocol.Hello{Key: protocol.Key{2}}.Encode(),
		protocol.Ask{Number: uint64(channel), At: at, Write: true, CanOffer: true, Holds: manuscriptlog.NoCut}.Encode(),
	} {
		w.write(protocol.Frame{Kind: protocol.FrameData, Channel: channel, Data: msg})
	}
}

func (w *handWire) nextFrame() protocol.Frame {
	w.conn.SetReadDeadline(time.Now().Add(syncPatience))
	_, msg, err := w.conn.ReadMessage()
	check(w.site.t, err)
	f, _, _ := protocol.NextFrame(msg)
	return f
}

func requestsOffer(f protocol.Frame) bool {
	why := protocol.DecodeRefusal(f.Data)
	return f.Kind == protocol.FrameData && why != nil && why.Code == protocol.OfferFirst
}

// closingFrame returns what a laptop of this release sends when a manuscript is closed.
func closingFrame(t *testing.T) protocol.Frame {
	l := replica.NewLaptop(1, "token", rand.Uint64)
	_, err := l.Open("novel", nil, replica.Options{})
	check(t, err)
	for now := time.Duration(0); now < 3*time.Second; now += 100 * time.Millisecond {
		if now == 2*time.Second {
			l.Close("novel")
		}
		ready := l.Poll(now)
		if ready.Dial {
			l.Connected(now)
		}
		for _, w := range ready.Writes {
			l.Durable(w.Name, w.Number)
		}
		for _, msg := range ready.Send {
			if f, _, _ := protocol.NextFrame(msg); f.Kind == protocol.FrameClose {
				return f
			}
		}
	}
	t.Fatal("it closes no channel")
	return protocol.Frame{}
}

// A manuscript may be closed, or unloaded, while its offer waits for another book's transfer.
func TestALaptopThatOnlyClosesAManuscriptIsStillAskedForProof(t *testing.T) {
	s, _ := writtenNovel(t)
	w, closing := s.dial(), closingFrame(t)
	w.write(protocol.Frame{Kind: protocol.FrameClose, Channel: 1})
	for closing.Channel = 2; closing.Channel <= 5; closing.Channel++ {
		w.askAsIfAhead(closing.Channel, "novel")
		if !requestsOffer(w.nextFrame()) {
			t.Fatalf("at ask %d it is not asked for an offer", closing.Channel-1)
		}
		w.write(closing)
	}
}
