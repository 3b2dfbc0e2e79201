package player

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/text"
)

// Ben keeps a word offline, while Ann drops it and moves others. A plain list says where it would be had it stayed in her text: it is in
// each passage that has both of its neighbours, and in none that only begins or ends beside it. Words that are put at its place may go on either side.
// But it may lose both neighbours only if it does so when they all go after it.
func TestARevivedWordIsWhereItWouldHaveBeen(t *testing.T) {
	t.Parallel()
	inParallel(t, cmp.Or(*histories, 300), func(seed int) {
		const length = 40
		r, w := rand.New(rand.NewPCG(uint64(seed), 9)), newWorld(text.Pinned)
		for i := range rune(length) {
			_ = w.take(do("ann", "insert", i, string('Ā'+i)))
		}
		for range r.IntN(4) {
			_ = w.take(do("ann", "move", r.IntN(length), 1+r.IntN(10), r.IntN(length+1)))
		}
		_ = w.take(syncsAndCuts(1, []string{"ann", "ben"})...)
		at, possible := 1+r.IntN(length-2), [][]rune{[]rune(w.devices["ben"].Doc().Text())}
		was, word := possible[0], possible[0][at]
		_ = w.take(do("ben", "keep", at, 1), do("ann", "drop", at, 1))
		_ = w.take(syncsAndCuts(text.Grace, []string{"ann"})...)
		for range 1 + r.IntN(4) {
			from, n, to := r.IntN(length), 1+r.IntN(10), min(r.IntN(length+1), length-1)
			if n = min(n, length-1-from); n == 0 || from <= to && to <= from+n {
				continue
			}
			_ = w.take(do("ann", "move", from, n, to))
			var next [][]rune
			for _, all := range possible {
				next = append(next, movedAround(all, word, from, n, to)...)
			}
			possible = next
		}
		err := w.take(do("", "settle"))
		now := w.devices["ben"].Doc().Text()
		if err != nil || !slices.ContainsFunc(possible, func(all []rune) bool { return string(all) == now }) {
			t.Errorf("seed %d: %c is in %s, and not as in %s (%v)", seed, word, now, string(possible[0]), err)
		} else if plain := string(possible[len(possible)-1]); hasStrayed(was, at, now) && !hasStrayed(was, at, plain) {
			t.Errorf("seed %d: %c has strayed in %s, and not in %s", seed, word, now, plain)
		}
	})
}

// movedAround returns what a move may make of a text, given positions that do not count one word of it.
func movedAround(all []rune, word rune, from, n, to int) (possible [][]rune) {
	hidden := slices.Index(all, word)
	past := func(pos int) int {
		if pos >= hidden {
			pos++
		}
		return pos
	}
	start, end := past(from), past(from+n-1)+1
	for _, to := range slices.Compact([]int{past(to-1) + 1, past(to)}) {
		if to <= start {
			possible = append(possible, slices.Concat(all[:to], all[start:end], all[to:start], all[end:]))
		} else {
			possible = append(possible, slices.Concat(all[:start], all[end:to], all[start:end], all[to:]))
		}
	}
	return possible
}
