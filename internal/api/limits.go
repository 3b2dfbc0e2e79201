package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/limits"
)

type accountKey struct{}

// accountOf returns the account of the request that a context derives from.
func accountOf(ctx context.Context) *limits.Account { return ctx.Value(accountKey{}).(*limits.Account) }

// handleWithinLimits counts a request against its subject while it is handled.
func (a *API) handleWithinLimits(route route, r *request) error {
	account := a.server.Account(r.claims)
	defer account.Close()
	if err := account.Connect(); err != nil {
		return err
	}
	defer account.Disconnect()
	if err := a.server.PaceRequest(r.ctx, account, r.ContentLength); err != nil {
		return err
	}
	if err := a.authorize(route, r); err != nil {
		return err
	}
	r.Request = r.WithContext(context.WithValue(r.Context(), accountKey{}, account))
	r.ctx = context.WithValue(r.ctx, accountKey{}, account)
	return route.handle(a, r)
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

// A semaphore bounds how many requests do something at once. One subject gets at most half of them, so that its slow
// uploads or heavy manuscripts leave room for everybody else's.
type semaphore struct {
	all chan struct{}

	mu     sync.Mutex
	shares map[*limits.Account]*share
}

// A share is one subject's half of a semaphore.
type share struct {
	slots chan struct{}
	users int // requests that have one, or wait for one
}

func newSemaphore(n int) *semaphore {
	return &semaphore{all: make(chan struct{}, n), shares: map[*limits.Account]*share{}}
}

// do runs f once a slot is free.
func (s *semaphore) do(ctx context.Context, f func() error) error {
	account := accountOf(ctx)
	if account.Exempt() {
		return withSlot(ctx, s.all, f)
	}
	own := s.join(account)
	defer s.leave(account)
	return withSlot(ctx, own, func() error { return withSlot(ctx, s.all, f) })
}

func (s *semaphore) join(account *limits.Account) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shares[account] == nil {
		s.shares[account] = &share{slots: make(chan struct{}, cap(s.all)/2)}
	}
	s.shares[account].users++
	return s.shares[account].slots
}

func (s *semaphore) leave(account *limits.Account) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shares[account].users--
	if s.shares[account].users == 0 {
		delete(s.shares, account)
	}
}

func withSlot(ctx context.Context, slots chan struct{}, f func() error) error {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		return f()
	case <-ctx.Done():
		return fail(http.StatusServiceUnavailable, "this server is busy with other imports and exports; try again, or another server")
	}
}

// storeImage stores an image, within the subject's quota.
func (a *API) storeImage(ctx context.Context, name string, data []byte) error {
	account := accountOf(ctx)
	if err := account.MayStore(); err != nil {
		return err
	}
	err := a.server.Images(name).Guarded(func(ctx context.Context) error { return a.mustExist(ctx, name) }).Put(ctx, data)
	if err == nil {
		account.Store(len(data))
	}
	return err
}
