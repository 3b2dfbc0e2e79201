package compactor

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// Cuts are kept to a few cores and those that are idle (cores.go), so that keystrokes always find one free. But then a few
// manuscripts that take minutes could hold up all the others. So there are two pools. The quick one is for ordinary books.
// The slow one is for those that are very heavy, or whose last cut was slow.
// Work that overstays in either goes on, but gives up its slot.
const (
	QuickPatience = 2 * time.Second
	SlowPatience  = 30 * time.Second
)

// A Pool bounds how many cuts are under way, and how many of those compute.
type Pool struct {
	Patience time.Duration
	slots    int // cuts at a time, which mostly wait for the store; in proportion more while it borrows cores
	taken    atomic.Int32
	cores    *cores // nil for no limit
}

func (cp *Compactor) newPool(patience time.Duration, slots, own int) *Pool {
	l := &Pool{Patience: patience, slots: slots}
	if own > 0 {
		l.cores = &cores{own: own, most: own, allowed: own, now: cp.Env.Now}
	}
	return l
}

// Take takes a slot if one is free, or else if the caller must have one.
func (l *Pool) Take(must bool) bool {
	slots := l.slots
	if l.cores != nil {
		slots = slots * l.cores.count() / l.cores.own
	}
	if int(l.taken.Add(1)) > slots && !must {
		l.taken.Add(-1)
		return false
	}
	return true
}

// Release gives it back.
func (l *Pool) Release() { l.taken.Add(-1) }

// A machine is an Env that knows how busy it is.
type machine interface {
	Cores() int
	SpareCores() float64 // infinite if that is not known
}

func (cp *Compactor) makePools() {
	slowCores := (cp.cfg.CutCores + 3) / 4
	cp.Quick = cp.newPool(QuickPatience, cp.cfg.Cutters, cp.cfg.CutCores)
	cp.Slow = cp.newPool(SlowPatience, max(1, slowCores), slowCores)
	if m, isReal := cp.Env.(machine); isReal && cp.Quick.cores != nil { // a slow piece would be too late in giving a core back
		cp.Quick.cores.most = max(cp.cfg.CutCores, m.Cores()*3/4)
		cp.Quick.cores.idle = func() float64 {
			if idle := m.SpareCores(); !math.IsInf(idle, 0) {
				return idle
			}
			return 0
		}
	}
}

// yieldsFor is for how long the cut of a manuscript with some weight lets later ones go first: about eight times its own work,
// within a bound. So one of a few milliseconds seldom waits behind a line of books, and no book waits for ever.
func yieldsFor(weight uint64) time.Duration {
	return time.Duration(min(weight, uint64(QuickPatience/time.Microsecond))) * time.Microsecond
}

// Compute does heavy work that is not a cut's.
func (cp *Compactor) Compute(f func() error) (took time.Duration, err error) {
	return cp.computeIn(cp.Quick, cp.Env.Now(), f)
}

func (cp *Compactor) computeIn(l *Pool, due time.Duration, f func() error) (took time.Duration, err error) {
	if l.cores != nil {
		l.cores.enter(due)
		free := sync.OnceFunc(l.cores.leave)
		defer free()
		cancel := cp.Env.After(l.Patience, free)
		defer cancel()
	}
	started := cp.Env.Now()
	err = host.Caught(f)
	return cp.Env.Now() - started, err
}
