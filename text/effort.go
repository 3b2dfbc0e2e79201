package text

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
)

// An Effort says what a call may use. The zero value is one core, and only the decoders' own bound on memory.
type Effort struct {
	Cores  int
	Memory int64 // in bytes; a call that would need far more for formats returns ErrTooManyFormats

	// Loose has a cut write for speed, as suits a manuscript that will soon be cut again. That takes a third to a tenth of the
	// time, and about 1.5 to 2 times the bytes. The next cut without it packs all as tightly as ever. It is off by default so that
	// nothing is left large by accident; see journal/loose-cuts.md.
	Loose bool

	sizes *shelfSizes // tests choose small ones
}

// shelfSizes are counted in items, which are strips and changes. They affect only cost, and any shelf can be read with any.
type shelfSizes struct {
	block             int // the most in a block's top, where recordsPerItem records count as one too
	lightLayer        int // neighbouring layers with no more than this together are joined
	perMarkInForce    int // the fewest in a block's top, for each mark on one character
	volume            int // bytes of words that are compressed together
	inherited         int // the most bytes of labels that a block repeats from the one before
	marksPerLooseItem int // the fewest changes in the plane below a layer's cell, for each of its own items, if it is to be loose
}

const recordsPerItem = 4

// usualSizes come from journal/dividing-the-shelf.md.
var usualSizes = shelfSizes{block: 80_000, lightLayer: 20_000, perMarkInForce: 64, volume: 1 << 20, inherited: 20_000, marksPerLooseItem: 8}

func (e Effort) size() *shelfSizes { return cmp.Or(e.sizes, &usualSizes) }

// each calls f for every number below n, on several cores, and returns the first error in that order.
func (e Effort) each(n int, f func(i int) error) error {
	errs := make([]error, n)
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			if errs[i] = f(int(i)); errs[i] != nil {
				next.Store(int64(n))
			}
		}
	}
	var others helpers
	for range min(e.Cores, n) - 1 {
		others.start(work)
	}
	work()
	others.wait()
	return cmp.Or(errs...)
}

// helpers are goroutines whose panics are raised by the one that waits for them, as its caller may guard against that.
type helpers struct {
	running  sync.WaitGroup
	panicked atomic.Pointer[any]
}

func (h *helpers) start(work func()) {
	h.running.Go(func() {
		defer func() {
			if p := recover(); p != nil {
				h.panicked.Store(&p)
			}
		}()
		work()
	})
}

func (h *helpers) wait() {
	if h.running.Wait(); h.panicked.Load() != nil {
		panic(*h.panicked.Load())
	}
}

// inOrder is each for work that has a second, serial part. That is done in order, and as soon as it can be.
func (e Effort) inOrder(n int, first, second func(i int) error) error {
	var mu sync.Mutex
	ready, next, busy := make([]bool, n+1), 0, false
	return e.each(n, func(i int) error {
		err := first(i)
		mu.Lock()
		for ready[i] = err == nil; ready[next] && !busy; {
			i, next, busy = next, next+1, true
			mu.Unlock()
			if err := second(i); err != nil {
				return err
			}
			mu.Lock()
			busy = false
		}
		mu.Unlock()
		return err
	})
}

// maxNodes returns how many nodes of formats a call may make.
func (e Effort) maxNodes() int {
	if e.Memory <= 0 {
		return math.MaxInt32
	}
	return int(min(e.Memory/nodeMemory+1, math.MaxInt32))
}
