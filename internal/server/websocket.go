package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/protocol"
)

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
	c := &socket{ws: ws, conn: conn.(*eagerConn), courier: &couriers[s.env.Random()%uint64(len(couriers))]}
	c.conn.takeOver()
	l := s.AcceptLaptop(c).(*laptop)
	c.conn.raw.serve(func() { c.read(l) })
}

// A socket is a laptop's Conn.
type socket struct {
	ws      *websocket.Conn
	conn    *eagerConn
	courier *courier

	mu  sync.Mutex
	out []byte // frames that wait for the courier
}

// A courier writes to the sockets that have something to say, in rounds. A write costs far more than a frame, so a
// server that falls behind sends more frames with each and catches up: a round is one write for each laptop at most.
type courier struct {
	mu      sync.Mutex
	waiting []*socket
	running bool
}

// yieldEvery is so many writes, or about a millisecond. With few cores, commits would otherwise wait for a whole round.
const yieldEvery = 128

var couriers = make([]courier, min(1+runtime.GOMAXPROCS(0)/4, 8))

func (k *courier) call(c *socket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiting = append(k.waiting, c)
	if !k.running {
		k.running = true
		go k.run()
	}
}

func (k *courier) run() {
	for round := []*socket(nil); ; clear(round) {
		k.mu.Lock()
		k.running = len(k.waiting) > 0
		if !k.running {
			k.mu.Unlock()
			return
		}
		round, k.waiting = k.waiting, round[:0]
		k.mu.Unlock()
		for i, c := range round {
			c.flush()
			if i%yieldEvery == yieldEvery-1 {
				runtime.Gosched()
			}
		}
	}
}

// Send relies on frames being self-contained: those that wait together leave as one message.
func (c *socket) Send(msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.out)+len(msg) > 16<<10 {
		c.write(c.out)
		c.write(msg)
		c.out = nil
		return
	}
	if len(c.out) == 0 {
		c.courier.call(c)
	}
	c.out = append(c.out, msg...)
}

func (c *socket) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.write(c.out)
	c.out = c.out[:0]
	if cap(c.out) > 256 {
		c.out = nil
	}
}

func (c *socket) write(msg []byte) {
	if len(msg) > 0 && c.ws.WriteMessage(websocket.BinaryMessage, msg) != nil {
		c.conn.finish()
	}
}

func (c *socket) Close() {
	c.flush()
	c.conn.finish()
}

func (c *socket) Queued() int { return int(c.conn.queued.Load()) }

func (c *socket) read(l *laptop) {
	defer l.Closed()
	// The library answers pings by itself. They must be paid for like any message, and their answers read.
	pong := c.ws.PingHandler()
	c.ws.SetPingHandler(func(data string) error {
		c.conn.raw.pause(l.Receive(nil))
		if c.Queued() > maxLaptopQueue {
			return io.ErrShortWrite
		}
		return pong(data)
	})
	var buf bytes.Buffer
	limited := new(io.LimitedReader)
	for {
		kind, r, err := c.ws.NextReader()
		buf.Reset()
		if err == nil {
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
			c.conn.raw.pause(l.Receive(buf.Bytes()))
		}
		if buf.Cap() > 4<<10 {
			buf = bytes.Buffer{}
		}
	}
}
