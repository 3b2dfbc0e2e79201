package versions

import (
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// quickDiff is delta.Diff for two long texts that have much in common. It divides them into chunks and pairs the equal ones,
// so that only the rest is compared word by word. That is what lets a cut afford a version for each of many deletions.
// It adds the work of that comparison to spent.
func quickDiff(a, b delta.Delta, spent *work) delta.Delta {
	letters := map[uint64]rune{}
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
		diffPassage(&patch, removed, added)
		removed, added = removed[:0], added[:0]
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
				if len(removed)+len(added) > 0 {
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

// diffPassage adds to a patch what turns all of a into b. It changes both.
//
// Most passages differ in one word, as after a find-and-replace. That is found from the ends, and stored whole.
func diffPassage(patch *delta.Builder, a, b delta.Delta) {
	const word = 16 // characters
	rest := a.Len()
	a, b = withoutCommonStart(a, b)
	patch.Retain(rest-a.Len(), nil)
	rest = a.Len()
	a, b = withoutCommonEnd(a, b)
	change := append(b, delta.Op{Delete: a.Len()})
	if min(a.Len(), b.Len()) > word {
		change = delta.Diff(a, b)
	}
	for _, op := range change {
		patch.Push(op)
		rest -= op.Retain + op.Delete
	}
	patch.Retain(rest, nil)
}

func withoutCommonStart(a, b delta.Delta) (delta.Delta, delta.Delta) {
	for len(a) > 0 && len(b) > 0 && a[0].Attributes.Equal(b[0].Attributes) {
		x, y, n := a[0].Insert, b[0].Insert, 0
		for n < min(len(x), len(y)) && x[n] == y[n] {
			n++
		}
		for n > 0 && n < len(x) && !utf8.RuneStart(x[n]) {
			n--
		}
		if n == 0 {
			break
		}
		if a[0].Insert = x[n:]; n == len(x) {
			a = a[1:]
		}
		if b[0].Insert = y[n:]; n == len(y) {
			b = b[1:]
		}
	}
	return a, b
}

func withoutCommonEnd(a, b delta.Delta) (delta.Delta, delta.Delta) {
	for len(a) > 0 && len(b) > 0 && a[len(a)-1].Attributes.Equal(b[len(b)-1].Attributes) {
		x, y, n := a[len(a)-1].Insert, b[len(b)-1].Insert, 0
		for n < min(len(x), len(y)) && x[len(x)-n-1] == y[len(y)-n-1] {
			n++
		}
		for n > 0 && !utf8.RuneStart(x[len(x)-n]) {
			n--
		}
		if n == 0 {
			break
		}
		if a[len(a)-1].Insert = x[:len(x)-n]; n == len(x) {
			a = a[:len(a)-1]
		}
		if b[len(b)-1].Insert = y[:len(y)-n]; n == len(y) {
			b = b[:len(b)-1]
		}
	}
	return a, b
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
func spell(chunks []delta.Delta, letters map[uint64]rune) delta.Delta {
	const unassigned = 0x40000 // each of these is a word by itself, and there are enough for maxCompared
	var spelled strings.Builder
	var spelling []byte
	for _, chunk := range chunks {
		spelling = spelling[:0]
		for _, op := range chunk {
			spelling = append(spelling, op.Insert...)
		}
		words := uint64(len(spelling))<<32 | uint64(crc32.ChecksumIEEE(spelling)) // a clash is caught when the chunks are compared
		if letters[words] == 0 {
			letters[words] = unassigned + rune(len(letters))
		}
		spelled.WriteRune(letters[words])
	}
	return delta.Delta{{Insert: spelled.String()}}
}
