package auth

import (
	"errors"
	"sync"
	"time"
)

// Revoking a subject withdraws the tokens that were issued until then, by the clock of whoever minted them. If that
// clock is 30 s fast, a token from 10 s before the revocation says that it is from 20 s after. Such a token gives itself
// away by arriving before its time. So a server remembers those that do, and revokes them along with their subject.
const (
	clockNoise = 2 * time.Second // a token that is no earlier than this is on time
	maxLead    = time.Minute     // one that is earlier than this is refused
)

// ErrEarly means that a token is genuine, but says that it has yet to be issued.
var ErrEarly = errors.New("the token says that it is issued over a minute from now, so the clock of its minter or of this server is wrong")

// EarlyTokens are those that have been shown before their time. Its zero value is empty. It is safe for concurrent use.
type EarlyTokens struct {
	mu   sync.Mutex
	seen map[Origin]int64 // when first, in Unix seconds
}

// Note remembers a genuine token, and those that it was shared from, if they are early. It may return ErrEarly.
func (e *EarlyTokens) Note(c Claims, now time.Time) (err error) {
	for _, o := range c.Lineage() {
		lead := time.Unix(o.IssuedAt, 0).Sub(now)
		if lead <= clockNoise {
			continue
		} else if lead > maxLead {
			err = ErrEarly
		}
		e.mu.Lock()
		if e.seen == nil {
			e.seen = map[Origin]int64{}
		}
		if _, known := e.seen[o]; !known {
			e.seen[o] = now.Unix()
		}
		e.mu.Unlock()
	}
	return err
}

// mayPredate reports whether a token is early, and may have been minted before its subject was revoked. It needs the lock.
func (e *EarlyTokens) mayPredate(o Origin, r *Revocations) bool {
	seen, early := e.seen[o]
	until, listed := r.subjects[o.Subject]
	return early && listed && seen <= until+int64(maxLead/time.Second)
}

// Cover reports whether a token counts as revoked for being early.
func (e *EarlyTokens) Cover(c Claims, r *Revocations) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, o := range c.Lineage() {
		if e.mayPredate(o, r) {
			return true
		}
	}
	return false
}

// Escaping returns the revocations that must be added, so that r by itself covers what Cover does. It forgets the tokens
// that any later revocation would cover anyway.
func (e *EarlyTokens) Escaping(r *Revocations, now time.Time) (missing []Revocation) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for o := range e.seen {
		issued := time.Unix(o.IssuedAt, 0).UTC()
		switch escapes := e.mayPredate(o, r) && !r.covers(o); {
		case escapes && o.ID != "":
			missing = append(missing, Revocation{ID: o.ID, Time: now.UTC().Truncate(time.Second)})
		case escapes && issued.Sub(now) <= maxLead: // or the subject's other tokens would be shut out for long
			missing = append(missing, Revocation{Subject: o.Subject, Time: issued})
		case now.Sub(issued) > maxLead:
			delete(e.seen, o)
		}
	}
	return missing
}
