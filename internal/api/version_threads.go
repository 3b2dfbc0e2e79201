package api

import (
	"context"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/threads"
)

// A comment's mark may have no thread because that was deleted, or because some program keeps its words elsewhere. Only the first
// kind is left out of a restore. So naming a version notes factThread, with the id, for each of its comments that has a thread.
const factThread = "thread"

// threadsOf says whether each of a reading's comments has a thread now. It is empty if that cannot be known.
func (a *API) threadsOf(ctx context.Context, r *request, reading versions.Reading) (map[string]bool, error) {
	has := document.CommentsIn(reading.Text)
	if len(has) == 0 || !r.mayUseThreads(auth.Read) || r.job.Slot.ThreadsTooHeavy != nil {
		return nil, nil
	}
	all, err := a.importer.ReadThreads(ctx, r.job)
	for id := range has {
		has[id] = false
	}
	for _, thread := range all {
		if _, marked := has[thread.ID]; marked {
			has[thread.ID] = true
		}
	}
	return has, err
}

func noteThreads(s *versions.Set, has map[string]bool) {
	for id := range has {
		if has[id] && !s.Noted(factThread, id) {
			s.Note(factThread, id)
		}
	}
}

// toRestore returns the request's version, without the highlights of threads that have been deleted.
func (a *API) toRestore(ctx context.Context, r *request, h history) (versions.Ordered, error) {
	version, err := h.reading(r.job.Slot.Converter(ctx, nil), r.PathValue("id"), conversion.ToCompare)
	if err != nil {
		return version, err
	}
	has, err := a.threadsOf(ctx, r, version.Reading)
	deleted := map[versions.Key]bool{}
	for id := range has {
		if !has[id] && h.set.Noted(factThread, id) {
			deleted[versions.Key{Type: threads.MarkType, Name: id}] = true
		}
	}
	version.Text = versions.Without(version.Text, deleted)
	return version, err
}
