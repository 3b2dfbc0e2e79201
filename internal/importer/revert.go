package importer

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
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

// Reverted says what a revert did.
type Reverted struct {
	Restored
	Skipped []Skipped `json:"skipped"` // none for a repeat
}

// Skipped is a place that was left as it is, since it has been worked on.
type Skipped struct {
	Near string `json:"near"`
}

// keepBeforeChange keeps a version of what a laptop has read, and notes the digest of what it is about to make of that.
func (im *Importer) keepBeforeChange(ctx context.Context, v *Laptop, reason versions.Reason, result string) (versions.Version, error) {
	return im.keepVersionAnd(ctx, v.request, reason, v.reading.Pack(), v.source(), func(s *versions.Set, kept versions.Version) {
		s.Note(factPrecedes, kept.ID, v.ID())
		s.Note(factLeft, v.ID(), result)
	})
}

// resultOf returns the text that the last change after a version has left, if that is the present one or any version has it.
func resultOf(before int, set *versions.Set, l *manuscriptlog.Ledger, present delta.Delta, read func(id int) (delta.Delta, error)) (delta.Delta, error) {
	for _, r := range slices.Backward(l.Receipts) {
		if !set.Noted(factPrecedes, before, r.Laptop) {
			continue
		} else if set.Noted(factLeft, r.Laptop, present.Digest()) {
			return present, nil
		}
		for _, v := range set.List() {
			if set.Noted(factLeft, r.Laptop, v.Digest) {
				return read(v.ID)
			}
		}
		return nil, problem.New(http.StatusConflict, "the text that followed version %d is not kept; restore that version, or passages of it", before)
	}
	return nil, problem.New(http.StatusConflict, "version %d precedes no import or restore that is remembered; restore it, or passages of it", before)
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
			result.Skipped = append(result.Skipped, Skipped{near})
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
