package api

import (
	"net/http"
	"strconv"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/importer"
)

// Reverting asks to take an import or a restore back.
type Reverting struct {
	DryRun bool `json:"dry_run,omitempty"` // only say what would be done
}

// Reverted is the answer.
type Reverted = importer.Reverted

func (a *API) revertVersion(r *request) error {
	var body Reverting
	if err := r.decodeWithoutNull(&body); err != nil {
		return err
	}
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	result := Reverted{Skipped: []importer.Skipped{}}
	err := a.convert(ctx, r, needs{versions: true, turn: true}, func() error {
		h, err := a.history(r)
		if err != nil {
			return err
		} else if first := r.effects.Earlier(h.stored.Ledger, r.key); first != nil { // first, since its version may have gone
			result.Restored = importer.RestoredBefore(first.Outcome)
			return nil
		}
		before, err := a.toRestore(ctx, r, h)
		if err != nil {
			return err
		}
		id, _ := strconv.Atoi(r.PathValue("id"))
		result, err = a.importer.Revert(ctx, r.job, importer.Reverting{
			Version: id, Before: before.Text, Set: h.set, Incarnation: h.stored.Ledger.Incarnation(), DryRun: body.DryRun,
			Read: func(id int) (delta.Delta, error) {
				version, err := h.reading(r.job.Slot.Converter(ctx, nil), strconv.Itoa(id), conversion.ToCompare)
				return version.Text, err
			},
		})
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}
