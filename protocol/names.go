package protocol

import (
	"strings"
	"unicode"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A laptop from before a backup deletes exact characters when it returns. If a salvage has let one of those stand for
// an equal one, neither is left. But its pin is in both logs, and names all that it can delete; so salvages use those names.

// A namer returns a text with the name of each character in its place, so that patches can carry them; see delta.Names.
type namer func(*text.Doc) delta.Delta

// Numbers and stamps become the characters from these on. Any for which there is no room go unnamed.
const (
	firstNumbered = 0xE000
	firstStamped  = 0xE0000
)

// sharedNames names characters as an edit under the newest pin of two logs would, if both logs have had them.
func sharedNames(mine, next *Ledger) namer {
	shared, cut, ok := mine.shared(next.written()), uint32(0), false
	for _, p := range mine.Pins {
		if same := next.pin(p.Cut); p.Index <= shared && same != nil && same.Index == p.Index {
			cut, ok = p.Cut, true
		}
	}
	theirs, ours, stamped := mine.clock(next.writers()), next.clock(mine.writers()), map[text.Stamp]rune{}
	name := func(n text.Name) rune {
		switch s := n.Stamp; {
		case n.Number != 0 && n.Number < firstStamped-firstNumbered:
			return firstNumbered + rune(n.Number)
		case s.Cut <= cut && theirs.has(s) && ours.has(s):
			if r := firstStamped + rune(len(stamped)); stamped[s] == delta.Unnamed && r <= unicode.MaxRune {
				stamped[s] = r
			}
			return stamped[s]
		}
		return delta.Unnamed
	}
	return func(doc *text.Doc) delta.Delta {
		var b strings.Builder
		for n := range doc.Names(cut) {
			if !ok {
				n = text.Name{}
			}
			b.WriteRune(name(n))
		}
		return new(delta.Builder).Insert(b.String(), nil).Delta()
	}
}

func namesIn(doc delta.Delta) delta.Names { return delta.Names(doc.Text()) }
