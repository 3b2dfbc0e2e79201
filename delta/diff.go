package delta

import (
	"slices"
	"unicode"
)

// Diff returns a patch that turns the document a into b, formatting included. It compares words and then the letters of
// those that differ. The patch is small rather than the smallest, and takes close to linear time to find.
func Diff(a, b Delta) Delta {
	x := flatten(a)
	y := flatten(b)
	return patchFor(x, y, refine(x.text, y.text, matchWords(x.text, y.text)))
}

// DiffWords is Diff that replaces words whole. Use it for a patch that will be merged with other people's edits:
// where Diff makes "Vote" of "Vase" by keeping the V, somebody who deletes "Vase" meanwhile leaves only "ot".
func DiffWords(a, b Delta) Delta {
	x := flatten(a)
	y := flatten(b)
	return patchFor(x, y, matchWords(x.text, y.text))
}

// patchFor returns the patch from x to y that keeps the matches.
func patchFor(x, y runeDoc, matches []match) Delta {
	var out Builder
	eachGapAndMatch(gap{0, len(x.text), 0, len(y.text)}, matches, func(g gap, m match) {
		y.slice(g.b0, g.b1).insert(&out)
		out.Delete(g.a1 - g.a0)
		for i := range m.n {
			out.Retain(1, x.format[m.a+i].Diff(*y.format[m.b+i]))
		}
	})
	return out.Delta()
}

// A runeDoc is a document as characters, with a format for each.
type runeDoc struct {
	text   []rune
	format []*Attributes
}

func flatten(d Delta) runeDoc {
	n := d.Len()
	f := runeDoc{make([]rune, 0, n), make([]*Attributes, 0, n)}
	for i := range d {
		for _, r := range d[i].Insert {
			f.text = append(f.text, r)
			f.format = append(f.format, &d[i].Attributes)
		}
	}
	return f
}

func (f runeDoc) slice(from, to int) runeDoc { return runeDoc{f.text[from:to], f.format[from:to]} }

func (f runeDoc) insert(out *Builder) {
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
				id = ids[w]
				if id == 0 {
					id = -1 - int32(len(ids))
					ids[w] = id
				}
			}
			words = append(words, id)
			starts = append(starts, i)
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
	eachGapAndMatch(gap{0, len(x), 0, len(y)}, pairs, func(g gap, m match) {
		head, tail := commonEnds(x[g.a0:g.a1], y[g.b0:g.b1])
		ms = addMatch(addMatch(ms, match{g.a0, g.b0, head}), match{m.a - tail, m.b - tail, tail + m.n})
	})
	ms = slideGaps(x, y, ms)
	for i, m := range ms {
		ms[i] = match{xs[m.a], ys[m.b], xs[m.a+m.n] - xs[m.a]}
	}
	return ms
}

// dropSpaces returns the words that are not spaces, and where each was.
func dropSpaces(words []int32) (solid []int32, at []int) {
	for i, w := range words {
		if w != ' ' {
			solid = append(solid, w)
			at = append(at, i)
		}
	}
	return solid, at
}

// slideGaps moves each pure insertion or deletion through the places where it reads the same. It joins it to a neighbour
// if it can, and otherwise leaves it at the most natural break, so that like changes are found in like places.
//
// From "The cat. The end." to "The cat. The dog. The end.", inserting "dog. The " is as short as inserting "The dog. ".
// The second starts a sentence, and is chosen.
func slideGaps(a, b []int32, ms []match) []match {
	s := slider{a, b}
	gaps := s.joinedGaps(ms)
	var out []match
	var previous gap
	for i, g := range gaps {
		nextStart := len(a)
		if i+1 < len(gaps) {
			nextStart = gaps[i+1].a0
		}
		g = s.atBestBreak(g, g.a0-previous.a1, nextStart-g.a1)
		out = addMatch(out, match{previous.a1, previous.b1, g.a0 - previous.a1})
		previous = g
	}
	return addMatch(out, match{previous.a1, previous.b1, len(a) - previous.a1})
}

// A slider moves gaps along two texts.
type slider struct{ a, b []int32 }

// side returns the text that a pure insertion or deletion is in, and its bounds there. For any other gap it returns nil.
func (s slider) side(g gap) (text []int32, from, to int) {
	switch {
	case g.a0 == g.a1:
		return s.b, g.b0, g.b1
	case g.b0 == g.b1:
		return s.a, g.a0, g.a1
	}
	return nil, 0, 0
}

// slackLeft returns how far a gap can move to the left and read the same, up to room.
func (s slider) slackLeft(g gap, room int) (n int) {
	text, from, to := s.side(g)
	for text != nil && n < room && text[from-n-1] == text[to-n-1] {
		n++
	}
	return n
}

// slackRight is slackLeft in the other direction.
func (s slider) slackRight(g gap, room int) (n int) {
	text, from, to := s.side(g)
	for text != nil && n < room && text[from+n] == text[to+n] {
		n++
	}
	return n
}

func (g gap) shifted(n int) gap { return gap{g.a0 + n, g.a1 + n, g.b0 + n, g.b1 + n} }

// joinedGaps returns the gaps between some matches, with each joined to the one before if they can slide together.
func (s slider) joinedGaps(ms []match) (gaps []gap) {
	eachGapAndMatch(gap{0, len(s.a), 0, len(s.b)}, ms, func(g gap, _ match) {
		if g.a0 == g.a1 && g.b0 == g.b1 {
			return
		}
		for len(gaps) > 0 {
			previous := gaps[len(gaps)-1]
			between := g.a0 - previous.a1
			left := s.slackLeft(g, between)
			right := between - left // how far the previous one would have to come
			if s.slackRight(previous, right) < right {
				break
			}
			previous = previous.shifted(right)
			g = g.shifted(-left)
			g = gap{previous.a0, g.a1, previous.b0, g.b1}
			gaps = gaps[:len(gaps)-1]
		}
		gaps = append(gaps, g)
	})
	return gaps
}

// atBestBreak moves a gap to the last of the places with the highest breakScore, within the room on each side.
func (s slider) atBestBreak(g gap, roomLeft, roomRight int) gap {
	text, from, to := s.side(g)
	if text == nil {
		return g
	}
	first := -s.slackLeft(g, roomLeft)
	last := s.slackRight(g, roomRight)
	best := first
	for n := first; n <= last; n++ {
		if breakScore(text, from+n, to+n) >= breakScore(text, from+best, to+best) {
			best = n
		}
	}
	return g.shifted(best)
}

// breakScore rates a change from i to end: whole blocks are best, then a line's start, then a sentence's, then a word's.
func breakScore(s []int32, i, end int) int {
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
	eachGapAndMatch(gap{0, len(a), 0, len(b)}, words, func(g gap, word match) {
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
