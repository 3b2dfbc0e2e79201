package blocks

// A program writes an inline node's content without ids, or with those of an earlier value. What it has changed is then found by
// comparing that with the value that it has replaced.

import (
	"reflect"
	"regexp"
	"slices"

	"github.com/stetsync/stet/internal/align"
)

// MergeInlineEdits merges two values of an inline node's content: by their ids if those allow, and otherwise as two edits of base.
func MergeInlineEdits(base, ours, theirs string) string {
	if merged, ok := MergeInline(base, ours, theirs); ok {
		return merged
	}
	return mergeInlineWords(base, ours, theirs)
}

// RebaseInline returns what an edit from one value to another makes of the present one.
func RebaseInline(was, now, present string) string {
	if reflect.DeepEqual(decodeValue(was), decodeValue(present)) { // a page may spell the same JSON otherwise
		return now
	} else if readInline(now).accountsFor(readInline(was)) {
		return MergeInlineEdits(was, now, present)
	}
	return mergeInlineWords(was, now, present)
}

// mergeInlineWords returns the letters of base, less those that either side has deleted, with those that either has added.
func mergeInlineWords(base, ours, theirs string) string {
	switch {
	case theirs == base || theirs == ours:
		return ours
	case ours == base:
		return theirs
	}
	old, a, b := readInline(base), readInline(ours), readInline(theirs)
	letters := withoutIDs(old.letters)
	deleted, added := make([]bool, len(letters)), make([][]inlineLetter, len(letters)+1)
	for _, side := range [][]inlineLetter{withoutIDs(b.letters), withoutIDs(a.letters)} {
		for _, g := range changedLetters(letters, side) {
			for i := g.A0; i < g.A1; i++ {
				deleted[i] = true
			}
			if fresh := side[g.B0:g.B1]; !slices.Equal(added[g.A0], fresh) {
				added[g.A0] = append(added[g.A0], fresh...)
			}
		}
	}
	var merged []inlineLetter
	for i := range added {
		if merged = append(merged, added[i]...); i < len(letters) && !deleted[i] {
			merged = append(merged, letters[i])
		}
	}
	return spellInline(merged, nil)
}

// accountsFor reports whether a value's ids say what has become of each letter of the one that it has replaced.
func (c inlineContent) accountsFor(earlier inlineContent) bool {
	if c.ids == nil || earlier.ids == nil || c.ids.Root != earlier.ids.Root {
		return c.ids != nil
	}
	for author, serial := range earlier.ids.Seen {
		if c.ids.Seen[author] < serial {
			return false
		}
	}
	return true
}

func withoutIDs(letters []inlineLetter) []inlineLetter {
	letters = slices.Clone(letters)
	for i := range letters {
		letters[i].letterID = letterID{}
	}
	return letters
}

var wordLetter = regexp.MustCompile(`^[\p{Latin}\p{Greek}\p{Cyrillic}\p{M}\p{N}]`)

// changedLetters compares by words, so that "Old" keeps no "l" in becoming "Also". But a word to which letters have only been added in
// one place, or that has only lost some there, keeps the others.
func changedLetters(was, now []inlineLetter) (gaps []align.Gap) {
	codes := map[inlineLetter]int32{}
	words := func(letters []inlineLetter) (encoded []int32, starts []int) {
		for i := 0; i < len(letters); {
			word := letters[i]
			starts = append(starts, i)
			for i++; i < len(letters) && letters[i].child == word.child && wordLetter.MatchString(word.text) && wordLetter.MatchString(letters[i].text); i++ {
				word.text += letters[i].text
			}
			if codes[word] == 0 {
				codes[word] = int32(len(codes) + 1)
			}
			encoded = append(encoded, codes[word])
		}
		return encoded, append(starts, len(letters))
	}
	a, startsA := words(was)
	b, startsB := words(now)
	align.Each(align.Whole(a, b), align.All(a, b), func(g align.Gap, _ align.Match) {
		whole := align.Gap{A0: startsA[g.A0], A1: startsA[g.A1], B0: startsB[g.B0], B1: startsB[g.B1]}
		for g = whole; g.A0 < g.A1 && g.B0 < g.B1 && was[g.A0] == now[g.B0]; {
			g.A0, g.B0 = g.A0+1, g.B0+1
		}
		for g.A0 < g.A1 && g.B0 < g.B1 && was[g.A1-1] == now[g.B1-1] {
			g.A1, g.B1 = g.A1-1, g.B1-1
		}
		if g.A0 < g.A1 && g.B0 < g.B1 {
			g = whole
		}
		gaps = append(gaps, g)
	})
	return gaps
}
