package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// A note is saved only if it was planned after all the other calls on its thread. Its highlight is another commit, so calls on one
// server take turns too.

// inTurn runs a call on a thread once this server's others on it have ended.
func (a *API) inTurn(r *request, thread string, call func() error) error {
	defer a.importer.AwaitTurn(r.ctx, r.name+"\x00"+thread)()
	return call()
}

// bareHighlights is the topic of the calls that must agree on which highlights have no thread.
const bareHighlights = "highlights"

// keepHighlight ends the start of a thread, whose book had had so many imports when it was marked. Until now its highlight had no
// thread. So a clearing-up may have taken it off, or may be about to, and then has to be planned again.
func (a *API) keepHighlight(r *request, thread string, words text.Quote, imports uint64) error {
	ctx, cancel := r.outlasting(stepTimeout)
	defer cancel()
	l, err := a.ledger(ctx, r.name)
	isUnderWay := func(m manuscriptlog.Member) bool {
		return path.Base(m.Name) == manuscriptlog.Importer && (m.Granted != manuscriptlog.NoCut || m.Held != manuscriptlog.NoCut)
	}
	if err != nil || l.Imports == imports && !slices.ContainsFunc(l.Members, isUnderWay) {
		return err
	}
	again := *r
	again.key = rand.Uint64()
	err = a.annotate(&again, r.name, func(ctx context.Context, v *importer.Laptop) error {
		v.Once(bareHighlights)
		patch, misquoted := threads.Highlight(v.Doc(), thread, words)
		if misquoted != nil || len(threads.Unhighlight(v.Doc(), thread)) > 0 {
			return nil
		} else if notes, err := a.importer.ReadNotes(ctx, again.job); err != nil || !notes.Has(thread) {
			return err
		}
		return v.Apply(ctx, patch)
	})
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status < http.StatusInternalServerError {
		return nil // the thread has been made
	}
	return err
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
