//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/replica"
)

var origin = time.Now()

func clock() time.Duration { return time.Since(origin) + 1 }

// A tab is a reader that does not decode the text, so that one core can run thousands. It dials, pings and gives up by the
// real rules, and like a browser hears only whole messages. With Presence it announces itself whenever it has caught up,
// as a page does.
type tab struct {
	*group
	book *book
	c    *replica.Connection
	conn net.Conn
	in   []byte
	key  protocol.Key

	dialed   chan dialed // or nil
	stopDial func()

	channel            uint32
	asks, last         uint64
	open, follows, had bool
	answer             []byte
	since              time.Time // from when it has not been following
	announced          bool
	askAt              time.Duration
}

func (g *group) tab(b *book, leave float64, counted bool) {
	token, dial := g.identity(auth.Read)
	t := &tab{group: g, book: b, c: replica.NewConnection(len(g.Servers), token, rand.Uint64), since: time.Now()}
	if !counted {
		t.group = &group{Presence: g.Presence, ReadKB: g.ReadKB, seconds: g.seconds}
	}
	for i := range t.key {
		t.key[i] = byte(rand.Uint32())
	}
	g.count("tabs", t.since, 1)
	defer t.hangUp()
	for leave == 0 || zero.Load() == nil || time.Now().Before(when(leave)) {
		now := clock()
		t.c.Tick(now)
		wake := now + time.Second
		if t.c.Online() {
			wake = min(wake, t.speak(now))
		}
		t.c.Expect(t.open && !t.follows, now)
		orders := t.c.Take(wake)
		if orders.Hangup {
			t.hangUp()
		}
		if orders.Abandon {
			t.stopDial()
			t.dialed = nil
		}
		if orders.Dial {
			t.dial(dial, g.Servers[orders.Server])
		}
		if t.dialed != nil && t.conn != nil {
			orders.Wake = min(orders.Wake, now+20*time.Millisecond) // it cannot wait for both sockets
		}
		wait := orders.Wake - now
		if t.conn != nil {
			if wait = 0; t.exchange(orders) != nil {
				t.hangUp()
				t.c.Disconnected(clock())
			}
		}
		t.awaitDial(wait)
	}
}

// A dialed is the outcome of a dial: a connection and what has been read from it, or nil.
type dialed struct {
	conn net.Conn
	in   []byte
}

func (t *tab) dial(dial func(context.Context, string, string) (net.Conn, error), server string) {
	ctx, cancel := context.WithCancel(context.Background())
	outcome, greeting := make(chan dialed), t.c.Greeting(clock())
	t.dialed, t.stopDial = outcome, cancel
	go func() {
		var d dialed
		conn, err := dial(ctx, "tcp", server)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() }) // which never happens to the dial that becomes the connection
			if d, err = t.upgrade(conn, greeting); err != nil {
				conn.Close()
			}
		}
		select {
		case outcome <- d:
		case <-ctx.Done():
		}
	}()
}

func (t *tab) awaitDial(wait time.Duration) {
	var d dialed
	select {
	case d = <-t.dialed:
	default:
		if wait <= 0 {
			return
		}
		select {
		case d = <-t.dialed:
		case <-time.After(wait):
			return
		}
	}
	if t.dialed = nil; d.conn == nil {
		t.c.DialFailed(clock())
		return
	}
	t.hangUp()
	t.conn, t.in = d.conn, d.in
	t.c.Connected(clock())
}

func (t *tab) upgrade(conn net.Conn, greeting []byte) (dialed, error) {
	if t.ReadKB > 0 {
		conn.(*net.TCPConn).SetReadBuffer(32 << 10)
	}
	if secure != nil {
		conn = tls.Client(conn, secure)
	}
	fmt.Fprintf(conn, "GET /v1/sync HTTP/1.1\r\nHost: stet\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"+
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: %s\r\n\r\n", release.Sync.Names()[0])
	r := bufio.NewReaderSize(conn, 512)
	answer, err := http.ReadResponse(r, nil)
	if err != nil {
		return dialed{}, err
	} else if answer.StatusCode != http.StatusSwitchingProtocols {
		return dialed{}, errors.New(answer.Status)
	}
	if greeting != nil {
		conn.Write(masked(greeting))
		if first, err := r.Peek(4); err != nil || !replica.IsWelcome(first[2:]) { // a pong has two bytes
			return dialed{}, errors.New("it cannot serve")
		}
	}
	rest, _ := r.Peek(r.Buffered())
	return dialed{conn, append(make([]byte, 0, 2048), rest...)}, nil
}

// masked returns a WebSocket message whose mask is all zeros.
func masked(msg []byte) []byte {
	if len(msg) > 125 {
		return append([]byte{0x82, 0x80 | 126, byte(len(msg) >> 8), byte(len(msg)), 0, 0, 0, 0}, msg...)
	}
	return append([]byte{0x82, 0x80 | byte(len(msg)), 0, 0, 0, 0}, msg...)
}

func (t *tab) hangUp() {
	if t.conn != nil {
		t.conn.Close()
	}
	t.conn, t.in = nil, nil
	t.endSession()
}

func (t *tab) endSession() {
	if t.follows {
		t.following.Add(-1)
		t.since = time.Now()
	}
	t.open, t.follows, t.answer, t.announced = false, false, nil, false
}

func (t *tab) send(msg []byte) { t.c.Send(protocol.Frame{Channel: t.channel, Data: msg}) }

// speak returns when it next has something to say.
func (t *tab) speak(now time.Duration) time.Duration {
	if !t.open && now < t.askAt {
		return t.askAt
	} else if !t.open {
		t.open, t.channel, t.asks = true, t.channel+1, t.asks+1
		ask := protocol.Ask{Number: t.asks, At: manuscriptlog.NewLedger().Place(), Holds: manuscriptlog.NoCut}
		if place := t.book.place.Load(); place != nil && t.last > 0 {
			ask.At = *place
			ask.At.Index = t.last
		}
		t.count("asks", time.Now(), 1)
		t.c.Send(protocol.Frame{Kind: protocol.FrameOpen, Channel: t.channel, Data: []byte(t.book.name)})
		t.send(protocol.Hello{Key: t.key, Name: "tab"}.Encode())
		t.send(ask.Encode())
	}
	if t.Presence && t.follows && !t.announced {
		t.send(protocol.EncodeAnnouncement([]byte("{}"))) // the least that a page says: it has no cursor
		t.announced = true
	}
	return now + time.Hour
}

// exchange writes, and then reads once. It speaks just enough WebSocket.
func (t *tab) exchange(orders replica.Orders) error {
	for _, msg := range orders.Send {
		if _, err := t.conn.Write(masked(msg)); err != nil {
			return err
		}
	}
	if len(t.in) == cap(t.in) {
		t.in = append(make([]byte, 0, 2*cap(t.in)), t.in...)
	}
	room := t.in[len(t.in):cap(t.in)]
	if t.ReadKB > 0 {
		room = room[:min(len(room), int(t.ReadKB*100))]
	}
	t.conn.SetReadDeadline(origin.Add(max(orders.Wake, clock()+20*time.Millisecond)))
	n, err := t.conn.Read(room)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	if t.ReadKB > 0 {
		time.Sleep(time.Duration(float64(n) / t.ReadKB * 1e6))
	}
	s := t.at(time.Now())
	s.bytes.Add(int64(n))
	in := t.in[:len(t.in)+n]
	for len(in) >= 2 {
		head, size := 2, int(in[1])
		if size == 126 && len(in) >= 4 {
			head, size = 4, int(binary.BigEndian.Uint16(in[2:]))
		} else if size == 127 && len(in) >= 10 {
			head, size = 10, int(binary.BigEndian.Uint64(in[2:]))
		}
		if len(in) < head+size {
			break
		} else if in[0] != 0x82 {
			return errors.New("not a whole binary message")
		}
		t.receive(in[head:head+size], s)
		in = in[head+size:]
	}
	t.in = append(t.in[:0], in...)
	return nil
}

func (t *tab) receive(msg []byte, s *second) {
	now, announcements := clock(), int64(0)
	defer func() { s.announcements.Add(announcements) }()
	for t.c.Heard(now); len(msg) > 0 && t.c.Online(); {
		f, rest, err := protocol.NextFrame(msg)
		msg = rest
		switch mine := t.open && f.Channel == t.channel; {
		case err != nil:
			return
		case f.Kind == protocol.FramePing || f.Kind == protocol.FramePong:
			t.c.HeardPing(f, len(t.answer) == 0, now)
		case f.Kind == protocol.FrameClose && (mine || f.Channel == 0):
			if t.refused(f.Data, now); f.Channel == 0 {
				t.c.Hangup(now)
			} else if protocol.DecodeRefusal(f.Data).Code == protocol.Unavailable {
				t.c.TryAnother(now)
			}
		case f.Kind == protocol.FrameData && mine:
			t.c.HeardNews(f.Data, now)
			switch protocol.KindOf(f.Data) {
			case protocol.MsgEntries:
				if e, err := protocol.DecodeEntries(f.Data); err == nil {
					t.last = e.Segment.Last
				}
			case protocol.MsgPart:
				t.receivePart(f.Data)
			case protocol.MsgRefusal:
				if t.follows && protocol.DecodeRefusal(f.Data).Code == protocol.Moved { // its session goes on
					t.announced = false
				} else {
					t.refused(f.Data, now)
				}
			case protocol.MsgPresence, protocol.MsgCursor, protocol.MsgRoster:
				announcements++
			}
		}
	}
}

func (t *tab) refused(why []byte, now time.Duration) {
	t.count("refused: "+protocol.DecodeRefusal(why).Reason, time.Now(), 1)
	if t.endSession(); t.asks > 3 {
		t.askAt = now + rand.N(min(50*time.Millisecond<<min(t.asks-3, 10), 5*time.Second))
	}
}

func (t *tab) receivePart(msg []byte) {
	part, err := protocol.DecodePart(msg)
	if err != nil || part.Ask != t.asks || part.Offset != len(t.answer) {
		return
	}
	if t.answer = append(t.answer, part.Data...); part.Total > protocol.LongAnswer {
		t.send(protocol.More{Ask: part.Ask, Received: len(t.answer)}.Encode())
	}
	if len(t.answer) < part.Total {
		return
	}
	answer, err := protocol.DecodeAnswer(t.answer)
	if err != nil {
		failed.Store(err.Error(), true)
		return
	}
	if t.last = answer.StoredLog.Last(); !t.had && t.last > 0 && t.Writers > 0 && t.book.place.CompareAndSwap(nil, new(manuscriptlog.NewLedger().Place())) {
		if ledger, err := answer.StoredLog.LedgerAt(t.last); err == nil {
			t.book.place.Store(new(ledger.Place()))
		}
	}
	t.waited(map[bool]string{false: "open", true: "back"}[t.had], t.since)
	t.answer, t.follows, t.had = nil, true, true
	t.following.Add(1)
	t.c.CaughtUp()
}
