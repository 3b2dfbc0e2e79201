package view

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A reader hands out a Delta from its start. Slicing one again and again would take quadratic time.
type reader struct {
	rest delta.Delta
	op   delta.Op // what is left of the current one
	left int      // its length
}

// peek returns how much is left of the current op, or 0 at the end.
func (r *reader) peek() int {
	for r.left == 0 && len(r.rest) > 0 {
		r.op, r.rest = r.rest[0], r.rest[1:]
		r.left = r.op.Len()
	}
	return r.left
}

// take returns the next n characters, which must be in the current op. That must insert or retain.
func (r *reader) take(n int) delta.Op {
	op := delta.Op{Retain: n, Attributes: r.op.Attributes}
	if s := r.op.Insert; s != "" {
		size := len(s)
		if n < r.left {
			size = 0
			for range n {
				_, k := utf8.DecodeRuneInString(s[size:])
				size += k
			}
		}
		op.Retain, op.Insert, r.op.Insert = 0, s[:size], s[size:]
	}
	r.left -= n
	return op
}

// read returns the next n characters, or as many as there are.
func (r *reader) read(n int) (part delta.Delta) {
	for n > 0 && r.peek() > 0 {
		k := min(n, r.left)
		part = append(part, r.take(k))
		n -= k
	}
	return part
}

// places yields where some characters are, in their own order.
func places(doc *text.Doc, ids []text.IDSpan) iter.Seq[text.Place] {
	return func(yield func(text.Place) bool) {
		for _, span := range ids {
			for place := range doc.Places(span) {
				if !yield(place) {
					return
				}
			}
		}
	}
}

// A stretch is some characters that show side by side.
type stretch struct {
	at  int
	ids []text.IDSpan
	n   int
}

// stretches returns the longest stretches in which some characters show.
func stretches(doc *text.Doc, ids []text.IDSpan) (list []stretch) {
	for place := range places(doc, ids) {
		if !place.Shown {
			continue
		}
		if last := len(list) - 1; last < 0 || list[last].at+list[last].n != place.At {
			list = append(list, stretch{at: place.At})
		}
		s := &list[len(list)-1]
		s.ids, s.n = text.AppendIDs(s.ids, place.IDSpan), s.n+place.Len
	}
	return list
}

// inReadingOrder sorts stretches, and joins those that then touch.
func inReadingOrder(list []stretch) (sorted []stretch) {
	slices.SortFunc(list, func(a, b stretch) int { return a.at - b.at })
	for _, s := range list {
		if last := len(sorted) - 1; last >= 0 && sorted[last].at+sorted[last].n == s.at {
			sorted[last].ids, sorted[last].n = appendAll(sorted[last].ids, s.ids), sorted[last].n+s.n
		} else {
			sorted = append(sorted, s)
		}
	}
	return sorted
}

// formatChanges yields what turns the marks of one reading of a span into those of another, wherever they differ.
func formatChanges(span text.IDSpan, was, now delta.Delta) iter.Seq2[text.IDSpan, delta.Attributes] {
	return func(yield func(text.IDSpan, delta.Attributes) bool) {
		a, b := reader{rest: was}, reader{rest: now}
		for n := min(a.peek(), b.peek()); n > 0; n = min(a.peek(), b.peek()) {
			change := a.take(n).Attributes.Diff(b.take(n).Attributes)
			if len(change) > 0 && !yield(text.IDSpan{First: span.First, Len: n}, change) {
				return
			}
			span = span.From(n)
		}
	}
}

// withoutKeys returns the marks whose keys none of the others has.
func withoutKeys(marks, others delta.Attributes) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(marks), func(a delta.Attribute) bool {
		return slices.ContainsFunc(others, func(b delta.Attribute) bool { return a.Type == b.Type && a.Name == b.Name })
	})
}

// blockEnd returns the position of the next marker from a position on, or the end of the text. It looks no further than limit.
func blockEnd(doc *text.Doc, pos, limit int) int {
	for n := 1; pos < limit; n = min(4*n, 1024) {
		words, _, found := strings.Cut(doc.Range(pos, min(n, limit-pos)).Text(), blocks.Marker)
		pos += utf8.RuneCountInString(words)
		if found {
			break
		}
	}
	return pos
}

// blockStart returns the position of the last marker before a position, or -1.
func blockStart(doc *text.Doc, pos int) int {
	for n := 16; pos > 0; n = min(4*n, 1024) {
		before := doc.Slice(pos-n, pos).Text()
		pos = max(0, pos-n)
		if i := strings.LastIndex(before, blocks.Marker); i >= 0 {
			return pos + utf8.RuneCountInString(before[:i])
		}
	}
	return -1
}

// markerBefore returns the marks of the last marker before a position.
func markerBefore(doc *text.Doc, pos int) delta.Attributes {
	if at := blockStart(doc, pos); at >= 0 {
		return doc.Range(at, 1)[0].Attributes
	}
	return nil
}

// continues reports whether the block before a position is in the containers of a path.
func continues(doc *text.Doc, pos int, path string) bool {
	marker := markerBefore(doc, pos)
	return marker.Get("in", "") == path && marker.Get("end", "") == ""
}

// isWholeNotes reports whether a passage is footnotes and nothing else. A note lives by its references, wherever it is put.
func isWholeNotes(doc *text.Doc, ids []text.IDSpan) bool {
	s := stretches(doc, ids)
	return len(s) == 1 && isMarker(doc, ids[0].First) &&
		blocks.IsWholeNotes(markerBefore(doc, s[0].at), doc.Range(s[0].at, s[0].n+1), s[0].n)
}

func startsBlock(passage delta.Delta) bool {
	return len(passage) > 0 && strings.HasPrefix(passage[0].Insert, blocks.Marker)
}

// at returns a patch that does something at a position.
func at(pos int, ops ...delta.Op) delta.Delta { return append(delta.Delta{{Retain: pos}}, ops...) }
