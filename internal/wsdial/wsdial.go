// Package wsdial makes a Go laptop's dials, as replica.Connection orders them.
package wsdial

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/replica"
)

// maxMessage bounds what a server can make a laptop hold.
const maxMessage = 64 << 20

// An idle connection holds no buffer beyond a small one for reading.
var writeBuffers sync.Pool

// A Dialer is one laptop's. Its fields may be nil.
type Dialer struct {
	Net   func(ctx context.Context, network, address string) (net.Conn, error)
	Proxy func(*http.Request) (*url.URL, error)
	TLS   *tls.Config

	session lastSession
}

// lastSession keeps one TLS session for all servers, since any of a cluster's can resume it. Package tls offers it only
// to a server whose name was in that session's certificate.
type lastSession struct {
	state atomic.Pointer[tls.ClientSessionState]
}

func (s *lastSession) Put(_ string, state *tls.ClientSessionState) { s.state.Store(state) }

func (s *lastSession) Get(string) (*tls.ClientSessionState, bool) {
	state := s.state.Load()
	return state, state != nil
}

func (d *Dialer) tlsConfig() *tls.Config {
	config := new(tls.Config)
	if d.TLS != nil {
		config = d.TLS.Clone()
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = &d.session
	}
	// No server chooses the second. It tells a laptop from a health check that is written in Go, before the handshake.
	config.NextProtos = []string{"http/1.1", "stet"}
	return config
}

// Dial returns a connection that has answered, and the first message if it has had to read that. Greeting is called once
// the WebSocket is open; see replica.Connection.Greeting. If ctx ends first, the socket is closed at once, so that a server
// at whose door it waits does no work for it.
func (d *Dialer) Dial(ctx context.Context, address string, greeting func() []byte) (_ *websocket.Conn, first []byte, _ error) {
	keep := func() bool { return true }
	dialer := websocket.Dialer{
		Proxy: d.Proxy, TLSClientConfig: d.tlsConfig(), Subprotocols: release.Sync.Names(),
		ReadBufferSize: 512, WriteBufferSize: 32 << 10, WriteBufferPool: &writeBuffers,
		NetDialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dial := d.Net
			if dial == nil {
				dial = new(net.Dialer).DialContext
			}
			conn, err := dial(ctx, network, address)
			if err == nil {
				keep = context.AfterFunc(ctx, func() { conn.Close() })
			}
			return conn, err
		},
	}
	conn, response, err := dialer.DialContext(ctx, address, nil)
	defer func() { keep() }()
	if err != nil && response != nil {
		return nil, nil, fmt.Errorf("%s answered %s", address, response.Status)
	} else if err != nil {
		return nil, nil, err
	}
	conn.SetReadLimit(maxMessage)
	if msg := greeting(); msg != nil {
		if err = conn.WriteMessage(websocket.BinaryMessage, msg); err == nil {
			_, first, err = conn.ReadMessage()
		}
		if err == nil && !replica.IsWelcome(first) {
			err = fmt.Errorf("%s cannot serve now", address)
		}
	}
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, first, nil
}
