package conversion

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"time"

	weighted "golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/confine"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/server"
)

// A request that holds whole texts needs a slot, which bounds the server's memory. There are few large slots. Most of a
// request's time goes on waiting for the store, so one whose texts are known to be small takes a small slot, of which
// there are many. It moves to a large one before it loads anything more. Its answer is the same in either.
const (
	LargeSlots = 2
	smallSlots = 16
	smallSteps = 4 // child processes of those at a time

	smallBytes  = 128 << 10 // of a body, and of all the versions of a manuscript
	smallMemory = 2 << 20   // to load a manuscript, or its comments
)

// smallStep is what a step may take in a small slot.
var smallStep = confine.Limits{Time: time.Second, Memory: 64 << 20, Result: 2 * smallBytes}

// childMemory is what the children of the large slots may take together. On a small machine they take turns.
type childMemory struct {
	all  int64
	free *weighted.Weighted
}

// newChildMemory gives them half of the machine's, and at least about what the full-size manuscript needs.
func newChildMemory(cutMemory int64) childMemory {
	all := max(cmp.Or(cutMemory/4*3, math.MaxInt64), 896<<20)
	return childMemory{all, weighted.NewWeighted(all)}
}

// withServer returns what a child and the server may hold together. It leaves time to end the child before the machine is full.
func (m childMemory) withServer() int64 { return min(m.all, math.MaxInt64/2) / 10 * 18 }

// reserve waits for as much as is wanted, or for all that there is.
func (m childMemory) reserve(ctx context.Context, wanted int64) (got int64, release func(), err error) {
	got = min(wanted, m.all)
	return got, func() { m.free.Release(got) }, m.free.Acquire(ctx, got)
}

// The images in one export are bounded, and more tightly on a small machine. The child copies them several times.
const (
	MaxExportedImages = 256 << 20
	copiesOfImages    = 8
)

// A Pool is one server's slots.
type Pool struct {
	server        *server.Server
	log           *slog.Logger
	large, small  *limits.Semaphore
	steppingSmall *limits.Semaphore
	childMemory   childMemory
}

// NewPool is given the memory that the server's cuts may take, or 0 for any.
func NewPool(s *server.Server, log *slog.Logger, cutMemory int64) *Pool {
	return &Pool{
		server: s, log: log, large: limits.NewSemaphore(LargeSlots), small: limits.NewSemaphore(smallSlots),
		steppingSmall: limits.NewSemaphore(smallSteps), childMemory: newChildMemory(cutMemory),
	}
}

// Wait returns how long a step may have to wait for its turn, which is one step of the other large slot. An import gets that
// much more time for each of its steps, or one subject's slow conversions would make the others' imports fail.
func (p *Pool) Wait() time.Duration {
	if p.childMemory.all >= LargeSlots*conversionMemory+copiesOfFile*MaxExportedImages {
		return 0
	}
	return comparisonTime
}

// ImageBytes returns how many bytes of images one export may hold.
func (p *Pool) ImageBytes() int { return int(min(MaxExportedImages, p.childMemory.all/copiesOfImages)) }

// Needs says what a request loads.
type Needs struct {
	Texts    []string // the manuscript's name, and then that of its comments if the request may read them
	Body     int      // bytes
	Versions bool
}

// A Slot is where one request converts.
type Slot struct {
	TooHeavy        error // why the manuscript's text must not be loaded; see Enlarge
	ThreadsTooHeavy error // and why its comments must not

	pool    *Pool
	texts   []string
	large   bool
	release func()
}

// IsSmall reports whether the request must call Enlarge before it loads more than its Needs.
func (s *Slot) IsSmall() bool { return !s.large }

// Holds reports whether a manuscript with some ledger may be loaded in the slot.
func (s *Slot) Holds(l *manuscriptlog.Ledger) bool { return s.large || isSmall(l) }

func isSmall(l *manuscriptlog.Ledger) bool { return !l.Exists() || l.LoadsWithin(smallMemory) }

// Do runs f in a slot.
func (p *Pool) Do(ctx context.Context, n Needs, f func(*Slot) error) error {
	s := &Slot{pool: p, texts: n.Texts, release: func() {}}
	defer func() { s.release() }()
	release, err := p.small.Acquire(ctx)
	if err != nil {
		return err
	}
	small, err := p.fitsSmallSlot(ctx, n)
	if small {
		s.release = release
		return f(s)
	}
	release()
	if err == nil {
		err = s.Enlarge(ctx)
	}
	if err != nil {
		return err
	}
	return f(s)
}

func (p *Pool) fitsSmallSlot(ctx context.Context, n Needs) (bool, error) {
	if n.Body > smallBytes {
		return false, nil
	}
	for _, name := range n.Texts {
		if report, err := p.server.Call(ctx, name, link.Glance, 0); err != nil || !isSmall(report.Ledger) {
			return false, err
		}
	}
	return !n.Versions || p.server.Versions(n.Texts[0]).Within(ctx, smallBytes), nil
}

// Enlarge waits for a large slot, and for memory for the request's manuscript. If there never can be, it sets TooHeavy and
// succeeds, since stored versions need no text, and are the way out for such a manuscript.
// Comments that are too heavy likewise stop only what reads them.
func (s *Slot) Enlarge(ctx context.Context) error {
	if s.large {
		return nil
	}
	leave, err := s.pool.large.Acquire(ctx)
	if err != nil {
		return err
	}
	s.release()
	s.large, s.release = true, leave

	refusal := func(err error) error {
		return problem.New(http.StatusConflict, "%v; use a server with more memory, or retire its absent laptops", err)
	}
	free, err := s.pool.server.ReserveLoad(ctx, s.texts...)
	if len(s.texts) > 1 && errors.Is(err, compactor.ErrTooHeavy) {
		s.ThreadsTooHeavy = refusal(err)
		free, err = s.pool.server.ReserveLoad(ctx, s.texts[0])
	}
	switch {
	case errors.Is(err, compactor.ErrTooHeavy):
		s.TooHeavy = refusal(err)
	case err != nil:
		return err
	default:
		s.release = func() { free(); leave() }
	}
	return nil
}
