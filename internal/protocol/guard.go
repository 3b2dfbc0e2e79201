package protocol

import (
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Typing says what some edits insert, as far as that matters for a tie at a paragraph's end.
type Typing uint8

const (
	NoText Typing = iota
	Words         // text without a line break
	Breaks        // text with one
)

// TypingOf returns what an entry inserts.
func TypingOf(e *manuscriptlog.Entry) Typing {
	typing := NoText
	for i := 0; e.Kind == manuscriptlog.Edits && i < len(e.Edits); i++ {
		if edit := &e.Edits[i]; edit.Kind == text.Insert {
			if strings.Contains(edit.Text, "\n") {
				return Breaks
			}
			typing = Words
		}
	}
	return typing
}

// Ties reports whether two writers' typing can tie: both insert text, and one of them a break.
func (t Typing) Ties(other Typing) bool { return min(t, other) >= Words && max(t, other) == Breaks }
