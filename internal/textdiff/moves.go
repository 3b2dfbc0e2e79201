package textdiff

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A Block is a marker and the text up to the next. A text's first may have no marker.
type Block struct {
	Start, End int
	Text       delta.Delta
}

func (b Block) words() string { return strings.TrimPrefix(b.Text.Text(), marker) }

// inTable reports whether a block is in a cell. Those never count as moved, since their text does not say which they are.
func (b Block) inTable() bool {
	return strings.Contains(b.Text[0].Attributes.Get("in", ""), "tableRow:")
}

// row returns the path of the outermost table's row that a block is in, or "".
func (b Block) row() string {
	table, rest, found := strings.Cut(b.Text[0].Attributes.Get("in", ""), "tableRow:")
	if !found {
		return ""
	}
	id, _, _ := strings.Cut(rest, "/")
	return table + id
}

func splitBlocks(text delta.Delta) (all []Block) {
	at := 0
	add := func(s string, marks delta.Attributes) {
		if s == marker || len(all) == 0 {
			all = append(all, Block{Start: at})
		}
		at += utf8.RuneCountInString(s)
		last := &all[len(all)-1]
		last.Text = append(last.Text, delta.Op{Insert: s, Attributes: marks})
		last.End = at
	}
	for _, op := range text {
		for i, words := range strings.Split(op.Insert, marker) {
			if i > 0 {
				add(marker, op.Attributes)
			}
			if words != "" {
				add(words, op.Attributes)
			}
		}
	}
	return all
}

// A pair is the indexes of one block in two texts.
type pair struct{ a, b int }

// findMoves pairs the blocks of two texts, and returns as little as must move for the rest to be in order.
func findMoves(a, b []Block) (moves []Move) {
	pairs := pairBlocks(a, b)
	if slices.IsSortedFunc(pairs, func(x, y pair) int { return x.b - y.b }) {
		return nil
	}
	fixed := func(p pair) bool { return a[p.a].inTable() || b[p.b].inTable() }
	whole := int64(a[len(a)-1].End)
	stays := heaviestChain(pairs, len(b), func(p pair) int64 {
		if fixed(p) {
			return whole
		}
		return int64(a[p.a].End - a[p.a].Start)
	})
	for i, p := range pairs {
		if !stays[i] && !fixed(p) {
			moves = append(moves, Move{a[p.a], b[p.b]})
		}
	}
	return moves
}

// pairBlocks pairs, in the order of a, the blocks whose text occurs once on each side. Of the others it pairs those that
// share most of their words, unless some of the rest have gone to another block: that is a move of words.
func pairBlocks(a, b []Block) (pairs []pair) {
	textsA, textsB := textsOf(a), textsOf(b)
	whole := func(text string) []string { return []string{text} }
	inA, inB := soleHolders(textsA, whole), soleHolders(textsB, whole)
	for text, i := range inA {
		if j, ok := inB[text]; ok && i != several && j != several {
			pairs = append(pairs, pair{i, j})
			textsA[i], textsB[j] = "", ""
		}
	}

	inA, inB = soleHolders(textsA, strings.Fields), soleHolders(textsB, strings.Fields)
	for i, text := range textsA {
		votes, best := map[int]int{}, several
		for word := range strings.FieldsSeq(text) {
			if j, ok := inB[word]; ok && j != several && inA[word] == i {
				if votes[j]++; votes[j] > votes[best] {
					best = j
				}
			}
		}
		if len(votes) == 1 && alike(text, textsB[best]) {
			pairs = append(pairs, pair{i, best})
			textsB[best] = ""
		}
	}
	slices.SortFunc(pairs, func(x, y pair) int { return x.a - y.a })
	return pairs
}

func textsOf(all []Block) []string {
	texts := make([]string, len(all))
	for i, b := range all {
		texts[i] = b.words()
	}
	return texts
}

const several = -1

// soleHolders maps each part of some texts to the index of the one that has it, or to several. It skips empty texts.
func soleHolders(texts []string, parts func(string) []string) map[string]int {
	holders := map[string]int{}
	for i, text := range texts {
		if text == "" {
			continue
		}
		for _, part := range parts(text) {
			if holder, seen := holders[part]; !seen {
				holders[part] = i
			} else if holder != i {
				holders[part] = several
			}
		}
	}
	return holders
}

// alike reports whether over half of the words of each text are in the other.
func alike(a, b string) bool {
	if len(a) > 4*len(b) || len(b) > 4*len(a) { // so that a long text is not read once for each short one
		return false
	}
	x, y := strings.Fields(a), strings.Fields(b)
	unmatched := map[string]int{}
	for _, word := range x {
		unmatched[word]++
	}
	shared := 0
	for _, word := range y {
		if unmatched[word] > 0 {
			unmatched[word]--
			shared++
		}
	}
	return 2*shared > max(len(x), len(y))
}

// heaviestChain takes pairs that are in order in a, and chooses the heaviest set of them that is in order in b too.
func heaviestChain(pairs []pair, blocksInB int, weight func(pair) int64) (chosen []bool) {
	type chain struct {
		weight int64
		length int // of pairs, up to and with the chain's last
	}
	best := make([]chain, blocksInB+1) // a Fenwick tree, by where in b a chain ends
	heaviestBefore := func(b int) (c chain) {
		for ; b > 0; b -= b & -b {
			if best[b].weight > c.weight {
				c = best[b]
			}
		}
		return c
	}
	previous := make([]int, len(pairs))
	for i, p := range pairs {
		before := heaviestBefore(p.b)
		previous[i] = before.length
		longer := chain{before.weight + weight(p), i + 1}
		for b := p.b + 1; b <= blocksInB; b += b & -b {
			if longer.weight > best[b].weight {
				best[b] = longer
			}
		}
	}
	chosen = make([]bool, len(pairs))
	for n := heaviestBefore(blocksInB).length; n > 0; n = previous[n-1] {
		chosen[n-1] = true
	}
	return chosen
}
