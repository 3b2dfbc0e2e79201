package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/limits"
)

// handleWithinLimits counts a request against its subject while it is handled, and ends it if its token is revoked.
func (a *API) handleWithinLimits(route route, r *request) error {
	account := a.server.Account(r.claims)
	defer account.Close()
	if err := account.Connect(); err != nil {
		return err
	}
	defer account.Disconnect()
	defer a.server.Admit(r.Request)()

	ctx, end := context.WithCancel(limits.WithAccount(r.Context(), account, r.claims.Lineage()[0].Subject))
	defer end()
	allowed, disallow := context.WithCancel(context.WithoutCancel(ctx))
	steps, interrupt := context.WithCancel(ctx)
	r.Request = r.WithContext(ctx)
	r.permission = &permission{holder: r.claims, allowed: allowed, withdraw: func() { disallow(); end() }, interrupt: interrupt}
	defer a.access.track(r)()

	pacing, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := a.server.PaceRequest(pacing, account); err != nil {
		return err
	}
	if err := a.receiveBody(route, r); err != nil {
		return err
	}
	if err := a.authorize(route, r); err != nil {
		return err
	}
	if err := r.receiveSmallUpload(); err != nil {
		return err
	}
	r.changing.Store(r.Method != http.MethodGet && r.Method != http.MethodHead)
	r.steps = steps
	r.ctx, cancel = context.WithTimeout(steps, stepTimeout)
	defer cancel()
	if err := cmp.Or(r.checkBody(route), a.refuseIfAmbiguous(route, r)); err != nil {
		return err
	}
	err := a.explainMissing(r, confirming(route)(a, r))
	if allowed.Err() == nil { // a stream that a revocation has broken off stays so
		http.NewResponseController(r.w).SetWriteDeadline(time.Now().Add(silentFor)) // for the answer's end
	}
	return err
}

// paceCreation waits until the subject may create another manuscript.
func paceCreation(ctx context.Context, account *limits.Account) error {
	for wait := account.CreationWait(); wait > 0; wait = account.CreationWait() {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return &limits.Error{Limit: limits.Work, Reason: "too many manuscripts are being created at once"}
		}
	}
	return nil
}

// storeImage stores an image, within the subject's quota.
func (a *API) storeImage(ctx context.Context, name string, data []byte, key uint64) error {
	account := limits.AccountOf(ctx)
	if err := account.MayStore(); err != nil {
		return err
	}
	age, err := a.server.AgeOfUpload(ctx, name)
	if err != nil {
		return err
	}
	err = a.server.Images(name).Once(key).During(age).WithCheck(func(ctx context.Context) error { return a.mustExist(ctx, name) }).Put(ctx, data)
	if err == nil {
		account.Store(len(data))
	}
	return err
}
