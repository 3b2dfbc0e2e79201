package owner

import (
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// Only the text of NAME/comments says whose a remark or a highlight is. So a commenter's push stays in its inbox until the host has
// read that, without its lock. Reviews take turns, or two pushes could each add a harmless half of another's remark.
// The API's own laptops need none: they make only what package threads plans.

// underReview is no refusal. It leaves the message in the inbox, to be handled again.
var underReview = new(protocol.Refusal)

// A Review is the reading of one push.
type Review struct {
	OfNotes bool // it adds to the comments; otherwise it changes highlights in their book

	from   *Session
	sender threads.Sender
	laptop uint64
	entry  manuscriptlog.Entry
	first  uint64 // the number of its first edit in the laptop's stream

	others  []*Review // of highlights, which share its reading
	begunAt uint64    // the index up to which the log was saved
	ended   bool
	refusal *protocol.Refusal
}

type reviews struct {
	waiting []*Review
	current *Review // or the last
	lastAt  uint64  // the index of the last notes that were logged after one
}

func isHighlight(e text.Edit) bool { return e.Kind == text.Mark && e.Key.Type == threads.MarkType }

// review returns the verdict on the new part of a push, or underReview.
func (o *Owner) review(s *Session, m *manuscriptlog.Member, e *manuscriptlog.Entry) *protocol.Refusal {
	if !s.Outside || !(s.AddsOnly && len(e.Edits) > 0 || s.CommentOnly && slices.ContainsFunc(e.Edits, isHighlight)) {
		return nil
	}
	if r := s.review; r != nil && r.first == m.Count+1 && r.begunAt >= o.reviews.lastAt {
		return r.refusal
	}
	sender := threads.Sender{Subject: s.Subject, Name: s.Person, Desk: s.desk}
	s.review = &Review{OfNotes: s.AddsOnly, from: s, sender: sender, laptop: s.id, entry: *e, first: m.Count + 1}
	o.push = protocol.Push{} // the review keeps its edits
	o.reviews.waiting = append(o.reviews.waiting, s.review)
	return underReview
}

// NextReview returns one that the host must now Judge and give to Reviewed, or nil. The host asks after each Saved and Reviewed.
func (o *Owner) NextReview() *Review {
	all := &o.reviews
	if r := all.current; r != nil && (!r.ended || r.from.review == r && slices.Contains(o.runnable, r.from)) {
		return nil
	}
	all.current = nil
	if len(all.waiting) > 0 && o.saved >= all.lastAt {
		all.current = all.waiting[0]
		n := 1
		if !slices.ContainsFunc(all.waiting, func(r *Review) bool { return r.OfNotes }) {
			n = len(all.waiting)
		}
		all.current.begunAt, all.current.others = o.saved, slices.Clone(all.waiting[1:n])
		all.waiting = slices.Delete(all.waiting, 0, n)
	}
	return all.current
}

// Judge reads the push against the comments, as they were saved at some time since NextReview. It does not touch the owner.
func (r *Review) Judge(ledger *manuscriptlog.Ledger, comments manuscriptlog.Archive) error {
	last := comments.Last()
	if r.OfNotes { // so that its pin is loaded, even if that is cold
		e := r.entry
		e.Member = ledger.Find(r.laptop)
		if err := ledger.Clone().Apply(&e); err != nil {
			return err
		}
		var row wire.Writer
		e.Write(&row)
		comments = comments.With(manuscriptlog.Segment{After: last, Last: last + 1, Data: row})
	}
	state, err := comments.At(last)
	if err != nil {
		return err
	}
	notes := state.Doc.Text()
	if r.OfNotes {
		r.judgeNotes(notes, state.Doc)
		return nil
	}
	for _, each := range append(r.others, r) {
		each.judgeHighlights(notes)
	}
	return nil
}

func (r *Review) judgeHighlights(notes string) {
	named := map[string]bool{}
	for _, e := range r.entry.Edits {
		named[e.Key.Name] = true
	}
	others := threads.StartedByOthers(notes, named, r.sender)
	forbidden := make([]byte, len(r.entry.Edits))
	for i, e := range r.entry.Edits {
		if isHighlight(e) && others[e.Key.Name] {
			forbidden[i] = 1
		}
	}
	if i := slices.Index(forbidden, 1); i >= 0 {
		r.forbid(i, "a commenter may not change the highlight of somebody else's thread")
		r.refusal.Later = string(forbidden[i+1:])
	}
}

func (r *Review) judgeNotes(notes string, doc *text.Doc) {
	var patch delta.Delta
	doc.Watch(func(next delta.Delta) { patch = delta.Compose(patch, next) })
	err := doc.Batch(func() error {
		for _, e := range r.entry.Edits {
			if err := doc.Apply(e); err != nil { // what names nothing now might name a note by the time that it is logged
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = threads.Admit(notes, r.sender, patch)
	}
	if err != nil {
		r.forbid(0, err.Error())
	}
}

func (r *Review) forbid(edit int, why string) {
	r.refusal = &protocol.Refusal{Code: protocol.Forbidden, Reason: why, Number: r.first + uint64(edit)}
}

// Reviewed ends a review, given how long Judge took, and any error from that or from reading. The host then looks at Waiting.
func (o *Owner) Reviewed(r *Review, took time.Duration, err error) {
	for _, each := range append(r.others, r) {
		if each.ended, each.begunAt = true, r.begunAt; err != nil {
			each.refusal = protocol.Refuse(protocol.AskAgain, "the comments cannot be read just now")
		}
		if !each.from.closed {
			each.from.Meter.Charge(askCost + took/time.Duration(1+len(r.others)))
			o.runnable = append(o.runnable, each.from)
		}
	}
}

func (o *Owner) dropReview(s *Session) {
	o.reviews.waiting = slices.DeleteFunc(o.reviews.waiting, func(r *Review) bool { return r.from == s })
	s.review = nil
}
