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

// What the kernel may hold for a connection, beyond what is on its way. The rest waits where it is counted.
const (
	unsentToCaller = 64 << 10
	unsentToLaptop = 256 << 10 // a whole book
)

// unauthenticated holds the connections that have shown no token. When it is full it closes the oldest. Were it to turn away the
// newest, whoever had filled it could keep everybody out; as it is, a laptop is in it for only one round trip.
//
// An HTTP connection returns here between requests. Those are queued apart, and the longer queue gives way, so that
// strangers cannot close a program's connection just as it sends its next request.
type unauthenticated struct {
	mu                  sync.Mutex
	strangers, returned list.List // of closable
	byKey               map[any]*list.Element
}

type closable struct {
	key      any
	close    func()
	returned bool // from a request with a valid token
}

// enter reports whether it has closed another connection.
func (u *unauthenticated) enter(c closable, room int) (crowded bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byKey == nil {
		u.byKey = map[any]*list.Element{}
	}
	c.returned = u.remove(c.key).returned || c.returned
	u.byKey[c.key] = u.queue(c.returned).PushBack(c)
	if len(u.byKey) <= room {
		return false
	}
	oldest := u.queue(u.returned.Len() >= u.strangers.Len()).Front().Value.(closable)
	u.remove(oldest.key)
	go oldest.close()
	return true
}

func (u *unauthenticated) leave(key any) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.remove(key)
}

func (u *unauthenticated) remove(key any) (was closable) {
	if element := u.byKey[key]; element != nil {
		was = element.Value.(closable)
		u.queue(was.returned).Remove(element)
		delete(u.byKey, key)
	}
	return was
}

func (u *unauthenticated) queue(returned bool) *list.List {
	if returned {
		return &u.returned
	}
	return &u.strangers
}

func (e *Endpoint) addUnauthenticated(c closable) {
	if e.unauthenticated.enter(c, e.cfg.Anonymous) {
		e.cfg.Metrics.Crowded.Inc()
	}
}

// ConnState is for the HTTP server. It does what the function of that name does, and counts each connection as one
// without a token, except while it is admitted.
func (e *Endpoint) ConnState(conn net.Conn, state http.ConnState) {
	ConnState(conn, state)
	switch state {
	case http.StateNew, http.StateIdle:
		e.addUnauthenticated(closable{key: conn, close: func() { conn.Close() }})
	case http.StateHijacked, http.StateClosed:
		e.unauthenticated.leave(conn)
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
	e.unauthenticated.leave(conn)
	if raw, ok := conn.(*tls.Conn); ok {
		keepLittleUnsent(raw.NetConn(), unsentToCaller)
	} else {
		keepLittleUnsent(conn, unsentToCaller)
	}
	return func() { e.addUnauthenticated(closable{key: conn, close: func() { conn.Close() }, returned: true}) }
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
	c.markAuthenticated()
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

func (c *laptopConn) markAuthenticated() {
	if !c.known {
		c.known = true
		c.endpoint.unauthenticated.leave(c)
	}
}
