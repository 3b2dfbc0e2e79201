package versions

import (
	"math"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// quickDiff is delta.Diff for two long texts that have much in common. It divides them into chunks and pairs the equal ones,
// so that only the rest is compared word by word. That is what lets a cut afford a version for each of many deletions.
// It adds the work of that comparison to spent.
func quickDiff(a, b delta.Delta, spent *work) delta.Delta {
	letters := map[string]rune{}
	var patch delta.Builder
	for len(a) > 0 && len(b) > 0 && sameInsert(a[0], b[0]) {
		patch.Retain(a[0].Len(), nil)
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && sameInsert(a[len(a)-1], b[len(b)-1]) {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	x, y := chunksOf(a), chunksOf(b)
	var removed, added delta.Delta // since the last chunk that is the same in both
	compare := func() {
		*spent += workToCompare(removed) + workToCompare(added)
		rest := removed.Len()
		for _, op := range delta.Diff(removed, added) {
			patch.Push(op)
			rest -= op.Retain + op.Delete
		}
		patch.Retain(rest, nil)
		removed, added = nil, nil
	}
	alignment := delta.DiffWords(spell(x, letters), spell(y, letters))
	for _, op := range append(alignment, delta.Op{Retain: math.MaxInt}) {
		if op.Insert != "" {
			added, y = append(added, slices.Concat(y[:op.Len()]...)...), y[op.Len():]
		}
		removed, x = append(removed, slices.Concat(x[:op.Delete]...)...), x[op.Delete:]
		for range min(op.Retain, len(x)) {
			if !slices.EqualFunc(x[0], y[0], sameInsert) { // in their formats
				removed, added = append(removed, x[0]...), append(added, y[0]...)
			} else {
				if removed != nil || added != nil {
					compare()
				}
				patch.Retain(x[0].Len(), nil)
			}
			x, y = x[1:], y[1:]
		}
	}
	compare()
	return patch.Delta()
}

func sameInsert(a, b delta.Op) bool { return a.Insert == b.Insert && a.Attributes.Equal(b.Attributes) }

// chunksOf cuts a text every few hundred characters. The places depend on the characters just before them, so after an
// edit they are soon the same again.
func chunksOf(d delta.Delta) (chunks []delta.Delta) {
	const shortest = 64
	chunk := make(delta.Delta, 0, len(d)+len(d)/8) // the next starts where this one ends
	var hash uint32                                // of the last 32 characters
	length := 0
	for _, op := range d {
		from := 0
		for i, r := range op.Insert {
			if length >= shortest && hash>>25 == 0 {
				if i > from {
					chunk = append(chunk, delta.Op{Insert: op.Insert[from:i], Attributes: op.Attributes})
				}
				chunks, chunk, from, length = append(chunks, chunk), chunk[len(chunk):], i, 0
			}
			hash = hash<<1 + uint32(r)*0x9e3779b1
			length++
		}
		chunk = append(chunk, delta.Op{Insert: op.Insert[from:], Attributes: op.Attributes})
	}
	return append(chunks, chunk)
}

// spell returns a text with one character for each chunk, which is the same for chunks with the same words.
func spell(chunks []delta.Delta, letters map[string]rune) delta.Delta {
	const unassigned = 0x40000 // each of these is a word by itself, and there are enough for maxCompared
	var spelled strings.Builder
	for _, chunk := range chunks {
		words := chunk.Text()
		if letters[words] == 0 {
			letters[words] = unassigned + rune(len(letters))
		}
		spelled.WriteRune(letters[words])
	}
	return delta.Delta{{Insert: spelled.String()}}
}
