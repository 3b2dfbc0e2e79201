package delta

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Two texts that share this many characters in a row are taken not to do so by chance.
const beyondChance = 16

// saysEnough reports whether a run is beyond chance. One of only a few different characters has to be longer.
func saysEnough(s []rune) bool {
	return len(s) >= 3*beyondChance || len(s) >= beyondChance && len(slices.Compact(slices.Sorted(slices.Values(s)))) > shortWord
}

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

// withoutCoincidences drops the short matches with no rare word, if they are very short or both passages have text of
// their own around them. It keeps those at the edges of the whole texts.
func withoutCoincidences(a, b []rune, ms []match, edges [2]bool) (out []match) {
	rare := sync.OnceValue(func() map[string]bool { return rareWords(a, b) })
	var weak []match
	var inA, inB bool // there is unmatched text among the weak matches
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		inA, inB = inA || g.a0 < g.a1, inB || g.b0 < g.b1
		first, last := m.a == 0 && m.b == 0, m.a+m.n == len(a) && m.b+m.n == len(b)
		if m.n > 0 && !(first && last) && !(first && edges[0]) && !(last && edges[1]) && !saysEnough(a[m.a:m.a+m.n]) && !slices.ContainsFunc(wordsOf(a[m.a:m.a+m.n]), func(w string) bool { return rare()[w] }) {
			if m.n > shortWord+1 {
				weak = append(weak, m)
			}
			return
		}
		if !inA || !inB {
			out = append(out, weak...)
		}
		out, weak, inA, inB = addMatch(out, m), nil, false, false
	})
	return out
}

// beyondChanceOnly returns the matches that are long, or have a rare word.
func beyondChanceOnly(a, b []rune, ms []match) []match {
	rare := rareWords(a, b)
	return slices.DeleteFunc(slices.Clone(ms), func(m match) bool {
		return !saysEnough(a[m.a:m.a+m.n]) && !slices.ContainsFunc(wordsOf(a[m.a:m.a+m.n]), func(w string) bool { return rare[w] })
	})
}

// withOwnSpaces unmatches the space after words that replace others. A word that borrowed it would lose it to whoever
// deletes the other word.
func withOwnSpaces(a, b []rune, ms []match) (out []match) {
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		if m.n > 0 && a[m.a] == ' ' && g.a0 < g.a1 && g.b0 < g.b1 && !splitsWord(a, g.a0) && !splitsWord(b, g.b0) {
			m = match{m.a + 1, m.b + 1, m.n - 1}
		}
		out = addMatch(out, m)
	})
	return out
}

// onceInEach returns the matches, in any order, of the stretches that each text has once, with the space after each.
func onceInEach(a, b []rune, each func([]rune, func(i, j int))) (ms []match) {
	times, inB := countWords(a, b, each), map[string]int{}
	each(b, func(i, j int) {
		if w := string(b[i:j]); times[w] == once {
			inB[w] = i
		}
	})
	each(a, func(i, j int) {
		if at, ok := inB[string(a[i:j])]; ok {
			if end := at + j - i; j < len(a) && end < len(b) && a[j] == ' ' && b[end] == ' ' {
				j++
			}
			ms = append(ms, match{i, at, j - i})
		}
	})
	return ms
}

func eachLongWord(s []rune, f func(i, j int)) {
	eachWord(s, func(i, j int) {
		if j-i > shortWord {
			f(i, j)
		}
	})
}

// eachPhrase calls f with the fewest whole words, from each on, that are beyond chance.
func eachPhrase(s []rune, f func(i, j int)) {
	eachWord(s, func(i, _ int) {
		j := i + beyondChance
		for splitsWord(s, j) {
			j++
		}
		if j <= len(s) && s[i] != ' ' && saysEnough(s[i:j]) {
			f(i, j)
		}
	})
}

// withoutFragments drops the parts of words at the ends of matches, unless they are beyond chance themselves.
func withoutFragments(a, b []rune, ms []match) (out []match) {
	for _, m := range ms {
		splits := func(i int) bool { return splitsWord(a, m.a+i) || splitsWord(b, m.b+i) }
		from, to := 0, m.n
		for from < to && splits(from) {
			from++
		}
		for to > 0 && splits(to) {
			to--
		}
		if from >= beyondChance {
			from = 0
		}
		if m.n-to >= beyondChance {
			to = m.n
		}
		out = addMatch(out, match{m.a + from, m.b + from, max(0, to-from)})
	}
	return out
}
