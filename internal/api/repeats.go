package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/threads"
)

// A call with a key is made once. Its receipt is in the same commit as its change: in a manuscript's log, or among its versions.
// One that erases a text first notes which text it means.

// KeyHeader has the sender's own name for a call, by which its repeat is known.
const KeyHeader = "Idempotency-Key"

// identify sets the request's key, given as much of its body as has been read.
func (r *request) identify(body []byte) {
	if name := r.Header.Get(KeyHeader); name != "" {
		h := sha256.New()
		fmt.Fprintf(h, "%q", []string{r.claims.Subject, name, r.Method, r.URL.Path, r.URL.Query().Encode()})
		h.Write(body)
		r.key = max(binary.BigEndian.Uint64(h.Sum(nil)), 1)
	}
}

// random returns a source of numbers that are the same for a call and its repeat.
func (r *request) random() func() uint64 {
	if r.key == 0 {
		return rand.Uint64
	}
	return rand.NewPCG(r.key, 0).Uint64
}

// newID returns one for a thread or a note.
func (r *request) newID() string {
	if r.key == 0 {
		return threads.NewID()
	}
	return fmt.Sprintf("%016x", r.random()())
}

// noteCall notes the request among its manuscript's versions with a number, and returns that. For a repeat it returns the first.
func (a *API) noteCall(ctx context.Context, r *request, number uint64) (first uint64, _ error) {
	if r.key == 0 {
		return number, nil
	}
	err := a.server.Versions(r.name).Update(ctx, func(s *versions.Set) error {
		noted := false
		if first, noted = s.Call(r.key); !noted {
			first = number
			s.NoteCall(r.key, number)
		}
		return nil
	})
	if errors.Is(err, versions.ErrDamaged) { // which must not keep a manuscript from being deleted
		return number, nil
	}
	return first, err
}

// isNoted reports whether noteCall has noted the request.
func (a *API) isNoted(r *request) (bool, error) {
	if r.key == 0 {
		return false, nil
	}
	set, err := a.server.Versions(r.name).Load(r.ctx)
	if errors.Is(err, versions.ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, noted := set.Call(r.key)
	return noted, nil
}
