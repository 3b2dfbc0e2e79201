package socket

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/relay"
)

// This file bounds the memory that connections can make a relay hold. Before its token, a connection has a little, and
// there can be only so many. After it, whatever is more than a little counts against the token's subject.

// freeMessage is how much of an unfinished message is not counted.
const freeMessage = 4 << 10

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

func (e *Endpoint) enterLobby(key any, close func()) {
	if e.lobby.enter(guest{key, close}, e.cfg.Anonymous) {
		e.cfg.Metrics.Crowded.Inc()
	}
}

// ConnState is for the HTTP server. It does what the function of that name does, and counts each connection as one
// without a token, except while it is admitted.
func (e *Endpoint) ConnState(conn net.Conn, state http.ConnState) {
	ConnState(conn, state)
	if state == http.StateActive {
		return
	}
	e.lobby.leave(conn)
	if state == http.StateNew || state == http.StateIdle {
		e.enterLobby(conn, func() { conn.Close() })
	}
}

type connKey struct{}

// ConnContext is for an HTTP server that has Endpoint.ConnState.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// Admit says that a request has shown a valid token, and counts against its subject until done is called.
func (e *Endpoint) Admit(r *http.Request) (done func()) {
	conn, known := r.Context().Value(connKey{}).(net.Conn)
	if !known {
		return func() {}
	}
	e.lobby.leave(conn)
	if raw, ok := conn.(*tls.Conn); ok {
		keepLittleUnsent(raw.NetConn())
	} else {
		keepLittleUnsent(conn)
	}
	return func() { e.enterLobby(conn, func() { conn.Close() }) }
}

// readMessage reads one WebSocket message into an empty buffer, or says why the connection must end.
func (c *laptopConn) readMessage(l *relay.Laptop, r *io.LimitedReader, buf *bytes.Buffer) (*protocol.Refusal, error) {
	r.N = freeMessage
	if _, err := buf.ReadFrom(r); err != nil || r.N > 0 {
		return nil, err
	}
	return c.readLongMessage(l, r, buf)
}

func (c *laptopConn) readLongMessage(l *relay.Laptop, r *io.LimitedReader, buf *bytes.Buffer) (*protocol.Refusal, error) {
	// A laptop's first message may be long, but it starts with the token.
	for l.Account() == nil {
		if _, rest, err := protocol.NextFrame(buf.Bytes()); err == nil {
			c.conn.raw.pause(l.Receive(buf.Next(buf.Len() - len(rest))))
			break
		}
		if buf.Len() >= relay.MaxTokenFrame {
			return relay.RefuseLongToken, nil
		}
		r.N = freeMessage
		if _, err := buf.ReadFrom(r); err != nil || r.N > 0 {
			return nil, err
		}
	}
	account, held := l.Account(), 0
	if account == nil {
		return relay.RefuseLongToken, nil // it has been told more exactly already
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
	return relay.TooLarge, nil
}

func (c *laptopConn) leaveLobby() {
	if !c.known {
		c.known = true
		c.endpoint.lobby.leave(c)
	}
}
