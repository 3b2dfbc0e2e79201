package server

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/protocol"
)

// This file bounds the memory that connections can make a relay hold. Before its token, a connection has a little, and
// there can be only so many. After it, whatever is more than a little counts against the token's subject.

const (
	freeMessage   = 4 << 10  // of an unfinished message is not counted
	freeQueue     = 32 << 10 // nor so much that the laptop has yet to read
	maxTokenFrame = 32 << 10
)

var refuseLongToken = protocol.Refuse(protocol.Unauthorized, "a frame with tokens must come first, and have at most %d bytes", maxTokenFrame)

// A lobby holds the connections that have shown no token. When it is full it closes the oldest. Were it to turn away the
// newest, whoever had filled it could keep everybody out; as it is, a laptop needs its place for only one round trip.
type lobby struct {
	mu     sync.Mutex
	queue  list.List // of guest
	places map[any]*list.Element
}

type guest struct {
	key   any
	close func()
}

// enter reports whether it has closed another connection.
func (b *lobby) enter(g guest, room int) (crowded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.places == nil {
		b.places = map[any]*list.Element{}
	}
	if place := b.places[g.key]; place != nil {
		b.queue.Remove(place)
	}
	b.places[g.key] = b.queue.PushBack(g)
	if b.queue.Len() <= room {
		return false
	}
	oldest := b.queue.Remove(b.queue.Front()).(guest)
	delete(b.places, oldest.key)
	go oldest.close()
	return true
}

func (b *lobby) leave(key any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place := b.places[key]; place != nil {
		b.queue.Remove(place)
		delete(b.places, key)
	}
}

func (s *Server) enterLobby(key any, close func()) {
	if s.lobby.enter(guest{key, close}, s.cfg.Limits.Anonymous) {
		s.metrics.met(limits.Anonymous)
	}
}

// ConnState is for the HTTP server. It does what the function of that name does, and counts each connection as one
// without a token, except while it is admitted.
func (s *Server) ConnState(conn net.Conn, state http.ConnState) {
	ConnState(conn, state)
	if state == http.StateActive {
		return
	}
	s.lobby.leave(conn)
	if state == http.StateNew || state == http.StateIdle {
		s.enterLobby(conn, func() { conn.Close() })
	}
}

type connKey struct{}

// ConnContext is for an HTTP server that has Server.ConnState.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// Admit says that a request has shown a valid token, and counts against its subject until done is called.
func (s *Server) Admit(r *http.Request) (done func()) {
	conn, known := r.Context().Value(connKey{}).(net.Conn)
	if !known {
		return func() {}
	}
	s.lobby.leave(conn)
	if raw, ok := conn.(*tls.Conn); ok {
		keepLittleUnsent(raw.NetConn())
	} else {
		keepLittleUnsent(conn)
	}
	return func() { s.enterLobby(conn, func() { conn.Close() }) }
}

// readMessage reads one WebSocket message into an empty buffer, or says why the connection must end.
func (c *socket) readMessage(l *laptop, r *io.LimitedReader, buf *bytes.Buffer) (*protocol.Refusal, error) {
	r.N = freeMessage
	if _, err := buf.ReadFrom(r); err != nil || r.N > 0 {
		return nil, err
	}
	return c.readLongMessage(l, r, buf)
}

func (c *socket) readLongMessage(l *laptop, r *io.LimitedReader, buf *bytes.Buffer) (*protocol.Refusal, error) {
	// A laptop's first message may be long, but it starts with the token.
	for l.account.Load() == nil {
		if _, rest, err := protocol.NextFrame(buf.Bytes()); err == nil {
			c.conn.raw.pause(l.Receive(buf.Next(buf.Len() - len(rest))))
			break
		}
		if buf.Len() >= maxTokenFrame {
			return refuseLongToken, nil
		}
		r.N = freeMessage
		if _, err := buf.ReadFrom(r); err != nil || r.N > 0 {
			return nil, err
		}
	}
	account, held := l.account.Load(), 0
	if account == nil {
		return refuseLongToken, nil // it has been told more exactly already
	}
	c.leaveLobby()
	defer func() { account.Count(limits.Sockets, -held) }()
	for buf.Len() <= protocol.MaxFrames {
		more := min(max(buf.Len(), freeMessage), protocol.MaxFrames+1-buf.Len())
		if err := account.Hold(limits.Sockets, more); err != nil {
			return protocol.Refuse(protocol.Unavailable, "%v", err), nil
		}
		held += more
		r.N = int64(more)
		if _, err := buf.ReadFrom(r); err != nil || r.N > 0 {
			return nil, err
		}
	}
	return TooLarge, nil
}

func (c *socket) leaveLobby() {
	if !c.known {
		c.known = true
		c.server.lobby.leave(c)
	}
}

// unread counts a laptop's queue against its subject, as of the last delivery.
type unread struct {
	counting atomic.Bool // so that a laptop which keeps up needs no lock

	mu      sync.Mutex
	account *limits.Account
	bytes   int
	ended   bool
}

// update reports whether the subject may have so much queued.
func (u *unread) update(account *limits.Account, queued int) bool {
	if queued <= freeQueue && !u.counting.Load() {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.release()
	if queued <= freeQueue || u.ended {
		return true
	}
	if account == nil || account.Hold(limits.Sockets, queued) != nil {
		return false
	}
	u.account, u.bytes = account, queued
	u.counting.Store(true)
	return true
}

func (u *unread) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.release()
	u.ended = true
}

func (u *unread) release() {
	if u.counting.Swap(false) {
		u.account.Count(limits.Sockets, -u.bytes)
	}
}
