package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// This file keeps long or numerous comments from stopping anything. See versions.Reading for how they are set aside.

// read returns the text to which edit will take a patch.
func (v *virtualLaptop) read() (_ delta.Delta, err error) {
	v.reading, err = conversion.Read(v.Doc(), conversion.ToCompare)
	return v.reading.Text, err
}

// restoreLongMarks completes a restore that has brought back the Text of a version, or a passage of that. It sets the
// marks that either reading had set aside.
func (v *virtualLaptop) restoreLongMarks(c conversion.Converter, version versions.Reading, passage Restoring) error {
	long := versions.Keys(slices.Concat(v.reading.Long, version.Long))
	if len(long) == 0 {
		return nil
	}
	other := func(m text.Marked) bool { return !long[versions.KeyOf(m.Attribute)] }
	wanted := slices.DeleteFunc(version.Marks(), other)
	present := slices.DeleteFunc(v.Doc().Marks(), other)
	if passage.From != nil {
		for i := range wanted {
			m := &wanted[i]
			from, to := max(m.At, *passage.From), min(m.At+m.Len, *passage.To)
			m.At, m.Len = from, to-from
		}
		wanted = slices.DeleteFunc(wanted, func(m text.Marked) bool { return m.Len <= 0 })
		present = nil // what is there already stays
	}
	moved, err := c.Align(version.Text.Text(), v.Doc().Text())
	if err != nil {
		return err
	}
	wanted = versions.MoveMarks(wanted, moved)
	_, err = v.MarkUnseen(slices.Concat(removals(except(present, wanted)), except(wanted, present)))
	return err
}

// except returns those of some marks that are not among others.
func except(marks, others []text.Marked) []text.Marked {
	isOther := map[text.Marked]bool{}
	for _, m := range others {
		isOther[m] = true
	}
	return slices.DeleteFunc(slices.Clone(marks), func(m text.Marked) bool { return isOther[m] })
}

// removals turns marks into their removals.
func removals(marks []text.Marked) []text.Marked {
	for i := range marks {
		marks[i].Value = ""
	}
	return marks
}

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
		v, err := a.startImport(ctx, r)
		if err != nil {
			return err
		}
		defer v.quit()
		unwanted, err := a.unwantedComments(ctx, r, v.Doc())
		if err != nil {
			return err
		}
		if len(unwanted) > 0 {
			before, err := a.keepVersion(ctx, r, versions.Restore, versions.ReadAnyhow(v.Doc(), conversion.ToCompare.Affords).Pack(), r.source(v.Ledger()))
			if err != nil {
				return err
			}
			result.Before = before.ID
		}
		result.Removed = min(len(unwanted), uncommentMost)
		if _, err := v.MarkUnseen(removals(unwanted[:result.Removed])); err != nil {
			return err
		}
		result.Left = len(unwanted) - result.Removed
		v.Leave()
		return v.until(ctx, func(s replica.Status) bool { return s.Left })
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
		threads, err := a.readThreads(ctx, r)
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
