package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/limits"
)

type (
	accountKey struct{}
	sharerKey  struct{} // the subject of the token that the request's was shared from, or else its own
)

// accountOf returns the account of the request that a context derives from.
func accountOf(ctx context.Context) *limits.Account { return ctx.Value(accountKey{}).(*limits.Account) }

// handleWithinLimits counts a request against its subject while it is handled, and ends it if its token is revoked.
func (a *API) handleWithinLimits(route route, r *request) error {
	account := a.server.Account(r.claims)
	defer account.Close()
	if err := account.Connect(); err != nil {
		return err
	}
	defer account.Disconnect()
	defer a.server.Admit(r.Request)()

	ctx := context.WithValue(r.Context(), accountKey{}, account)
	ctx = context.WithValue(ctx, sharerKey{}, r.claims.Lineage()[0].Subject)
	ctx, end := context.WithCancel(ctx)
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
	r.changing.Store(r.Method != http.MethodGet && r.Method != http.MethodHead)
	r.ctx, cancel = context.WithTimeout(steps, stepTimeout)
	defer cancel()
	err := route.handle(a, r)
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

// A semaphore bounds how many requests do something at once. One person, together with all the guests on their links,
// gets at most a quarter of the places, and those guests half of that. So slow uploads or heavy manuscripts leave room
// for everybody else's.
type semaphore struct {
	all chan struct{}

	mu     sync.Mutex
	shares map[string]*share // by sharer
}

// A share is one person's part of a semaphore.
type share struct {
	slots, guestSlots chan struct{}
	users             int // requests that have one, or wait for one
}

func newSemaphore(n int) *semaphore {
	return &semaphore{all: make(chan struct{}, n), shares: map[string]*share{}}
}

// do runs f once a slot is free.
func (s *semaphore) do(ctx context.Context, f func() error) error {
	release, err := s.acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	return f()
}

// acquire waits for a slot.
func (s *semaphore) acquire(ctx context.Context) (release func(), _ error) {
	account, sharer := accountOf(ctx), ctx.Value(sharerKey{}).(string)
	own := s.join(sharer)
	needed := []chan struct{}{own.guestSlots, own.slots, s.all}
	if account.Exempt() {
		needed = needed[2:]
	} else if account.Subject == sharer {
		needed = needed[1:]
	}
	taken := 0
	release = func() {
		for _, slots := range needed[:taken] {
			<-slots
		}
		s.leave(sharer)
	}
	for ; taken < len(needed); taken++ {
		select {
		case needed[taken] <- struct{}{}:
		case <-ctx.Done():
			release()
			return nil, fail(http.StatusServiceUnavailable, "this server is busy with other imports and exports; try again, or another server")
		}
	}
	return release, nil
}

func (s *semaphore) join(sharer string) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shares[sharer] == nil {
		s.shares[sharer] = &share{slots: make(chan struct{}, max(1, cap(s.all)/4)), guestSlots: make(chan struct{}, max(1, cap(s.all)/8))}
	}
	s.shares[sharer].users++
	return s.shares[sharer]
}

func (s *semaphore) leave(sharer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shares[sharer].users--
	if s.shares[sharer].users == 0 {
		delete(s.shares, sharer)
	}
}

// storeImage stores an image, within the subject's quota.
func (a *API) storeImage(ctx context.Context, name string, data []byte) error {
	account := accountOf(ctx)
	if err := account.MayStore(); err != nil {
		return err
	}
	age, err := a.server.AgeOfUpload(ctx, name)
	if err != nil {
		return err
	}
	err = a.server.Images(name).During(age).Guarded(func(ctx context.Context) error { return a.mustExist(ctx, name) }).Put(ctx, data)
	if err == nil {
		account.Store(len(data))
	}
	return err
}
