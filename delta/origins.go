package delta

import (
	"slices"
	"unicode"
)

// Origins is what is known of where characters came from. The lists go by position, and may be nil.
type Origins struct {
	Delivered []bool // of mine: it is newer than base, but theirs has had it, so it is not added
	Copied    []bool // of theirs: it is a copy from an earlier version of mine, so it moves to where mine has it
	Seen      []bool // of theirs, when there is no base: mine has had it, so it is deleted if mine lacks it
}

// withDelivered adds to the old characters of mine the words that are wholly delivered. It leaves out any that may be
// what is left of a deleted word of base, since theirs is about to lose that one.
func withDelivered(base, mine []rune, kept []match, old, delivered []bool) []bool {
	if len(delivered) != len(mine) {
		return slices.Clone(old)
	}
	had, all := slices.Clone(old), gap{0, len(base), 0, len(mine)}
	deleted := map[string]bool{}
	around(all, kept, func(g gap, _ match) {
		for _, w := range wordsOf(base[g.a0:g.a1]) {
			deleted[w] = true
		}
	})
	around(all, kept, func(g gap, _ match) {
		near := wordsOf(base[g.a0:g.a1])
		for i, j := g.b0, g.b0; i < g.b1 && len(near) <= maxDistance; i = j {
			for j++; j < g.b1 && splitsWord(mine, j); {
				j++
			}
			word := mine[i:j]
			for j < g.b1 && mine[j] == ' ' {
				j++
			}
			if slices.Contains(delivered[i:j], false) || deleted[string(word)] ||
				slices.ContainsFunc(near, func(w string) bool { return isLeftOf(word, w) }) {
				continue
			}
			copy(had[i:j], delivered[i:j])
		}
	})
	return had
}

// isLeftOf reports whether deleting letters can turn a word into rest.
func isLeftOf(rest []rune, word string) bool {
	for _, r := range word {
		if len(rest) > 0 && rest[0] == r {
			rest = rest[1:]
		}
	}
	return len(rest) == 0
}

// takeMisplaced returns a patch that deletes the copies in theirs which mine has added in another place. It gives their
// formats to mine.
func takeMisplaced(mine, theirs flat, old, copied []bool) Delta {
	m, t := mine.text, theirs.text
	if len(copied) != len(t) || !slices.Contains(copied, true) {
		return nil
	}
	// What cannot move is aligned first, and then the copies in between.
	fixed := slices.Clone(t)
	for i := range fixed {
		if copied[i] && inWord(t[i]) {
			fixed[i] = unicode.MaxRune
		}
	}
	free, loose := make([]bool, len(m)), make([]bool, len(t))
	around(gap{0, len(m), 0, len(t)}, trusted(m, fixed, matchWords(m, fixed)), func(g gap, _ match) {
		var inOrder []match
		if x, y := m[g.a0:g.a1], t[g.b0:g.b1]; slices.Contains(copied[g.b0:g.b1], true) {
			inOrder = trusted(x, y, matchWords(x, y))
		}
		markGaps(free[g.a0:g.a1], loose[g.b0:g.b1], inOrder)
	})
	moves := func(i, j int) bool {
		return min(i, j) >= 0 && i < len(m) && j < len(t) && m[i] == t[j] && !old[i] && copied[j] &&
			(free[i] && loose[j] || m[i] == ' ')
	}
	gone := make([]bool, len(t))
	for i, j := range rarePlaces(m, t) {
		if !moves(i, j) || gone[j] {
			continue
		}
		from, to := 0, 0 // the passage around the rare word, in whole words, each with the space after it
		for moves(i+from-1, j+from-1) && !gone[j+from-1] {
			from--
		}
		for moves(i+to, j+to) && !gone[j+to] {
			to++
		}
		for from < to && (t[j+from] == ' ' || splitsWord(t, j+from) || splitsWord(m, i+from)) {
			from++
		}
		for from < to && (splitsWord(t, j+to) || splitsWord(m, i+to)) {
			to--
		}
		for k := from; k < to; k++ {
			format := mine.format[i+k].Apply(theirs.format[j+k].without(*mine.format[i+k]))
			mine.format[i+k], gone[j+k], free[i+k] = &format, true, false
		}
	}
	var out Builder
	for _, g := range gone {
		if g {
			out.Delete(1)
		} else {
			out.Retain(1, nil)
		}
	}
	return out.Delta()
}

// markGaps sets the characters of two texts that are in none of their matches.
func markGaps(a, b []bool, ms []match) {
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, _ match) {
		for i := g.a0; i < g.a1; i++ {
			a[i] = true
		}
		for i := g.b0; i < g.b1; i++ {
			b[i] = true
		}
	})
}
