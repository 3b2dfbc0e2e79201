package api

import (
	"context"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/threads"
)

// toRestore returns the request's version, without the highlights of threads that have been deleted.
func (a *API) toRestore(ctx context.Context, r *request, h history) (versions.Ordered, error) {
	version, err := h.reading(r.job.Slot.Converter(ctx, nil), r.PathValue("id"), conversion.ToCompare)
	if err != nil {
		return version, err
	}
	deleted, err := a.deletedThreads(ctx, r, document.CommentsIn(version.Text))
	version.Text = versions.Without(version.Text, deleted)
	return version, err
}

// deletedThreads returns the marks of those among some ids. It returns none if that cannot be known.
func (a *API) deletedThreads(ctx context.Context, r *request, ids map[string]bool) (map[versions.Key]bool, error) {
	if len(ids) == 0 || !r.mayUseThreads(auth.Read) || r.job.Slot.TooHeavy != nil || r.job.Slot.ThreadsTooHeavy != nil {
		return nil, nil
	}
	present, err := a.importer.ReadThreads(ctx, r.job)
	for _, thread := range present {
		delete(ids, thread.ID)
	}
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	stored, err := a.server.Read(ctx, r.name+comments)
	if err != nil {
		return nil, err
	}
	wasDeleted, err := a.server.Versions(stored.Name).DeletedThreads(ctx, stored.StoredLog)
	if err != nil {
		return nil, err
	}
	deleted := map[versions.Key]bool{}
	for id := range ids {
		if wasDeleted(id) {
			deleted[versions.Key{Type: threads.MarkType, Name: id}] = true
		}
	}
	return deleted, nil
}
