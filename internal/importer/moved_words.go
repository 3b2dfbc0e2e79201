package importer

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// No file says that some words were moved. But if it deletes a phrase that stood only there, and adds that same phrase only in one
// other place, they are the same words. Moving them gives the same text as typing them again, and co-editors' offline edits follow.

// maxPhrases is how many are looked up, since each takes a pass over both texts.
const maxPhrases = 128

// A phrase is all the words that one step of a patch deletes, or inserts.
type phrase struct{ step, offset, length int }

// movingWords returns a patch to a text as some shifts, to be made in order, and a patch to what they leave.
func movingWords(text, patch delta.Delta) (shifts []textdiff.Shift, rest delta.Delta) {
	steps := textdiff.Steps(patch)
	taken := takenBy(steps, text)
	sources, leaving := pairPhrases(steps, taken, text, patch), map[int]phrase{}
	if len(sources) == 0 {
		return nil, patch
	}
	for _, both := range sources {
		leaving[both[0].step] = both[0]
	}
	var out delta.Builder
	push := func(ops delta.Delta) {
		for _, op := range ops {
			out.Push(op)
		}
	}
	at := 0
	for i, s := range steps {
		out.Retain(s.From-at, nil)
		if at = s.To; s.Format != nil {
			out.Retain(s.To-s.From, s.Format)
			continue
		}
		if both, arrives := sources[i]; arrives {
			from, to := both[0], both[1]
			shifts = append(shifts, textdiff.Shift{At: steps[from.step].From + from.offset, N: from.length, To: s.From})
			push(s.Insert.Slice(0, to.offset))
			formats := delta.Diff(taken[from.step].Slice(from.offset, from.offset+from.length), s.Insert.Slice(to.offset, to.offset+to.length))
			push(formats)
			out.Retain(to.length-formats.Len(), nil)
			s.Insert = s.Insert.Slice(to.offset+to.length, s.Insert.Len())
		}
		push(s.Insert)
		out.Delete(s.To - s.From - leaving[i].length)
	}
	return textdiff.InTurn(shifts), out.Delta()
}

// takenBy returns what each step deletes from a text.
func takenBy(steps []textdiff.Step, text delta.Delta) []delta.Delta {
	taken, at := make([]delta.Delta, len(steps)), 0
	for i, s := range steps {
		for s.Format == nil && at < s.To && len(text) > 0 {
			var head delta.Op
			wanted := s.To - at
			if at < s.From {
				wanted = s.From - at
			}
			if head, text = cutOp(text, wanted, at == 0); at >= s.From {
				taken[i] = append(taken[i], head)
			}
			at += head.Len()
		}
	}
	return taken
}

// cutOp takes up to n characters off a text's first op. It changes the text, unless it is to copy that.
func cutOp(text delta.Delta, n int, copies bool) (head delta.Op, rest delta.Delta) {
	if copies {
		text = slices.Clone(text)
	}
	head = text[0]
	for i := range head.Insert {
		if n--; n < 0 {
			head.Insert, text[0].Insert = head.Insert[:i], head.Insert[i:]
			return head, text
		}
	}
	return head, text[1:]
}

// pairPhrases returns the deleted and the inserted phrase of each move, by the step that inserts it.
func pairPhrases(steps []textdiff.Step, taken []delta.Delta, text, patch delta.Delta) map[int][2]phrase {
	deleted, pairs := map[string]phrase{}, map[int][2]phrase{}
	for i := range steps {
		if words, p := phraseIn(taken[i], i); words != "" {
			deleted[words] = p
		}
	}
	var before, after string
	for i, left := 0, maxPhrases; i < len(steps) && left > 0; i++ {
		words, to := phraseIn(steps[i].Insert, i)
		from, found := deleted[words]
		if !found || from.step == i {
			continue
		} else if left--; before == "" {
			before, after = text.Text(), delta.Compose(text, patch).Text()
		}
		if strings.Count(before, words) == 1 && strings.Count(after, words) == 1 {
			pairs[i] = [2]phrase{from, to}
		}
	}
	return pairs
}

// phraseIn returns some text from its first letter to its last. It returns "" for one word, and for what has a break, an inline node or
// a tracked change.
func phraseIn(text delta.Delta, step int) (string, phrase) {
	all := text.Text()
	isOutside := func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }
	fromFirst := strings.TrimLeftFunc(all, isOutside)
	words := strings.TrimRightFunc(fromFirst, isOutside)
	isTracked := func(op delta.Op) bool { return slices.ContainsFunc(op.Attributes, blocks.IsSuggestion) }
	if !strings.Contains(words, " ") || strings.ContainsAny(all, blocks.Marker+"\ufffc") || slices.ContainsFunc(text, isTracked) {
		return "", phrase{}
	}
	return words, phrase{step, utf8.RuneCountInString(all[:len(all)-len(fromFirst)]), utf8.RuneCountInString(words)}
}
