package api

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
)

// DefaultKeepDeleted is how long a manuscript stays in the trash.
const DefaultKeepDeleted = 30 * 24 * time.Hour

func (a *API) trash(r *request) error {
	return r.done(a.setTrash(r, uint64(a.server.Date().Add(a.keepDeleted).Unix())))
}

func (a *API) untrash(r *request) error { return r.done(a.setTrash(r, 0)) }

// setTrash changes the book, whose entry has the receipt, and then makes the comments follow it. So a repeat finishes the job.
func (a *API) setTrash(r *request, until uint64) error {
	if strings.HasSuffix(r.name, comments) {
		return fail(http.StatusBadRequest, "comments go to the trash, and come back, with their manuscript; name that")
	}
	targets, err := a.targetsOf(r.ctx, r.name)
	if err != nil {
		return err
	}
	report, err := a.server.CallWith(r.ctx, r.name, link.Trash, targets[len(targets)-1].incarnation, a.importer.Trashing(until, r.key))
	book := report.Ledger
	switch {
	case err != nil:
		return err
	case book.ReceiptOf(r.key) != nil:
	case !book.Exists() || until == 0 && book.TrashedUntil == manuscriptlog.Doomed:
		return r.missing()
	case !report.Done:
		return fail(http.StatusServiceUnavailable, "%q has been made anew since this request began, and is left as it is; look at it before you try again", r.name)
	}
	// Whoever writes to the comments last looks at the book afterwards, so calls that cross leave the two alike.
	for isAlike := len(targets) == 1; !isAlike; {
		if _, err := a.server.CallWith(r.ctx, targets[0].name, link.Trash, targets[0].incarnation, a.importer.Trashing(min(book.TrashedUntil, 1)*forever, 0)); err != nil {
			return err
		}
		followed := book.InTrash()
		if book, err = a.ledger(r.ctx, r.name); err != nil {
			return err
		}
		isAlike = book.InTrash() == followed
	}
	a.awaitListing(r.ctx, r.name, book)
	return nil
}

// forever is the time of comments in the trash, which go when their book does.
const forever = 1 << 40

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
func (a *API) explainMissing(r *request, err error) error {
	if e, ok := errors.AsType[*Error](err); !ok || e.Status != http.StatusNotFound || e.Code == problem.InTrash || r.name == "" {
		return err
	}
	if report, failed := a.server.Call(r.ctx, r.name, link.Glance, 0); failed == nil && report.Ledger.TrashedUntil > manuscriptlog.Doomed {
		return problem.Trashed(http.StatusNotFound, r.name)
	}
	return err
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
