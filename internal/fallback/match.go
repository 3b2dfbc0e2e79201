package fallback

import (
	"slices"

	"github.com/stetsync/stet/internal/align"
)

const unmatched = -1

// match pairs equal paragraphs of a and b, in order. For each of a it returns its index in b, or unmatched.
//
// Paragraphs that occur once on each side are paired first, and then those in the stretches between them.
func match(a, b []paragraph) []int {
	inB := slices.Repeat([]int{unmatched}, len(a))
	var done pair
	if len(a) > 0 && len(b) > 0 && a[0].id == b[0].id { // where both start with a line break, the empty stretches before it belong together
		inB[0] = 0
		done = pair{1, 1}
	}
	for _, anchor := range longestChain(uniquePairs(a, b, done)) {
		matchStretch(inB, a, b, done, anchor)
		inB[anchor.a] = anchor.b
		done = pair{anchor.a + 1, anchor.b + 1}
	}
	matchStretch(inB, a, b, done, pair{len(a), len(b)})
	return inB
}

// matchSurely is match, less the pairs that are in doubt. Where the versions differ, a paragraph that has a twin nearby
// may have been taken for it: if "Yes. Yes." has become "Yes.", nobody can tell which one is left.
func matchSurely(a, b []paragraph) []int {
	inB := slices.Repeat([]int{unmatched}, len(a))
	var within func(from, to pair)
	within = func(from, to pair) {
		if equal(a[from.a:to.a], b[from.b:to.b]) {
			for i := range to.a - from.a {
				inB[from.a+i] = from.b + i
			}
			return
		}
		anchors := longestChain(uniquePairs(a[:to.a], b[:to.b], from))
		for _, anchor := range anchors {
			within(from, anchor)
			inB[anchor.a] = anchor.b
			from = pair{anchor.a + 1, anchor.b + 1}
		}
		if len(anchors) > 0 {
			within(from, to)
		}
	}
	var start pair
	if a[0].placeholder && b[0].placeholder {
		inB[0] = 0
		start = pair{1, 1}
	}
	within(start, pair{len(a), len(b)})
	return withoutSplices(inB, a, len(b))
}

// withoutSplices drops the matches that a deletion across a line break may have made from two paragraphs. If "He left. / She
// left." has become "He left.", the word that is there may be the second one's, which the laptop has not deleted.
func withoutSplices(inB []int, a []paragraph, lenB int) []int {
	sure := slices.Clone(inB)
	eachStretch(inB, lenB, func(from, to pair) {
		if to.b-from.b >= to.a-from.a {
			return
		}
		firsts, lasts := map[string]bool{}, map[string]bool{}
		for _, changed := range a[from.a:to.a] {
			first, last := changed.edgeWords()
			firsts[first], lasts[last] = first != "", last != ""
		}
		if from.a > 0 {
			if _, last := a[from.a-1].edgeWords(); lasts[last] {
				sure[from.a-1] = unmatched
			}
		}
		if to.a < len(a) {
			if first, _ := a[to.a].edgeWords(); firsts[first] {
				sure[to.a] = unmatched
			}
		}
	})
	return sure
}

// withTwinsInPlace adds the equal paragraphs that have the same place in stretches of the same length, such as the empty lines
// around one that has changed.
func withTwinsInPlace(inB []int, a, b []paragraph) []int {
	all := slices.Clone(inB)
	eachStretch(inB, len(b), func(from, to pair) {
		for i := 0; i < to.a-from.a && to.a-from.a == to.b-from.b; i++ {
			if a[from.a+i].id == b[from.b+i].id {
				all[from.a+i] = from.b + i
			}
		}
	})
	return all
}

// eachStretch calls f with what lies before each match, and after the last. That may be nothing.
func eachStretch(inB []int, lenB int, f func(from, to pair)) {
	var from pair
	for a, b := range inB {
		if b != unmatched {
			f(from, pair{a, b})
			from = pair{a + 1, b + 1}
		}
	}
	f(from, pair{len(inB), lenB})
}

// A pair is an index in each of two versions.
type pair struct{ a, b int }

// matchStretch fills in the matches from one pair up to another.
func matchStretch(inB []int, a, b []paragraph, from, to pair) {
	// Paragraphs that only one side has cannot match, and would use up the search for a shortest diff.
	idsA, indexA := shared(a[from.a:to.a], b[from.b:to.b])
	idsB, indexB := shared(b[from.b:to.b], a[from.a:to.a])
	if len(idsA) == 0 {
		return
	}
	for _, m := range align.All(idsA, idsB) {
		for i := range m.N {
			inB[from.a+indexA[m.A+i]] = from.b + indexB[m.B+i]
		}
	}
}

// shared returns the ids and indexes of the paragraphs of a that b has too.
func shared(a, b []paragraph) (ids []rune, indexes []int) {
	inB := make(map[rune]bool, len(b))
	for _, par := range b {
		inB[par.id] = true
	}
	for i, par := range a {
		if inB[par.id] {
			ids = append(ids, par.id)
			indexes = append(indexes, i)
		}
	}
	return ids, indexes
}

// uniquePairs returns the paragraphs that occur exactly once in a and in b, counting from a given pair, in a's order.
func uniquePairs(a, b []paragraph, from pair) (pairs []pair) {
	type tally struct{ inA, inB, indexB int }
	tallies := make(map[rune]tally, len(a)-from.a)
	for _, par := range a[from.a:] {
		t := tallies[par.id]
		t.inA++
		tallies[par.id] = t
	}
	for j := from.b; j < len(b); j++ {
		t := tallies[b[j].id]
		t.inB++
		t.indexB = j
		tallies[b[j].id] = t
	}
	for i := from.a; i < len(a); i++ {
		if t := tallies[a[i].id]; t.inA == 1 && t.inB == 1 {
			pairs = append(pairs, pair{i, t.indexB})
		}
	}
	return pairs
}

// longestChain takes pairs that are in order in a, and returns as many as possible that are in order in b too.
func longestChain(pairs []pair) []pair {
	return align.Chain(pairs, func(p pair) int { return p.b }, nil)
}
