package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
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
	c := &socket{ws: ws, conn: conn.(*eagerConn)}
	c.conn.takeOver()
	l := s.AcceptLaptop(c).(*laptop)
	c.conn.raw.serve(func() { c.read(l) })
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
		c.conn.finish()
	}
}

func (c *socket) Queued() int { return int(c.conn.queued.Load()) }
func (c *socket) Close()      { c.conn.finish() }

func (c *socket) read(l *laptop) {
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
			c.conn.raw.pause(l.Receive(buf.Bytes()))
		}
		if buf.Cap() > 4<<10 {
			buf = bytes.Buffer{}
		}
	}
}
