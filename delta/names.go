package delta

import "slices"

// Names tell apart the equal characters of some versions of a text. They go by position, and may end early. A character
// has a name of its own, the same in every version, or else is Unnamed in all. A copy of it is another character.
type Names []rune

// Unnamed is the name of each character that nothing is known about.
const Unnamed = 0

func (n Names) at(i int) rune {
	if i >= len(n) {
		return Unnamed
	}
	return n[i]
}

// After returns the names of the text that a patch makes.
func (n Names) After(patch Delta) Names { return marksAfter(n, patch) }

// mayStandFor reports whether a character can be another, or a copy of it.
func mayStandFor(name, other rune) bool { return name == Unnamed || name == other }

// byNames corrects the matches of a and b. It unmatches the words whose names differ, and matches those that have the
// same. If copies count, a word without names in b still stands for any of a.
func byNames(a, b []rune, ms []match, inA, inB Names, copies bool) (out []match) {
	same := func(i, j, n int) bool {
		for k := range n {
			if x, y := inA.at(i+k), inB.at(j+k); x != y && !(copies && mayStandFor(y, x)) {
				return false
			}
		}
		return true
	}
	var left []match
	for _, m := range ms {
		eachWord(a[m.a:m.a+m.n], func(i, j int) {
			if same(m.a+i, m.b+i, j-i) {
				left = addMatch(left, match{m.a + i, m.b + i, j - i})
			}
		})
	}
	around(gap{0, len(a), 0, len(b)}, left, func(g gap, next match) {
		at := map[rune]int{}
		for j := g.b0; j < g.b1 && g.a0 < g.a1; j++ {
			at[inB.at(j)] = j
		}
		delete(at, Unnamed)
		eachWord(a[g.a0:g.a1], func(i, end int) {
			i, n := g.a0+i, end-i
			j, ok := at[inA.at(i)]
			if ok && j >= g.b0 && j+n <= g.b1 && slices.Equal(a[i:i+n], b[j:j+n]) && same(i, j, n) && !splitsWord(b, j) && !splitsWord(b, j+n) {
				out, g.b0 = addMatch(out, match{i, j, n}), j+n
			}
		})
		out = addMatch(out, next)
	})
	return out
}

// marksAfter returns where a patch leaves the marks of some characters.
func marksAfter[T any](marks []T, patch Delta) (out []T) {
	for _, o := range patch {
		if o.Insert != "" {
			out = append(out, make([]T, o.Len())...)
		}
		out = append(out, marks[:min(o.Retain, len(marks))]...)
		marks = marks[min(o.Retain+o.Delete, len(marks)):]
	}
	return append(out, marks...)
}
