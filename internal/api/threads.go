package api

import (
	"context"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
)

// A Word file holds what comments say, which Stet keeps in a second manuscript, NAME/comments.

// mayUseThreads reports whether the token has a level on the comments of the request's manuscript.
func (r *request) mayUseThreads(level auth.Level) bool {
	return protocol.CheckName(r.name+comments) == nil && r.claims.Level(r.name+comments) >= level
}

func (r *request) mayWriteThreads() bool { return r.mayUseThreads(auth.Write) }

// readThreads returns the comments of the request's manuscript, or none if the token may not read them.
func (a *API) readThreads(ctx context.Context, r *request) ([]document.Thread, error) {
	if !r.mayUseThreads(auth.Read) {
		return nil, nil
	} else if r.slot.ThreadsTooHeavy != nil {
		return nil, r.slot.ThreadsTooHeavy
	}
	stored, err := a.server.Read(ctx, r.name+comments)
	if err != nil || !exists(stored.Ledger) {
		return nil, err
	}
	state, err := stored.Archive.At(stored.Ledger.Index)
	if err != nil {
		return nil, err
	}
	return document.ReadSignedThreads(r.name+comments, state.Doc.Text(), a.access.signatures()), nil
}

// recallExported works out, for a file that does not say, which of its comments have been deleted or reopened since its version.
func recallExported(r *request, u upload, current delta.Delta, set *versions.Set) error {
	v, found := set.Find(digestIn(u.Version))
	if !found || u.Exported.Manuscript != "" || len(u.Threads) == 0 || !r.mayWriteThreads() {
		return nil
	}
	reading, err := set.Read(v.ID)
	if err != nil {
		return err
	}
	return u.format.RecallExported(u.Document, versions.Unpack(reading).Text, current, v.Time, u.threads)
}

// watchErasures returns a check that fails with catalog.ErrErased once a manuscript has been erased since it had the given
// ledger, or its comments have been since this call.
func (a *API) watchErasures(ctx context.Context, r *request, book *manuscriptlog.Ledger) (check func() error, _ error) {
	if !r.mayWriteThreads() {
		return nil, nil
	}
	notes, err := a.ledger(ctx, r.name+comments)
	if err == nil && notes.Erased {
		err = a.checkNotHalfDeleted(ctx, target{r.name, book.Incarnation()})
	}
	if err != nil {
		return nil, err
	}
	erasures := map[string]uint32{r.name: book.Erasures, r.name + comments: notes.Erasures}
	return func() error {
		for name, before := range erasures {
			if l, err := a.ledger(ctx, name); err != nil {
				return err
			} else if l.Erasures != before {
				return catalog.ErrErased
			}
		}
		return nil
	}, nil
}

// storeThreads adds to the manuscript's comments what a file's have gained since a base. A deletion may overtake it, so it
// asks stillMeant before it makes the comments, and again once it has joined them. It calls beforeSending with the laptop that has made the edit.
func (a *API) storeThreads(ctx context.Context, r *request, file *document.Document, base document.ExportedComments, stillMeant func() error, beforeSending func(*virtualLaptop) error) error {
	if !r.mayWriteThreads() {
		file.Lost.Add("what the comments say was left out, since the token may not write " + comments[1:])
		return nil
	}
	onComments := *r
	onComments.name, onComments.brings = r.name+comments, ""
	if err := stillMeant(); err != nil {
		return err
	}
	if _, err := a.ensure(ctx, onComments.name); err != nil {
		return err
	}
	v, err := a.startImport(ctx, &onComments)
	if err != nil {
		return err
	}
	defer v.quit()
	if err := stillMeant(); err != nil {
		return err
	}
	text := v.Doc().Text()
	known := document.ReadThreads(text)
	lines := file.WithEarlier(base, known).NewLines(known, file.Threads, r.claims.Subject, time.Now())
	if lines != "" && text != "" && text[len(text)-1] != '\n' {
		lines = "\n" + lines
	}
	if err := v.edit(ctx, new(delta.Builder).Retain(v.Doc().Len(), nil).Insert(lines, nil).Delta()); err != nil {
		return err
	}
	if err := beforeSending(v); err != nil {
		return err
	}
	v.Leave()
	return v.until(ctx, func(s replica.Status) bool { return s.Left })
}
