// Package away works out what a returning writer should be told: what others changed, and which merges to look at.
//
// It goes by which characters are which ([text.ID]), and never by what they say. So a move is listed as a move, and words that
// were typed again are not. It does no I/O and changes no text.
package away

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A report is stored with every edit until it is dismissed, so its size is bounded.
const (
	mostChanges = 300
	mostStrays  = 100
	mostQuoted  = 300 // characters of one removed or added stretch
)

// The kinds of Part. All but the first are also kinds of change.
const (
	same      = "same"
	removed   = "removed"
	added     = "added"
	restored  = "restored" // deleted text shows again
	formatted = "formatted"
	moved     = "moved"

	suggested = "suggested" // text has gained its first suggestion; a Part calls that formatted
)

// A Report is what a writer has yet to dismiss, about one Doc. It need not be told of the changes that the writer sees.
type Report struct {
	changes                 []change
	strays                  []stray
	moreChanges, moreStrays bool // some were left out

	// Revision rises when something is added or dismissed, but not when it only moves.
	Revision int
}

// A change is a point where text was removed, or some characters to which something else happened.
type change struct {
	place
	kind string
	text string        // what was removed, shortened,
	was  []text.IDSpan // and its characters
}

// Empty reports whether there is nothing to tell.
func (r *Report) Empty() bool { return len(r.changes) == 0 && len(r.strays) == 0 }

// Unseen notes the changes that others have made while the writer was away. The patch leads from was to doc.
func (r *Report) Unseen(was *Reading, doc *text.Doc, patch delta.Delta) {
	m := since(was, doc)
	var news []change
	r.noteRemoved(was, doc, m, &news)
	notNew := joined(append(r.forgetRemoved(doc), halvesOfMoves(doc, "deletion")...))
	for arrived := range m.inverse().lost() {
		for _, part := range without(arrived, notNew) {
			for _, span := range doc.IDs(part.From, part.len()) {
				old := int(min(max(was.newest+1, span.First)-span.First, text.ID(span.Len)))
				news = appendChange(news, restored, text.IDSpan{First: span.First, Len: old})
				news = appendChange(news, added, span.From(old))
			}
		}
	}
	for _, passage := range m.movedPassages() {
		news = append(news, change{place: placeOf(doc, passage), kind: moved})
	}
	r.noteSuggestions(was, doc, patch)
	for _, where := range reformatted(was.formats, formatsOf(doc), m) {
		news = append(news, change{place: placeOf(doc, where), kind: formatted})
	}
	r.changes = append(r.changes, news...)
	r.tidy(doc)
	r.Revision++
}

func appendChange(list []change, kind string, span text.IDSpan) []change {
	if span.Len == 0 {
		return list
	}
	return append(list, change{place: place{ids: []text.IDSpan{span}}, kind: kind})
}

// noteRemoved lists the text that has gone, but for what the writer never saw.
func (r *Report) noteRemoved(was *Reading, doc *text.Doc, m matching, news *[]change) {
	var neverSeen []text.IDSpan
	for _, c := range r.changes {
		if c.kind == added || c.kind == restored {
			neverSeen = append(neverSeen, c.ids...)
		}
	}
	unseen := shownIn(was.ids, neverSeen)
	rest, at := was.ids, 0 // the IDs from a position on
	for lost, point := range m.lost() {
		for _, part := range without(lost, unseen) {
			c := change{place: placeOf(doc, Range{point, point}), kind: removed, text: shorten(was.plain[part.From:part.To])}
			for ; at+rest[0].Len <= part.From; rest = rest[1:] {
				at += rest[0].Len
			}
			for i, from := 0, at; from < part.To; i, from = i+1, from+rest[i].Len {
				span := rest[i]
				span.Len = min(span.Len, part.To-from)
				c.was = append(c.was, span.From(max(0, part.From-from)))
			}
			*news = append(*news, c)
		}
	}
}

// shownIn returns where a reading has some characters.
func shownIn(reading, ids []text.IDSpan) (list []Range) {
	stay, others := view.Compare(reading, ids)
	for _, x := range append(stay, others...) {
		list = append(list, Range{x.From, x.From + x.Length})
	}
	return joined(list)
}

// forgetRemoved takes out the removals that have been wholly undone, and returns where their text is.
func (r *Report) forgetRemoved(doc *text.Doc) (back []Range) {
	r.changes = slices.DeleteFunc(r.changes, func(c change) bool {
		for _, span := range c.was {
			for part := range doc.Places(span) {
				if !part.Shown {
					return false
				}
			}
		}
		if len(c.was) > 0 {
			back = append(back, (&place{ids: c.was}).ranges(doc)...)
		}
		return len(c.was) > 0
	})
	return joined(back)
}

// tidy makes one change of each stretch of a kind, drops formats of new text, and keeps the first changes in the text.
func (r *Report) tidy(doc *text.Doc) {
	type located struct {
		Range
		change
	}
	var list []located
	byKind := map[string][]Range{}
	for i := range r.changes {
		c := &r.changes[i]
		if ranges := c.ranges(doc); c.kind == removed {
			list = append(list, located{ranges[0], *c})
		} else {
			byKind[c.kind] = append(byKind[c.kind], ranges...)
		}
	}
	fresh := joined(slices.Concat(byKind[added], byKind[restored]))
	others := joined(slices.Concat(fresh, byKind[formatted], byKind[moved]))
	for _, kind := range []string{added, restored, formatted, suggested, moved} {
		for _, stretch := range joined(byKind[kind]) {
			parts := []Range{stretch}
			if rest := without(stretch, fresh); kind == formatted || kind == moved && len(rest) == 0 {
				parts = rest
			} else if kind != moved && onlyEndsContainers(doc, stretch) {
				parts = nil
			} else if kind == suggested {
				parts = without(stretch, others)
			}
			for _, part := range parts {
				list = append(list, located{part, change{kind: kind}})
			}
		}
	}
	slices.SortStableFunc(list, func(a, b located) int { return cmp.Compare(a.From, b.From) })
	r.moreChanges = r.moreChanges || len(list) > mostChanges
	r.changes = nil
	for _, l := range list[:min(len(list), mostChanges)] {
		l.place = placeOf(doc, l.Range)
		r.changes = append(r.changes, l.change)
	}
}

// onlyEndsContainers reports whether a range has nothing but end markers, which no reader sees.
func onlyEndsContainers(doc *text.Doc, r Range) bool {
	for pos := r.From; pos < r.To; pos++ {
		if op := doc.Range(pos, 1)[0]; op.Insert != blocks.Marker || op.Attributes.Get("end", "") == "" {
			return false
		}
	}
	return true
}

// DismissChanges forgets what others changed.
func (r *Report) DismissChanges() {
	r.changes, r.moreChanges = nil, false
	r.Revision++
}

// DismissStray forgets a stray, and leaves the text as it is.
func (r *Report) DismissStray(id int) {
	r.strays = slices.DeleteFunc(r.strays, func(s stray) bool { return s.id == id })
	r.moreStrays = r.moreStrays && len(r.strays) > 0
	r.Revision++
}
