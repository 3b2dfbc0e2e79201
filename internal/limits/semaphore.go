package limits

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/problem"
)

type requestKey struct{}

type request struct {
	account  *Account
	sharer   string
	admitted atomic.Bool // it has had a place, so its work has begun
}

// WithAccount returns a request's context. The sharer is the subject of the token that the request's was shared from, or
// else its own.
func WithAccount(ctx context.Context, account *Account, sharer string) context.Context {
	return context.WithValue(ctx, requestKey{}, &request{account: account, sharer: sharer})
}

// AccountOf returns the account of the request that a context derives from.
func AccountOf(ctx context.Context) *Account { return ctx.Value(requestKey{}).(*request).account }

// ErrBusy refuses a request before its work has begun.
var ErrBusy = &problem.Error{Status: http.StatusServiceUnavailable, Code: problem.Busy, Message: busy}

const busy = "this server is busy with other calls; try again in a second, or another server"

// A Semaphore bounds how many requests do something at once. One person, together with all the guests on their links,
// gets at most a quarter of the places, and those guests half of that. So slow uploads or heavy manuscripts leave room
// for everybody else's.
//
// A request is refused its first place if the line is too long; see overload.Line. For later ones it waits.
type Semaphore struct {
	began time.Time
	all   *places

	mu     sync.Mutex        // also guards the lines
	shares map[string]*share // by sharer
}

// A share is one person's part of a semaphore.
type share struct {
	own, guests *places
	users       int // requests that have a place, or wait for one
}

type places struct {
	taken chan struct{} // holds one value for each
	line  overload.Line
}

func newPlaces(n int) *places {
	return &places{make(chan struct{}, max(1, n)), overload.Line{Places: max(1, n)}}
}

// NewSemaphore returns one with n places.
func NewSemaphore(n int) *Semaphore {
	return &Semaphore{began: time.Now(), all: newPlaces(n), shares: map[string]*share{}}
}

// Do runs f once a place is free.
func (s *Semaphore) Do(ctx context.Context, f func() error) error {
	release, err := s.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	return f()
}

// Acquire waits for a place.
func (s *Semaphore) Acquire(ctx context.Context) (release func(), err error) {
	r := ctx.Value(requestKey{}).(*request)
	share := s.join(r.sharer)
	needed := []*places{share.guests, share.own, s.all}
	if r.account.Exempt() {
		needed = needed[2:]
	} else if r.account.Subject == r.sharer {
		needed = needed[1:]
	}
	var takenAt []time.Duration
	release = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for i, at := range takenAt {
			<-needed[i].taken
			if len(takenAt) == len(needed) {
				needed[i].line.Served(time.Since(s.began) - at)
			}
		}
		if share.users--; share.users == 0 {
			delete(s.shares, r.sharer)
		}
	}
	for _, p := range needed {
		if err := s.await(ctx, r, p); err != nil {
			release()
			return nil, err
		}
		takenAt = append(takenAt, time.Since(s.began))
	}
	r.admitted.Store(true)
	return release, nil
}

func (s *Semaphore) await(ctx context.Context, r *request, p *places) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.began)
	if !r.admitted.Load() && p.line.Refuses(now) {
		return ErrBusy
	}
	defer p.line.Leave(p.line.Join(now))
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case p.taken <- struct{}{}:
		return nil
	case <-ctx.Done():
		return problem.New(http.StatusServiceUnavailable, busy)
	}
}

func (s *Semaphore) join(sharer string) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.all.line.Places; s.shares[sharer] == nil {
		s.shares[sharer] = &share{own: newPlaces(n / 4), guests: newPlaces(n / 8)}
	}
	s.shares[sharer].users++
	return s.shares[sharer]
}
