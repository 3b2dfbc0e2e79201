package owner

import (
	"maps"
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
// The API's own laptops are not judged: they make only what package threads plans.
//
// In a recovery the host may have to read the book too. A commenter's fallback puts back everybody's lost highlights, so a thread that
// has none may be given one on the words that it quotes. And no cut comes to weigh what commenters have added, so a review
// does that; see room.go.

// underReview is no refusal. It leaves the message in the inbox, to be handled again.
var underReview = new(protocol.Refusal)

// A review is the reading of one push.
type review struct {
	ofNotes bool // it adds to the comments; otherwise it changes highlights in their book

	from   *Session
	sender threads.Sender
	laptop uint64
	entry  manuscriptlog.Entry
	first  uint64 // the number of its first edit in the laptop's stream

	inRecovery bool
	weighs     int  // how many of commenters' edits there had been, if this push has no room among them; or else 0
	isLight    bool // the book has then been found to have room for more

	taken   map[string]bool   // the threads whose highlights it may not change
	quotes  map[string]string // what those are about, in a recovery
	others  []*review         // of highlights, which share its reading
	begunAt uint64            // the index up to which the log was saved
	ended   bool
	refusal *protocol.Refusal
}

type reviews struct {
	waiting  []*review
	current  *review // or the last
	lastAt   uint64  // the index of the last notes that were logged after one
	weighsAt uint64  // the index up to which one is to weigh the book

	weighings map[string]int // how many have made room, by the subject that needed it
}

// maxWeighings bounds what one commenter can add in a recovery, since nothing is compacted until that ends.
const maxWeighings = 15

func isHighlight(e text.Edit) bool { return e.Kind == text.Mark && e.Key.Type == threads.MarkType }

// review returns the verdict on the new part of a push, or underReview.
func (o *Owner) review(s *Session, m *manuscriptlog.Member, e *manuscriptlog.Entry) *protocol.Refusal {
	judges := s.Outside && (s.AddsOnly && len(e.Edits) > 0 || s.CommentOnly && slices.ContainsFunc(e.Edits, isHighlight))
	weighs := s.CommentOnly && o.Recovering() && !o.anchors.hasRoom(s.Subject, len(e.Edits)) && o.reviews.weighings[s.Subject] < maxWeighings
	if !judges && !weighs {
		return nil
	}
	if r := s.review; r != nil && r.first == m.Count+1 && r.begunAt >= o.reviews.lastAt {
		return r.refusal
	}
	sender := threads.Sender{Subject: s.Subject, Name: s.Person, Desk: s.desk}
	s.review = &review{ofNotes: s.AddsOnly, from: s, sender: sender, laptop: s.id, entry: *e, first: m.Count + 1, inRecovery: o.Recovering()}
	if weighs {
		s.review.weighs, o.reviews.weighsAt = o.anchors.all, o.ledger.Index
	}
	o.push = protocol.Push{} // the review keeps its edits
	o.reviews.waiting = append(o.reviews.waiting, s.review)
	return underReview
}

// isBusy reports whether the current review is under way, or its verdict has yet to be used.
func (all *reviews) isBusy(runnable []*Session) bool {
	r := all.current
	return r != nil && (!r.ended || r.from.review == r && slices.Contains(runnable, r.from))
}

func (all *reviews) dropEnded(runnable []*Session) {
	if !all.isBusy(runnable) {
		all.current = nil
	}
}

func (o *Owner) mayReview() bool {
	all := &o.reviews
	return len(all.waiting) > 0 && !all.isBusy(o.runnable) && o.saved >= max(all.lastAt, all.weighsAt)
}

// startReview takes the next push, with all others if they are only of highlights.
func (o *Owner) startReview() *Job {
	all := &o.reviews
	r, n := all.waiting[0], 1
	if !slices.ContainsFunc(all.waiting, func(r *review) bool { return r.ofNotes }) {
		n = len(all.waiting)
	}
	r.begunAt, r.others = o.saved, slices.Clone(all.waiting[1:n])
	all.current, all.waiting = r, slices.Delete(all.waiting, 0, n)

	var took time.Duration
	read := func(w Workshop, itsComments bool, judge func(*manuscriptlog.Ledger, manuscriptlog.StoredLog) error) error {
		ledger, a, err := w.ReadSaved(itsComments)
		if err != nil {
			return err
		}
		more, err := w.WithText(a, func() error { return judge(ledger, a) })
		took += more
		return err
	}
	return &Job{
		run: func(w Workshop) error {
			if err := read(w, !r.ofNotes, r.judge); err != nil || !r.needsBook() {
				return err
			}
			return read(w, false, r.judgeInBook)
		},
		done: func(_ uint64, err error) error {
			o.reviewed(r, took, err)
			return err
		},
	}
}

// judge reads the push against the comments, as they were saved at some time since it began. It does not touch the owner.
func (r *review) judge(ledger *manuscriptlog.Ledger, comments manuscriptlog.StoredLog) error {
	last := comments.Last()
	if r.ofNotes { // so that its pin is loaded, even if that is cold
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
	if r.ofNotes {
		r.judgeNotes(notes, state.Doc)
		return nil
	}
	for _, each := range append(r.others, r) {
		if each.from.Outside {
			each.findTaken(notes)
		}
	}
	return nil
}

func (r *review) findTaken(notes string) {
	named := map[string]bool{}
	for _, e := range r.entry.Edits {
		named[e.Key.Name] = true
	}
	r.taken = threads.StartedByOthers(notes, named, r.sender)
	maps.DeleteFunc(r.taken, func(_ string, isTaken bool) bool { return !isTaken })
	if r.inRecovery && len(r.taken) > 0 {
		r.quotes = threads.Quotes(notes, r.taken)
	}
}

// needsBook reports whether judgeInBook must follow judge.
func (r *review) needsBook() bool {
	return r.weighs > 0 || r.inRecovery && len(r.taken) > 0 || slices.ContainsFunc(r.others, (*review).needsBook)
}

// judgeInBook is judge for the book itself.
func (r *review) judgeInBook(_ *manuscriptlog.Ledger, book manuscriptlog.StoredLog) error {
	state, err := book.At(book.Last())
	if err != nil {
		return err
	}
	isLight := manuscriptlog.Weigh(state.Doc) < manuscriptlog.CommentersWeight
	for _, each := range append(r.others, r) {
		if each.isLight = isLight; len(each.quotes) > 0 {
			each.allowLostHighlights(state.Doc)
		}
	}
	return nil
}

// allowLostHighlights lets the push highlight the threads that have no highlight, if it does no more than put each on its quote.
func (r *review) allowLostHighlights(book *text.Doc) {
	for thread := range book.Stretches(threads.MarkType) {
		delete(r.quotes, thread)
	}
	if len(r.quotes) == 0 {
		return
	}
	book = book.Clone()
	for _, e := range r.entry.Edits {
		if isHighlight(e) && r.quotes[e.Key.Name] != "" && (e.Value == "" || book.Apply(e) != nil) {
			delete(r.quotes, e.Key.Name)
		}
	}
	for thread := range threads.OnTheirQuotes(book, r.quotes) {
		delete(r.taken, thread)
	}
}

func (r *review) judgeHighlights() {
	forbidden := make([]byte, len(r.entry.Edits))
	for i, e := range r.entry.Edits {
		if isHighlight(e) && r.taken[e.Key.Name] {
			forbidden[i] = 1
		}
	}
	if i := slices.Index(forbidden, 1); i >= 0 {
		r.forbid(i, "a commenter may not change the highlight of somebody else's thread")
		r.refusal.Later = string(forbidden[i+1:])
	}
}

func (r *review) judgeNotes(notes string, doc *text.Doc) {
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

func (r *review) forbid(edit int, why string) {
	r.refusal = &protocol.Refusal{Code: protocol.Forbidden, Reason: why, Number: r.first + uint64(edit)}
}

// reviewed ends a review, given how long judge took, and any error from that or from reading.
func (o *Owner) reviewed(r *review, took time.Duration, err error) {
	weighed := 0
	for _, each := range append(r.others, r) {
		if each.judgeHighlights(); each.isLight && each.weighs > 0 {
			weighed = max(weighed, each.weighs)
			o.reviews.countWeighing(each.sender.Subject)
		}
		if each.ended, each.begunAt = true, r.begunAt; err != nil {
			each.refusal = protocol.Refuse(protocol.AskAgain, "the comments cannot be read just now")
		}
		if !each.from.closed {
			each.from.Meter.Charge(askCost + took/time.Duration(1+len(r.others)))
			o.runnable = append(o.runnable, each.from)
		}
	}
	if weighed > 0 && o.Recovering() {
		o.anchors = anchorCount{all: max(0, o.anchors.all-weighed)}
		for _, next := range o.reviews.waiting {
			next.weighs = max(0, next.weighs-weighed)
		}
	}
}

func (all *reviews) countWeighing(subject string) {
	if all.weighings == nil {
		all.weighings = map[string]int{}
	}
	all.weighings[subject]++
}

func (o *Owner) dropReview(s *Session) {
	o.reviews.waiting = slices.DeleteFunc(o.reviews.waiting, func(r *review) bool { return r.from == s })
	s.review = nil
}
