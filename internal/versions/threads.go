package versions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// A comment's mark may have no thread because that was deleted, or because some program keeps its words elsewhere. Only the first
// kind is left out of a restore. A deleted thread leaves nothing in the comments, so their versions note it before a cut discards their log.
const factThread = "thread" // of an id

// maxHandled is when no more threads are noted, so that a commenter cannot fill the log.
const maxHandled = 1 << 18

// NoteThreads notes those that a stored log of comments has deleted.
func (l Log) NoteThreads(ctx context.Context, comments manuscriptlog.StoredLog) error {
	var gone map[uint64]bool
	err := l.compute(func() (err error) {
		gone, err = deletedThreads(comments)
		return err
	})
	if err != nil || len(gone) == 0 {
		return err
	}
	err = l.Update(ctx, func(s *Set) error {
		due := maps.Clone(gone)
		for _, hash := range s.handled {
			delete(due, hash)
		}
		if len(s.handled) < maxHandled {
			s.handled = append(s.handled, slices.Sorted(maps.Keys(due))...)
		}
		return nil
	})
	if errors.Is(err, ErrDamaged) { // which must not keep a remark from being erased
		return nil
	}
	return err
}

// DeletedThreads returns a test of whether some comments have ever lost a thread with an id.
func (l Log) DeletedThreads(ctx context.Context, comments manuscriptlog.StoredLog) (func(id string) bool, error) {
	gone, err := deletedThreads(comments)
	if err != nil {
		return nil, err
	}
	s, err := l.Load(ctx)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	} else if err == nil {
		for _, hash := range s.handled {
			gone[hash] = true
		}
	}
	return func(id string) bool { return gone[hashOfFact([]any{factThread, id})] }, nil
}

// deletedThreads returns the hashes of their facts. It loads no text unless the stored log deletes some, nor one that is erased.
func deletedThreads(a manuscriptlog.StoredLog) (map[uint64]bool, error) {
	var added strings.Builder
	gone, deletes, erases := map[uint64]bool{}, false, false
	err := eachEntry(a, a.Base, func(_ uint64, e *manuscriptlog.Entry) error {
		erases = erases || e.Kind == manuscriptlog.Erase
		for i := range e.Edits {
			edit := &e.Edits[i]
			if deletes = deletes || edit.Kind == text.Delete || edit.Kind == text.Hide; edit.Kind == text.Insert {
				added.WriteString(edit.Text)
			}
		}
		return nil
	})
	if err != nil || !deletes || erases {
		return gone, err
	}
	state, err := a.At(a.Base)
	if err != nil {
		return nil, err
	}
	for _, thread := range new(threads.Notes).Read(state.Doc.Text() + "\n" + added.String()).Threads(nil) {
		gone[hashOfFact([]any{factThread, thread.ID})] = true
	}
	if err := a.Each(state.Ledger.Index, a.Last(), state.Apply); err != nil {
		return nil, err
	}
	for _, thread := range new(threads.Notes).Read(state.Doc.Text()).Threads(nil) {
		delete(gone, hashOfFact([]any{factThread, thread.ID}))
	}
	return gone, nil
}
