package api

import (
	"context"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/link"
)

func (a *API) cut(r *request) error {
	ctx, giveUp := context.WithCancelCause(r.Context())
	defer giveUp(nil)
	first := r.ctx
	context.AfterFunc(first, func() {
		if first.Err() == context.Canceled { // see interruptChanges
			giveUp(nil)
		}
	})
	go func() {
		a.waitWhileCutting(ctx, r.name)
		giveUp(context.DeadlineExceeded)
	}()
	report, err := a.server.Call(ctx, r.name, link.Cut, 0)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if err == nil && !report.Done && exists(report.Ledger) {
		return fail(http.StatusConflict, "%q takes no cut while it recovers from a restore; `stet recovery` shows and ends that", r.name)
	}
	last, cancel := context.WithTimeout(r.Context(), stepTimeout)
	defer cancel()
	r.ctx = last
	return a.describe(r, http.StatusOK, report, err)
}

// waitWhileCutting returns once the owner has gone for a step's time without saying that it is at work on a cut.
func (a *API) waitWhileCutting(ctx context.Context, name string) {
	const askEvery = stepTimeout / 10
	for isAtWork := true; isAtWork; {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		for isAtWork = false; !isAtWork && step.Err() == nil; {
			select {
			case <-step.Done():
			case <-time.After(askEvery):
				report, err := a.server.Call(step, name, link.IsCutting, 0)
				isAtWork = err == nil && report.Done
			}
		}
		cancel()
	}
}
