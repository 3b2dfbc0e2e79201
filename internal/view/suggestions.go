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

// keep keeps some text, and the marker of its block unless that is suggested too. A verdict that leaves nothing of a block may
// drop its marker.
func (d *doing) keep(in interval) {
	if d.err != nil {
		return
	}
	ids, content := d.doc.IDs(in.from, in.to-in.from), d.doc.Slice(in.from, in.to)
	if marker := blockStart(d.doc, in.from+1); marker >= 0 && marker < in.from && !hasSuggestion(d.doc.Range(marker, 1)[0].Attributes) {
		ids, content = append(d.doc.IDs(marker, 1), ids...), append(d.doc.Range(marker, 1), content...)
	}
	d.wrote(d.doc.Unhide(d.by, d.doc.PassageOf(ids, content.Text()), 0, text.Claim{Verdict: true}))
}

// keepSuggestionAround keeps what is about to be typed in, unless a Keep of that has yet to be sent.
func (d *doing) keepSuggestionAround(pos int) {
	if !d.doc.HasUnsentVerdict(pos) || !d.doc.HasUnsentVerdict(pos-1) {
		if at, n := SuggestionAround(d.doc, pos); n > 0 {
			d.keep(interval{at, at + n})
		}
	}
}

// BlockAround returns where the block that has a character starts and ends.
func BlockAround(doc *text.Doc, pos int) (start, end int) {
	return max(0, blockStart(doc, pos+1)), blockEnd(doc, pos+1, doc.Len())
}

// SuggestionAround returns the run of each suggestion that is on both sides of a position, as far as its block goes.
func SuggestionAround(doc *text.Doc, pos int) (at, n int) {
	if pos == 0 {
		return 0, 0
	}
	bears := func(pos int, a delta.Attribute) bool {
		if pos < 0 || pos >= doc.Len() {
			return false
		}
		op := doc.Range(pos, 1)[0]
		return op.Insert != blocks.Marker && op.Attributes.Get(a.Type, a.Name) != ""
	}
	at, end := pos, pos
	for _, a := range doc.Range(pos-1, 1)[0].Attributes {
		if blocks.IsSuggestion(a) && bears(pos-1, a) && bears(pos, a) {
			for bears(at-1, a) {
				at--
			}
			for bears(end, a) {
				end++
			}
		}
	}
	return at, end - at
}

// isAsJudged reports whether the passage that a verdict drops is still as its giver saw it. Otherwise the Hide would pass for one
// that has seen a co-editor's Keep, since the text has.
func (r *resolver) isAsJudged(ids []text.IDSpan) bool {
	if r.unseen == nil {
		return true
	}
	hasChanged := func(span text.IDSpan) bool {
		marks, isAnew := r.unseen(span)
		return isAnew || hasSuggestion(marks)
	}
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
