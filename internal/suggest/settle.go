package suggest

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Only the verdicts that keep or drop a suggestion's own words and breaks are given here. Those on moves, tables, notes and
// styles reach further, and their rules are written once, in web/src/suggestions.

// A Settlement is the patch of a verdict, which holds as long as nothing else changes in a range.
type Settlement struct {
	From, To int
	Patch    delta.Delta
}

// Settle returns the verdict on one of all that Find has returned, or false if only an editor can give it.
func (o *Open) Settle(doc *text.Doc, all []*Open, accepts bool) (_ Settlement, ok bool) {
	if o.isTied || o.isCopied(doc, all) || slices.ContainsFunc(o.spans, func(s span) bool { return s.isTied(doc) }) {
		return Settlement{}, false
	}
	dropped := insertion
	if accepts {
		dropped = deletion
	}
	result := Settlement{From: o.At, To: o.end}
	var patches []delta.Delta
	var drops delta.Builder
	done, dropsBreak := 0, false
	for _, s := range o.spans {
		if s.kind != dropped {
			off := delta.Attributes{{Type: s.mark.Type, Name: s.mark.Name}}
			if strings.HasPrefix(s.mark.Name, "#") {
				off = append(off, delta.Attribute{Type: s.mark.Type + "." + s.mark.Name})
			}
			patches = append(patches, new(delta.Builder).Retain(s.from, nil).Retain(s.to-s.from, off).Delta())
		} else if from := max(s.from, done); from < s.to {
			drops.Retain(from-done, nil).Delete(s.to - from)
			done, dropsBreak = s.to, dropsBreak || s.text == blocks.Marker
		}
	}
	deletions := drops.Delta()
	if dropsBreak {
		result.From, _ = doc.LineAround(o.At)
		_, result.To = doc.LineAround(o.end)
		if !joinsPlainly(doc, result.From, result.To, deletions) {
			return Settlement{}, false
		}
	}
	result.Patch = delta.ComposeAll(append(patches, deletions))
	return result, true
}

func marksAt(doc *text.Doc, pos int) delta.Attributes { return doc.Range(pos, 1)[0].Attributes }

func (s span) isTied(doc *text.Doc) bool {
	switch {
	case s.Move != "" || s.kind == restyle || strings.HasPrefix(s.mark.Type, "in."):
		return true
	case s.text == blocks.Marker:
		marks := marksAt(doc, s.from)
		return isEnd(marks) || cellOf(marks) != "" || marks.Get(restyle, "") != ""
	}
	return strings.ContainsRune(s.text, '\ufffc') && slices.ContainsFunc(doc.Slice(s.from, s.to), citesNote)
}

// isCopied reports whether the suggestion has half of a file's move, which strikes a whole paragraph and inserts the same words.
func (o *Open) isCopied(doc *text.Doc, all []*Open) bool {
	otherHalves := map[[4]string]bool{}
	for _, s := range o.spans {
		if s.text != blocks.Marker && s.fillsBlock(doc) {
			otherHalves[[4]string{map[string]string{insertion: deletion, deletion: insertion}[s.kind], s.Author, s.Time, s.text}] = true
		}
	}
	isOtherHalf := func(s span) bool {
		return otherHalves[[4]string{s.kind, s.Author, s.Time, s.text}] && s.fillsBlock(doc)
	}
	return slices.ContainsFunc(all, func(other *Open) bool { return slices.ContainsFunc(other.spans, isOtherHalf) })
}

func citesNote(op delta.Op) bool { return op.Attributes.Get("atom", "") == blocks.NoteReference }

func (s span) fillsBlock(doc *text.Doc) bool {
	return (s.from == 0 || doc.TextAt(s.from-1, 1) == blocks.Marker) && (s.to == doc.Len() || doc.TextAt(s.to, 1) == blocks.Marker)
}

// joinsPlainly reports whether all the words that lose their marker to some deletions can go on in the block before, with
// nothing else to mend. The range has whole blocks.
func joinsPlainly(doc *text.Doc, from, to int, drops delta.Delta) bool {
	isDropped, at := make([]bool, to-from), -from
	for _, op := range drops {
		for at += op.Retain; op.Delete > 0; op.Delete-- {
			isDropped[at], at = true, at+1
		}
	}
	style := func(marker int) delta.Attributes { return piece{text: blocks.Marker}.look(marksAt(doc, marker)) }
	open, lost, hasText := -1, -1, false // the marker that is left, and one that is dropped since
	for i, char := range []rune(doc.TextAt(from, to-from)) {
		switch {
		case char == '\n' && isDropped[i]:
			lost = from + i
		case char == '\n':
			open, lost, hasText = from+i, -1, false
		case !isDropped[i]:
			if lost >= 0 && open >= 0 && (isEnd(style(open)) || cellOf(style(open)) != "") {
				return false
			} else if lost >= 0 && !hasText && (open < 0 || !style(open).Equal(style(lost))) {
				return false
			}
			lost, hasText = -1, true
		}
	}
	return true
}
