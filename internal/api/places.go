package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	weighted "golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/confine"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
)

// A request that holds whole texts needs a place, which bounds the server's memory. There are few large places. Most of a
// request's time goes on waiting for the store, so one whose texts are known to be small takes a small place, of which
// there are many. It moves to a large one before it loads anything more. Its answer is the same in either.
const (
	conversions      = 2 // large places
	smallConversions = 16
	smallSteps       = 4 // child processes of those at a time

	smallBytes  = 128 << 10 // of a body, and of all the versions of a manuscript
	smallMemory = 2 << 20   // to load a manuscript, or its comments
)

// smallStep is what a step may take in a small place.
var smallStep = confine.Limits{Time: time.Second, Memory: 64 << 20, Result: 2 * smallBytes}

// childMemory is what the children of the large places may take together. On a small machine they take turns.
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

// wait returns how long a step may have to wait for its turn, which is one step of the other large place. An import gets that
// much more time for each of its steps, or one subject's slow conversions would make the others' imports fail.
func (m childMemory) wait() time.Duration {
	if m.all >= conversions*conversionMemory+copiesOfFile*maxExportedImages {
		return 0
	}
	return comparisonTime
}

// reserve waits for as much as is wanted, or for all that there is.
func (m childMemory) reserve(ctx context.Context, wanted int64) (got int64, release func(), err error) {
	got = min(wanted, m.all)
	return got, func() { m.free.Release(got) }, m.free.Acquire(ctx, got)
}

// needs says what a request uses besides its manuscript and the comments.
type needs struct {
	body     int // bytes
	versions bool
	turn     bool // among the manuscript's imports
}

// A place is where one request converts.
type place struct {
	api     *API
	request *request
	large   bool
	release func()

	enlarging atomic.Bool // it waits for a large one
}

func (p *place) isSmall() bool { return p != nil && !p.large }

func isSmall(l *manuscriptlog.Ledger) bool { return !l.Exists() || l.LoadsWithin(smallMemory) }

// converting wraps a handler that holds a manuscript and its versions while it works.
func converting(handle func(*API, *request) error) func(*API, *request) error {
	return func(a *API, r *request) error {
		return a.convert(r.ctx, r, needs{versions: true}, func() error { return handle(a, r) })
	}
}

// convert runs f in a place.
func (a *API) convert(ctx context.Context, r *request, n needs, f func() error) error {
	p := &place{api: a, request: r, release: func() {}}
	defer func() { p.release() }()
	release, err := a.convertingSmall.acquire(ctx)
	if err != nil {
		return err
	}
	small, err := a.fitsSmallPlace(ctx, r, n)
	if !small {
		release()
	}
	switch {
	case err != nil:
	case small:
		p.release = release
	case n.turn:
		err = p.enlargeForTurn(ctx, r.name)
	default:
		err = p.enlarge(ctx)
	}
	if err != nil {
		return err
	}
	r.place = p
	if n.versions {
		a.countErasures(ctx, r)
	}
	return f()
}

func (a *API) fitsSmallPlace(ctx context.Context, r *request, n needs) (bool, error) {
	if n.body > smallBytes {
		return false, nil
	}
	for _, name := range r.texts() {
		if l, err := a.ledger(ctx, name); err != nil || !isSmall(l) {
			return false, err
		}
	}
	return !n.versions || a.server.Versions(r.name).Within(ctx, smallBytes), nil
}

// texts returns the names of the manuscripts that a request may load.
func (r *request) texts() []string {
	if r.mayUseThreads(auth.Read) {
		return []string{r.name, r.name + comments}
	}
	return []string{r.name}
}

// enlargeForTurn is enlarge for an import that has yet to queue at a manuscript. It takes no large place only to wait in it.
func (p *place) enlargeForTurn(ctx context.Context, name string) error {
	if err := p.api.awaitImports(ctx, name); err != nil {
		return err
	}
	return p.enlarge(ctx)
}

// enlarge waits for a large place, and for memory for the request's manuscript. If there never can be, it sets the request's
// tooHeavy and succeeds, since stored versions need no text, and are the way out for such a manuscript.
// Comments that are too heavy likewise stop only what reads them.
func (p *place) enlarge(ctx context.Context) error {
	if !p.isSmall() {
		return nil
	}
	p.enlarging.Store(true)
	defer p.enlarging.Store(false)
	leave, err := p.api.converting.acquire(ctx)
	if err != nil {
		return err
	}
	p.release()
	p.large, p.release = true, leave

	refusal := func(err error) error {
		return fail(http.StatusConflict, "%v; use a server with more memory, or retire its absent laptops", err)
	}
	r := p.request
	names := r.texts()
	free, err := p.api.server.ReserveLoad(ctx, names...)
	if len(names) > 1 && errors.Is(err, server.ErrTooHeavy) {
		r.threadsTooHeavy = refusal(err)
		free, err = p.api.server.ReserveLoad(ctx, r.name)
	}
	switch {
	case errors.Is(err, server.ErrTooHeavy):
		r.tooHeavy = refusal(err)
	case err != nil:
		return err
	default:
		p.release = func() { free(); leave() }
	}
	return nil
}
