package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A manuscript with many absent laptops can take gigabytes to cut, and a node that ran out of memory would pass it on to
// the next. So heavy work takes turns within Config.CutMemory, and a cut that could never fit waits and is reported.

// smallWork is the share of that memory up to which work needs no turn. The lanes bound how much of it runs at once.
const smallWork = 64

// reserveMemory waits until there is room to load and cut an archive's text. It passes its heavy work to compute.
func (s *Server) reserveMemory(ctx context.Context, a manuscriptlog.Archive, compute func(func() error) error) (release func(), err error) {
	budget := s.cfg.CutMemory
	if budget == 0 {
		return func() {}, nil
	}
	var need, worst int64
	err = compute(func() (err error) {
		if need, worst, err = a.CutMemory(); err == nil && need > budget {
			err = fmt.Errorf("it needs about %d MiB of memory, and --cut-memory-mib is %d", need>>20, budget>>20)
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
	if err := s.cutMemory.Acquire(ctx, need); err != nil {
		return nil, fmt.Errorf("waiting for memory: %w", err)
	}
	release = func() { s.cutMemory.Release(need) }
	if worst <= budget {
		return release, nil
	}
	err = compute(func() error {
		err := a.Try(budget)
		if errors.Is(err, text.ErrTooManyFormats) {
			return fmt.Errorf("%w, and --cut-memory-mib is %d", err, budget>>20)
		}
		return err
	})
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
