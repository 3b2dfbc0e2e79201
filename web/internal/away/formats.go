package away

// A suggestion that is both made and settled while the writer is away leaves no mark, so it is no change of format. And a suggested
// move is a move: its marks and its struck copy only say where it came from.

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A formatRun ends at a position, and has a fingerprint of its marks other than suggestions.
type formatRun struct {
	end   int
	marks int64
}

var seed = maphash.MakeSeed()

func formatsOf(doc *text.Doc) (runs []formatRun) {
	fingerprint := func(a delta.Attribute) int64 {
		if blocks.IsSuggestion(a) {
			return 0
		}
		return int64(maphash.Comparable(seed, a))
	}
	end := 0
	for piece := range doc.Pieces(fingerprint) {
		if end += piece.Len; len(runs) > 0 && runs[len(runs)-1].marks == piece.Weight {
			runs = runs[:len(runs)-1]
		}
		runs = append(runs, formatRun{end, piece.Weight})
	}
	return runs
}

// reformatted returns the characters whose formats differ. A patch would not tell of those that it moves.
func reformatted(was, now []formatRun, m matching) (list []Range) {
	runsFrom := func(runs []formatRun, pos int) []formatRun {
		i, _ := slices.BinarySearchFunc(runs, pos+1, func(r formatRun, end int) int { return r.end - end })
		return runs[i:]
	}
	for _, x := range m.all {
		was, now := runsFrom(was, x.From), runsFrom(now, x.To)
		for done := 0; done < x.Length; {
			for was[0].end <= x.From+done {
				was = was[1:]
			}
			for now[0].end <= x.To+done {
				now = now[1:]
			}
			a, b := was[0], now[0]
			next := min(x.Length, a.end-x.From, b.end-x.To)
			if a.marks != b.marks {
				list = append(list, Range{x.To + done, x.To + next})
			}
			done = next
		}
	}
	return joined(list)
}

// noteSuggestions lists the text whose suggestions a patch has changed.
func (r *Report) noteSuggestions(was *Reading, doc *text.Doc, patch delta.Delta) {
	var gained []Range // its first suggestion, while the writer was away
	r.changes = slices.DeleteFunc(r.changes, func(c change) bool {
		if c.kind == suggested {
			gained = append(gained, c.ranges(doc)...)
		}
		return c.kind == suggested
	})
	var had []Range
	if len(was.suggested) > 0 {
		had = joined((&place{ids: was.suggested}).ranges(doc))
	}
	seen := except(had, joined(gained))
	unseen := without(Range{0, doc.Len()}, seen)
	note := func(kind string, list []Range) {
		for _, where := range list {
			r.changes = append(r.changes, change{place: placeOf(doc, where), kind: kind})
		}
	}
	note(suggested, except(suggestionsIn(doc), seen))

	at := 0
	for _, op := range patch {
		if op.Retain > 0 && slices.ContainsFunc(op.Attributes, blocks.IsSuggestion) {
			note(formatted, without(Range{at, at + op.Retain}, unseen))
		}
		at += op.Len() - op.Delete
	}
}

// suggestionsIn returns the text that has a suggestion other than a move.
func suggestionsIn(doc *text.Doc) []Range {
	all := marked(doc, blocks.IsSuggestion)
	if len(all) == 0 {
		return nil
	}
	return except(all, halvesOfMoves(doc, "insertion", "deletion"))
}

// halvesOfMoves returns those of some kinds, each with the suggested marker before it. web/src/suggestions/moves.ts makes them.
func halvesOfMoves(doc *text.Doc, kinds ...string) []Range {
	if !slices.ContainsFunc(kinds, doc.MayHaveMark) {
		return nil
	}
	list := marked(doc, func(a delta.Attribute) bool {
		return slices.Contains(kinds, a.Type) && strings.Contains(a.Name, `"move":"`)
	})
	for i, half := range list {
		before := doc.Slice(half.From-1, half.From)
		if before.Text() == blocks.Marker && slices.ContainsFunc(before[0].Attributes, blocks.IsSuggestion) {
			list[i].From--
		}
	}
	return joined(list)
}

// marked returns the text that has any of some marks.
func marked(doc *text.Doc, is func(delta.Attribute) bool) (list []Range) {
	if all, _ := doc.NumberedRuns(); !slices.ContainsFunc(all, is) {
		return nil
	}
	count := func(a delta.Attribute) int64 {
		if is(a) {
			return 1
		}
		return 0
	}
	at := 0
	for piece := range doc.Pieces(count) {
		if piece.Weight > 0 {
			list = append(list, Range{at, at + piece.Len})
		}
		at += piece.Len
	}
	return joined(list)
}

// except is without, for several ranges.
func except(list, others []Range) (rest []Range) {
	for _, r := range list {
		rest = append(rest, without(r, others)...)
	}
	return rest
}
