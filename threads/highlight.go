package threads

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// MarkType is that of the marks which tie threads to words.
const MarkType = "comment"

// Highlight returns the patch that ties a thread to the words at a position. It leaves out the line breaks that open blocks, or
// the comment would cover a paragraph that a co-editor is adding there.
func Highlight(doc *text.Doc, thread string, words text.Quote) (delta.Delta, error) {
	if _, err := doc.Find(words); err != nil {
		return nil, err
	} else if strings.Trim(words.Text, "\n") == "" {
		return nil, fmt.Errorf("%w: a thread must be about more than line breaks", ErrInvalid)
	}
	patch := new(delta.Builder).Retain(words.At, nil)
	for part := range strings.SplitSeq(words.Text, "\n") {
		patch.Retain(utf8.RuneCountInString(part), delta.Attributes{{Type: MarkType, Name: thread, Value: "true"}}).Retain(1, nil)
	}
	return patch.Delta(), nil
}

// Unhighlight returns the patch that unties a thread from all of its words.
func Unhighlight(doc *text.Doc, thread string) delta.Delta {
	patch, at := new(delta.Builder), 0
	for _, s := range doc.Stretches(MarkType)[thread] {
		patch.Retain(s.At-at, nil).Retain(s.Len, delta.Attributes{{Type: MarkType, Name: thread}})
		at = s.At + s.Len
	}
	return patch.Delta()
}

// OnTheirQuotes returns those of some threads that are highlighted on the words that they quote, which the book has only once.
// A quote that may have been cut short says only how the highlight begins. The editor cuts by ProseMirror's positions, and so sooner.
func OnTheirQuotes(doc *text.Doc, quotes map[string]string) map[string]bool {
	all, ranges, found := letters(doc.Text()), doc.Stretches(MarkType), map[string]bool{}
	for thread, quote := range quotes {
		stretches := ranges[thread]
		if len(stretches) == 0 {
			continue
		}
		first, last := stretches[0], stretches[len(stretches)-1]
		marked, quoted := letters(doc.Slice(first.At, last.At+last.Len).Text()), letters(quote)
		fits := marked == quoted || utf8.RuneCountInString(quote) >= maxQuote/2 && strings.HasPrefix(marked, quoted)
		if fits && strings.Index(all, quoted) == strings.LastIndex(all, quoted) {
			found[thread] = true
		}
	}
	return found
}

// letters leaves out what the editor quotes otherwise than the text has it: spaces, breaks, inline nodes, and half of a character.
func letters(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '\ufffc' || r == utf8.RuneError {
			return -1
		}
		return r
	}, s)
}
