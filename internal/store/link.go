package store

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/tcp"
)

const (
	// pingAfter is how long a call waits in silence before asking whether the node is there at all.
	pingAfter = 200 * time.Millisecond
	// redialAfter is how long a connection may be silent before it is replaced.
	redialAfter = 4 * time.Second
)

var errSilent = errors.New("the node does not answer")

// A link is the way to one node. It tells a node that is slow over a request from one that is paused or cut off.
type link struct {
	ctx   context.Context // closes the link
	addr  string
	tls   *tls.Config
	local *Node // called directly, if not nil

	down    atomic.Bool   // the last call or ping got no answer
	reads   atomic.Uint64 // rises whenever bytes arrive
	pinging atomic.Bool

	mu      sync.Mutex
	session *session
}

// A session is one connection of a link.
type session struct {
	ctx    context.Context
	close  func()
	opened chan struct{} // closed once client or err is set
	client *rpc.Client
	err    error
}

func (l *link) connect() *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil && l.session.ctx.Err() == nil {
		return l.session
	}
	s := &session{opened: make(chan struct{})}
	s.ctx, s.close = context.WithCancel(l.ctx)
	l.session = s
	go func() {
		defer close(s.opened)
		raw, err := (&net.Dialer{Timeout: 1500 * time.Millisecond}).DialContext(s.ctx, "tcp", l.addr)
		if s.err = err; err != nil {
			return
		}
		tcp.Hurry(raw)
		context.AfterFunc(s.ctx, func() { raw.Close() })
		conn := tls.Client(countingConn{raw, &l.reads, s.close}, l.tls)
		if s.err = conn.Handshake(); s.err == nil {
			s.client = rpc.NewClient(&gatherConn{Conn: conn})
		}
	}()
	return s
}

type countingConn struct {
	net.Conn
	reads  *atomic.Uint64
	broken func()
}

func (c countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err != nil {
		c.broken()
	} else {
		c.reads.Add(1)
	}
	return n, err
}

// send starts a call. Even writing it can block, so that is done in the background.
func (l *link) send(req *request, rep *reply) (*session, <-chan error) {
	s, done, wasDown := l.connect(), make(chan error, 1), l.down.Load()
	go func() {
		<-s.opened
		err := s.err
		if err == nil {
			err = s.client.Call("Store.Do", req, rep)
		}
		if err != nil {
			l.down.Store(true)
			s.close()
		} else if wasDown {
			l.down.Store(false) // a reply to an older call would not show that the node can hear
		}
		done <- err
	}()
	return s, done
}

// call waits for a reply for as long as the node shows signs of life, and for patience once it does not.
func (l *link) call(ctx context.Context, req *request, patience time.Duration) (*reply, error) {
	rep := new(reply)
	if l.local != nil {
		l.local.handle(ctx, req, rep)
		return rep, nil
	}
	_, done := l.send(req, rep)
	return rep, l.await(ctx, done, patience)
}

// await counts beats, so that a pause of this process is not taken for the node's silence.
func (l *link) await(ctx context.Context, done <-chan error, patience time.Duration) error {
	timer := time.NewTimer(beat)
	defer timer.Stop()
	for reads, silence := l.reads.Load(), time.Duration(0); silence < patience; timer.Reset(beat) {
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
		}
		if silence += beat; reads != l.reads.Load() {
			reads, silence = l.reads.Load(), 0
		} else if silence >= pingAfter {
			l.ping()
		}
	}
	l.down.Store(true)
	return errSilent
}

// ping asks for a sign of life in the background, unless that is under way.
func (l *link) ping() {
	if l.local != nil || l.pinging.Swap(true) {
		return
	}
	go func() {
		defer l.pinging.Store(false)
		s, done := l.send(&request{Op: opStatus}, new(reply))
		if l.await(l.ctx, done, redialAfter) != nil {
			s.close()
			sleep(l.ctx, pingAfter)
		}
	}()
}
