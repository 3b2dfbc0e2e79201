package hooks

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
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
	askWithin        = 5 * time.Second        // from when it is sent; it may have waited as long for its turn
	rememberNone     = 2 * time.Second        // a refusal is soon forgotten, so that a person who has been let in does not wait
	restAfterFailure = 500 * time.Millisecond // before the same question is asked again
	maxRemembered    = 100_000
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
	turns    *turns
	Calls    *prometheus.CounterVec

	mu      sync.Mutex
	answers *simplelru.LRU[question, *answer]
}

type question struct{ subject, manuscript string }

type answer struct {
	level   auth.Level
	renewAt time.Time
	expires time.Time
	asking  chan struct{} // closed when the call under way ends; nil if there is none
}

// NewAccess returns an access hook.
func NewAccess(e *Endpoint, ttl time.Duration, log *slog.Logger) *Access {
	answers, _ := simplelru.NewLRU[question, *answer](maxRemembered, nil) // only a size below 1 fails
	return &Access{
		endpoint: e, ttl: ttl, log: log, warn: rate.Sometimes{Interval: 10 * time.Second},
		Calls:   newCalls("stet_access_hook_calls_total", "Questions to the access hook."),
		answers: answers, turns: newTurns(),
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
	isRenewal := known.level != auth.None && time.Now().Before(known.expires)
	a.mu.Unlock()
	var reply struct {
		Level auth.Level `json:"level"`
	}
	asked, err := a.ask(AccessCheck, q, isRenewal, &reply)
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
	if _, err := a.ask(AccessList, question{subject: subject}, false, &reply); err != nil {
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

// ask returns when the question was sent.
func (a *Access) ask(kind string, q question, isRenewal bool, reply any) (time.Time, error) {
	end, err := a.turns.take(q.subject, isRenewal)
	asked := time.Now()
	if err == nil {
		err = a.post(Message{kind, asked.UTC(), Data{Subject: q.subject, Manuscript: q.manuscript}}, reply)
		end(err)
	}
	if err != nil {
		a.Calls.WithLabelValues("failed").Inc()
		a.warn.Do(func() { a.log.Warn("the access hook has failed", "type", kind, "error", err) })
		return asked, err
	}
	a.Calls.WithLabelValues("ok").Inc()
	return asked, nil
}

func (a *Access) post(m Message, reply any) error {
	ctx, cancel := context.WithTimeout(context.Background(), askWithin)
	defer cancel()
	body, err := a.endpoint.post(ctx, "msg_"+rand.Text(), m)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

// isOverloaded reports whether a question failed for want of time, or the backend has asked for fewer.
func isOverloaded(err error) bool {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status == http.StatusTooManyRequests || r.status == http.StatusGatewayTimeout
	}
	return errors.Is(err, context.DeadlineExceeded)
}
