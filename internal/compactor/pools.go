package compactor

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// Cuts are kept to a few cores, so that keystrokes always find one free. But then a few manuscripts that take minutes
// could hold up all the others. So there are two pools. The quick one is for ordinary books. The slow one is for those
// that are very heavy, or whose last cut was slow. Work that overstays in either goes on, but gives up its slot.
const (
	QuickPatience = 2 * time.Second
	SlowPatience  = 30 * time.Second
)

// A Pool bounds how many cuts are under way, and how many of those compute.
type Pool struct {
	Patience time.Duration
	slots    int32 // cuts at a time, which mostly wait for the store
	taken    atomic.Int32
	cores    chan struct{} // holds one for each piece of work that is computing; nil for no limit
}

func newPool(patience time.Duration, slots, cores int) *Pool {
	l := &Pool{Patience: patience, slots: int32(slots)}
	if cores > 0 {
		l.cores = make(chan struct{}, cores)
	}
	return l
}

// Take takes a slot if one is free, or else if the caller must have one.
func (l *Pool) Take(must bool) bool {
	if l.taken.Add(1) > l.slots && !must {
		l.taken.Add(-1)
		return false
	}
	return true
}

// Release gives it back.
func (l *Pool) Release() { l.taken.Add(-1) }

func (cp *Compactor) makePools() {
	slowCores := (cp.cfg.CutCores + 3) / 4
	cp.Quick = newPool(QuickPatience, cp.cfg.Cutters, cp.cfg.CutCores)
	cp.Slow = newPool(SlowPatience, max(1, slowCores), slowCores)
}

// Compute does heavy work that is not a cut's.
func (cp *Compactor) Compute(f func() error) (took time.Duration, err error) {
	return cp.computeIn(cp.Quick, f)
}

func (cp *Compactor) computeIn(l *Pool, f func() error) (took time.Duration, err error) {
	if l.cores != nil {
		l.cores <- struct{}{}
		free := sync.OnceFunc(func() { <-l.cores })
		defer free()
		cancel := cp.Env.After(l.Patience, free)
		defer cancel()
	}
	started := cp.Env.Now()
	err = host.Caught(f)
	return cp.Env.Now() - started, err
}
