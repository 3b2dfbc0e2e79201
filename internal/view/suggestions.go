package view

// A verdict that drops a suggestion hides its text, and yields to any verdict that keeps the same text and that it has not
// seen. So whatever shows that a writer wants suggested text to stay is written as such a Keep: taking the suggestion off,
// or typing inside it.

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func removesSuggestion(change delta.Attributes) bool {
	return slices.ContainsFunc(change, func(a delta.Attribute) bool { return a.Value == "" && blocks.IsSuggestion(a) })
}

func hasSuggestion(marks delta.Attributes) bool {
	return slices.ContainsFunc(marks, blocks.IsSuggestion)
}

func (d *doing) keep(in interval) {
	if d.err == nil {
		d.wrote(d.doc.Keep(d.by, in.from, in.to-in.from, text.Claim{Verdict: true}))
	}
}

// keepSuggestionAround keeps the run of each suggestion that is on both sides of a position, as far as its block goes.
func (d *doing) keepSuggestionAround(pos int) {
	if pos == 0 || pos == d.doc.Len() {
		return
	}
	left := d.doc.Range(pos-1, 1)[0]
	if left.Insert == blocks.Marker || !hasSuggestion(left.Attributes) || d.doc.HasUnsentVerdict(pos) && d.doc.HasUnsentVerdict(pos-1) {
		return
	}
	run := interval{pos, pos}
	for _, a := range left.Attributes {
		if blocks.IsSuggestion(a) && d.bears(pos, a) {
			for d.bears(run.from-1, a) {
				run.from--
			}
			for d.bears(run.to, a) {
				run.to++
			}
		}
	}
	if run.from < run.to {
		d.keep(run)
	}
}

// bears reports whether there is a letter at a position, and it has a mark.
func (d *doing) bears(pos int, a delta.Attribute) bool {
	if pos < 0 || pos >= d.doc.Len() {
		return false
	}
	op := d.doc.Range(pos, 1)[0]
	return op.Insert != blocks.Marker && op.Attributes.Get(a.Type, a.Name) != ""
}

// isAsJudged reports whether the passage that a verdict drops is still as its giver saw it. Otherwise the Hide would pass for one
// that has seen a co-editor's Keep, since the text has.
func (r *resolver) isAsJudged(ids []text.IDSpan) bool {
	if r.unseen == nil {
		return true
	}
	hasChanged := func(span text.IDSpan) bool { return hasSuggestion(r.unseen(span)) }
	list := stretches(r.doc, ids)
	return !slices.ContainsFunc(ids, hasChanged) && !slices.ContainsFunc(list[min(1, len(list)):], func(s stretch) bool {
		return r.doc.IDBefore(s.at) > r.newest
	})
}

// bySuggestion divides a removal, so that only the characters which have a suggestion are hidden as by a verdict.
func (r *resolver) bySuggestion(a action) (parts step) {
	for _, s := range stretches(r.doc, a.ids) {
		ids, done := newView(s.ids), 0
		for _, op := range r.doc.Range(s.at, s.n) {
			n, verdict := op.Len(), hasSuggestion(op.Attributes)
			if last := len(parts) - 1; last >= 0 && parts[last].verdict == verdict {
				parts[last].ids = appendAll(parts[last].ids, ids.IDs(done, n))
			} else {
				parts = append(parts, action{kind: remove, ids: ids.IDs(done, n), verdict: verdict, size: count(a.ids)})
			}
			done += n
		}
	}
	return parts
}
