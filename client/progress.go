package client

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// A call of the HTTP API may take any time, as long as bytes keep moving. It is given up after a silence, and sooner if
// the laptop's connection for edits has ended meanwhile, since that suggests a change of network.
//
// But the system's buffers take bytes in bursts, so a very slow link can look silent, and an upload can itself delay
// the pongs of the other connection. So each call that is given up doubles the patience, and each image that passes halves it.
const (
	silentFor     = 30 * time.Second
	silentIfMoved = 5 * time.Second
	maxDoublings  = 6
)

var errSilent = errors.New("the server has gone silent")

// A progress notes whether anything has been read through it.
type progress struct{ moved atomic.Bool }

func (p *progress) of(r io.Reader) io.Reader { return progressReader{r, p} }

type progressReader struct {
	io.Reader
	progress *progress
}

func (r progressReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.progress.moved.Store(true)
	return n, err
}

// watchCall cancels a call that makes no progress, or that the laptop is taken offline during. It returns when ctx ends.
func (l *Laptop) watchCall(ctx context.Context, cancel context.CancelCauseFunc, p *progress) {
	l.mu.Lock()
	dials, doublings := l.dials, l.doublings
	l.mu.Unlock()
	for silence := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		silence += time.Second
		if p.moved.Swap(false) {
			silence = 0
		}
		l.mu.Lock()
		patience := silentFor
		if l.dials != dials {
			patience = silentIfMoved
		}
		silent, offline := silence >= patience<<doublings, l.offline
		if silent {
			l.doublings = min(doublings+1, maxDoublings)
		}
		l.mu.Unlock()
		if silent || offline {
			l.httpClient().CloseIdleConnections() // they are on the same network
			cancel(errSilent)
			return
		}
	}
}
