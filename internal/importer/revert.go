package importer

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/versions"
)

// A revert needs the texts from before and after a change. No text is stored for it where the list of versions would not show it.
// Two facts say which version came before a laptop's change, and what digest that left. They count only with its receipt.
const (
	factPrecedes = "precedes" // of a version's ID and a laptop
	factLeft     = "left"     // of a laptop and a digest
)

// factRemarked is of a laptop and a thread: its import starts, answers, resolves or reopens that.
const factRemarked = "remarked"

// Reverted says what a revert did.
type Reverted struct {
	Restored
	Skipped []Skipped `json:"skipped"` // none for a repeat
}

// Skipped is a place that was left as it is, since it has been worked on, or a thread that stays as an import has left it.
type Skipped struct {
	Near   string `json:"near"`
	Thread string `json:"thread,omitempty"`
}

// keepBeforeChange keeps a version of what a laptop has read, and notes the digest of what it is about to make of that, and
// the threads that it is about to change.
func (im *Importer) keepBeforeChange(ctx context.Context, v *Laptop, reason versions.Reason, result string, threads ...string) (versions.Version, error) {
	return im.keepVersionAnd(ctx, v.request, reason, v.reading.Pack(), v.source(), func(s *versions.Set, kept versions.Version) {
		s.Note(factPrecedes, kept.ID, v.ID())
		s.Note(factLeft, v.ID(), result)
		for _, id := range threads {
			s.Note(factRemarked, v.ID(), id)
		}
	})
}

// threadsLeft lists the threads that the last change after a version has touched. Remarks are in a log of their own, which a
// revert does not change. If that cannot be read, the highlights of the text that the change left name them.
func (im *Importer) threadsLeft(ctx context.Context, r *Request, asked Reverting, l *manuscriptlog.Ledger, after delta.Delta) (left []Skipped, _ error) {
	var all []document.Thread
	if r.MayUseThreads(auth.Read) && r.Slot.ThreadsTooHeavy == nil {
		var err error
		if all, err = im.ReadThreads(ctx, r); err != nil {
			return nil, err
		}
	} else {
		for _, id := range slices.Sorted(maps.Keys(document.CommentsIn(after))) {
			all = append(all, document.Thread{ID: id})
		}
	}
	laptop, _ := changerAfter(asked.Version, asked.Set, l)
	for _, t := range all {
		if asked.Set.Noted(factRemarked, laptop, t.ID) {
			left = append(left, Skipped{Near: t.Quote, Thread: t.ID})
		}
	}
	return left, nil
}

// changerAfter returns the laptop that made the last change after a version.
func changerAfter(before int, set *versions.Set, l *manuscriptlog.Ledger) (laptop uint64, found bool) {
	for _, r := range slices.Backward(l.Receipts) {
		if set.Noted(factPrecedes, before, r.Laptop) {
			return r.Laptop, true
		}
	}
	return 0, false
}

// resultOf returns the text that the last change after a version has left, if that is the present one or any version has it.
func resultOf(before int, set *versions.Set, l *manuscriptlog.Ledger, present delta.Delta, read func(id int) (delta.Delta, error)) (delta.Delta, error) {
	laptop, found := changerAfter(before, set, l)
	if !found {
		return nil, problem.New(http.StatusConflict, "version %d precedes no import or restore that is remembered; restore it, or passages of it", before)
	} else if set.Noted(factLeft, laptop, present.Digest()) {
		return present, nil
	}
	for _, v := range set.List() {
		if set.Noted(factLeft, laptop, v.Digest) {
			return read(v.ID)
		}
	}
	return nil, problem.New(http.StatusConflict, "the text that followed version %d is not kept; restore that version, or passages of it", before)
}

// A Reverting is a request to take back the import or restore that followed a version.
type Reverting struct {
	Version     int
	Before      delta.Delta // that version's text
	Set         *versions.Set
	Read        func(id int) (delta.Delta, error) // another's
	Incarnation uint64
	DryRun      bool
}

// Revert is like Restore, but keeps all that has been done since that change.
func (im *Importer) Revert(ctx context.Context, r *Request, asked Reverting) (result Reverted, err error) {
	err = im.Change(ctx, r, func(v *Laptop) error {
		result = Reverted{Skipped: []Skipped{}}
		if v.Ledger().Incarnation() != asked.Incarnation {
			return catalog.ErrErased
		} else if first := r.Effects.Earlier(v.Ledger(), r.Key); first != nil {
			result.Restored = RestoredBefore(first.Outcome)
			return nil
		}
		present, err := v.read()
		if err != nil {
			return err
		}
		after, err := resultOf(asked.Version, asked.Set, v.Ledger(), present, asked.Read)
		if err != nil {
			return err
		}
		c := r.Slot.Converter(ctx, nil)
		patch, moves, skipped, err := c.Revert(asked.Before, after, present)
		if err != nil {
			return err
		}
		for _, near := range skipped {
			result.Skipped = append(result.Skipped, Skipped{Near: near})
		}
		left, err := im.threadsLeft(ctx, r, asked, v.Ledger(), after)
		if result.Skipped = append(result.Skipped, left...); err != nil {
			return err
		}
		reverted := delta.Compose(present, patch)
		result.Length = reverted.Len()
		if result.Inserted, result.Deleted, result.Formatted = measure(patch); asked.DryRun {
			return nil
		} else if len(patch) > 0 {
			before, err := im.keepBeforeChange(ctx, v, versions.Restore, reverted.Digest())
			if result.Before = before.ID; err != nil {
				return err
			}
		}
		v.Once("")
		v.receipt = manuscriptlog.Receipt{Stamp: r.Key, File: hashOf(reverted.Digest())}
		v.Answer(result.outcome())
		return v.applyMoving(ctx, c, patch, moves)
	})
	return result, err
}
