package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/versions"
)

// A virtualLaptop is a laptop without a disk, which lives for one request and connects to its own server with the
// caller's token. So imports and exports pass the same checks, and survive the same failovers, as any other sync.
type virtualLaptop struct {
	*replica.Manuscript
	api     *API
	request *request
	server  *server.Server
	replica *replica.Laptop
	born    time.Time
	pipe    *pipe // nil while it is not connected
	relay   transport.Handler
	made    madeEdits
	reading versions.Reading // what read has last found
}

func (a *API) newVirtualLaptop(r *request, o replica.Options) (_ *virtualLaptop, err error) {
	if r.slot.TooHeavy != nil {
		return nil, r.slot.TooHeavy
	}
	v := &virtualLaptop{api: a, request: r, server: a.server, replica: replica.NewLaptop(1, r.token, rand.Uint64), born: time.Now()}
	v.Manuscript, err = v.replica.Open(r.name, nil, o)
	return v, err
}

// until syncs until the laptop's status is as wanted.
func (v *virtualLaptop) until(ctx context.Context, done func(replica.Status) bool) error {
	v.replica.Touch(v.request.name)
	for {
		ready := v.replica.Poll(time.Since(v.born))
		v.do(ctx, ready)
		if status := v.Status(); done(status) {
			return nil
		} else if status.Refusal != nil {
			return v.refused(status.Refusal)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if len(ready.Writes) > 0 || ready.Dial {
			continue
		}
		var news chan struct{}
		if v.pipe != nil {
			news = v.pipe.news
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(ready.Wake - time.Since(v.born)):
		case <-news:
			v.receive(ctx)
		}
	}
}

// do carries out what the replica asks for. With no disk, every write counts as durable at once.
func (v *virtualLaptop) do(ctx context.Context, ready replica.Ready) {
	for _, w := range ready.Writes {
		v.replica.Durable(w.Name, w.Number)
	}
	if ready.Hangup {
		v.hangUp()
	}
	if ready.Dial {
		v.pipe = &pipe{news: make(chan struct{}, 1)}
		v.relay = v.server.AcceptOwnLaptop(v.pipe)
		v.replica.Connected(time.Since(v.born))
	}
	for _, msg := range ready.Send {
		if v.pipe == nil {
			break
		}
		if wait := v.relay.Receive(msg); wait > 0 {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				v.pipe.Close() // the rest is not sent
				return
			}
		}
	}
}

func (v *virtualLaptop) receive(ctx context.Context) {
	inbox, closed := v.pipe.take()
	for _, msg := range inbox {
		if ctx.Err() != nil {
			closed = true // what co-editors send can take long to apply
			break
		}
		v.replica.Receive(msg, time.Since(v.born))
	}
	if closed && v.replica.Online() {
		v.hangUp()
		v.replica.Disconnected(time.Since(v.born))
	}
}

func (v *virtualLaptop) hangUp() {
	if v.pipe != nil {
		v.relay.Closed()
		v.pipe = nil
	}
}

func (v *virtualLaptop) refused(why *protocol.Refusal) error {
	switch why.Code {
	case protocol.Deleted:
		return v.request.missing()
	case protocol.Unavailable:
		return why
	case protocol.TooLarge: // the subject or the manuscript has met a limit
		return fail(http.StatusTooManyRequests, "%v", why)
	case protocol.Unauthorized, protocol.Expired:
		return fail(http.StatusUnauthorized, "%v", why)
	}
	return fail(http.StatusConflict, "%v", why)
}

// A pipe is the server's end of a virtual laptop's connection.
type pipe struct {
	news chan struct{}

	mu     sync.Mutex
	inbox  [][]byte
	queued int
	closed bool
}

func (w *pipe) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		f()
	}
	signal(w.news)
}

func (w *pipe) Send(msg []byte) {
	w.change(func() {
		w.inbox = append(w.inbox, slices.Clone(msg))
		w.queued += len(msg)
	})
}

func (w *pipe) Close() { w.change(func() { w.closed = true }) }

func (w *pipe) Queued() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.queued
}

func (w *pipe) take() (inbox [][]byte, closed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	inbox, w.inbox, w.queued = w.inbox, nil, 0
	return inbox, w.closed
}
