package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/protocol"
)

// DefaultKeepDeleted is how long a manuscript stays in the trash.
const DefaultKeepDeleted = 30 * 24 * time.Hour

func (a *API) trash(r *request) error {
	return r.done(a.setTrash(r, uint64(a.server.Date().Add(a.keepDeleted).Unix())))
}

func (a *API) untrash(r *request) error { return r.done(a.setTrash(r, 0)) }

// setTrash changes the book, whose owner makes the comments follow.
func (a *API) setTrash(r *request, until uint64) error {
	if strings.HasSuffix(r.name, comments) {
		return fail(http.StatusBadRequest, "comments go to the trash, and come back, with their manuscript; name that")
	}
	book, err := a.ledger(r.ctx, r.name)
	if err != nil {
		return err
	}
	meant := book.Incarnation()
	r.effects.Earlier(book, r.key)
	report, err := a.server.CallWith(r.ctx, r.name, link.Trash, meant, a.importer.Trashing(until, r.key))
	switch book = report.Ledger; {
	case err != nil:
		return err
	case report.Done || book.ReceiptOf(r.key) != nil:
		a.awaitListing(r.ctx, r.name, book)
		return nil
	case book.Exists() && book.Incarnation() != meant:
		return fail(http.StatusServiceUnavailable, "%q has been made anew since this request began, and is left as it is; look at it before you try again", r.name)
	}
	return r.missing()
}

// doom begins the erasure of a book, on condition that it is in the trash. Nothing can then take it out.
func (a *API) doom(r *request, book target) error {
	report, err := a.server.CallWith(r.ctx, r.name, link.Trash, book.incarnation, a.importer.Trashing(manuscriptlog.Doomed, 0))
	if err == nil && !report.Done && report.Ledger.Exists() {
		return &Error{Status: http.StatusConflict, Code: problem.NotInTrash, Message: fmt.Sprintf("%q is not in the trash, so it is left as it is", r.name)}
	}
	return err
}

// awaitListing waits a little until a manuscript's file has a ledger's news, since lists go by the files.
func (a *API) awaitListing(ctx context.Context, name string, l *manuscriptlog.Ledger) {
	for pause := time.Millisecond; pause < time.Second; pause *= 2 {
		if h, err := catalog.FileOf(a.store, name).Head(ctx); err != nil || h.Ledger.TrashedUntil == l.TrashedUntil {
			return
		}
		time.Sleep(pause)
	}
}

// missingIn is the answer for a ledger whose manuscript is not in use. A later look would miss the trash after an untrash.
func missingIn(l *manuscriptlog.Ledger, name string) error {
	if l.TrashedUntil > manuscriptlog.Doomed {
		return problem.Trashed(http.StatusNotFound, name)
	}
	return problem.NoManuscript(name)
}

// explainMissing says so if a call has missed a part of a manuscript because that is in the trash. So no call that succeeds pays for the look.
// A refusal means that nothing has changed, so a call that has saved something, in this try or an earlier one, is told to come again.
func (a *API) explainMissing(r *request, err error) error {
	e, ok := errors.AsType[*Error](err)
	if !ok || r.name == "" || e.Code != problem.InTrash && e.Status != http.StatusNotFound {
		return err
	}
	if e.Code != problem.InTrash {
		if report, failed := a.server.Call(r.ctx, r.name, link.Glance, 0); failed != nil || report.Ledger.TrashedUntil <= manuscriptlog.Doomed {
			return err
		}
		err = problem.Trashed(http.StatusNotFound, r.name)
	}
	if r.effects.HasSaved() || a.hasReceipt(r, r.name) || a.hasReceipt(r, r.name+comments) {
		return fail(http.StatusServiceUnavailable, "the manuscript has gone to the trash with some or all of this change; once it is back, repeat the call with its %s", KeyHeader)
	}
	return err
}

// hasReceipt reports whether a manuscript has one with the request's key, or may have.
func (a *API) hasReceipt(r *request, name string) bool {
	if r.key == 0 || protocol.CheckName(name) != nil {
		return false
	}
	ctx, cancel := r.outlasting(stepTimeout)
	defer cancel()
	report, err := a.server.Call(ctx, name, link.Glance, 0)
	return err != nil || report.Ledger.ReceiptOf(r.key) != nil
}

// outsideTrash wraps a handler that otherwise needs no owner, and works whether or not the manuscript exists.
func outsideTrash(handle handler) handler {
	return func(a *API, r *request) error {
		h, err := catalog.FileOf(a.store, r.name).Head(r.ctx)
		if err == nil && h.Ledger.InTrash() { // the file may be behind
			err = a.mustExist(r.ctx, r.name)
		}
		if err != nil && !errors.Is(err, catalog.ErrDamagedFile) {
			return err
		}
		return handle(a, r)
	}
}
