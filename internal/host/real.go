package host

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/stetsync/stet/internal/transport"
)

// Real returns the Env of a real process, which reaches other servers through the given dialer.
func Real(dialer *transport.Dialer) Env {
	return &realEnv{dialer, time.Now().Add(-time.Minute)}
}

type realEnv struct {
	*transport.Dialer
	origin time.Time
}

func (e *realEnv) Now() time.Duration    { return time.Since(e.origin) }
func (e *realEnv) Wall() time.Time       { return time.Now() }
func (e *realEnv) Random() uint64        { return rand.Uint64() }
func (e *realEnv) SpareCores() float64   { return SpareCores() }
func (e *realEnv) Go(f func())           { go f() }
func (e *realEnv) Sleep(d time.Duration) { time.Sleep(d) }

// Yield waits behind all goroutines that are ready. One that a timer has just started would go ahead of them.
func (e *realEnv) Yield() { runtime.Gosched() }

func (e *realEnv) Cores() int { return runtime.GOMAXPROCS(0) }

func (e *realEnv) After(d time.Duration, f func()) func() {
	t := time.AfterFunc(d, f)
	return func() { t.Stop() }
}

func (e *realEnv) Timeout(d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), d)
}

// SpareCores returns the second of Cores.
func SpareCores() float64 {
	_, idle := Cores()
	return idle
}
