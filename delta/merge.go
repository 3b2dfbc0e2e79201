package delta

import (
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Two texts that share this many characters in a row are taken not to do so by chance.
const beyondChance = 16

// Merge compares three documents, and returns a patch to theirs that remakes what turned base into mine: insertions,
// deletions and formatting. When in doubt it keeps text. It deletes only words of base that theirs still has unchanged,
// keeps both versions of a word that both changed, and leaves out an insertion only if theirs already has it there.
func Merge(base, mine, theirs Delta) Delta {
	b, m, t := flatten(base), flatten(mine), flatten(theirs)
	toMine, toTheirs := matchWords(b.text, m.text), matchWords(b.text, t.text)
	inMine := survivors(b.text, m.text, trusted(b.text, m.text, toMine))
	inTheirs := survivors(b.text, t.text, trusted(b.text, t.text, toTheirs))

	// A word of theirs that may be a stray is never deleted, but formatting it does little harm.
	var marks, out Builder
	maybeMine, maybeTheirs := survivors(b.text, m.text, toMine), survivors(b.text, t.text, toTheirs)
	for i, done := 0, 0; i < len(b.text); i++ {
		if mi, ti := maybeMine[i], maybeTheirs[i]; mi >= 0 && ti >= 0 && inTheirs[i] < 0 {
			marks.Retain(ti-done, nil).Retain(1, remake(b.format[i], m.format[mi], t.format[ti]))
			done = ti + 1
		}
	}

	b0, m0, t0 := 0, 0, 0
	for i := range len(b.text) + 1 {
		mi, ti := inMine[i], inTheirs[i]
		if mi < 0 || ti < 0 {
			continue
		}
		if mi > m0 || ti > t0 {
			mergeStretch(&out, b.slice(b0, i), version{m.slice(m0, mi), inMine[b0:i], m0}, version{t.slice(t0, ti), inTheirs[b0:i], t0})
		}
		if i < len(b.text) {
			out.Retain(1, remake(b.format[i], m.format[mi], t.format[ti]))
		}
		b0, m0, t0 = i+1, mi+1, ti+1
	}
	return Compose(marks.Delta(), out.Delta())
}

// remake returns the change to the format theirs that repeats the one from base to mine.
func remake(base, mine, theirs *Attributes) Attributes {
	return theirs.Diff(theirs.Apply(base.Diff(*mine)))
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
	times := map[string][2]int{}
	for side, s := range [2][]rune{a, b} {
		for _, w := range wordsOf(s) {
			if n := times[w]; utf8.RuneCountInString(w) > 4 {
				n[side]++
				times[w] = n
			}
		}
	}
	rare := map[string]bool{}
	for w, n := range times {
		rare[w] = n == [2]int{1, 1}
	}
	return rare
}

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

// A version is what a stretch of base became on one side.
type version struct {
	flat
	survivors []int // for each character of the stretch, its position in the whole version, or -1
	start     int   // the position of flat in the whole version
}

// split returns the text that is new in v, and the patch that leaves only that.
func (v version) split() (added flat, dropOld Delta) {
	var out Builder
	from := 0
	for _, at := range append(slices.Clip(v.survivors), v.start+len(v.text)) {
		if at -= v.start; at >= 0 {
			added.text = append(added.text, v.text[from:at]...)
			added.format = append(added.format, v.format[from:at]...)
			out.Retain(at-from, nil).Delete(min(1, len(v.text)-at))
			from = at + 1
		}
	}
	return added, out.Delta()
}

// mergeStretch merges a stretch in which no character of base is in both versions.
func mergeStretch(out *Builder, base flat, mine, theirs version) {
	if len(base.text) > 0 && slices.Equal(base.text, theirs.text) { // only I changed it, so keep the letters that I kept
		rewrite(out, base, mine.flat, theirs.flat, nil)
		return
	}
	if mergeInsertions(out, base, mine.flat, theirs.flat) {
		return
	}
	m, _ := mine.split()
	t, dropOld := theirs.split()
	var b Builder
	unite(&b, m, t, shared(m.text, t.text))
	left := len(theirs.text)
	for _, o := range Compose(dropOld, b.Delta()) {
		out.Push(o)
		left -= o.Retain + o.Delete
	}
	out.Retain(left, nil)
}

// shared returns what two insertions at one place owe to a common source. Two writers may well use the same phrase, so
// a short match counts only if one insertion is nearly all in the other, or begins with the other's end.
func shared(a, b []rune) []match {
	ms, total := trusted(a, b, matchWords(a, b)), 0
	for _, m := range ms {
		total += m.n
	}
	if n := min(len(a), len(b)); total == n || total >= 5*beyondChance && total*10 >= n*9 {
		return ms
	}
	return slices.DeleteFunc(ms, func(m match) bool {
		continues := m.a == 0 && m.b+m.n == len(b) || m.b == 0 && m.a+m.n == len(a)
		return m.n < beyondChance/2 || m.n < 5*beyondChance && !continues
	})
}

// mergeInsertions handles a word in or next to which each side only typed once, and reports whether that is so.
func mergeInsertions(out *Builder, base, mine, theirs flat) bool {
	n := len(base.text)
	// span returns the first and last places at which one insertion turns base into v.
	span := func(v flat) (first, last int) {
		last, _ = ends(base.text, v.text)
		for first = n; first > 0 && n-first < len(v.text) && base.text[first-1] == v.text[len(v.text)-n+first-1]; {
			first--
		}
		return first, last
	}
	m0, m1 := span(mine)
	t0, t1 := span(theirs)
	dm, dt := len(mine.text)-n, len(theirs.text)-n
	if n == 0 || dm < 0 || dt < 0 || m0 > m1 || t0 > t1 {
		return false
	}
	if at := max(m0, t0); at <= min(m1, t1) {
		m0, t0 = at, at
	}
	for i, mi, ti := 0, 0, 0; i <= n; i, mi, ti = i+1, mi+1, ti+1 {
		var m, t flat
		if i == m0 {
			m, mi = mine.slice(mi, mi+dm), mi+dm
		}
		if i == t0 {
			t, ti = theirs.slice(ti, ti+dt), ti+dt
		}
		unite(out, m, t, nil)
		if i < n {
			out.Retain(1, remake(base.format[i], mine.format[mi], theirs.format[ti]))
		}
	}
	return true
}

// unite writes a patch over all of theirs that adds what it lacks of mine, given some matches of the two.
func unite(out *Builder, mine, theirs flat, known []match) {
	all := gap{0, len(mine.text), 0, len(theirs.text)}
	around(all, withOverlaps(mine.text, theirs.text, known), func(g gap, m match) {
		out.Retain(g.b1-g.b0, nil)
		mine.slice(g.a0, g.a1).insert(out)
		for i := range m.n {
			out.Retain(1, mine.format[m.a+i].without(*theirs.format[m.b+i]))
		}
	})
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
