package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/release"
)

// maxMessage bounds what a server can make a laptop hold.
const maxMessage = 64 << 20

// An idle connection holds no buffer beyond a small one for reading.
var (
	writeBuffers sync.Pool
	readBuffers  = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// syncURL returns the WebSocket address of a server.
func syncURL(server string, secure bool) (string, error) {
	if !strings.Contains(server, "://") {
		scheme := "ws://"
		if secure {
			scheme = "wss://"
		}
		server = scheme + server
	}
	u, err := url.Parse(server)
	if err != nil {
		return "", err
	}
	u.Scheme = strings.Replace(u.Scheme, "http", "ws", 1)
	if u.Scheme != "ws" && u.Scheme != "wss" || u.Host == "" {
		return "", fmt.Errorf("%q is not a server's address", server)
	}
	u.Fragment = ""
	if !strings.HasSuffix(u.Path, "/v1/sync") {
		u = u.JoinPath("/v1/sync")
	}
	return u.String(), nil
}

// A link is one attempt at a connection. The laptop's lock guards it.
type link struct {
	cancel  context.CancelFunc
	conn    *websocket.Conn
	queue   [][]byte // the protocol's windows bound it
	sending bool
}

func (l *Laptop) dial(server int) {
	ctx, cancel := context.WithCancel(context.Background())
	l.link = &link{cancel: cancel}
	l.server = l.servers[server]
	go l.connect(ctx, l.link, l.servers[server])
}

func (l *Laptop) hangup() {
	if k := l.link; k != nil {
		l.link = nil
		k.cancel()
		if k.conn != nil {
			go k.conn.Close() // with TLS it may wait for the peer
		}
		if l.failures++; l.failures == len(l.servers) {
			for _, m := range l.manuscripts {
				m.changed()
			}
		}
	}
}

// isCutOff reports whether the laptop is offline, or has dialled as many servers as it has in vain.
func (l *Laptop) isCutOff() bool { return l.offline || l.failures >= len(l.servers) }

// ifCurrent runs f, unless the laptop has given the link up, and reports whether it still has it.
func (l *Laptop) ifCurrent(k *link, f func(now time.Duration)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.link == k {
		f(clock())
		l.poll()
	}
	return l.link == k
}

func (l *Laptop) linkBroke(k *link, err error) {
	l.ifCurrent(k, func(now time.Duration) {
		l.hangup()
		l.linkErr = err
		l.replica.Disconnected(now)
	})
}

func (l *Laptop) connect(ctx context.Context, k *link, address string) {
	dialer := websocket.Dialer{
		Proxy: http.ProxyFromEnvironment, NetDialContext: l.options.Dial, TLSClientConfig: l.options.TLS, Subprotocols: release.Sync.Names(),
		HandshakeTimeout: 30 * time.Second, ReadBufferSize: 512, WriteBufferSize: 32 << 10, WriteBufferPool: &writeBuffers,
	}
	conn, response, err := dialer.DialContext(ctx, address, nil)
	if err != nil {
		if response != nil {
			err = fmt.Errorf("%s answered %s", address, response.Status)
		}
		l.linkBroke(k, err)
		return
	}
	conn.SetReadLimit(maxMessage)
	current := l.ifCurrent(k, func(now time.Duration) {
		k.conn = conn
		l.linkErr = nil
		l.replica.Connected(now)
	})
	if current {
		go l.receive(k) // on a fresh stack, since dialing grew this one
	} else {
		conn.Close()
	}
}

func (l *Laptop) receive(k *link) {
	for ours := true; ours; {
		_, r, err := k.conn.NextReader()
		buf := readBuffers.Get().(*bytes.Buffer)
		buf.Reset()
		if err == nil {
			_, err = buf.ReadFrom(r)
		}
		if err != nil {
			l.linkBroke(k, err)
			return
		}
		ours = l.ifCurrent(k, func(now time.Duration) { l.replica.Receive(buf.Bytes(), now) })
		readBuffers.Put(buf)
	}
}

// send writes the link's queue. Only one runs at a time, and only while there is something to write.
func (l *Laptop) send(k *link) {
	for {
		l.mu.Lock()
		queue := k.queue
		k.queue = nil
		k.sending = len(queue) > 0
		l.mu.Unlock()
		if len(queue) == 0 {
			return
		}
		for _, msg := range queue {
			if err := k.conn.WriteMessage(websocket.BinaryMessage, msg); err != nil {
				// The reader ends the link, after it has read why the server closed it.
				_ = k.conn.NetConn().SetReadDeadline(time.Now().Add(100 * time.Millisecond))
				return
			}
		}
	}
}
