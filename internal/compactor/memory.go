package compactor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/text"
)

// A manuscript with many absent laptops can take gigabytes to cut, and a node that ran out of memory would pass it on to
// the next. So heavy work takes turns within Config.CutMemory, and a cut that could never fit waits and is reported.

// smallWork is the share of that memory up to which work needs no turn. The pools bound how much of it runs at once.
const smallWork = 64

// reserveMemory waits until there is room to load and cut a stored log's text. It passes its heavy work to compute.
func (cp *Compactor) reserveMemory(ctx context.Context, a manuscriptlog.StoredLog, compute func(func() error) error) (release func(), err error) {
	budget := cp.cfg.CutMemory
	if budget == 0 {
		return func() {}, nil
	}
	var need, worst int64
	err = compute(func() (err error) {
		if need, worst, err = a.CutMemory(); err == nil && need > budget {
			err = needsMore(need, budget)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case worst > budget:
		need = budget
	case need <= budget/smallWork:
		return func() {}, nil
	}
	if err := cp.cutMemory.Acquire(ctx, need); err != nil {
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	release = func() { cp.cutMemory.Release(need) }
	if worst <= budget {
		return release, nil
	}
	err = compute(func() error {
		err := a.Try(budget)
		if errors.Is(err, text.ErrTooManyFormats) {
			return overlapsTooMuch(err, budget)
		}
		return err
	})
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// ReserveForOffer waits until there is room to load an offered text and the stored one.
// It fails with ErrTooHeavy only if not even the first fits alone, since the offer may be the only copy.
func (cp *Compactor) ReserveForOffer(measure func() int64, stored manuscriptlog.StoredLog) (release func(), err error) {
	budget := cp.cfg.CutMemory
	if budget == 0 {
		return func() {}, nil
	}
	var offered, beside int64
	_, _ = cp.Compute(func() (err error) { // preparing the offer will say what is wrong with either
		offered = measure()
		beside, _, err = stored.CutMemory()
		return err
	})
	need := min(budget, 2*offered+beside) // with its garbage
	switch {
	case offered > budget:
		return nil, fmt.Errorf("a laptop's state is %w: it needs about %d MiB of memory, and --cut-memory-mib is %d", ErrTooHeavy, offered>>20, budget>>20)
	case need <= budget/smallWork:
		return func() {}, nil
	}
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	if err := cp.cutMemory.Acquire(ctx, need); err != nil {
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	return func() { cp.cutMemory.Release(need) }, nil
}

// ErrTooHeavy means that loading a manuscript's text would take more than Config.CutMemory.
var ErrTooHeavy = owner.ErrTooHeavy

// A tooHeavyError is an ErrTooHeavy in other words.
type tooHeavyError struct{ error }

func (e tooHeavyError) Unwrap() []error { return []error{e.error, ErrTooHeavy} }

// ReserveLoad waits until there is room for the API to load some manuscripts. Heavy loads share half as much memory as
// cuts have, and do not wait for cuts, since an import may need one. Only a load that exceeds that half also takes the cuts'.
func (cp *Compactor) ReserveLoad(ctx context.Context, names ...string) (release func(), err error) {
	budget, need := cp.cfg.CutMemory, int64(0)
	if budget == 0 {
		return func() {}, nil
	}
	tooHeavy := func(name, why string) error {
		return fmt.Errorf("%q is %w: %s, and --cut-memory-mib is %d", name, ErrTooHeavy, why, budget>>20)
	}
	var least int64
	doubtful := map[string]manuscriptlog.StoredLog{}
	for _, name := range names {
		report, err := cp.cfg.Call(ctx, name, link.Stat, 0)
		if err != nil {
			return nil, err
		} else if !report.Ledger.Exists() || report.Ledger.LoadsWithin(budget/lightLoad) {
			continue
		}
		c, err := cp.Read(ctx, name)
		if err != nil {
			return nil, err
		}
		usual, worst, besides, err := c.StoredLog.LoadMemory()
		switch {
		case err != nil:
			continue // whoever loads it will say what is wrong
		case usual > budget:
			return nil, tooHeavy(name, fmt.Sprintf("it needs about %d MiB of memory", usual>>20))
		case worst > budget/2:
			doubtful[name] = c.StoredLog
		}
		least += usual + besides
		need += worst + besides
	}
	if need == 0 {
		return func() {}, nil
	}
	need = min(budget, 2*need) // each counts twice, so that together they take half
	if err := cp.loadMemory.Acquire(ctx, need); err != nil {
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	release = func() { cp.loadMemory.Release(need) }
	fitsIn := func(memory int64) error {
		for name, a := range doubtful {
			if err := host.Caught(func() error { return a.TryToLoad(memory) }); errors.Is(err, text.ErrTooManyFormats) {
				return tooHeavy(name, err.Error())
			}
		}
		return nil
	}
	if least <= budget/2 && fitsIn(budget/2) == nil {
		return release, nil
	}

	if err := cp.cutMemory.Acquire(ctx, budget); err != nil {
		release()
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	release = func() {
		cp.cutMemory.Release(budget)
		cp.loadMemory.Release(need)
	}
	if err := fitsIn(budget); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// lightLoad is the share of that memory up to which a load needs no turn. The API bounds how many run at once.
const lightLoad = 8

// WithText does work that loads a stored log's text, once there is memory for it.
func (cp *Compactor) WithText(stored manuscriptlog.StoredLog, work func() error) (took time.Duration, _ error) {
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	release, err := cp.reserveMemory(ctx, stored, func(f func() error) error {
		_, err := cp.Compute(f)
		return err
	})
	if err != nil {
		return 0, err
	}
	defer release()
	return cp.Compute(work)
}

// WithShelf is WithText for work that keeps within the memory that it is given. Trying the text first would load every cold pin that
// has edits. So the work gets the usual memory, with up to so much to spare, and only if that is too little does it get all.
func (cp *Compactor) WithShelf(stored manuscriptlog.StoredLog, load manuscriptlog.Load, spare int64, work func(manuscriptlog.Memory) error) (took time.Duration, err error) {
	budget, need := cp.cfg.CutMemory, int64(0)
	if budget == 0 {
		return cp.Compute(func() error { return work(manuscriptlog.Memory{Spare: spare}) })
	}
	staysShelved := false
	if err := host.Caught(func() (err error) {
		need, staysShelved, err = stored.ShelfMemory(load)
		return err
	}); err != nil {
		return 0, err
	} else if !staysShelved {
		return cp.WithText(stored, func() error { return work(manuscriptlog.Memory{}) })
	} else if need > budget {
		return 0, needsMore(need, budget)
	}
	ctx, cancel := cp.Env.Timeout(JobTimeout)
	defer cancel()
	within := func(need, spare int64) (time.Duration, error) {
		if need+spare > budget/smallWork {
			if err := cp.cutMemory.Acquire(ctx, need+spare); err != nil {
				return 0, fmt.Errorf("waiting for memory: %w", err)
			}
			defer cp.cutMemory.Release(need + spare)
		}
		return cp.Compute(func() error { return work(manuscriptlog.MemoryWithin(need, spare)) })
	}
	need = max(need, budget/smallWork)
	if took, err = within(need, max(0, min(spare, budget/2-need))); errors.Is(err, text.ErrTooManyFormats) { // half is left for a graft
		took, err = within(budget, 0)
	}
	if errors.Is(err, text.ErrTooManyFormats) {
		err = overlapsTooMuch(err, budget)
	}
	return took, err
}

func needsMore(need, budget int64) error {
	return tooHeavyError{fmt.Errorf("it needs about %d MiB of memory, and --cut-memory-mib is %d", need>>20, budget>>20)}
}

func overlapsTooMuch(err error, budget int64) error {
	return tooHeavyError{fmt.Errorf("%w, and --cut-memory-mib is %d", err, budget>>20)}
}
