package socket_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// A dribble is a connection whose writes arrive in pieces.
type dribble struct {
	net.Conn
	piece int
}

func (d dribble) Write(b []byte) (int, error) {
	for piece := range slices.Chunk(b, d.piece) {
		if _, err := d.Conn.Write(piece); err != nil {
			return 0, err
		}
		time.Sleep(50 * time.Microsecond)
	}
	return len(b), nil
}

// follow opens a manuscript, and returns a function that announces something and waits for its echo. That takes a co-editor.
func follow(t *testing.T, dialer websocket.Dialer, url, name string) func(string) {
	dialer.Subprotocols = release.Sync.Names()
	ws, _, err := dialer.Dial("ws"+strings.TrimPrefix(url, "http"), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ws.Close() })
	exchange := func(msg []byte, want string) {
		ws.SetReadDeadline(time.Now().Add(time.Minute))
		ws.WriteMessage(websocket.PingMessage, nil)
		ws.WriteMessage(websocket.BinaryMessage, msg)
		for {
			if _, got, err := ws.ReadMessage(); err != nil {
				t.Fatal(err)
			} else if bytes.Contains(got, []byte(want)) {
				return
			}
		}
	}
	exchange(slices.Concat(servertest.AuthFrame, servertest.OpenFrame(1, name),
		servertest.DataFrame(servertest.Hello(1)), servertest.DataFrame(servertest.AskToRead(1))), "")
	return func(s string) { exchange(servertest.DataFrame(servertest.Presence(s)), s) }
}

func TestMessagesThatArriveInPiecesAreNotMixedUp(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	secure := httptest.NewUnstartedServer(http.HandlerFunc(g.ServeSync))
	secure.Listener = socket.Listener(secure.Listener)
	secure.StartTLS()
	t.Cleanup(secure.Close)
	for _, url := range []string{g.URL, secure.URL} {
		for _, piece := range []int{1, 3, 7, 100, 1 << 20} {
			name := fmt.Sprint(url[:5], piece)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				follow(t, websocket.Dialer{}, g.URL, name)
				slow := &dribble{piece: 1 << 20}
				dial := func(network, addr string) (_ net.Conn, err error) {
					slow.Conn, err = net.Dial(network, addr)
					return slow, err
				}
				trust := secure.Client().Transport.(*http.Transport).TLSClientConfig
				announce := follow(t, websocket.Dialer{NetDial: dial, TLSClientConfig: trust, WriteBufferSize: 300}, url, name)
				slow.piece = piece
				for _, times := range []int{1, 80, 2} {
					announce(fmt.Sprint(times, "×", strings.Repeat(name, times)))
				}
			})
		}
	}
}

func TestAnEchoOnABusyServerWaitsAndThenLeavesByItself(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	follow(t, websocket.Dialer{}, g.URL, "book")
	announce := follow(t, websocket.Dialer{}, g.URL, "book")
	for range 3 {
		g.Until("an echo has waited", func() bool {
			g.SeemBusy()
			start := time.Now()
			announce(start.String())
			return time.Since(start) >= socket.HoldReceipt
		})
	}
}
