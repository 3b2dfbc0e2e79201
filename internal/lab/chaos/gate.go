//go:build linux

package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
)

// A gate is the only way to the servers for one group of laptops. It can be shut, and it sees what they send.
type gate struct {
	*http.ServeMux
	address string
	servers []*node
	sent    func(manuscript string, message []byte) // is called before the message is passed on

	mu    sync.Mutex
	shut  bool
	conns map[*websocket.Conn]bool
}

func newGate(ctx context.Context, servers []*node, sent func(manuscript string, message []byte)) (*gate, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g := &gate{ServeMux: http.NewServeMux(), address: listener.Addr().String(), servers: servers, sent: sent, conns: map[*websocket.Conn]bool{}}
	g.HandleFunc("/v1/sync", g.relay)
	go http.Serve(listener, g)
	context.AfterFunc(ctx, func() { listener.Close() })
	return g, nil
}

func (g *gate) setShut(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shut = shut; shut {
		for conn := range g.conns {
			conn.Close()
		}
		clear(g.conns)
	}
}

func (g *gate) admit(conn *websocket.Conn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.shut {
		g.conns[conn] = true
	}
	return !g.shut
}

func (g *gate) relay(w http.ResponseWriter, r *http.Request) {
	subprotocols := release.Sync.Names()
	dialer := websocket.Dialer{Subprotocols: subprotocols}
	server, _, err := dialer.Dial("ws://"+g.servers[rand.IntN(len(g.servers))].HTTP+"/v1/sync", nil)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer server.Close()
	if !g.admit(server) {
		panic(http.ErrAbortHandler)
	}
	laptop, err := (&websocket.Upgrader{Subprotocols: subprotocols}).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	go copyMessages(laptop, server, func([]byte) {})
	manuscripts := map[uint32]string{}
	copyMessages(server, laptop, func(frames []byte) {
		for len(frames) > 0 {
			frame, rest, err := protocol.NextFrame(frames)
			switch frames = rest; {
			case err != nil:
				return
			case frame.Kind == protocol.FrameOpen:
				manuscripts[frame.Channel] = string(frame.Data)
			case frame.Kind == protocol.FrameData:
				g.sent(manuscripts[frame.Channel], frame.Data)
			}
		}
	})
}

func copyMessages(to, from *websocket.Conn, see func([]byte)) {
	defer to.Close()
	for {
		kind, message, err := from.ReadMessage()
		if err != nil {
			return
		}
		see(message)
		if to.WriteMessage(kind, message) != nil {
			return
		}
	}
}
