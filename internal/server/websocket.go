package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/protocol"
)

// silentFor is how long a laptop may leave its queue unread.
const silentFor = 2 * time.Minute

var upgrader = websocket.Upgrader{
	Subprotocols:    []string{protocol.Subprotocol},
	ReadBufferSize:  512,
	WriteBufferSize: 4 << 10,
	WriteBufferPool: &sync.Pool{},
	// Access comes from the token in the first frame, never from a cookie, so any page may connect.
	CheckOrigin: func(*http.Request) bool { return true },
}

// ServeSync serves laptops' WebSockets. The request must have come through a Listener.
func (s *Server) ServeSync(w http.ResponseWriter, r *http.Request) {
	if !slices.Contains(websocket.Subprotocols(r), protocol.Subprotocol) {
		http.Error(w, "this is a WebSocket endpoint; ask for the subprotocol "+protocol.Subprotocol, http.StatusBadRequest)
		return
	}
	ws, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return
	}
	conn := ws.NetConn()
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c := &socket{ws: ws, conn: conn.(*eagerConn)}
	c.conn.eager.Store(true)
	go c.read(s.AcceptLaptop(c).(*laptop)) // on a new goroutine, so that the request's memory is freed
}

// A socket is a laptop's Conn.
type socket struct {
	mu   sync.Mutex
	ws   *websocket.Conn
	conn *eagerConn
}

func (c *socket) Send(msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ws.WriteMessage(websocket.BinaryMessage, msg) != nil {
		c.conn.Close()
	}
}

func (c *socket) Queued() int { return int(c.conn.queued.Load()) }
func (c *socket) Close()      { c.conn.finish() }

func (c *socket) read(l *laptop) {
	defer c.conn.Close()
	defer l.Closed()
	var buf bytes.Buffer
	limited := new(io.LimitedReader)
	for {
		kind, r, err := c.ws.NextReader()
		if buf.Reset(); err == nil {
			limited.R, limited.N = r, protocol.MaxFrames+1
			_, err = buf.ReadFrom(limited)
		}
		switch {
		case err != nil:
			return
		case buf.Len() > protocol.MaxFrames:
			l.dismiss(TooLarge)
		case kind != websocket.BinaryMessage:
			l.dismiss(protocol.Refuse(protocol.Malformed, "messages must be binary"))
		default:
			time.Sleep(l.Receive(buf.Bytes()))
		}
		if buf.Cap() > 4<<10 {
			buf = bytes.Buffer{}
		}
	}
}

// Listener wraps the listener of an HTTP server that calls ServeSync. TLS goes on top of it.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &eagerConn{Conn: conn, tryWrite: writerWithoutWait(conn)}, nil
}

// An eagerConn, once eager, never blocks a writer: what the kernel does not take at once is queued for a goroutine.
// So one goroutine can deliver to many laptops, and a slow one holds up nobody.
type eagerConn struct {
	net.Conn
	tryWrite func([]byte) int
	eager    atomic.Bool
	queued   atomic.Int64

	mu        sync.Mutex
	queue     []byte
	draining  bool
	finishing bool
}

func (c *eagerConn) Write(b []byte) (int, error) {
	if !c.eager.Load() {
		return c.Conn.Write(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finishing {
		return len(b), nil
	}
	rest := b
	if !c.draining {
		rest = b[c.tryWrite(b):]
	}
	if len(rest) > 0 {
		c.queue = append(c.queue, rest...)
		if c.queued.Add(int64(len(rest))); !c.draining {
			c.draining = true
			go c.drain()
		}
	}
	return len(b), nil
}

func (c *eagerConn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 {
		batch := c.queue
		c.queue = nil
		if !c.finishing {
			c.Conn.SetWriteDeadline(time.Now().Add(silentFor))
		}
		c.mu.Unlock()
		_, err := c.Conn.Write(batch)
		c.mu.Lock()
		if c.queued.Add(-int64(len(batch))); err != nil {
			c.queue, c.finishing = nil, true
			c.Conn.Close()
		}
	}
	if c.draining = false; !c.finishing {
		c.Conn.SetWriteDeadline(time.Time{})
	}
}

// SetWriteDeadline is the queue's business once the connection is eager.
func (c *eagerConn) SetWriteDeadline(t time.Time) error {
	if c.eager.Load() {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// finish gives the last words a moment to arrive. Closing at once, with input unread, could discard them.
func (c *eagerConn) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.finishing {
		c.finishing = true
		c.Conn.SetDeadline(time.Now().Add(time.Second))
	}
}
