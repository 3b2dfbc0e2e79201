package delta

import (
	"slices"
	"sync"
)

// Two writers can type the same short word at one place, or one can type "a" where the other types "apple". To match
// those would take a word out of somebody's sentence.

// shortWord is the most letters that such a word has.
const shortWord = 4

// withoutFragments unmatches each short word that is only a part of the other text's word, unless theirs is known to
// have had it, or it ends a paragraph and so may be unfinished.
func withoutFragments(mine, theirs []rune, ms []match, had []bool) (out []match) {
	goesOn := func(s []rune, i int) bool { return i < len(s) && s[i] != '\n' }
	for _, m := range ms {
		a, b := m.a+m.n, m.b+m.n
		if m.n > 0 && !had[a-1] && (splitsWord(mine, a) || splitsWord(theirs, b)) && goesOn(mine, a) && goesOn(theirs, b) {
			n := 1
			for n < m.n && splitsWord(mine, a-n) {
				n++
			}
			if n <= shortWord {
				m.n -= n
			}
		}
		if m.n > 0 && !had[m.a] && (splitsWord(mine, m.a) || splitsWord(theirs, m.b)) {
			n := 1
			for n < m.n && splitsWord(mine, m.a+n) {
				n++
			}
			if n <= shortWord {
				m = match{m.a + n, m.b + n, m.n - n}
			}
		}
		out = addMatch(out, m)
	}
	return out
}

// withoutTwins unmatches a lone short word at either end of a match, if origins are known and none says that the two
// texts got it from the same place.
func withoutTwins(mine, theirs []rune, ms []match, had []bool, o Origins) (out []match) {
	if len(o.Delivered) != len(mine) {
		return ms
	}
	for _, m := range ms {
		shared := func(i int) bool { return had[m.a+i] || o.akin(m.a+i, m.b+i) }
		var words [][2]int
		eachWord(mine[m.a:m.a+m.n], func(i, j int) {
			if inWord(mine[m.a+i]) {
				words = append(words, [2]int{i, j})
			}
		})
		twin := func(k, beside int) bool {
			i, j := words[k][0], words[k][1]
			whole := !splitsWord(mine, m.a+i) && !splitsWord(mine, m.a+j) && !splitsWord(theirs, m.b+i) && !splitsWord(theirs, m.b+j)
			return whole && j-i <= shortWord && !shared(i) && (len(words) == 1 || shared(words[beside][0]))
		}
		from, to := 0, m.n
		if last := len(words) - 1; last >= 0 {
			if twin(0, 1) {
				out, from = addMatch(out, match{m.a, m.b, words[0][0]}), words[0][1]
			}
			if last > 0 && twin(last, last-1) {
				to = words[last][0]
			}
		}
		if out = addMatch(out, match{m.a + from, m.b + from, to - from}); to < m.n {
			end := words[len(words)-1][1]
			out = addMatch(out, match{m.a + end, m.b + end, m.n - end})
		}
	}
	return out
}

// withoutCoincidences unmatches the short runs, in a script without spaces, that two passages share where both texts have
// one of their own. It does so if theirs is ageless and nothing says that the two got the run from the same place, and
// for a pair of characters that theirs is not known to have been given.
func withoutCoincidences(mine, theirs []rune, ms []match, had []bool, o Origins) (out []match) {
	if len(o.Delivered) != len(mine) {
		return ms
	}
	var weak []match
	var inMine, inTheirs bool // there is unmatched text among the weak matches
	around(gap{0, len(mine), 0, len(theirs)}, ms, func(g gap, m match) {
		inMine, inTheirs = inMine || g.a0 < g.a1, inTheirs || g.b0 < g.b1
		sure := m.n == 0 || m.n >= beyondChance
		for i := 0; i < m.n && !sure; i++ {
			a := m.a + i
			suspect := o.Ageless && !o.akin(a, m.b+i) || m.n <= 2 && o.newer(a) && !o.Delivered[a]
			sure = !suspect || had[a] || inWord(mine[a]) || mine[a] == ' '
		}
		if !sure {
			weak = append(weak, m)
			return
		}
		if !inMine || !inTheirs {
			out = append(out, weak...)
		}
		out, weak, inMine, inTheirs = addMatch(out, m), nil, false, false
	})
	return out
}

// eachTwin calls f with each matched word of a that a gap could slide over, with the space after it, and with where its
// twin is. If "the cat the dog" has become "the dog", either "the" may be the one that is left.
func eachTwin(a []rune, ms []match, f func(from, to, twin int)) {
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

// mayBeKept returns the words of base that a patch deletes, and whose match in theirs may really be a twin.
func mayBeKept(base, theirs []rune, patch Delta, sure, all []match) []bool {
	deleted, kept := make([]bool, 0, len(base)), make([]bool, len(base))
	for _, o := range patch {
		deleted = append(deleted, slices.Repeat([]bool{o.Delete > 0}, min(o.Retain+o.Delete, len(base)-len(deleted)))...)
	}
	deleted = deleted[:len(base)]
	for _, ms := range [][]match{sure, all} {
		eachTwin(base, ms, func(from, to, twin int) {
			if deleted[from] && !deleted[twin] {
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

// withoutSlides unmatches the words of a whose twins are deleted, so that both go and one is added again. To delete the
// wrong one would leave neither, once the deletion of the right one arrives from somebody else.
func withoutSlides(a []rune, ms []match) (out []match) {
	twins := make([]bool, len(a))
	eachTwin(a, ms, func(from, to, _ int) { copy(twins[from:to], slices.Repeat([]bool{true}, to-from)) })
	for _, m := range ms {
		for i := range m.n {
			if !twins[m.a+i] {
				out = addMatch(out, match{m.a + i, m.b + i, 1})
			}
		}
	}
	return out
}
