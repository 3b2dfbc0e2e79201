package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/threads"
)

// A call with a key is made once. Its receipt is in the same commit as its change: in a manuscript's log, or among its versions.
// One that erases a text, or ends a recovery, first notes which it means.

// KeyHeader has the sender's own name for a call, by which its repeat is known.
const KeyHeader = "Idempotency-Key"

// RepeatedHeader is "true" on the answer to a call that has done nothing, since an earlier one with its key had.
const RepeatedHeader = "Stet-Repeated"

func (r *request) sayIfRepeated(status int) {
	if status < http.StatusMultipleChoices && r.effects.IsRepeat() {
		r.w.Header().Set(RepeatedHeader, "true")
	}
}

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
		if first, noted = s.Call(r.key); !r.effects.NoteRepeat(noted) {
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

// noteEnding is noteCall for a request that ends the cluster's recovery. Those are too rare to be forgotten.
func (a *API) noteEnding(r *request, loss uint32) (first uint32, _ error) {
	key := binary.BigEndian.AppendUint64(nil, r.key)
	for r.key != 0 {
		notes, err := a.store.Read(r.ctx, catalog.EndedRecoveriesLog, 0)
		if err != nil {
			return 0, err
		}
		var end store.Pos
		for _, note := range notes {
			if meant, ok := bytes.CutPrefix(note.Data, key); ok && len(meant) == 4 {
				return binary.BigEndian.Uint32(meant), nil
			}
			end = note.Pos
		}
		if _, err = a.store.Append(r.ctx, catalog.EndedRecoveriesLog, end, binary.BigEndian.AppendUint32(key, loss)); !errors.Is(err, store.ErrConflict) {
			return loss, err
		}
	}
	return loss, nil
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
	return r.effects.NoteRepeat(noted), nil
}

// unlessNoted makes a change that has no room for a receipt, and notes the request afterwards.
func (a *API) unlessNoted(r *request, change func() error) error {
	if made, err := a.isNoted(r); err != nil || made {
		return err
	} else if err := change(); err != nil {
		return err
	}
	_, err := a.noteCall(r.ctx, r, 0)
	return err
}
