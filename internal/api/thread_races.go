package api

import (
	"context"
	"errors"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
)

// A note is saved only if it was planned after all the other calls on its thread. Its highlight is another commit, so calls on one
// server take turns too.

// inTurn runs a call on a thread once this server's others on it have ended.
func (a *API) inTurn(r *request, thread string, call func() error) error {
	defer a.importer.AwaitTurn(r.ctx, r.name+"\x00"+thread)()
	return call()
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
