package delta

import (
	"slices"

	"github.com/stetsync/stet/internal/align"
	"github.com/stetsync/stet/internal/wordbreak"
)

type (
	match = align.Match
	gap   = align.Gap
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
	align.Each(align.Whole(x.text, y.text), matches, func(g gap, m match) {
		y.slice(g.B0, g.B1).insert(&out)
		out.Delete(g.A1 - g.A0)
		for i := range m.N {
			out.Retain(1, x.format[m.A+i].Diff(*y.format[m.B+i]))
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

// splitsWord reports whether position i is inside a word.
func splitsWord(s []rune, i int) bool {
	return i > 0 && i < len(s) && wordbreak.Joins(s[i-1]) && wordbreak.Joins(s[i])
}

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
	for _, m := range align.All(solidX, solidY) {
		for i := range m.N {
			pairs = append(pairs, match{A: atX[m.A+i], B: atY[m.B+i], N: 1})
		}
	}
	align.Each(align.Whole(x, y), pairs, func(g gap, m match) {
		head, tail := align.CommonEnds(x[g.A0:g.A1], y[g.B0:g.B1])
		ms = align.Append(align.Append(ms, match{A: g.A0, B: g.B0, N: head}), match{A: m.A - tail, B: m.B - tail, N: tail + m.N})
	})
	ms = slideGaps(x, y, ms)
	for i, m := range ms {
		ms[i] = match{A: xs[m.A], B: ys[m.B], N: xs[m.A+m.N] - xs[m.A]}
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
			nextStart = gaps[i+1].A0
		}
		g = s.atBestBreak(g, g.A0-previous.A1, nextStart-g.A1)
		out = align.Append(out, match{A: previous.A1, B: previous.B1, N: g.A0 - previous.A1})
		previous = g
	}
	return align.Append(out, match{A: previous.A1, B: previous.B1, N: len(a) - previous.A1})
}

// A slider moves gaps along two texts.
type slider struct{ a, b []int32 }

// side returns the text that a pure insertion or deletion is in, and its bounds there. For any other gap it returns nil.
func (s slider) side(g gap) (text []int32, from, to int) {
	switch {
	case g.A0 == g.A1:
		return s.b, g.B0, g.B1
	case g.B0 == g.B1:
		return s.a, g.A0, g.A1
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

func shifted(g gap, n int) gap { return gap{A0: g.A0 + n, A1: g.A1 + n, B0: g.B0 + n, B1: g.B1 + n} }

// joinedGaps returns the gaps between some matches, with each joined to the one before if they can slide together.
func (s slider) joinedGaps(ms []match) (gaps []gap) {
	align.Each(align.Whole(s.a, s.b), ms, func(g gap, _ match) {
		if g.A0 == g.A1 && g.B0 == g.B1 {
			return
		}
		for len(gaps) > 0 {
			previous := gaps[len(gaps)-1]
			between := g.A0 - previous.A1
			left := s.slackLeft(g, between)
			right := between - left // how far the previous one would have to come
			if s.slackRight(previous, right) < right {
				break
			}
			previous = shifted(previous, right)
			g = shifted(g, -left)
			g = gap{A0: previous.A0, A1: g.A1, B0: previous.B0, B1: g.B1}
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
	return shifted(g, best)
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
	align.Each(align.Whole(a, b), words, func(g gap, word match) {
		if min(g.A1-g.A0, g.B1-g.B0) > 0 {
			for _, m := range align.Within(a, b, g) {
				// A letter or two in the middle of new words is chance, and would only shred the patch.
				atEdge := m.A == g.A0 && m.B == g.B0 || m.A+m.N == g.A1 && m.B+m.N == g.B1
				if atEdge || m.N > 3 {
					ms = align.Append(ms, m)
				}
			}
		}
		ms = align.Append(ms, word)
	})
	return ms
}
