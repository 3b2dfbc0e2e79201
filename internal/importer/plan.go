package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
)

// A plan is what an import will do.
type plan struct {
	patch    delta.Delta // to the current text
	body     delta.Delta // the text that the file stands for, with the marks that its format cannot show
	merged   bool
	replaces bool // a text that the file was not exported from

	takenBack error // the answer to a repeat whose changes the text no longer has; its comments may still be due
}

const withForce = "repeat this with --force (force=true in the API)"

// refuse returns a refusal whose reason can be shown without its advice, which is for the command and the API.
func refuse(status int, code problem.Code, base stamp, advice, format string, args ...any) *problem.Error {
	reason := fmt.Sprintf(format, args...)
	return &problem.Error{Status: status, Message: reason + "; " + advice, Code: code, Reason: reason, Base: string(base)}
}

// plan refuses an import that might undo changes which its author has not seen, make its own once more, or be a mistake.
func (a *attempt) plan(ctx context.Context) (plan, error) {
	if a.Suggest && a.repeats != nil {
		return a.suggestNothing()
	} else if !a.isOnce() && a.repeats != nil {
		return a.replaceNothing()
	}
	p, err := a.merge(ctx)
	if a.repeats != nil && len(a.bodies) > 0 && a.bodies[0].Import != nil && (err != nil || len(p.patch) > 0) {
		p, err = a.mergeAsBefore(ctx) // reading a file takes the comments into account, and those may have changed since
	}
	if err == nil {
		p.patch, err = a.keepAnswered(ctx, p.patch)
	}
	if a.repeats != nil && (len(p.patch) > 0 && err == nil || codeOf(err) != "") {
		missedAnswer := a.ledger.ReceiptOf(a.request.Key) != nil // its sender asks for no more than that
		if missedAnswer && len(a.bodies) > 0 {
			return plan{body: a.bodies[0].text, merged: true}, nil
		} else if missedAnswer { // a book's first import stores no body
			return a.replaceNothing()
		}
		return plan{takenBack: a.refuseRepeat("this file was imported before")}, nil
	} else if err != nil {
		return p, err
	} else if a.repeats == nil && a.doubt != "" && (len(p.patch) > 0 || a.addsRemarks(p)) {
		return p, a.refuseRepeat(a.doubt)
	}
	if a.file.Damage != "" && len(p.patch) > 0 && !a.Force {
		return p, refuse(http.StatusUnprocessableEntity, problem.TooMuch, "", "mend that in the file, or if it is meant, "+withForce, "%s", a.file.Damage)
	}
	if _, deleted, _ := measure(p.patch); 2*deleted > a.current.Len() && !a.Force && !a.Format.IsBlank(a.current) {
		return p, refuse(http.StatusUnprocessableEntity, problem.TooMuch, "", "if it should, "+withForce,
			"the import would delete %d of the manuscript's %d characters", deleted, a.current.Len())
	}
	if p.replaces { // the text is then just the file's, whatever its moves and highlights
		return p, nil
	}
	if a.Format.HoldsThreads && !a.Suggest {
		if words := convert.RejectsChangedMove(a.current, p.patch); words != "" {
			return p, refuse(http.StatusPreconditionFailed, problem.Conflict, anyVersion,
				"nothing was changed: settle that move in the editor, and import the file again; or use --suggest (suggest=true)",
				"the file rejects the suggested move of %.60q, whose two halves no longer read the same, so that could drop or double words", words)
		}
	}
	return p, a.noteBareHighlights(ctx, p.patch)
}

// replaceNothing is the plan for the repeat of an import that has replaced the text. Only its comments may still be due.
func (a *attempt) replaceNothing() (plan, error) {
	patch, err := a.patchTo(a.current)
	return plan{body: delta.Compose(a.current, patch), merged: len(patch) > 0, replaces: true}, err
}

func (a *attempt) refuseRepeat(evidence string) error {
	const reason = "%s, and %q has changed since"
	if a.from == "" {
		return refuse(http.StatusPreconditionRequired, problem.NoVersion, "", "to import it again, "+withForce, reason, evidence, a.request.Name)
	}
	fresh := a.from.afresh(a.digest, a.ledger)
	return refuse(http.StatusPreconditionFailed, problem.Repeat, fresh,
		fmt.Sprintf("nothing was changed: to make its changes once more, use --base %s (If-Match)", fresh), reason, evidence, a.request.Name)
}

// merge works out what the file has changed since its version, and how to make that in the current text. Emptying a manuscript is
// a change like any other, so one that is blank takes a file from elsewhere only if it never had text.
func (a *attempt) merge(ctx context.Context) (plan, error) {
	lost := maps.Clone(a.file.Lost)
	patch, err := a.patchTo(a.current)
	if err != nil {
		return plan{}, err
	}
	p := plan{patch: patch, body: delta.Compose(a.current, patch)}
	hadText := a.ledger.Edited != manuscriptlog.NoCut || a.ledger.Erasures > 0
	others := a.othersMade()
	switch {
	case !a.replacesAnything() && (len(patch) == 0 || a.digest == a.current.Digest() && len(others) == 0):
		return p, nil
	case a.replacesAnything(), (a.from == "" || !hadText) && a.Format.IsBlank(a.current):
		p.replaces = true
		return p, nil
	case a.Suggest && a.from == "": // which undoes nobody's work
		return p, nil
	}
	base, err := a.base(ctx)
	if err != nil {
		return plan{}, err
	}
	a.file.Lost = lost // that patch is not the one that will be made
	if patch, err = a.patchTo(base); err != nil {
		return plan{}, err
	}
	return a.mergeBody(base, delta.Compose(base, patch), others...)
}

// mergeAsBefore is merge for a repeat, with the text that the file stood for the first time. Its patch has what has been taken back.
func (a *attempt) mergeAsBefore(ctx context.Context) (plan, error) {
	first := a.bodies[0]
	unchanged := plan{body: first.text, merged: first.Digest != a.current.Digest()}
	if !unchanged.merged || first.Import.Result == a.current.Digest() {
		return unchanged, nil
	}
	base, err := a.base(ctx)
	if err != nil {
		return plan{}, err
	}
	p, err := a.mergeBody(base, first.text)
	// An import that was merged can conflict with its own result, as when it has moved a paragraph that a co-editor had changed.
	if codeOf(err) == problem.Conflict && first.Import.Result != first.Digest {
		a.file.Lost.Add("this file was imported before, and nothing was changed now; some of its changes may have been taken back since")
		return unchanged, nil
	}
	return p, err
}

func codeOf(err error) problem.Code {
	if refusal, ok := errors.AsType[*problem.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// base returns the text that the file started from.
func (a *attempt) base(ctx context.Context) (delta.Delta, error) {
	switch {
	case a.from == "":
		return nil, refuse(http.StatusPreconditionRequired, problem.NoVersion, "",
			"edit a fresh export instead, or give --base and a version's id, or to replace the text as it is now, "+withForce,
			"the import does not say which version of %q it started from, so it might undo somebody's work", a.request.Name)
	case a.digest == a.current.Digest():
		return a.current, nil
	}
	base, found, err := a.findVersion(ctx, a.request.Name, a.ledger, a.set, a.digest)
	if err == nil && !found {
		err = a.conflict("version %.32s, which is not kept", a.digest)
	}
	return base, err
}

func (a *attempt) conflict(since string, args ...any) *problem.Error {
	return refuse(http.StatusPreconditionFailed, problem.Conflict, anyVersion,
		"nothing was changed: export it again and redo your changes there, or to discard the newer work use --base '*' (If-Match: *)",
		"%q has changed since %s", a.request.Name, fmt.Sprintf(since, args...))
}

func (a *attempt) mergeBody(base, mine delta.Delta, others ...delta.Delta) (plan, error) {
	merge := a.Format.Merge
	if a.Suggest {
		merge = a.Format.Overlay
	}
	patch, err := merge(base, mine, a.current, a.file, others...)
	if conversion.IsVerdict(err) {
		// The file then goes on with the manuscript's ids, or its next import would split what both have added.
		if same := convert.WithIDsOf(base, mine, a.current); same != nil {
			if patch, err := merge(base, same, a.current, a.file, others...); err == nil && len(patch) == 0 {
				return plan{body: same, merged: true}, nil
			}
		}
		refusal := a.conflict("this was exported, and %v", err)
		refusal.Message += "; to keep both as tracked changes, use --suggest (suggest=true)"
		return plan{}, refusal
	} else if err == nil {
		patch, err = a.Format.ClearingLapsed(a.current, patch)
	}
	return plan{patch: patch, body: mine, merged: true}, err
}

func (a *attempt) patchTo(text delta.Delta) (delta.Delta, error) {
	patch, err := a.Format.Patch(text, a.threads, a.file)
	if conversion.IsVerdict(err) {
		return nil, problem.New(http.StatusConflict, "%v; export and import it as a Delta instead", err)
	} else if err != nil {
		return nil, err
	}
	return a.Format.ClearingLapsed(text, patch)
}
