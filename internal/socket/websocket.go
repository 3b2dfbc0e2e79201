package socket

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/relay"
	"github.com/stetsync/stet/internal/release"
)

var upgrader = websocket.Upgrader{
	ReadBufferSize:  512,
	WriteBufferSize: 4 << 10,
	WriteBufferPool: &sync.Pool{},
	// Access comes from the token in the first frame, never from a cookie, so any page may connect.
	CheckOrigin: func(*http.Request) bool { return true },
}

// ServeSync serves laptops' WebSockets. The request must have come through a Listener.
func (e *Endpoint) ServeSync(w http.ResponseWriter, r *http.Request) {
	subprotocol, incompatible := agree(websocket.Subprotocols(r))
	if subprotocol == "" {
		http.Error(w, "this is a WebSocket endpoint; ask for the subprotocol "+release.Sync.Names()[0], http.StatusBadRequest)
		return
	}
	ws, err := upgrader.Upgrade(w, r, http.Header{"Sec-Websocket-Protocol": {subprotocol}})
	if err != nil {
		return
	}
	conn := ws.NetConn()
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c := &laptopConn{ws: ws, conn: conn.(*eagerConn), endpoint: e, sampled: rand.N(sampleOneIn) == 0}
	c.conn.takeOver()
	e.addUnauthenticated(c, c.conn.raw.shut)
	l := e.cfg.Accept(c)
	if incompatible != nil {
		l.Dismiss(incompatible)
	}
	c.conn.raw.serve(func() { c.read(l) })
}

// agree chooses among the subprotocols that a laptop offers. It returns "" if none of them is Stet's.
//
// A browser hides from its page why a handshake has failed. So if there is no version in common, the handshake succeeds
// with one of the laptop's own, and all that is then sent is the refusal, which is the same in every version.
func agree(offered []string) (subprotocol string, incompatible *protocol.Refusal) {
	if common := release.Sync.Choose(offered); common != "" {
		return common, nil
	}
	for _, name := range offered {
		version, ok := release.Sync.Parse(name)
		if !ok {
			continue
		}
		remedy := "update the application (in a browser, reload it, then close all of its tabs and open it again)"
		if version > release.Sync.Newest() {
			remedy = "the server must be upgraded"
		}
		return name, protocol.Refuse(protocol.Incompatible,
			"this laptop speaks version %d of the sync protocol, and the server (Stet %s) speaks %v: %s. Unsent edits stay on the laptop",
			version, release.Version, release.Sync, remedy)
	}
	return "", nil
}

// A laptopConn is a laptop's transport.Conn.
type laptopConn struct {
	ws       *websocket.Conn
	conn     *eagerConn
	endpoint *Endpoint
	known    bool // it has shown a token; only for its reader

	mu      sync.Mutex
	out     []byte        // frames that wait for the batcher
	called  bool          // the batcher will flush it
	paidTo  time.Duration // when its writes so far would have ended, had they been an interval apart
	sampled bool          // its losses are counted
	resent  uint32        // packets, as of its last write

	heldUntil time.Duration // when the receipts in out must leave; or 0
}

// largeWrite is so many bytes that there is nothing to gain by waiting for more.
const largeWrite = 16 << 10

// Send relies on frames being self-contained: those that wait together leave as one message.
func (c *laptopConn) Send(msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endpoint.batcher.load.Count(1)
	if c.sampled {
		c.endpoint.batcher.congestion.messages.Add(1)
	}
	if len(c.out)+len(msg) > largeWrite {
		c.flush()
		c.write(msg)
		return
	}
	c.out = append(c.out, msg...)
	if !c.called {
		c.called = true
		c.endpoint.batcher.call(c, c.paidTo-writeBurst)
	}
}

// flushPaced is the batcher's write.
func (c *laptopConn) flushPaced(now, interval time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.called = false
	c.paidTo = max(c.paidTo, now) + interval
	c.flush()
	if c.sampled {
		resent := c.conn.raw.resent()
		c.endpoint.batcher.congestion.observe(resent != c.resent)
		c.resent = resent
	}
}

// flush needs the lock.
func (c *laptopConn) flush() {
	c.write(c.out)
	c.out, c.heldUntil = c.out[:0], 0
	if cap(c.out) > 1<<10 {
		c.out = nil
	}
}

func (c *laptopConn) write(msg []byte) {
	if len(msg) == 0 {
		return
	}
	c.endpoint.cfg.Metrics.Writes.Inc()
	if c.ws.WriteMessage(websocket.BinaryMessage, msg) != nil {
		c.conn.finish()
	}
}

func (c *laptopConn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
	c.conn.finish()
}

func (c *laptopConn) Queued() int { return int(c.conn.queued.Load()) }

func (c *laptopConn) read(l *relay.Laptop) {
	defer l.Closed()
	defer c.markAuthenticated()
	// The library answers pings by itself. They must be paid for like any message, and their answers read.
	pong := c.ws.PingHandler()
	c.ws.SetPingHandler(func(data string) error {
		c.conn.raw.pause(l.Receive(nil))
		if !l.MayHaveQueued(c.Queued()) {
			return io.ErrShortWrite
		}
		return pong(data)
	})
	var buf bytes.Buffer
	limited := new(io.LimitedReader)
	for {
		kind, r, err := c.ws.NextReader()
		buf.Reset()
		var why *protocol.Refusal
		if err == nil {
			limited.R = r
			why, err = c.readMessage(l, limited, &buf)
		}
		switch {
		case err != nil:
			return
		case why == relay.RefuseLongToken:
			l.Dismiss(why)
			c.conn.raw.pause(time.Second) // by then it is shut, and the rest need not be read
		case why != nil:
			l.Dismiss(why)
		case kind != websocket.BinaryMessage:
			l.Dismiss(protocol.Refuse(protocol.Malformed, "messages must be binary"))
		default:
			c.conn.raw.pause(l.Receive(buf.Bytes()))
		}
		if !c.known && l.Account() != nil {
			c.markAuthenticated()
		}
		if buf.Cap() > 4<<10 {
			buf = bytes.Buffer{}
		}
	}
}
