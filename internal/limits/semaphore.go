package limits

import (
	"context"
	"net/http"
	"sync"

	"github.com/stetsync/stet/internal/problem"
)

type (
	requestKey struct{}
	sharerKey  struct{}
)

// WithAccount returns a request's context. The sharer is the subject of the token that the request's was shared from, or
// else its own.
func WithAccount(ctx context.Context, account *Account, sharer string) context.Context {
	return context.WithValue(context.WithValue(ctx, requestKey{}, account), sharerKey{}, sharer)
}

// AccountOf returns the account of the request that a context derives from.
func AccountOf(ctx context.Context) *Account { return ctx.Value(requestKey{}).(*Account) }

// A Semaphore bounds how many requests do something at once. One person, together with all the guests on their links,
// gets at most a quarter of the places, and those guests half of that. So slow uploads or heavy manuscripts leave room
// for everybody else's.
type Semaphore struct {
	all chan struct{}

	mu     sync.Mutex
	shares map[string]*share // by sharer
}

// A share is one person's part of a semaphore.
type share struct {
	slots, guestSlots chan struct{}
	users             int // requests that have one, or wait for one
}

// NewSemaphore returns one with n slots.
func NewSemaphore(n int) *Semaphore {
	return &Semaphore{all: make(chan struct{}, n), shares: map[string]*share{}}
}

// Do runs f once a slot is free.
func (s *Semaphore) Do(ctx context.Context, f func() error) error {
	release, err := s.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	return f()
}

// Acquire waits for a slot.
func (s *Semaphore) Acquire(ctx context.Context) (release func(), _ error) {
	account, sharer := AccountOf(ctx), ctx.Value(sharerKey{}).(string)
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
			return nil, problem.New(http.StatusServiceUnavailable, "this server is busy with other imports and exports; try again, or another server")
		}
	}
	return release, nil
}

func (s *Semaphore) join(sharer string) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shares[sharer] == nil {
		s.shares[sharer] = &share{slots: make(chan struct{}, max(1, cap(s.all)/4)), guestSlots: make(chan struct{}, max(1, cap(s.all)/8))}
	}
	s.shares[sharer].users++
	return s.shares[sharer]
}

func (s *Semaphore) leave(sharer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shares[sharer].users--
	if s.shares[sharer].users == 0 {
		delete(s.shares, sharer)
	}
}
