package auth

import (
	"cmp"
	"errors"
	"sync"
	"time"
)

// Revoking a subject withdraws the tokens that were issued until then, which compares the minter's clock with that of the
// server that took the revocation. Either may be wrong. So each server also revokes, whatever their dates say:
//
//   - the tokens that it was shown before the revocation was stored;
//   - those that it is shown in the next minute, and before their time. If a minter is 30 s fast, a token from 10 s before
//     the revocation says that it is from 20 s after.
const (
	clockNoise = 2 * time.Second // a token that is no earlier than this is on time
	MaxLead    = time.Minute     // one that is earlier than this is refused
)

// ErrEarly means that a token is genuine, but says that it has yet to be issued.
var ErrEarly = errors.New("the token says that it is issued over a minute from now, so the clock of its minter or of this server is wrong")

// Sightings is what a server remembers of the tokens that it has been shown. Its zero value is empty. It is safe for
// concurrent use.
type Sightings struct {
	mu     sync.Mutex
	early  map[Origin]int64      // those that came before their time: when first, in Unix seconds
	newest map[string][]sighting // of each subject's other tokens: the newest before readAt, and each newer one since
	readAt time.Time             // no revocation that has yet to be read was stored before this
	owed   map[string]int64      // the time until which a subject must be revoked, and the store does not say so yet
}

type sighting struct {
	issuedAt int64
	shown    time.Time
}

// Note remembers a genuine token, and those that it was shared from. It may return ErrEarly.
func (s *Sightings) Note(c Claims, now time.Time) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.early == nil {
		s.early, s.newest, s.owed = map[Origin]int64{}, map[string][]sighting{}, map[string]int64{}
	}
	for _, o := range c.Lineage() {
		lead := time.Unix(o.IssuedAt, 0).Sub(now)
		if lead > MaxLead {
			err = ErrEarly
		}
		if lead > clockNoise {
			s.early[o] = cmp.Or(s.early[o], now.Unix())
		} else if seen := s.since(o.Subject); len(seen) == 0 || o.IssuedAt > seen[len(seen)-1].issuedAt {
			s.newest[o.Subject] = append(seen, sighting{o.IssuedAt, time.Now()})
		}
	}
	return err
}

// since returns a subject's sightings from the last one before readAt on. It needs the lock.
func (s *Sightings) since(subject string) []sighting {
	seen := s.newest[subject]
	for len(seen) > 1 && seen[1].shown.Before(s.readAt) {
		seen = seen[1:]
	}
	return seen
}

// Learn takes the new revocations that a read of the store has found, and the time at which that began.
func (s *Sightings) Learn(news []Revocation, began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range news {
		if seen := s.since(r.Subject); r.ID == "" && !r.Amends && len(seen) > 0 && seen[0].shown.Before(s.readAt) {
			s.owed[r.Subject] = seen[0].issuedAt
		}
	}
	if began.After(s.readAt) {
		s.readAt = began
	}
}

// mayPredate reports whether a token is early, and may have been minted before its subject was revoked. It needs the lock.
func (s *Sightings) mayPredate(o Origin, r *Revocations) bool {
	seen, early := s.early[o]
	until, listed := r.asked[o.Subject]
	return early && listed && seen <= until+int64(MaxLead/time.Second)
}

// Cover reports whether a token counts as revoked for when it was shown.
func (s *Sightings) Cover(c Claims, r *Revocations) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range c.Lineage() {
		if until, owed := s.owed[o.Subject]; owed && o.IssuedAt <= until || s.mayPredate(o, r) {
			return true
		}
	}
	return false
}

// Escaping returns the revocations that must be added, so that r by itself covers what Cover does. It forgets the tokens
// that any later revocation would cover anyway.
func (s *Sightings) Escaping(r *Revocations, now time.Time) (missing []Revocation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for subject, until := range s.owed {
		if until <= r.subjects[subject] {
			delete(s.owed, subject)
		} else {
			missing = append(missing, Revocation{Subject: subject, Time: time.Unix(until, 0).UTC(), Amends: true})
		}
	}
	for o := range s.early {
		issued := time.Unix(o.IssuedAt, 0).UTC()
		switch escapes := s.mayPredate(o, r) && !r.covers(o); {
		case escapes && o.ID != "":
			missing = append(missing, Revocation{ID: o.ID, Time: now.UTC().Truncate(time.Second)})
		case escapes && issued.Sub(now) <= MaxLead: // or the subject's other tokens would be shut out for long
			missing = append(missing, Revocation{Subject: o.Subject, Time: issued, Amends: true})
		case now.Sub(issued) > MaxLead:
			delete(s.early, o)
		}
	}
	return missing
}
