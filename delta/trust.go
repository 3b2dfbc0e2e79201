package delta

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Two texts that share this many characters in a row are taken not to do so by chance.
const beyondChance = 16

// trusted returns the matches of a and b less the strays: the spaces and short words that a rewritten passage happens to
// share with the one it replaced.
func trusted(a, b []rune, words []match) (out []match) {
	ms := refine(a, b, words, beyondChance)
	rare := sync.OnceValue(func() map[string]bool { return rareWords(a, b) })
	for i := 0; i <= len(ms); i++ {
		next := match{len(a), len(b), 0}
		if i < len(ms) {
			next = ms[i]
		}
		for len(out) > 0 {
			var prev match
			m := out[len(out)-1]
			if len(out) > 1 {
				prev = out[len(out)-2]
			}
			added := min(m.b-prev.b-prev.n, next.b-m.b-m.n)
			goneBefore, goneAfter := m.a-prev.a-prev.n, next.a-m.a-m.n
			hasWord := slices.ContainsFunc(a[m.a:m.a+min(m.n, beyondChance)], func(r rune) bool { return r != ' ' })
			stray := added > 0 && goneBefore+goneAfter > 0 || goneBefore > 0 && goneAfter > 0 && next.b-prev.b-prev.n > m.n
			if !stray || m.n >= beyondChance || hasWord && m.n > min(max(m.b-prev.b-prev.n, goneBefore), max(next.b-m.b-m.n, goneAfter))+2 {
				break
			}
			if hasWord && slices.ContainsFunc(wordsOf(a[m.a:m.a+m.n]), func(w string) bool { return rare()[w] }) {
				break
			}
			out = out[:len(out)-1]
		}
		out = addMatch(out, next)
	}
	return out
}

// rareWords returns the long words that occur once in a and once in b.
func rareWords(a, b []rune) map[string]bool {
	rare := map[string]bool{}
	for w, n := range countWords(a, b, eachWord) {
		if n == once && utf8.RuneCountInString(w) > shortWord {
			rare[w] = true
		}
	}
	return rare
}

// countWords returns how often each word is in a, and in b.
func countWords(a, b []rune, each func([]rune, func(i, j int))) map[string][2]int {
	times := map[string][2]int{}
	for side, s := range [2][]rune{a, b} {
		each(s, func(i, j int) {
			w := string(s[i:j])
			n := times[w]
			n[side]++
			times[w] = n
		})
	}
	return times
}

// once is the count of a word that each text has once.
var once = [2]int{1, 1}

func wordsOf(s []rune) []string {
	return strings.FieldsFunc(string(s), func(r rune) bool { return !inWord(r) })
}

// survivors returns where each position of base, its end included, is in a later version, or -1.
func survivors(base, later []rune, ms []match) []int {
	at := slices.Repeat([]int{-1}, len(base)+1)
	for _, m := range ms {
		for i := range m.n {
			at[m.a+i] = m.b + i
		}
	}
	at[len(base)] = len(later)
	return at
}

// withOverlaps adds to some matches the overlaps of the gaps between them.
func withOverlaps(a, b []rune, known []match) (ms []match) {
	around(gap{0, len(a), 0, len(b)}, known, func(g gap, m match) {
		for _, x := range overlap(a[g.a0:g.a1], b[g.b0:g.b1]) {
			ms = addMatch(ms, match{g.a0 + x.a, g.b0 + x.b, x.n})
		}
		ms = addMatch(ms, m)
	})
	return ms
}

// overlap returns the matches of a and b if one is a longer version of the other.
func overlap(a, b []rune) []match {
	if len(a) > len(b) {
		return flipped(overlap(b, a))
	}
	if head, tail := ends(a, b); head+tail == len(a) {
		return []match{{0, 0, head}, {head, len(b) - tail, tail}}
	}
	for i := 0; i+len(a) <= len(b) && len(a) <= 2*beyondChance; i++ { // a longer one has been matched by its words
		if slices.Equal(a, b[i:i+len(a)]) && !splitsWord(b, i) {
			return []match{{0, i, len(a)}}
		}
	}
	return nil
}
