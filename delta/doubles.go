package delta

import (
	"slices"
	"sync"
)

// Words repeat, so a match can be of the wrong one of two that are equal.

// shortWord is the most letters in a word that is likely to do so.
const shortWord = 4

// eachDouble calls f with each matched word of a that a gap could slide over, with the space after it, and with where its
// double is. If "the cat the dog" has become "the dog", either "the" may be the one that is left.
func eachDouble(a []rune, ms []match, f func(from, to, double int)) {
	words := func(from, to, distance int) {
		eachWord(a[from:to], func(i, j int) {
			i, j = from+i, from+j
			if !isLetter(a[i]) || slices.ContainsFunc([]int{i, j, i + distance, j + distance}, func(at int) bool { return splitsWord(a, at) }) {
				return
			}
			if j < to && a[j] == ' ' {
				j++
			}
			f(i, j, i+distance)
		})
	}
	last := 0 // where the match before the gap starts
	around(gap{a1: len(a)}, ms, func(g gap, m match) {
		if n := g.a1 - g.a0; n > 0 {
			head, _ := ends(a[g.a0:], a[m.a:m.a+m.n])
			tail := 0
			for tail < g.a0-last && a[g.a0-tail-1] == a[g.a1-tail-1] {
				tail++
			}
			words(g.a0-tail, g.a0, n)
			words(g.a1, g.a1+head, -n)
		}
		last = m.a
	})
}

// mayBeKept returns the deleted words of base whose match in theirs may really be an equal word.
func mayBeKept(base, theirs []rune, deleted []bool, sure, all []match) []bool {
	kept := make([]bool, len(base))
	for _, ms := range [][]match{sure, all} {
		eachDouble(base, ms, func(from, to, double int) {
			if deleted[from] && !deleted[double] {
				copy(kept[from:to], deleted[from:to])
			}
		})
	}
	// A few common words are not known by their neighbours either, if those were rewritten or include an equal word.
	rare, eachRare := sync.OnceValue(func() map[string]bool { return rareWords(base, theirs) }), rareRuns(base, theirs)
	var gaps []gap
	around(gap{0, len(base), 0, len(theirs)}, sure, func(g gap, _ match) { gaps = append(gaps, g) })
	for k, m := range sure {
		before, after := gaps[k], gaps[k+1]
		gone, added := after.a1-before.a0 > m.n, after.b1-before.b0 > m.n
		if !slices.Contains(deleted[m.a:m.a+m.n], true) {
			continue
		}
		anchored := m.a == 0 && m.b == 0 || m.a+m.n == len(base) && m.b+m.n == len(theirs)
		alone := !anchored && (gone && added || before.a0 < before.a1 && after.a0 < after.a1) && m.n < beyondChance &&
			!slices.ContainsFunc(wordsOf(base[m.a:m.a+m.n]), func(w string) bool { return rare()[w] })
		if alone {
			eachRare(base[m.a:m.a+m.n], func(int, int) { alone = false })
		}
		left, right := tokens(base[before.a0:before.a1], deleted[before.a0:], false), tokens(base[after.a0:after.a1], deleted[after.a0:], false)
		eachWord(base[m.a:m.a+m.n], func(i, j int) {
			w := string(base[m.a+i : m.a+j])
			edge := (i == 0 && before.b0 < before.b1 || j == m.n && after.b0 < after.b1) && j-i < shortWord && w != " "
			if alone || edge || i < shortWord && slices.Contains(left, w) || m.n-j < shortWord && slices.Contains(right, w) {
				if j < m.n && base[m.a+j] == ' ' {
					j++
				}
				copy(kept[m.a+i:m.a+j], deleted[m.a+i:])
			}
		})
	}
	return kept
}

// mayBeNew adds to kept the deleted stretches of base whose match is near something that theirs may have typed, and so
// may be new too, unless they have a word that each text has once. Without spaces, any change may hide such text.
func mayBeNew(base, theirs []rune, deleted []bool, ms []match, kept []bool) {
	near := make([]bool, len(theirs)+1)
	around(gap{0, len(base), 0, len(theirs)}, ms, func(g gap, _ match) {
		x, y := base[g.a0:g.a1], theirs[g.b0:g.b1]
		head, tail := ends(x, y)
		if head+tail < len(y) || slices.ContainsFunc(x, func(r rune) bool { return isLetter(r) && !inWord(r) }) {
			for j := max(0, g.b0-beyondChance); j < min(len(theirs), g.b1+beyondChance); j++ {
				near[j] = true
			}
		}
	})
	times := sync.OnceValue(func() map[string][2]int { return countWords(base, theirs, eachWord) })
	for _, m := range ms {
		for i, j := m.a, m.a; i < m.a+m.n; i = j {
			for j < m.a+m.n && deleted[j] == deleted[i] {
				j++
			}
			if deleted[i] && j-i < 2*beyondChance && string(base[i:j]) != " " && slices.Contains(near[i-m.a+m.b:j-m.a+m.b], true) &&
				!slices.ContainsFunc(wordsOf(base[i:j]), func(w string) bool { return len([]rune(w)) > 1 && times()[w] == once }) {
				copy(kept[i:j], deleted[i:j])
			}
		}
	}
}

// nearChanges returns the matched words of b that may be other words after all: those that could slide over a gap,
// and those that are near one. Further away, a change would have had to leave the text reading just as it did.
func nearChanges(a, b []rune, ms []match) []bool {
	near := make([]bool, len(b))
	mark := func(from, to int) {
		from, to = max(from, 0), min(to, len(b))
		for n := 0; n < beyondChance && from > 0 && (splitsWord(b, from) || b[from] == ' '); n++ {
			from--
		}
		for n := 0; n < beyondChance && to < len(b) && (splitsWord(b, to) || b[to] == ' '); n++ {
			to++
		}
		copy(near[from:to], slices.Repeat([]bool{true}, to-from))
	}
	eachDouble(b, flipped(slices.Clone(ms)), func(from, to, _ int) { mark(from, to) })
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, _ match) {
		if g.a0 < g.a1 || g.b0 < g.b1 {
			mark(min(g.b0-beyondChance, len(b)-1), g.b1+beyondChance)
		}
	})
	return near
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
