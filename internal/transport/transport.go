// Package transport carries messages between the nodes of a cluster, over mutual TLS. The handshake also agrees on
// the newest version of release.Node that both ends speak, so that nodes of different releases can work together.
package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/tcp"
)

// A Conn carries whole messages in order, until it breaks. Its methods neither block nor call its handler.
// Messages that wait together may arrive joined into one, so each must consist of whole frames.
type Conn interface {
	Send(msg []byte) // it does not keep msg
	Queued() int     // bytes that have not left yet
	Close()          // after what was sent, if that leaves promptly
}

// A Handler is told what happens on a Conn, one call at a time.
type Handler interface {
	// Receive takes a message, and says how long to wait before the next. Only a node's handler keeps msg.
	Receive(msg []byte) (pause time.Duration)
	Closed()
}

const (
	connectWithin   = time.Second
	handshakeWithin = 10 * time.Second
	deliverWithin   = 3 * time.Second // or the connection is given up, as a new one is quicker than TCP's back-off
	hurryFor        = 5 * time.Second
	maxMessage      = 1 << 30
	longMessage     = 32 << 10
)

// Dial connects the pipe and a handler to a node, and returns once the connection is over. What was sent before waits.
func (p *Pipe) Dial(addr string, config *tls.Config, h Handler) error {
	conn, err := names.connect(addr)
	if err == nil {
		conn, err = handshake(tls.Client(conn, offerVersions(config)))
	}
	if err != nil {
		p.Close()
		h.Closed()
		return err
	}
	p.run(conn, h)
	return nil
}

// Serve gives each connection to accept, until the listener is closed.
func Serve(l net.Listener, config *tls.Config, accept func(Conn) Handler) {
	config = offerVersions(config)
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			if secure, err := handshake(tls.Server(conn, config)); err == nil {
				p := NewPipe(nil)
				p.run(secure, accept(p))
			}
		}()
	}
}

// ErrIncompatible is wrapped by the error of a dial to a node that speaks none of this one's versions.
var ErrIncompatible = errors.New("its release is too far from this one; compare `stet version` on both")

func offerVersions(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = release.Node.Names()
	return config
}

func handshake(conn *tls.Conn) (net.Conn, error) {
	tcp.Hurry(conn)
	tcp.GiveUpAfter(conn, deliverWithin)
	ctx, cancel := context.WithTimeout(context.Background(), handshakeWithin)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if isNoCommonProtocol(err) || err == nil && conn.ConnectionState().NegotiatedProtocol == "" {
		err = fmt.Errorf("%w (this is %s, with node protocol %v)", ErrIncompatible, release.Version, release.Node)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// isNoCommonProtocol recognises the other end's alert, for which package tls exports no type.
func isNoCommonProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == noApplicationProtocol.Error()
}

// A Pipe is a Conn: a queue that one goroutine empties.
type Pipe struct {
	hold    func(wake func())
	queued  atomic.Int64
	arrived atomic.Int64

	mu     sync.Mutex
	wake   sync.Cond
	buf    []byte
	closed bool
	conn   net.Conn
}

// NewPipe returns a pipe that leads nowhere yet. If hold is set, it may put off each waking of the writer, so that more
// messages leave together.
func NewPipe(hold func(wake func())) *Pipe {
	p := &Pipe{hold: hold}
	p.wake.L = &p.mu
	return p
}

func (p *Pipe) Queued() int { return int(p.queued.Load()) }

// Arrived counts the bytes of long messages as they come in. While it rises, the other end is busy sending, and not silent.
func (p *Pipe) Arrived() int64 { return p.arrived.Load() }

func (p *Pipe) Send(msg []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	if len(p.buf) == 0 {
		p.buf = append(p.buf, 0, 0, 0, 0) // room for the length
		if p.hold != nil {
			p.hold(p.wake.Signal)
		} else {
			p.wake.Signal()
		}
	}
	p.buf = append(p.buf, msg...)
	p.queued.Add(int64(len(msg)))
}

func (p *Pipe) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed && p.conn != nil {
		p.conn.SetDeadline(time.Now().Add(time.Second))
	}
	p.closed = true
	p.wake.Signal()
}

// run joins the pipe and a handler to a socket, until it breaks.
func (p *Pipe) run(conn net.Conn, h Handler) {
	p.mu.Lock()
	p.conn = conn
	p.mu.Unlock()
	go func() {
		p.drain(func(batch []byte) error { _, err := conn.Write(batch); return err })
		conn.Close()
	}()
	defer h.Closed()
	defer p.Close()
	r := bufio.NewReaderSize(conn, 16<<10)
	for size := make([]byte, 4); ; {
		if _, err := io.ReadFull(r, size); err != nil || binary.LittleEndian.Uint32(size) > maxMessage {
			return
		}
		msg := make([]byte, binary.LittleEndian.Uint32(size))
		for piece := range slices.Chunk(msg, longMessage) {
			if _, err := io.ReadFull(r, piece); err != nil {
				return
			}
			if len(msg) > longMessage {
				p.arrived.Add(int64(len(piece)))
			}
		}
		time.Sleep(h.Receive(msg))
	}
}

// HandTo connects the pipe to a handler in this process, until it is closed. Then it closes the pipe that leads back.
func (p *Pipe) HandTo(h Handler, back *Pipe) {
	p.drain(func(batch []byte) error {
		h.Receive(bytes.Clone(batch[4:]))
		return nil
	})
	back.Close()
	h.Closed()
}

// drain passes each batch, with its length in front, to write, until that fails or the pipe is closed and empty.
func (p *Pipe) drain(write func(batch []byte) error) {
	defer p.Close()
	var spare []byte
	var hurryUntil time.Time
	for {
		p.mu.Lock()
		for len(p.buf) == 0 && !p.closed {
			p.wake.Wait()
		}
		p.mu.Unlock()
		// The other partitions of a group commit are about to send too, and can share this write. But on a node that is behind, the
		// write would wait for all other work, and a heartbeat with it.
		if began := time.Now(); began.After(hurryUntil) {
			if runtime.Gosched(); time.Since(began) > overload.OnTime {
				hurryUntil = time.Now().Add(hurryFor)
			}
		}
		p.mu.Lock()
		batch := p.buf
		p.buf = spare[:0]
		p.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		binary.LittleEndian.PutUint32(batch, uint32(len(batch)-4))
		if write(batch) != nil {
			return
		}
		p.queued.Add(int64(4 - len(batch)))
		spare = batch
		if cap(spare) > 256<<10 {
			spare = nil
		}
	}
}
