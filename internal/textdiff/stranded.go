package textdiff

import (
	"slices"
	"unicode"

	"github.com/stetsync/stet/delta"
)

// findStranded finds what is unsaid and does not follow its words: a node whose surroundings are deleted, anything on words
// that are typed again elsewhere, and anything in a block that is in doubt.
func (k *carrier) findStranded() {
	from, inserters := []rune(k.from.Text()), k.inserters()
	retypedBlocks := map[int]bool{}
	isInRetypedBlock := func(at int, c Step) bool { // whose new words replace none, and so take no marks
		i := blockAt(k.view, at)
		if i == len(k.view) || c.From > k.view[i].Start || c.To < k.view[i].End {
			return false
		} else if _, known := retypedBlocks[i]; !known {
			retypedBlocks[i] = slices.ContainsFunc(passagesIn(k.view[i]), func(p string) bool { _, typed := inserters[p]; return typed })
		}
		return retypedBlocks[i]
	}
	for _, s := range k.unsaid.steps {
		start, end := s.From, s.To
		switch {
		case unsaidNodes(s) > 0 && start > 0: // which goes with the word before it
			c := k.change.on(start - 1)
			if c.Format == nil && len(c.Insert) == 0 && (c.To > start || slices.Contains(from[c.From:c.To], '\n')) {
				k.strand(start - 1)
			}
			for start > 0 && !unicode.IsSpace(from[start-1]) {
				start--
			}
		case isInline(s):
		case from[min(start, len(from)-1)] == '\n' && slices.ContainsFunc(s.Format, isSet): // a block's type goes with its first word
			if _, kept := k.change.follow(start); kept {
				continue
			}
			for end < len(from) && !unicode.IsSpace(from[end]) {
				end++
			}
			if words := wordsIn(string(from[start:end])); len(words) > 0 && k.keepsOrRetypes(start+1, words[0], inserters) {
				k.strand(start)
			}
			continue
		default:
			continue
		}
		for i := k.change.firstAfter(start); i < len(k.change.steps) && k.change.steps[i].From < end; i++ {
			c := k.change.steps[i]
			first, last := max(start, c.From), min(end, c.To)
			retyped := func(word string) bool {
				by, inserted := inserters[word]
				return inserted && (by != i || first != c.From) // where new words take the marks of those that they replace
			}
			if c.Format == nil && first < last && (slices.ContainsFunc(wordsIn(string(from[first:last])), retyped) || isInRetypedBlock(first, c)) {
				k.strand(first)
			}
		}
	}
	k.findInDoubt()
}

func passagesIn(b Block) []string { return passagesOf(Item{Text: b.words(), prose: true}) }

func (k *carrier) keepsOrRetypes(at int, word string, inserters map[string]int) bool {
	_, kept := k.change.follow(at)
	_, inserted := inserters[word]
	return kept || inserted
}

// strand notes a place, unless its whole block has moved with all that it has.
func (k *carrier) strand(at int) {
	if blockAt(k.left, at) == len(k.left) {
		k.stranded = append(k.stranded, at)
	}
}

// inserters returns the step that types each word and passage, or several.
func (k *carrier) inserters() map[string]int {
	inserters := map[string]int{}
	for _, word := range k.gained {
		inserters[word] = several
	}
	for i, c := range k.change.steps {
		for _, b := range splitBlocks(c.Insert) {
			if _, moved := k.arrivals[c.From+k.change.shift[i]+b.Start]; moved {
				continue
			}
			for _, word := range append(wordsIn(b.words()), passagesIn(b)...) {
				if other, seen := inserters[word]; seen && other != i {
					inserters[word] = several
				} else {
					inserters[word] = i
				}
			}
		}
	}
	return inserters
}

// findInDoubt finds what is unsaid in a row or block that may have been taken for another.
func (k *carrier) findInDoubt() {
	for _, b := range k.Doubtful {
		for _, s := range k.unsaid.steps[k.unsaid.firstAfter(b.Start):] {
			if s.From >= b.End {
				break
			} else if _, kept := k.change.follow(min(s.To, b.End) - 1); isInline(s) && (kept || blockAt(k.left, b.Start) < len(k.left)) {
				k.stranded = append(k.stranded, min(s.To, b.End)-1)
			}
		}
	}
}

func isSet(a delta.Attribute) bool { return a.Value != "" }

// isInline reports whether a step of the unsaid adds formatting or an inline node.
func isInline(s Step) bool {
	return unsaidNodes(s) > 0 || slices.ContainsFunc(s.Format, func(a delta.Attribute) bool { return isSet(a) && !IsStructure(a.Type) })
}
