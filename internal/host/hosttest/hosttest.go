// Package hosttest makes hosts for tests.
package hosttest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// Skewed returns a host whose wall clock is off, and which compares it with those of the store's other hosts.
func Skewed(t *testing.T, st store.Store, addr string, by time.Duration) *host.Host {
	h := &host.Host{Env: skewedEnv{host.Real(nil), by}, Store: st, Log: slog.New(slog.DiscardHandler), Addr: addr, Partitions: 1}
	h.CompareClocks(true)
	t.Cleanup(h.Stop)
	t.Cleanup(h.StopListening)
	return h
}

// A skewedEnv is a real one whose wall clock is off.
type skewedEnv struct {
	host.Env
	by time.Duration
}

func (e skewedEnv) Wall() time.Time { return time.Now().Add(e.by) }
