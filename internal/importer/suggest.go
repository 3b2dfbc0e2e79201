package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/suggest"
	"github.com/stetsync/stet/threads"
)

// mayWrite reports whether the token could make the import's changes outright, and under any name.
func (r *Request) mayWrite() bool { return r.Claims.Level(r.Name) >= auth.Write }

// suggestNothing is the plan for a file that has been suggested before. What has become of its suggestions is the writers' business.
func (a *attempt) suggestNothing() (plan, error) {
	again := a.from.afresh(a.digest, a.ledger)
	if a.from == "" || a.from == anyVersion {
		again = a.from.afresh(a.current.Digest(), a.ledger)
	}
	if len(a.bodies) == 0 || a.bodies[0].Import == nil || a.bodies[0].Import.Result != a.current.Digest() {
		a.file.Lost.Add(fmt.Sprintf("this file was suggested before, so nothing was added; to suggest it once more, use --base %s (If-Match)", again))
	}
	if len(a.bodies) > 0 {
		return plan{body: a.bodies[0].text}, nil
	}
	patch, err := a.patchTo(a.current)
	return plan{body: delta.Compose(a.current, patch)}, err
}

// track returns the patch that suggests another.
func (a *attempt) track(ctx context.Context, patch delta.Delta) (delta.Delta, error) {
	patch, err := a.spareHighlights(ctx, patch)
	if err != nil {
		return nil, err
	}
	a.file.Moves = nil
	by := suggest.Author{Name: a.request.Claims.DisplayName(), Time: a.Now(), Trusted: a.request.mayWrite()}
	return a.Format.Track(a.current, patch, by, a.file)
}

// spareHighlights keeps a token that may not write from putting somebody else's thread on more of the words that are there.
// New words may have it, since those await a verdict.
func (a *attempt) spareHighlights(ctx context.Context, patch delta.Delta) (delta.Delta, error) {
	r := a.request
	if r.mayWrite() || len(document.CommentsIn(patch)) == 0 {
		return patch, nil
	}
	notes, err := a.ReadNotes(ctx, r)
	from := threads.Sender{Subject: r.Claims.Subject, Name: r.Claims.DisplayName(), Desk: r.Desk()}
	others := threads.StartedByOthers(notes.Text(), document.CommentsIn(patch), from)
	if !r.MayUseThreads(auth.Read) {
		others = document.CommentsIn(patch)
	}
	isOthers := func(m delta.Attribute) bool { return m.Type == threads.MarkType && m.Value != "" && others[m.Name] }
	var kept delta.Builder
	for _, op := range patch {
		if op.Retain > 0 && slices.ContainsFunc(op.Attributes, isOthers) {
			op.Attributes = slices.DeleteFunc(slices.Clone(op.Attributes), isOthers)
			a.file.Lost.Add("other people's comments were not put on more words")
		}
		kept.Push(op)
	}
	return kept.Delta(), err
}
