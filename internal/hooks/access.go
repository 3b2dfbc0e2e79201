package hooks

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/auth"
)

// DefaultTTL is how long an answer of the access hook is good for.
const DefaultTTL = 2 * time.Minute

const (
	askWithin        = 5 * time.Second        // includes the wait for a turn
	rememberNone     = 2 * time.Second        // a refusal is soon forgotten, so that a person who has been let in does not wait
	restAfterFailure = 500 * time.Millisecond // before the same question is asked again
	maxRemembered    = 100_000
	turnsEach        = connections / 8 // one subject's questions at a time, so that nobody keeps the others waiting
)

// ErrNoAnswer means that the backend could not be asked. It is no refusal. It hides the cause, which is logged, since
// that names the backend's address.
var ErrNoAnswer = errors.New("the publisher's backend did not say what is allowed")

// Access asks the backend what a subject may do. There is one rule: no answer is used once the TTL has passed since
// it was asked for. An answer is renewed in the second half of that time, so a short outage goes unnoticed.
type Access struct {
	endpoint *Endpoint
	ttl      time.Duration
	log      *slog.Logger
	warn     rate.Sometimes
	Calls    *prometheus.CounterVec

	mu      sync.Mutex
	answers *simplelru.LRU[question, *answer]
	turns   map[string]*turns // of the subjects that have questions under way
}

type question struct{ subject, manuscript string }

type answer struct {
	level   auth.Level
	renewAt time.Time
	expires time.Time
	asking  chan struct{} // closed when the call under way ends; nil if there is none
}

// turns bounds how many questions about one subject are under way at once.
type turns struct {
	taken  chan struct{} // holds one value for each
	wanted int           // questions that have a turn or wait for one
}

// NewAccess returns an access hook.
func NewAccess(e *Endpoint, ttl time.Duration, log *slog.Logger) *Access {
	answers, _ := simplelru.NewLRU[question, *answer](maxRemembered, nil) // only a size below 1 fails
	return &Access{
		endpoint: e, ttl: ttl, log: log, warn: rate.Sometimes{Interval: 10 * time.Second},
		Calls:   newCalls("stet_access_hook_calls_total", "Questions to the access hook."),
		answers: answers, turns: map[string]*turns{},
	}
}

func newCalls(name, help string) *prometheus.CounterVec {
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"result"})
	calls.WithLabelValues("ok")
	calls.WithLabelValues("failed")
	return calls
}

// Level returns what a subject may do with a manuscript, and for how much longer that holds. A manuscript's comments go
// with it, so the backend is not asked about them. It blocks for some seconds at most.
func (a *Access) Level(subject, manuscript string) (auth.Level, time.Duration, error) {
	q := question{subject, strings.TrimSuffix(manuscript, auth.CommentsSuffix)}
	a.mu.Lock()
	defer a.mu.Unlock()
	known, found := a.answers.Get(q)
	if !found {
		known = new(answer)
		a.answers.Add(q, known)
	}
	if !time.Now().Before(known.renewAt) {
		a.renew(q, known)
	}
	left := time.Until(known.expires)
	if left <= 0 {
		return auth.None, 0, ErrNoAnswer
	}
	return known.level, left, nil
}

// renew asks the backend, or waits for whoever is asking already. It releases the lock meanwhile.
func (a *Access) renew(q question, known *answer) {
	if done := known.asking; done != nil {
		a.mu.Unlock()
		<-done
		a.mu.Lock()
		return
	}
	known.asking = make(chan struct{})
	asked := time.Now()
	a.mu.Unlock()
	var reply struct {
		Level auth.Level `json:"level"`
	}
	err := a.ask(AccessCheck, q, &reply)
	a.mu.Lock()
	close(known.asking)
	known.asking = nil
	if err != nil {
		known.renewAt = time.Now().Add(restAfterFailure)
		return
	}
	known.level = reply.Level
	known.renewAt = asked.Add(a.ttl / 2)
	known.expires = asked.Add(a.ttl)
	if reply.Level == auth.None {
		known.renewAt = asked.Add(min(rememberNone, a.ttl/2))
	}
}

// Grants returns what a subject's list of manuscripts should show, by name or by a prefix followed by *.
func (a *Access) Grants(subject string) (map[string]auth.Level, error) {
	var reply struct {
		Grants map[string]auth.Level `json:"grants"`
	}
	if a.ask(AccessList, question{subject: subject}, &reply) != nil {
		return nil, ErrNoAnswer
	}
	return reply.Grants, nil
}

// Forget drops what the backend has said of some subjects.
func (a *Access) Forget(subjects map[string]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, q := range a.answers.Keys() {
		if subjects[q.subject] {
			a.answers.Remove(q)
		}
	}
}

func (a *Access) ask(kind string, q question, reply any) error {
	ctx, cancel := context.WithTimeout(context.Background(), askWithin)
	defer cancel()
	err := a.inTurn(ctx, q.subject, func() error {
		message := Message{kind, time.Now().UTC(), Data{Subject: q.subject, Manuscript: q.manuscript}}
		body, err := a.endpoint.post(ctx, "msg_"+rand.Text(), message)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, reply)
	})
	if err != nil {
		a.Calls.WithLabelValues("failed").Inc()
		a.warn.Do(func() { a.log.Warn("the access hook has failed", "type", kind, "error", err) })
		return err
	}
	a.Calls.WithLabelValues("ok").Inc()
	return nil
}

func (a *Access) inTurn(ctx context.Context, subject string, f func() error) error {
	a.mu.Lock()
	t := a.turns[subject]
	if t == nil {
		t = &turns{taken: make(chan struct{}, turnsEach)}
		a.turns[subject] = t
	}
	t.wanted++
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		t.wanted--
		if t.wanted == 0 {
			delete(a.turns, subject)
		}
	}()
	select {
	case t.taken <- struct{}{}:
		defer func() { <-t.taken }()
		return f()
	case <-ctx.Done():
		return fmt.Errorf("%q has too many questions waiting", subject)
	}
}
