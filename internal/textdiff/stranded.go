package textdiff

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// findStranded finds the unsaid nodes whose surroundings are deleted, and all that is unsaid on a passage which the
// edited view has elsewhere than the change puts it.
func (k *carrier) findStranded() {
	from, to := []rune(k.from.Text()), []rune(k.to.Text())
	k.findRetyped(from)
	k.findInDoubt()
	type place struct{ start, anchor int } // of a passage, and of a character in it that has something unsaid
	watched := map[string][]place{}
	for _, s := range k.unsaid.steps {
		for _, anchor := range k.anchorsOf(s) {
			if blockAt(k.left, anchor) < len(k.left) || s.Format != nil && !k.matters(s.Format, anchor, from[anchor]) {
				continue
			}
			if around := k.change.on(anchor); s.Format == nil && around.Format == nil && len(around.Insert) == 0 {
				if around.To > s.From || slices.Contains(from[around.From:around.To], '\n') {
					k.stranded = append(k.stranded, anchor)
					continue
				}
			}
			if own := k.view[blockAt(k.view, anchor)]; !k.disturbs(own.Start, own.End) { // so only its neighbours have changed
				continue
			}
			for start, end := range passagesAround(from, anchor) {
				if k.disturbs(min(start, anchor), end) {
					words := string(from[start:end])
					watched[words] = append(watched[words], place{start, anchor})
				}
			}
		}
	}
	if len(watched) == 0 {
		return
	}
	before, after := soleStarts(from, watched), soleStarts(to, watched)
	for words, start := range after {
		if start == several || before[words] == several {
			continue
		}
		for _, p := range watched[words] {
			inPlace := func(char int) bool {
				at, kept := k.change.follow(char)
				return kept && at == start+char-p.start
			}
			// If an end of the passage is in place, a deleted word beside it merely ends or starts as its neighbour does.
			if !inPlace(p.anchor) && !inPlace(p.start) && !inPlace(p.start+utf8.RuneCountInString(words)-1) {
				k.stranded = append(k.stranded, p.anchor)
			}
		}
	}
}

// findRetyped finds the words with something unsaid that the change deletes, and inserts somewhere else. They may be too
// common to be known by a passage.
func (k *carrier) findRetyped(from []rune) {
	inserters := map[string]int{} // the step that inserts each word, or several
	for i, c := range k.change.steps {
		at := c.From + k.change.shift[i]
		for _, b := range splitBlocks(c.Insert) {
			if _, moved := k.arrivals[at+b.Start]; moved {
				continue
			}
			for _, word := range wordsIn(b.words()) {
				if other, seen := inserters[word]; seen && other != i {
					inserters[word] = several
				} else {
					inserters[word] = i
				}
			}
		}
	}
	for _, s := range k.unsaid.steps {
		if !isInline(s) {
			continue
		}
		start, end := s.From, s.To
		if unsaidNodes(s) > 0 { // which goes with the word before it
			for start > 0 && !unicode.IsSpace(from[start-1]) {
				start--
			}
		}
		for i := k.change.firstAfter(start); i < len(k.change.steps) && k.change.steps[i].From < end; i++ {
			c := k.change.steps[i]
			first, last := max(start, c.From), min(end, c.To)
			if c.Format != nil || first >= last || blockAt(k.left, first) < len(k.left) {
				continue
			}
			words := wordsIn(string(from[first:last]))
			staysAway := func(word string) bool {
				by, inserted := inserters[word]
				return !inserted || by == i && first == c.From // where new words take the marks of those that they replace
			}
			if len(words) > 0 && !slices.ContainsFunc(words, staysAway) {
				k.stranded = append(k.stranded, first)
			}
		}
	}
}

// findInDoubt finds what is unsaid in a row or block that may have been taken for another.
func (k *carrier) findInDoubt() {
	for _, b := range k.Doubtful {
		for _, s := range k.unsaid.steps[k.unsaid.firstAfter(b.Start):] {
			if s.From >= b.End {
				break
			} else if isInline(s) {
				k.stranded = append(k.stranded, min(s.To, b.End)-1)
			}
		}
	}
}

// isInline reports whether a step of the unsaid adds formatting or an inline node.
func isInline(s Step) bool {
	return unsaidNodes(s) > 0 || slices.ContainsFunc(s.Format, func(a delta.Attribute) bool { return a.Value != "" && !IsStructure(a.Type) })
}

func wordsIn(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// anchorsOf returns the characters of the view by which to follow a step of the unsaid: the one before an inline node,
// or the ends of some formatting and of each part of it that the change deletes.
func (k *carrier) anchorsOf(s Step) []int {
	if unsaidNodes(s) > 0 && s.From > 0 {
		return []int{s.From - 1}
	}
	if s.Format == nil {
		return nil
	}
	anchors := []int{s.From, s.To - 1}
	for _, c := range k.change.steps[k.change.firstAfter(s.From):] {
		if c.From >= s.To {
			break
		}
		if from, to := max(c.From, s.From), min(c.To, s.To); c.Format == nil && from < to {
			anchors = append(anchors, from, (from+to)/2, to-1)
		}
	}
	return anchors
}

// matters reports whether some unsaid marks on a character should follow its words. A marker's should only if it goes
// too: a block stays what it is when its first words move.
func (k *carrier) matters(unsaid delta.Attributes, at int, char rune) bool {
	isMarker := char == '\n'
	if _, kept := k.change.follow(at); isMarker && kept || char == ' ' { // one space is as good as the next
		return false
	}
	return slices.ContainsFunc(unsaid, func(a delta.Attribute) bool { return a.Value != "" && IsStructure(a.Type) == isMarker })
}

// disturbs reports whether the change has a step among some characters of the view.
func (k *carrier) disturbs(from, to int) bool {
	i := k.change.firstAfter(from)
	return i < len(k.change.steps) && k.change.steps[i].From < to
}

// Text is known in another place by a passage that occurs once: a word, or so many characters.
const passage = 12

// passagesAround yields the bounds of a few passages that have a character.
func passagesAround(text []rune, at int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for _, start := range []int{at, at + 1 - passage/2, at + 1 - passage} {
			if start >= 0 && start+passage <= len(text) && !yield(start, start+passage) {
				return
			}
		}
		if text[at] == '\n' { // a marker goes with its block's first word
			at++
		}
		for start := at; start >= 0 && start > at-passage; start-- {
			if end := shortWordAt(text, start); end > at {
				yield(start, end)
				return
			}
		}
	}
}

// shortWordAt returns the end of the word that starts at a position, if one does and is shorter than a passage, or else 0.
func shortWordAt(text []rune, start int) (end int) {
	inWord := func(at int) bool {
		return at >= 0 && at < len(text) && (unicode.IsLetter(text[at]) || unicode.IsDigit(text[at]))
	}
	if inWord(start-1) || !inWord(start) {
		return 0
	}
	for end = start; end < start+passage; end++ {
		if !inWord(end) {
			return end
		}
	}
	return 0
}

// soleStarts maps each of some passages that a text has to where it starts, or to several.
func soleStarts[T any](text []rune, passages map[string]T) map[string]int {
	starts := map[string]int{}
	for start := range text {
		for _, end := range [...]int{start + passage, shortWordAt(text, start)} {
			if end == 0 || end > len(text) {
				continue
			}
			words := string(text[start:end])
			if _, wanted := passages[words]; !wanted {
				continue
			}
			if _, seen := starts[words]; seen {
				starts[words] = several
			} else {
				starts[words] = start
			}
		}
	}
	return starts
}
