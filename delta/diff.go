package delta

import (
	"slices"
	"unicode"
)

// Diff returns a patch that turns the document a into b, formatting included. It compares words and then the letters of
// those that differ. The patch is small rather than the smallest, and takes close to linear time to find.
func Diff(a, b Delta) Delta {
	x, y := flatten(a), flatten(b)
	return patchFor(x, y, refine(x.text, y.text, matchWords(x.text, y.text)))
}

// DiffWords is Diff that replaces words whole. Use it for a patch that will be merged with other people's edits:
// where Diff makes "Vote" of "Vase" by keeping the V, somebody who deletes "Vase" meanwhile leaves only "ot".
func DiffWords(a, b Delta) Delta {
	x, y := flatten(a), flatten(b)
	return patchFor(x, y, matchWords(x.text, y.text))
}

// patchFor returns the patch from x to y that keeps the matches.
func patchFor(x, y flat, matches []match) Delta {
	var out Builder
	around(gap{0, len(x.text), 0, len(y.text)}, matches, func(g gap, m match) {
		y.slice(g.b0, g.b1).insert(&out)
		out.Delete(g.a1 - g.a0)
		for i := range m.n {
			out.Retain(1, x.format[m.a+i].Diff(*y.format[m.b+i]))
		}
	})
	return out.Delta()
}

// A flat is a document with a format for each character.
type flat struct {
	text   []rune
	format []*Attributes
}

func flatten(d Delta) flat {
	n := d.Len()
	f := flat{make([]rune, 0, n), make([]*Attributes, 0, n)}
	for i := range d {
		for _, r := range d[i].Insert {
			f.text, f.format = append(f.text, r), append(f.format, &d[i].Attributes)
		}
	}
	return f
}

func (f flat) slice(from, to int) flat { return flat{f.text[from:to], f.format[from:to]} }

func (f flat) insert(out *Builder) {
	for i, j := 0, 0; i < len(f.text); i = j {
		for j < len(f.text) && f.format[j] == f.format[i] {
			j++
		}
		out.Insert(string(f.text[i:j]), *f.format[i])
	}
}

// inWord reports whether r joins its neighbours into a word. In scripts without spaces each character stands alone.
func inWord(r rune) bool {
	return isLetter(r) && (r < 0x2e80 || !unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana))
}

func isLetter(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) }

// splitsWord reports whether position i is inside a word.
func splitsWord(s []rune, i int) bool { return i > 0 && i < len(s) && inWord(s[i-1]) && inWord(s[i]) }

// matchWords returns the matches of a and b that are made of whole words and the characters between them.
func matchWords(a, b []rune) []match {
	ids := map[string]int32{}
	split := func(s []rune) (words []int32, starts []int) {
		for i, j := 0, 0; i < len(s); i = j {
			for j++; splitsWord(s, j); {
				j++
			}
			id := s[i]
			if j > i+1 {
				w := string(s[i:j])
				if id = ids[w]; id == 0 {
					id = -1 - int32(len(ids))
					ids[w] = id
				}
			}
			words, starts = append(words, id), append(starts, i)
		}
		return words, append(starts, len(s))
	}
	x, xs := split(a)
	y, ys := split(b)
	// Spaces match anywhere, so they have no say in which words are paired; they are matched afterwards.
	solidX, atX := dropSpaces(x)
	solidY, atY := dropSpaces(y)
	var pairs, ms []match
	for _, m := range align(nil, solidX, solidY, gap{0, len(solidX), 0, len(solidY)}, 0) {
		for i := range m.n {
			pairs = append(pairs, match{atX[m.a+i], atY[m.b+i], 1})
		}
	}
	around(gap{0, len(x), 0, len(y)}, pairs, func(g gap, m match) {
		head, tail := ends(x[g.a0:g.a1], y[g.b0:g.b1])
		ms = addMatch(addMatch(ms, match{g.a0, g.b0, head}), match{m.a - tail, m.b - tail, tail + m.n})
	})
	ms = tidy(x, y, ms)
	for i, m := range ms {
		ms[i] = match{xs[m.a], ys[m.b], xs[m.a+m.n] - xs[m.a]}
	}
	return ms
}

// dropSpaces returns the words that are not spaces, and where each was.
func dropSpaces(words []int32) (solid []int32, at []int) {
	for i, w := range words {
		if w != ' ' {
			solid, at = append(solid, w), append(at, i)
		}
	}
	return solid, at
}

// tidy slides each pure insertion or deletion through the places where it reads the same. It joins it to a neighbour if
// it can, and else leaves it at the most natural break, so that like changes are found in like places.
func tidy(a, b []int32, ms []match) []match {
	var gaps []gap
	// side returns the part of a or b that a pure gap covers; for any other gap, nothing.
	side := func(g gap) (s []int32, from, to int) {
		switch {
		case g.a0 == g.a1:
			return b, g.b0, g.b1
		case g.b0 == g.b1:
			return a, g.a0, g.a1
		}
		return nil, 0, 0
	}
	left := func(g gap, room int) (n int) {
		for s, i, j := side(g); s != nil && n < room && s[i-n-1] == s[j-n-1]; {
			n++
		}
		return n
	}
	right := func(g gap, room int) (n int) {
		for s, i, j := side(g); s != nil && n < room && s[i+n] == s[j+n]; {
			n++
		}
		return n
	}
	shift := func(g gap, n int) gap { return gap{g.a0 + n, g.a1 + n, g.b0 + n, g.b1 + n} }
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, _ match) {
		if g.a0 == g.a1 && g.b0 == g.b1 {
			return
		}
		for len(gaps) > 0 {
			p := gaps[len(gaps)-1]
			room := g.a0 - p.a1
			l := left(g, room)
			if right(p, room-l) < room-l {
				break
			}
			p, g = shift(p, room-l), shift(g, -l)
			g, gaps = gap{p.a0, g.a1, p.b0, g.b1}, gaps[:len(gaps)-1]
		}
		gaps = append(gaps, g)
	})
	var out []match
	var done gap
	for i, g := range gaps {
		limit := len(a)
		if i+1 < len(gaps) {
			limit = gaps[i+1].a0
		}
		if s, from, to := side(g); s != nil {
			best := -left(g, g.a0-done.a1)
			for n, last := best, right(g, limit-g.a1); n <= last; n++ {
				if breakAt(s, from+n, to+n) >= breakAt(s, from+best, to+best) {
					best = n
				}
			}
			g = shift(g, best)
		}
		out, done = addMatch(out, match{done.a1, done.b1, g.a0 - done.a1}), g
	}
	return addMatch(out, match{done.a1, done.b1, len(a) - done.a1})
}

// breakAt rates a change from i to end: whole blocks are best, then a line's start, then a sentence's, then a word's.
func breakAt(s []int32, i, end int) int {
	switch {
	case i < end && s[i] == '\n' && (end == len(s) || s[end] == '\n'): // a block opens with its marker, and should move with it
		return 4
	case i == 0 || s[i-1] == '\n':
		return 3
	case s[i-1] != ' ':
		return 0
	case i > 1 && slices.Contains([]rune(".!?"), s[i-2]):
		return 2
	}
	return 1
}

// refine adds, to matches by word, the matches of letters within the gaps.
func refine(a, b []rune, words []match) (ms []match) {
	around(gap{0, len(a), 0, len(b)}, words, func(g gap, word match) {
		if min(g.a1-g.a0, g.b1-g.b0) > 0 {
			for _, m := range align(nil, a, b, g, 0) {
				// A letter or two in the middle of new words is chance, and would only shred the patch.
				atEdge := m.a == g.a0 && m.b == g.b0 || m.a+m.n == g.a1 && m.b+m.n == g.b1
				if atEdge || m.n > 3 {
					ms = addMatch(ms, m)
				}
			}
		}
		ms = addMatch(ms, word)
	})
	return ms
}
