package wsdial

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/protocol"
)

func noGreeting() []byte { return nil }

func TestADialThatIsAbandonedClosesItsSocket(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	go new(Dialer).Dial(ctx, "ws://"+l.Addr().String(), noGreeting)
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Read(make([]byte, 1))
	abandon()
	if request, err := io.ReadAll(conn); err != nil || len(request) == 0 {
		t.Errorf("the server read %q, and %v", request, err)
	}
}

func TestASecondDialResumesTheSessionAndSucceedsOnlyIfItIsWelcome(t *testing.T) {
	answers, resumed := make(chan protocol.Frame, 1), make(chan bool, 1)
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		resumed <- r.TLS.DidResume
		if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			conn.ReadMessage()
			conn.WriteMessage(websocket.BinaryMessage, (<-answers).Append(nil))
		}
	}))
	defer site.Close()
	d := &Dialer{TLS: site.Client().Transport.(*http.Transport).TLSClientConfig}
	refusal := protocol.Frame{Kind: protocol.FrameClose, Data: protocol.Refuse(protocol.Unavailable, "draining").Encode()}
	for i, answer := range []protocol.Frame{refusal, {Kind: protocol.FramePong}} {
		answers <- answer
		conn, first, err := d.Dial(t.Context(), strings.Replace(site.URL, "http", "ws", 1), func() []byte { return []byte("hello") })
		if isSecond := i == 1; <-resumed != isSecond || (err == nil) != isSecond || (first != nil) != isSecond {
			t.Errorf("dial %d has read %q, and ended in %v", i, first, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}
