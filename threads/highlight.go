package threads

import (
	"fmt"
	"strings"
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
