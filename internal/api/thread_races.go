package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/threads"
)

// A call on a thread edits as a laptop does, on no condition. So those on one server take turns. Against other servers, each
// looks again once it has been saved, and the later of two that cross puts things right.

// inTurn runs a call on a thread once this server's others on it have ended.
func (a *API) inTurn(r *request, thread string, call func() error) error {
	defer a.importer.AwaitTurn(r.ctx, r.name+"\x00"+thread)()
	return call()
}

// newID returns one for a thread or a note. It follows from the call's key, if that has one, so a repeat adds nothing.
func (r *request) newID() string {
	key := r.Header.Get(KeyHeader)
	if key == "" {
		return threads.NewID()
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q %q", r.claims.Subject, key)))
}

// withdraw takes back a note that has crossed another call, and returns the answer that it would have had after that one.
func (a *API) withdraw(r *request, line string, why error) error {
	err := a.rewriteComments(r, func(v *importer.Laptop) (delta.Delta, error) {
		return new(threads.Notes).Read(v.Doc().Text()).Without(line), nil
	})
	if err != nil && !errors.Is(err, threads.ErrNotFound) {
		return err
	}
	return why
}

// ensureComments makes those of a book, unless that is being deleted.
func (a *API) ensureComments(ctx context.Context, book target) error {
	name := book.name + comments
	before, err := a.ledger(ctx, name)
	if err == nil && before.Erased {
		err = a.checkNotHalfDeleted(ctx, book)
	}
	if err != nil || exists(before) {
		return err
	}
	made, err := a.ensure(ctx, name)
	if err != nil || !made.Done || made.Ledger.Erasures == before.Erasures {
		return err
	}
	_, err = a.server.Call(ctx, name, link.Erase, made.Ledger.Incarnation()) // a deletion came between the look and the making
	return errors.Join(catalog.ErrErased, err)
}
