// Package view stands between a text, whose characters move, hide and come back, and those who edit it by position.
// It names characters by [text.ID], so nothing here transforms or rebases a patch.
//
//   - A [Writer] turns patches into steps, which are actions on characters by ID. Making a step gives the step that takes it
//     back, and a stack of those is the undo. Both clients write through one.
//   - A [Page] is for an editor in another thread, whose copy of the text is always a little behind. It keeps that copy's
//     view: the IDs of its characters, in order. The page's edits are read against the view, and its updates are the
//     difference between the view and the text.
//
// Suppose that a page shows "¶One¶Two" and types "!" at 4, while a co-editor has put Two first. The view says that position
// 4 is after the "e", so that is where the "!" goes. The next update then moves "¶Two".
//
// Read resolve.go, step.go and writer.go for the first, and diff.go and page.go for the second.
package view

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A Change is a plain patch, which is right on its own, and says which of the text that it inserts is text that it deletes.
type Change struct {
	Patch delta.Delta `json:"patch"`
	Moves []Move      `json:"moves,omitempty"`

	// Touched is the text that a page's patch deletes or formats, all in a row. A co-editor may have hidden that on the way, and a
	// cut have erased it, and a Keep must carry its text.
	Touched string `json:"touched,omitempty"`

	// Replaced has the content that the page showed, as JSON, for each op that sets that of one inline node. The text may have a newer one.
	Replaced []string `json:"replaced,omitempty"`
}

// A Move says that the Length characters which a patch deletes at From, in the old text, are those that it inserts at To, in
// the new.
type Move struct {
	From   int `json:"from"`
	To     int `json:"to"`
	Length int `json:"length"`
}

// A source is a text whose characters are known by ID: a view, or the text itself.
type source interface {
	Len() int
	IDs(at, n int) []text.IDSpan
}

// idAt returns the ID of the character at a position, or 0 if there is none.
func idAt(on source, pos int) text.ID {
	if pos < 0 || pos >= on.Len() {
		return 0
	}
	return on.IDs(pos, 1)[0].First
}

func count(ids []text.IDSpan) (n int) {
	for _, span := range ids {
		n += span.Len
	}
	return n
}

func appendAll(ids, more []text.IDSpan) []text.IDSpan {
	for _, span := range more {
		ids = text.AppendIDs(ids, span)
	}
	return ids
}

// A view lists a text's characters. It has about two spans for each place where the text has been edited since it was opened.
type view struct {
	spans  []text.IDSpan
	length int

	// The span that was last read, and its position. The next is nearly always close to it.
	index, start int
}

func newView(spans []text.IDSpan) *view { return &view{spans: spans, length: count(spans)} }

func (v *view) Len() int { return v.length }

// from returns the rest of the span that has a position.
func (v *view) from(pos int) text.IDSpan {
	i, start := v.index, v.start
	if pos < start/2 {
		i, start = 0, 0
	}
	for pos < start {
		i--
		start -= v.spans[i].Len
	}
	for pos >= start+v.spans[i].Len {
		start += v.spans[i].Len
		i++
	}
	v.index, v.start = i, start
	return v.spans[i].From(pos - start)
}

func (v *view) IDs(at, n int) (ids []text.IDSpan) {
	for end := at + n; at < end; {
		span := v.from(at)
		span.Len = min(span.Len, end-at)
		ids = append(ids, span)
		at += span.Len
	}
	return ids
}

// sameAs counts how many of some spans are also the view's own, from a position on, and their characters.
func (v *view) sameAs(pos int, spans []text.IDSpan) (same, n int) {
	if pos == v.length || v.from(pos) != spans[0] {
		return 0, 0
	}
	own := v.spans[v.index:]
	for same, n = 1, spans[0].Len; same < min(len(own), len(spans)) && own[same] == spans[same]; same++ {
		n += spans[same].Len
	}
	v.index, v.start = v.index+same-1, pos+n-own[same-1].Len
	return same, n
}

// positionAfter returns the position just after a character, if the view has it.
func (v *view) positionAfter(id text.ID) (pos int, ok bool) {
	if id == 0 {
		return 0, true
	}
	for _, span := range v.spans {
		if span.First <= id && id <= span.Last() {
			return pos + int(id-span.First) + 1, true
		}
		pos += span.Len
	}
	return 0, false
}

// apply changes the view by a patch that fits it, given the IDs of all that the patch inserts.
func (v *view) apply(patch delta.Delta, inserted []text.IDSpan) {
	// Only the spans from the first change to the last are replaced. One more on each side lets them join up.
	at, end := 0, 0
	for i, op := range patch {
		end += op.Retain + op.Delete
		if i == 0 {
			at = op.Retain
		}
	}
	var middle []text.IDSpan
	first, last, start := 0, 0, 0
	if at > 0 {
		v.from(at - 1)
		first, start = v.index, v.start
		middle = v.IDs(start, at-start)
	}
	fresh := newView(inserted)
	done := 0
	for i, op := range patch {
		switch n := op.Len(); {
		case op.Insert != "":
			middle = appendAll(middle, fresh.IDs(done, n))
			done += n
		case op.Delete > 0:
			at += n
		case i > 0:
			middle = appendAll(middle, v.IDs(at, n))
			at += n
		}
	}
	if last = len(v.spans); end < v.length {
		middle = text.AppendIDs(middle, v.from(end))
		last = v.index + 1
	}
	v.length += count(middle) - count(v.spans[first:last])
	v.spans = slices.Replace(v.spans, first, last, middle...)
	v.index, v.start = first, start
}
