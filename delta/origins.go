package delta

import "slices"

// Origins is what is known of where characters came from. The lists go by position, and may be nil.
type Origins struct {
	Delivered []bool // of mine: it is newer than base, but theirs has had it, so it is not added
	Newer     []bool // of mine: it came after the two parted, so it is not in base, and theirs has it only if it is delivered
	Seen      []bool // of theirs, when there is no base: mine has had it, so it is deleted if mine lacks it
	Ageless   bool   // theirs has forgotten which of its text came after the two parted, so that may not be veiled

	Mine, Theirs Seams

	InBase, InMine, InTheirs Names
}

func (o Origins) newer(i int) bool { return i < len(o.Newer) && o.Newer[i] }

// akin reports whether anything says that a character of mine and one of theirs may have come from the same place.
func (o Origins) akin(i, j int) bool {
	return o.Delivered[i] || j < len(o.Seen) && o.Seen[j] || o.Mine.at(i).Layer != 0 || o.Theirs.at(j).Layer != 0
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
		gone := base[g.a0:g.a1]
		eachWord(gone, func(i, j int) { deleted[string(gone[i:j])] = isLetter(gone[i]) })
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
