package delta

import (
	"slices"
	"unicode"
)

// Words repeat, so two texts can be aligned wrongly, and a word that both have can seem to be missing from each. To
// delete it from theirs, and leave it out of mine as one that they have had, would lose it. So a passage of mine is
// left out only if none of its words can be such a one.

// A passage of this many words is told from another by its phrases, and a shorter one by its words.
const longPassage = 8

// A region is the gaps between two matches that are too long to be chance, and in an order that no salvage chose.
type region struct {
	gaps  []gap
	words map[string]bool // that are suspect here
}

// regions calls note with each gap and the match after it, and keeps the words that it returns.
func regions(a, b []rune, ms []match, o Origins, note func(gap, match) []string) []region {
	list := []region{{}, {words: map[string]bool{}}} // with an empty one at each end
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		r := &list[len(list)-1]
		r.gaps = append(r.gaps, g)
		for _, w := range note(g, m) {
			r.words[w] = true
		}
		if m.n >= 2*beyondChance && !(o.Mine.loose(m.a, m.n) || o.Theirs.loose(m.b, m.n)) {
			list = append(list, region{words: map[string]bool{}})
		}
	})
	return append(list, region{})
}

// doubt makes a gap of mine, with the spaces after it, one to be added.
func doubt(mine []rune, had []bool, g gap) {
	for g.a1 > g.a0 && g.a1 < len(mine) && mine[g.a1] == ' ' {
		g.a1++
	}
	clear(had[g.a0:g.a1])
}

// findDeleted returns the characters of theirs that mine has deleted: whole words that it had seen, and lacks. It
// doubts the passages of mine that may hold those words.
func findDeleted(mine, theirs []rune, had []bool, o Origins) []bool {
	gone, seen := make([]bool, len(theirs)), o.Seen
	if len(seen) != len(theirs) || !slices.Contains(seen, true) {
		return gone
	}
	known := masked(theirs, seen)
	phrases, rare := map[string]bool{}, rareWords(mine, theirs)
	older := veil(mine, known, func(i int) bool { return o.newer(i) && !had[i] })
	same := flipped(withoutSlides(known, flipped(matchWords(older, known))))
	var joined []gap // with only what could have been typed into a word between them
	deletes := false
	list := regions(mine, known, byNames(older, known, same, o.InMine, o.InTheirs, true), o, func(g gap, next match) []string {
		for i := g.b0; i < g.b1; i++ {
			gone[i] = known[i] != unicode.MaxRune
		}
		words := tokens(known[g.b0:g.b1], gone[g.b0:g.b1], true)
		if joined, deletes = append(joined, g), deletes || len(words) > 0; deletes {
			for _, g := range joined {
				doubt(mine, had, g) // it may be the same word, less some letters
			}
			joined = nil
		}
		if between := mine[next.a : next.a+next.n]; slices.ContainsFunc(between, inWord) || next.n > shortWord && slices.ContainsFunc(between, isLetter) {
			joined, deletes = nil, false
		}
		for i, w := range words {
			phrases[w], phrases[phrase(words, i)] = rare[w], true
		}
		return words
	})
	for k, r := range list {
		for _, g := range r.gaps {
			words := tokens(mine[g.a0:g.a1], had[g.a0:g.a1], true)
			for i, w := range words {
				beside := len(words) < longPassage && (list[k-1].words[w] || list[k+1].words[w])
				if r.words[w] || beside || phrases[w] || phrases[phrase(words, i)] {
					doubt(mine, had, g)
					break
				}
			}
		}
	}
	takeOwnSpaces(theirs, seen, gone)
	return gone
}

// stillThere returns the characters of mine that theirs has had and has. The rest of mine is not aligned, or a paste
// could take the place of what it was copied from.
func stillThere(mine, theirs []rune, had []bool) []bool {
	there, known := make([]bool, len(mine)), masked(mine, had)
	for _, m := range matchWords(known, theirs) {
		copy(there[m.a:m.a+m.n], had[m.a:])
	}
	return there
}

// doubtMispaired doubts the passages of mine that some matches leave out, if theirs still had one of their words or
// the same word, newly typed near by, may have taken its place. A word that each has only once is just elsewhere.
func doubtMispaired(mine, theirs []rune, ms []match, old, had, there []bool, o Origins) {
	times := countWords(mine, theirs, eachWord)
	repeats := func(w string) bool { return times[w] != once }
	newSpace := func(i int) bool { return i >= 0 && i < len(mine) && mine[i] == ' ' && !had[i] }
	list := regions(mine, theirs, ms, o, func(_ gap, m match) []string {
		return tokens(mine[m.a:m.a+m.n], had[m.a:m.a+m.n], false)
	})
	for k, r := range list {
		near := func(w string) bool { return r.words[w] || list[k-1].words[w] || list[k+1].words[w] }
		for _, g := range r.gaps {
			holds := func(marks []bool, f func(string) bool) bool {
				return slices.ContainsFunc(tokens(mine[g.a0:g.a1], marks[g.a0:g.a1], true), f)
			}
			if slices.Contains(old[g.a0:g.a1], true) { // the base shows what theirs has deleted, so only single words are in doubt
				spaces := !slices.ContainsFunc(mine[g.a0:g.a1], func(r rune) bool { return r != ' ' }) && (newSpace(g.a0-1) || newSpace(g.a1))
				eachWord(mine[g.a0:g.a1], func(i, j int) {
					if i, j = g.a0+i, g.a0+j; there[i] && (near(string(mine[i:j])) || spaces) {
						doubt(mine, had, gap{a0: i, a1: j})
					}
				})
			} else if holds(there, repeats) || holds(had, near) {
				doubt(mine, had, g)
			}
		}
	}
}

// masked returns a text in which only the words that are wholly marked can match.
func masked(text []rune, marks []bool) []rune {
	known := slices.Clone(text)
	eachWord(text, func(i, j int) {
		if slices.Contains(marks[i:j], false) {
			copy(known[i:j], slices.Repeat([]rune{unicode.MaxRune}, j-i))
		}
	})
	return known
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

// tokens returns the words of a text, and each other character but spaces, that start with the given mark.
func tokens(s []rune, marks []bool, mark bool) (list []string) {
	eachWord(s, func(i, j int) {
		if s[i] != ' ' && marks[i] == mark {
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
