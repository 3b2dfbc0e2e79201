package delta

import (
	"slices"
	"strconv"
	"sync"
)

// Two versions of a text have what they share in the same order, unless a salvage has put some of it there. For a
// salvage has to choose an order between its copy and whatever else is, or later arrives, in the same gap. If that is
// recorded, texts need only ever be compared in an order that both really had.

// A Seam says what salvages have recorded about one character.
type Seam struct {
	Loose bool   // it is in a gap that a salvage has filled, so the other text may have it elsewhere in that gap
	Layer uint64 // 0 if it was typed; the copies of one layer are in the order of their originals
	Alone bool   // the other text is known never to have had it, or else to have it in the same order
}

// Seams go by position. They may end early, and then the rest have nothing recorded.
type Seams []Seam

func (s Seams) at(i int) Seam {
	if i < 0 || i >= len(s) {
		return Seam{}
	}
	return s[i]
}

// loose reports whether all of the n characters from a position are.
func (s Seams) loose(at, n int) bool {
	return at+n <= len(s) && !slices.ContainsFunc(s[at:at+n], func(s Seam) bool { return !s.Loose })
}

// After returns the seams of the text that a patch makes. Each insertion is a layer, and loose if a neighbour is.
func (s Seams) After(patch Delta) (out Seams) {
	if len(s) == 0 {
		return nil
	}
	at := 0
	for _, o := range patch {
		if o.Insert != "" {
			added := Seam{Loose: s.at(at-1).Loose || s.at(at).Loose, Layer: uint64(len(out)) + 1}
			out = append(out, slices.Repeat([]Seam{added}, o.Len())...)
		}
		for i := range o.Retain {
			out = append(out, s.at(at+i))
		}
		at += o.Retain + o.Delete
	}
	return append(out, s[min(at, len(s)):]...)
}

// LayerType is the attribute in which text that is being copied carries its layer.
const LayerType = "stet:layer"

func layerAttribute(layer uint64) Attributes {
	return Attributes{{Type: LayerType, Value: strconv.FormatUint(layer, 10)}}
}

// Layered returns a document in which each copy carries its layer.
func (s Seams) Layered(doc Delta) Delta {
	var b Builder
	for i, j := 0, 0; i < len(s); i = j {
		for j < len(s) && s[j].Layer == s[i].Layer {
			j++
		}
		if s[i].Layer == 0 {
			b.Retain(j-i, nil)
		} else {
			b.Retain(j-i, layerAttribute(s[i].Layer))
		}
	}
	return Compose(doc, b.Delta())
}

// looseGaps returns the stretches of two texts that have something loose in them. Each reaches to the nearest matches
// that are not loose on either side.
func looseGaps(a, b []rune, ms []match, inA, inB Seams) (gaps []gap) {
	loose := func(s Seams, from, to int) bool {
		return slices.ContainsFunc(s[min(from, len(s)):min(to, len(s))], func(s Seam) bool { return s.Loose })
	}
	var g gap
	end := func(a1, b1, n int) {
		if g.a1, g.b1 = a1, b1; loose(inA, g.a0, a1) || loose(inB, g.b0, b1) {
			gaps = append(gaps, g)
		}
		g.a0, g.b0 = a1+n, b1+n
	}
	for _, m := range ms {
		for i, n := 0, 0; i < m.n; i += n {
			for n = 1; i+n < m.n && splitsWord(a, m.a+i+n); {
				n++
			}
			// Spaces and punctuation match anywhere, so only a word can end a gap.
			if x, y := m.a+i, m.b+i; isLetter(a[x]) && !loose(inA, x, x+n) && !loose(inB, y, y+n) {
				end(x, y, n)
			}
		}
	}
	end(len(a), len(b), 0)
	return gaps
}

// Filled returns the ranges of the gaps in theirs that a patch from mine fills, as they are after it. Each starts with
// the last character before the gap, if there is one.
func Filled(mine, theirs, patch Delta, inMine, inTheirs Seams) (ranges [][2]int) {
	m, t := flatten(mine).text, flatten(Compose(theirs, patch)).text
	seams, added := slices.Concat(inTheirs, make(Seams, max(0, theirs.Len()-len(inTheirs))+1)).After(patch), make([]bool, len(t))
	at := 0
	for _, o := range patch {
		for range o.Len() - o.Retain - o.Delete {
			seams[at].Loose, added[at] = true, true
			at++
		}
		at += o.Retain
	}
	for _, g := range looseGaps(m, t, trusted(m, t, matchWords(m, t)), inMine, seams) {
		if slices.Contains(added[g.b0:g.b1], true) {
			ranges = append(ranges, [2]int{max(0, g.b0-1), g.b1})
		}
	}
	return ranges
}

// A layer is some of a text's words, with what follows each.
type layer struct {
	text []rune
	from []int           // where each character is in the whole, or -1
	free map[string]bool // its words that had no match
}

// maxLayers bounds those of one gap, since each is compared with all of the other text's. Any more are joined.
const maxLayers = 256

func layers(text []rune, free []bool, seams Seams, from, to int) (all []*layer) {
	index := map[uint64]*layer{}
	var l *layer
	eachWord(text[from:to], func(i, j int) {
		i, j = from+i, from+j
		if s := seams.at(i); l == nil || text[i] != ' ' {
			if index[s.Layer] == nil {
				if len(all) < maxLayers {
					all = append(all, &layer{free: map[string]bool{}})
				}
				index[s.Layer] = all[len(all)-1]
			}
			l = index[s.Layer]
		}
		if last := len(l.text) - 1; last >= 0 && inWord(l.text[last]) && inWord(text[i]) {
			l.text, l.from = append(l.text, ' '), append(l.from, -1)
		}
		if free[i] && isLetter(text[i]) {
			l.free[string(text[i:j])] = true
		}
		for ; i < j; i++ {
			l.text, l.from = append(l.text, text[i]), append(l.from, i)
		}
	})
	return all
}

func (l *layer) meets(other *layer) bool {
	if len(l.free) > len(other.free) {
		return other.meets(l)
	}
	for w := range l.free {
		if other.free[w] {
			return true
		}
	}
	return false
}

// crossed returns where in b the words of a are that the matches miss because a salvage has changed their order, and -1
// for all other characters. Within each loose gap it compares every layer of one text with every layer of the other.
func crossed(a, b []rune, ms []match, o Origins) []int {
	inA, inB := o.Mine, o.Theirs
	found := slices.Repeat([]int{-1}, len(a))
	freeA, freeB := make([]bool, len(a)), make([]bool, len(b))
	markGaps(freeA, freeB, ms)
	rare := sync.OnceValue(func() map[string]bool { return rareWords(a, b) })
	eachRare := rareRuns(a, b)
	// pair takes the whole words that two layers share and that are not paired yet, and the signs and spaces after them.
	pair := func(x, y *layer) {
		words := false
		for _, m := range refine(x.text, y.text, matchWords(x.text, y.text), beyondChance) {
			// With most of their surroundings in other layers, short matches of common words could be anything.
			sure := m.n >= beyondChance || slices.ContainsFunc(wordsOf(x.text[m.a:m.a+m.n]), func(w string) bool { return rare()[w] })
			eachRare(x.text[m.a:m.a+m.n], func(int, int) { sure = true })
			eachWord(x.text[m.a:m.a+m.n], func(i, j int) {
				from, to, n := x.from[m.a+i], y.from[m.b+i], j-i
				if min(from, to) < 0 {
					return
				}
				takes := !slices.Contains(freeA[from:from+n], false) && !slices.Contains(freeB[to:to+n], false)
				switch {
				case a[from] == ' ':
					takes = from > 0 && to > 0 && found[from-1] == to-1
				case isLetter(a[from]):
					takes = takes && (!inA.at(from).Alone && !inB.at(to).Alone || from < len(o.Delivered) && o.Delivered[from])
					takes = takes && sure && !splitsWord(a, from) && !splitsWord(b, to) && !splitsWord(a, from+n) && !splitsWord(b, to+n)
					words = words || takes
				default:
					takes = takes && words
				}
				for k := 0; takes && k < n; k++ {
					found[from+k], freeA[from+k], freeB[to+k] = to+k, false, false
				}
			})
		}
	}
	for _, g := range looseGaps(a, b, ms, inA, inB) {
		xs, ys := layers(a, freeA, inA, g.a0, g.a1), layers(b, freeB, inB, g.b0, g.b1)
		for _, x := range xs {
			for _, y := range ys {
				if x.meets(y) {
					pair(x, y)
				}
			}
		}
	}
	return found
}
