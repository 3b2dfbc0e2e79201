package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// Uncommented says how many stretches of comments a request has taken off, and how many it has left for the next.
type Uncommented struct {
	Removed int `json:"removed"`
	Left    int `json:"left"`
	// Before is the ID of a version from just before, which has the comments.
	Before int `json:"before,omitempty"`
}

// uncommentMost is how many stretches one request takes off.
const uncommentMost = 50_000

// uncomment takes off the comments that have no thread, or all. An editor lists comments by their threads, so nobody
// could remove the first kind there.
func (a *API) uncomment(r *request) error {
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	if err := a.mustExist(ctx, r.name); err != nil {
		return err
	}
	var result Uncommented
	err := a.convert(ctx, r, needs{versions: true, turn: true}, func() error {
		return a.importer.Change(ctx, r.job, func(v *importer.Laptop) error {
			if first := v.Once(bareHighlights); first != nil {
				result = Uncommented{int(first.Deleted), int(first.Length), int(first.Before)}
				return nil
			}
			unwanted, err := a.unwantedComments(ctx, r, v.Doc())
			result = Uncommented{Removed: min(len(unwanted), uncommentMost), Left: max(len(unwanted)-uncommentMost, 0)}
			if err != nil || len(unwanted) == 0 {
				return err
			}
			if result.Before, err = a.importer.KeepBefore(ctx, v, versions.Restore); err != nil {
				return err
			}
			v.Answer(manuscriptlog.Outcome{Deleted: uint64(result.Removed), Length: uint64(result.Left), Before: uint64(result.Before)})
			_, err = v.MarkUnseen(importer.Removals(unwanted[:result.Removed]))
			return err
		})
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}

func (a *API) unwantedComments(ctx context.Context, r *request, doc *text.Doc) ([]text.Marked, error) {
	wanted := map[string]bool{}
	// "all" needs no reading of the threads, and clears up after a hostile commenter who wrote some. It is off because
	// it takes honest comments off too. Turn it on if the plain call is not enough. The gain was not measured. See
	// journal/bugs/KN1-a-commenter-freezes-a-book.md and docs/operating.md.
	if !r.flag("all") {
		if !r.mayUseThreads(auth.Read) {
			return nil, fail(http.StatusForbidden, "the token may not read %q, so it cannot tell which comments have a thread", r.name+comments)
		}
		if err := a.checkThreadsAreBack(ctx, r.name); err != nil {
			return nil, err
		}
		threads, err := a.importer.ReadThreads(ctx, r.job)
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			wanted[thread.ID] = true
		}
	}
	return slices.DeleteFunc(doc.Marks(), func(m text.Marked) bool { return m.Type != "comment" || wanted[m.Name] }), nil
}

// checkThreadsAreBack fails during a recovery, when a comment may lack its thread only because some laptop is still away.
func (a *API) checkThreadsAreBack(ctx context.Context, name string) error {
	tally, err := a.newRecoveryTally(ctx)
	if err != nil || !tally.total.Open {
		return err
	}
	for _, name := range []string{name, name + comments} {
		ledger, err := a.ledger(ctx, name)
		if err != nil {
			return err
		}
		tally.add(name, ledger)
	}
	if tally.total.Manuscripts == 0 {
		return nil
	}
	return fail(http.StatusConflict, "%q is in a recovery, so laptops may still bring back the threads of its comments; "+
		"wait, end that with `stet recovery NAME --end`, or take off every comment with --all (all=true in the API)", name)
}
