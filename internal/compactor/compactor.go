// Package compactor does a server's heavy work on manuscripts' texts, within bounds on cores and memory. It writes files,
// takes cuts, keeps versions, and sweeps away the versions and images that are no longer needed.
//
// A partition decides when a file is to be written, and hands over a Job with copies of all that it needs. So the compactor
// never holds a partition's lock, and no edit waits for it.
package compactor

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/text"
)

// Config is a Compactor's settings. Those that server.Config has too are explained there.
type Config struct {
	Policy       text.Policy
	EraseWithin  time.Duration
	KeepVersions time.Duration
	Keeping      func() (_ catalog.Keeping, isKnown bool)
	Cutters      int
	CutCores     int
	CutMemory    int64

	Call  link.Caller
	Owned func() map[int]uint64 // has the partitions whose manuscripts this server sweeps
}

// Metrics are what a Compactor counts.
type Metrics struct{ Failures prometheus.Counter }

// A Compactor is one server's.
type Compactor struct {
	*host.Host
	Quick, Slow *Pool

	cfg        Config
	metrics    Metrics
	cutMemory  *semaphore.Weighted // see memory.go
	loadMemory *semaphore.Weighted
	expiries   atomic.Pointer[expiries] // a sweep takes them out, so that it holds no lock while it waits for the store
}

// New returns a compactor.
func New(h *host.Host, cfg Config, metrics Metrics) *Compactor {
	cp := &Compactor{Host: h, cfg: cfg, metrics: metrics}
	cp.cutMemory, cp.loadMemory = semaphore.NewWeighted(cfg.CutMemory), semaphore.NewWeighted(cfg.CutMemory)
	cp.makePools()
	return cp
}

// Read returns one manuscript, with every entry that was saved before the call.
func (cp *Compactor) Read(ctx context.Context, name string) (catalog.Copy, error) {
	return catalog.Read(ctx, cp.Store, cp.Partitions, name)
}
