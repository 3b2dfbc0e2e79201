package importer

import (
	"context"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/edits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// editKeysLast is short, since these calls are many and each laptop's ledger has their receipts.
const editKeysLast = time.Hour

// Edit saves a call's edits as one entry. It returns what became of each, and a revision that has them. Of two calls that
// are planned together, on any servers, the later is planned again.
func (im *Importer) Edit(ctx context.Context, r *Request, call edits.Call) (results []edits.Result, revision uint64, err error) {
	for {
		if results, revision, err = im.tryEdit(ctx, r, call); !isOvertaken(err) {
			return results, revision, err
		}
	}
}

func (im *Importer) tryEdit(ctx context.Context, r *Request, call edits.Call) (results []edits.Result, revision uint64, _ error) {
	v, err := im.newLaptop(r, replica.Options{Name: manuscriptlog.Editor, NoFallback: true, From: r.Warm.take()})
	if err != nil {
		return nil, 0, err
	}
	defer v.quit()
	if err := v.until(ctx, func(s replica.Status) bool { return s.Settled }); err != nil {
		return nil, 0, err
	}
	if first := v.Once("edits"); first != nil {
		results = call.Unpack([4]uint64{first.Length, first.Inserted, first.Deleted, first.Formatted})
	} else if results, err = v.edit(ctx, call); err != nil {
		return nil, 0, err
	} else {
		packed := edits.Pack(results)
		v.Answer(manuscriptlog.Outcome{Length: packed[0], Inserted: packed[1], Deleted: packed[2], Formatted: packed[3]})
		v.call.Minor, v.keyLasts = true, editKeysLast
	}
	if err = im.commit(ctx, v); err == nil || isOvertaken(err) {
		r.Warm.keep(v)
	}
	return results, v.Ledger().Revision(), err
}

func (v *Laptop) edit(ctx context.Context, call edits.Call) ([]edits.Result, error) {
	results, steps, err := call.Plan(v.Doc())
	if err != nil {
		return nil, problem.New(http.StatusConflict, "%v", err)
	}
	writer := view.NewWriter(v.Manuscript)
	for _, s := range steps {
		if _, err := writer.Edit(view.Change{Patch: s.Patch}, view.Manner{Verdict: s.IsVerdict, Irreversible: true}); err != nil {
			return nil, problem.New(http.StatusBadRequest, "an edit cannot be made: %v", err)
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return results, nil
}

// Look calls f with the text, which has every edit that has been saved, and returns its revision. The text may not be kept.
func (im *Importer) Look(ctx context.Context, r *Request, f func(*text.Doc) error) (revision uint64, _ error) {
	v, err := im.follow(ctx, r)
	if err != nil {
		return 0, err
	}
	revision, err = v.Ledger().Revision(), f(v.Doc())
	r.Warm.keep(v)
	return revision, err
}
