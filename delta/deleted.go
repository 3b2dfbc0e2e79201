package delta

import (
	"slices"
	"unicode"
)

// A passage of this many words is told from another by its phrases, and a shorter one by its words.
const longPassage = 8

// findDeleted returns the characters of theirs that mine has deleted: whole words that it had seen, and lacks.
//
// Mine may seem to lack a word only because the two were aligned wrongly, or have it in different places. To delete it
// there and take it as had here would lose it. So any passage of mine that might hold such a word stops being had.
func findDeleted(mine, theirs []rune, had, seen []bool) []bool {
	gone := make([]bool, len(theirs))
	if len(seen) != len(theirs) || !slices.Contains(seen, true) {
		return gone
	}
	known := slices.Clone(theirs)
	eachWord(theirs, func(i, j int) {
		if slices.Contains(seen[i:j], false) {
			copy(known[i:j], slices.Repeat([]rune{unicode.MaxRune}, j-i))
		}
	})
	doubt := func(g gap) {
		for g.a1 > g.a0 && g.a1 < len(mine) && mine[g.a1] == ' ' {
			g.a1++
		}
		clear(had[g.a0:g.a1])
	}
	var gaps []gap
	phrases := map[string]bool{}
	around(gap{0, len(mine), 0, len(known)}, matchWords(mine, known), func(g gap, _ match) {
		var passage []rune
		for i := g.b0; i < g.b1; i++ {
			if gone[i] = known[i] != unicode.MaxRune; gone[i] {
				passage = append(passage, known[i])
			}
		}
		if slices.ContainsFunc(passage, func(r rune) bool { return r != ' ' }) {
			doubt(g) // it may be the same word, less some letters
		}
		gaps = append(gaps, g)
		words := tokens(passage)
		for i, w := range words {
			phrases[w] = phrases[w] || len(words) < longPassage
			phrases[phrase(words, i)] = true
		}
	})
	rare := rareWords(mine, theirs)
	for _, g := range gaps {
		words := tokens(mine[g.a0:g.a1])
		for i, w := range words {
			if alone, isDeleted := phrases[w]; isDeleted && (alone || rare[w] || len(words) < longPassage) || phrases[phrase(words, i)] {
				doubt(g)
				break
			}
		}
	}
	takeOwnSpaces(theirs, seen, gone)
	return gone
}

// takeOwnSpaces makes deleted words take the space after them and leave the one before, as most who delete them do.
// Otherwise two who deleted the same word would take both.
func takeOwnSpaces(text []rune, seen, gone []bool) {
	for i, j := 0, 0; i < len(text); i = j {
		for j++; j < len(text) && gone[j] == gone[i]; {
			j++
		}
		spaceNext := j < len(text) && text[j] == ' ' && seen[j]
		if !gone[i] || text[j-1] != ' ' && !spaceNext {
			continue
		}
		for ; i < j && text[i] == ' '; i++ {
			gone[i] = false
		}
		if i < j && spaceNext && text[j-1] != ' ' && (i == 0 || text[i-1] == ' ') {
			gone[j] = true
			j++
		}
	}
}

// phrase returns the three words from the given one on, or as many as there are.
func phrase(words []string, i int) (s string) {
	for _, w := range words[i:min(i+3, len(words))] {
		s += w + " "
	}
	return s
}

// tokens returns the words of a text, and each other character but spaces.
func tokens(s []rune) (list []string) {
	eachWord(s, func(i, j int) {
		if s[i] != ' ' {
			list = append(list, string(s[i:j]))
		}
	})
	return list
}

// eachWord calls f with the range of each word, and of each character between words.
func eachWord(s []rune, f func(i, j int)) {
	for i, j := 0, 0; i < len(s); i = j {
		for j++; splitsWord(s, j); {
			j++
		}
		f(i, j)
	}
}

// without returns a patch that deletes some characters of a text, and keeps the words around them apart.
func without(text []rune, gone []bool) Delta {
	out := splicer{text: text}
	for i := range gone {
		if gone[i] {
			out.skipTo(i)
			out.delete()
		}
	}
	out.skipTo(len(text))
	return out.Delta()
}
