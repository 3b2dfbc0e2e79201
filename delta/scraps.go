package delta

import (
	"sync"
	"unicode"
)

// Where the text on both sides of a short passage was rewritten, its match looks like chance, and it would be added a
// second time. What is here recognizes more such scraps. It only ever keeps one from being added: to delete on the
// same evidence loses text.

// A Han character says about as much as this many letters.
const hanLetters = 3

// eachRun calls f with each shortest run, in a script without spaces, that says more than a short word does.
func eachRun(s []rune, f func(i, j int)) {
	for i := range s {
		letters, j := 0, i
		for ; letters <= shortWord && j < len(s) && isLetter(s[j]) && !inWord(s[j]); j++ {
			if letters++; unicode.Is(unicode.Han, s[j]) {
				letters += hanLetters - 1
			}
		}
		if letters > shortWord {
			f(i, j)
		}
	}
}

// rareRuns returns a function that calls f with those runs of a passage that occur once in a and once in b.
func rareRuns(a, b []rune) func(passage []rune, f func(i, j int)) {
	times := sync.OnceValue(func() map[string][2]int { return countWords(a, b, eachRun) })
	return func(passage []rune, f func(i, j int)) {
		eachRun(passage, func(i, j int) {
			if times()[string(passage[i:j])] == once {
				f(i, j)
			}
		})
	}
}

// withRareRuns adds to the trusted matches the rare runs of the others, with the space after each.
func withRareRuns(a, b []rune, sure, all []match) (out []match) {
	eachRare := rareRuns(a, b)
	around(gap{0, len(a), 0, len(b)}, sure, func(g gap, next match) {
		for ; len(all) > 0 && all[0].a < g.a1; all = all[1:] {
			m, done := all[0], 0
			if m.a < g.a0 || m.a+m.n > g.a1 || m.b < g.b0 || m.b+m.n > g.b1 {
				continue
			}
			eachRare(a[m.a:m.a+m.n], func(i, j int) {
				if j < m.n && a[m.a+j] == ' ' {
					j++
				}
				if i = max(i, done); i < j {
					out, done = addMatch(out, match{m.a + i, m.b + i, j - i}), j
				}
			})
		}
		out = addMatch(out, next)
	})
	return out
}
