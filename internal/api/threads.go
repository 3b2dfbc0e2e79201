package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// The caller of these has no key, so the service signs for it, under the name in its token. Package threads has the rules.

// maxAnnotation bounds a body with a remark or with anchors, and the words that they are about.
const maxAnnotation = 1 << 20

// Threads lists a manuscript's.
type Threads struct {
	Threads []threads.Thread `json:"threads"`
}

// Wording is what a remark says.
type Wording struct {
	Text string `json:"text"`
}

// A NewRemark replies in a thread. With an ID, sending it again adds nothing.
type NewRemark struct {
	ID string `json:"id,omitempty"`
	Wording
}

// A NewThread is a first remark, with the words that it is about.
type NewThread struct {
	NewRemark
	At    int    `json:"at"`
	Quote string `json:"quote"`
}

// Posted gives the id of a new thread or remark.
type Posted struct {
	ID string `json:"id"`
}

// Resolving resolves a thread, or reopens it.
type Resolving struct {
	Resolved *bool `json:"resolved"`
}

// A Retraction is how a commenter's laptop deletes or rewords, with its own key.
type Retraction = threads.Retraction

// annotating wraps a handler of comments or anchors, and gives each refusal its status.
func annotating(handle handler) handler {
	statuses := map[error]int{
		threads.ErrInvalid: http.StatusBadRequest, text.ErrRange: http.StatusBadRequest, text.ErrInvalid: http.StatusBadRequest,
		threads.ErrNotOwn: http.StatusForbidden, replica.ErrOthersAnchor: http.StatusForbidden, threads.ErrNotFound: http.StatusNotFound,
		threads.ErrConflict: http.StatusConflict, text.ErrMisquoted: http.StatusConflict,
	}
	return func(a *API, r *request) error {
		_, err := r.peekBody() // so that a repeat is known even in the trash
		if err == nil {
			err = a.mustExist(r.ctx, r.name)
		}
		if err == nil {
			err = handle(a, r)
		}
		for refusal, status := range statuses {
			if errors.Is(err, refusal) {
				return fail(status, "%v", err)
			}
		}
		return err
	}
}

// onThreads is annotating for a handler that needs a level on NAME/comments too.
func onThreads(level auth.Level, handle handler) handler {
	return annotating(func(a *API, r *request) error {
		if !r.mayUseThreads(level) {
			return fail(http.StatusForbidden, "this needs %v access to %q", level, r.name+comments)
		}
		return handle(a, r)
	})
}

func (a *API) listThreads(r *request) error {
	var list Threads
	err := a.convert(r.ctx, r, needs{}, func() error {
		notes, err := a.importer.ReadNotes(r.ctx, r.job)
		if err != nil {
			return err
		}
		doc, err := a.importer.Read(r.ctx, r.job)
		if err != nil {
			return err
		}
		ledger, err := a.ledger(r.ctx, r.name)
		if err == nil {
			list.Threads = notes.About(ledger.Book(), doc.Stretches(threads.MarkType))
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, list)
}

func (a *API) startThread(r *request) error {
	var body NewThread
	if err := r.decode(&body); err != nil {
		return err
	}
	action := threads.Action{Kind: threads.Start, Thread: cmp.Or(body.ID, r.newID()), Text: body.Text, Quote: body.Quote}
	if err := action.Check(); err != nil {
		return err
	}
	isChosen := body.ID != "" || r.key != 0
	return r.posted(action.Thread, a.inTurn(r, action.Thread, func() error {
		return a.start(r, action, text.Quote{At: body.At, Text: body.Quote}, isChosen)
	}))
}

// start marks the words before it stores the remark, so that one about the wrong words is never stored. If the remark is
// refused, the mark comes off again.
func (a *API) start(r *request, action threads.Action, words text.Quote, isChosen bool) error {
	marked, imports := false, uint64(0)
	err := a.annotate(r, r.name, func(ctx context.Context, v *importer.Laptop) error {
		if isChosen { // it may be a repeat, or another's id
			notes, err := a.importer.ReadNotes(ctx, r.job)
			if err != nil {
				return err
			} else if l, err := a.ledger(ctx, r.name+comments); err != nil {
				return err
			} else if l.ReceiptOf(r.key) != nil {
				// An archive can have the remark without the mark, since partitions reach it at different moments.
				patch, misquoted := threads.Highlight(v.Doc(), action.Thread, words)
				if misquoted != nil || !notes.Has(action.Thread) || len(threads.Unhighlight(v.Doc(), action.Thread)) > 0 || v.Once("") != nil {
					return nil
				}
				return v.Apply(ctx, patch)
			} else if plan, err := notes.Plan(action, a.personOf(r)); len(plan.Patch) == 0 {
				return err
			}
		}
		action.Book = v.Ledger().FinalBook()
		patch, err := threads.Highlight(v.Doc(), action.Thread, words)
		if isChosen && (errors.Is(err, text.ErrMisquoted) || errors.Is(err, text.ErrRange)) && len(threads.Unhighlight(v.Doc(), action.Thread)) > 0 {
			err = nil // a try that was broken off has marked the words
		}
		if err == nil {
			err = a.ensureComments(ctx, target{r.name, v.Ledger().Incarnation()})
		}
		if err != nil {
			return err
		}
		marked, imports = true, v.Ledger().Imports
		v.Once("") // marking twice does no harm
		return v.Apply(ctx, patch)
	})
	if err != nil {
		return err
	} else if err = a.addNote(r, action); !marked {
		return err
	} else if err == nil {
		return a.keepHighlight(r, action.Thread, words, imports)
	}
	isTaken := errors.Is(err, threads.ErrConflict)
	if refusal, ok := errors.AsType[*Error](err); !isTaken && !(ok && refusal.Status < http.StatusInternalServerError) {
		return err
	}
	return cmp.Or(a.annotate(r, r.name, func(ctx context.Context, v *importer.Laptop) error {
		if !isTaken {
			return v.Apply(ctx, threads.Unhighlight(v.Doc(), action.Thread))
		}
		own, _ := threads.Highlight(v.Doc(), action.Thread, words) // the rest is the other thread's
		for i := range own {
			if len(own[i].Attributes) > 0 {
				own[i].Attributes = delta.Attributes{{Type: threads.MarkType, Name: action.Thread}}
			}
		}
		return v.Apply(ctx, own)
	}), err)
}

func (a *API) replyInThread(r *request) error {
	var body NewRemark
	if err := r.decode(&body); err != nil {
		return err
	}
	action := threads.Action{Kind: threads.Reply, Thread: r.PathValue("thread"), Remark: cmp.Or(body.ID, r.newID()), Text: body.Text}
	return r.posted(action.Remark, a.inTurn(r, action.Thread, func() error { return a.addNote(r, action) }))
}

func (a *API) resolveThread(r *request) error {
	var body Resolving
	if err := r.decode(&body); err != nil {
		return err
	} else if body.Resolved == nil {
		return fail(http.StatusBadRequest, "say whether the thread is resolved")
	}
	action := threads.Action{Kind: threads.Reopen, Thread: r.PathValue("thread"), Remark: r.newID()}
	if *body.Resolved {
		action.Kind = threads.Resolve
	}
	return r.done(a.inTurn(r, action.Thread, func() error { return a.addNote(r, action) }))
}

func (a *API) rewordRemark(r *request) error {
	var body Wording
	if err := r.decode(&body); err != nil {
		return err
	}
	return r.done(a.takeBack(r, threads.Action{Kind: threads.Reword, Thread: r.PathValue("thread"), Remark: r.PathValue("remark"), Text: body.Text}))
}

// deleteRemarks deletes one, or else the thread and its highlight.
func (a *API) deleteRemarks(r *request) error {
	action := threads.Action{Kind: threads.Delete, Thread: r.PathValue("thread"), Remark: r.PathValue("remark")}
	takeBack := func() error {
		if err := a.takeBack(r, action); !errors.Is(err, threads.ErrNotFound) {
			return err
		}
		return nil
	}
	if action.Remark != "" {
		return r.done(takeBack())
	}
	return r.done(a.inTurn(r, action.Thread, func() error {
		err := a.annotate(r, r.name, func(ctx context.Context, v *importer.Laptop) error { // meets the book's limits before anything has gone
			if account := limits.AccountOf(ctx); len(threads.Unhighlight(v.Doc(), action.Thread)) > 0 {
				return account.MayStore()
			}
			return nil
		})
		if err == nil {
			err = takeBack()
		}
		if err != nil {
			return err
		}
		return a.annotate(r, r.name, func(ctx context.Context, v *importer.Laptop) error {
			notes, err := a.importer.ReadNotes(ctx, r.job)
			if err != nil || notes.Has(action.Thread) { // its id has been used again
				return err
			}
			return v.Unhighlight(action.Thread)
		})
	}))
}

func (a *API) retract(r *request) error {
	var body Retraction
	if err := r.decode(&body); err != nil {
		return err
	} else if body.Thread == "" || body.Replacement != "" && body.Note == "" || strings.Contains(body.Replacement, "\n") {
		return fail(http.StatusBadRequest, "give a thread; a replacement needs a note too, and must be one line")
	}
	caller := a.access.verifier().Signer(body.Message(r.name+comments), body.Signature)
	if caller == nil || caller.Subject != r.claims.Subject {
		return fail(http.StatusForbidden, "the signature is not that of the token's holder")
	}
	notes := threads.Notes{Name: r.name + comments, Vouch: a.access.verifier().VouchTo(*caller)}
	if err := notes.CheckReplacement(body); err != nil {
		return err
	}
	return r.done(a.rewriteComments(r, func(v *importer.Laptop) (delta.Delta, error) {
		if v.Once(body.Thread) != nil {
			return nil, nil
		}
		plan, err := notes.Read(v.Doc().Text()).Retract(body, false)
		return plan.Patch, err
	}))
}

func (r *request) posted(id string, err error) error {
	if err != nil {
		return err
	}
	return r.reply(http.StatusCreated, Posted{id})
}

func (r *request) done(err error) error {
	if err == nil {
		r.sayIfRepeated(http.StatusNoContent)
		r.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (a *API) personOf(r *request) threads.Person {
	return importHost{a}.Person(&importer.Request{Name: r.name, Token: r.token, Claims: r.claims})
}

// planner returns what makes the patch for an action of the caller's, given the comments.
func (a *API) planner(r *request, action threads.Action) func(v *importer.Laptop) (delta.Delta, error) {
	action.Time = time.Now()
	notes := threads.Notes{Name: r.name + comments, Vouch: a.access.vouchTo(r.token, r.claims)}
	return func(v *importer.Laptop) (delta.Delta, error) {
		if v.Once(action.Thread) != nil {
			return nil, nil
		}
		notes.ID = v.Ledger().Book()
		plan, err := notes.Read(v.Doc().Text()).Plan(action, a.personOf(r))
		return plan.Patch, err
	}
}

// annotate edits the request's manuscript, or its comments, with the caller's own rights.
func (a *API) annotate(r *request, name string, edit func(context.Context, *importer.Laptop) error) error {
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	on := r.about(name)
	return a.convert(ctx, on, needs{}, func() error {
		r.job = on.job
		return a.importer.Annotate(ctx, on.job, func(v *importer.Laptop) error { return edit(ctx, v) })
	})
}

// about returns the same request for another manuscript.
func (r *request) about(name string) *request {
	other := *r
	other.name = name
	return &other
}

// mustHaveComments fails if there are none, since a laptop would make them by looking.
func (a *API) mustHaveComments(r *request) error {
	ctx, cancel := r.outlasting(stepTimeout)
	defer cancel()
	ledger, err := a.ledger(ctx, r.name+comments)
	if err == nil && !ledger.Exists() {
		return threads.ErrNotFound
	}
	return err
}

// addNote makes an action that only adds.
func (a *API) addNote(r *request, action threads.Action) error {
	if err := cmp.Or(action.Check(), a.mustHaveComments(r)); err != nil {
		return err
	}
	return a.annotate(r, r.name+comments, func(ctx context.Context, v *importer.Laptop) error {
		patch, err := a.planner(r, action)(v)
		if err != nil {
			return err
		}
		return v.Apply(ctx, patch)
	})
}

// takeBack makes an action that deletes.
func (a *API) takeBack(r *request, action threads.Action) error {
	if err := action.Check(); err != nil {
		return err
	}
	return a.rewriteComments(r, a.planner(r, action))
}

// writersToken lets a request's own laptop write to one manuscript. It never leaves this server.
func (a *API) writersToken(r *request, name string) string {
	writer := r.claims
	writer.Grants, writer.Hook = map[string]auth.Level{name: auth.Write}, auth.Hook{}
	writer.Expires = time.Now().Add(a.importTimeout())
	return a.access.secret.Mint(writer)
}

// rewriteComments makes an edit to the comments of a request's manuscript, with a writer's rights. For a commenter it keeps a
// version from before, since they can type into another's line until a thread reads as their own.
func (a *API) rewriteComments(r *request, change func(v *importer.Laptop) (delta.Delta, error)) error {
	if err := a.mustHaveComments(r); err != nil {
		return err
	}
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	on := r.about(r.name + comments)
	on.token = a.writersToken(r, on.name)
	return a.convert(ctx, on, needs{versions: true, turn: true}, func() error {
		return a.importer.Change(ctx, on.job, func(v *importer.Laptop) error {
			patch, err := change(v)
			if err == nil && len(patch) > 0 && !r.mayUseThreads(auth.Write) {
				_, err = a.importer.KeepBefore(ctx, v, versions.Deletion)
			}
			if err != nil {
				return err
			}
			return v.Apply(ctx, patch)
		})
	})
}
