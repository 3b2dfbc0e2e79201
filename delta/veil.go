package delta

import (
	"slices"
	"unicode"
)

// A Kinship says whether another text can ever have had a character.
type Kinship uint8

const (
	Possible Kinship = iota // it may have
	Unlikely                // only a likeness that is beyond chance would show that
	Never                   // it is known not to have
)

// Veil returns theirs with the characters that mine cannot have had replaced by ones that match nothing in it. Words
// keep their shapes, so a patch from comparing with the result applies to theirs. Such a patch never takes a veiled
// character for one of mine, and never deletes one, unless it is a space.
func Veil(mine, theirs Delta, kin []Kinship) Delta {
	m, t := flatten(mine).text, flatten(theirs)
	if len(kin) != len(t.text) {
		return theirs
	}
	if slices.Contains(kin, Unlikely) {
		kin = withLikenesses(m, t.text, kin)
	}
	t.text = veil(t.text, m, func(i int) bool { return kin[i] != Possible })
	var b Builder
	t.insert(&b)
	return b.Delta()
}

// veil returns a text in which some characters, unless they are spaces, match nothing in the other.
func veil(text, other []rune, hidden func(int) bool) []rune {
	letter := rune(0x10400) // of a script that is no longer written
	for letter < unicode.MaxRune && (!inWord(letter) || slices.Contains(other, letter)) {
		letter++
	}
	sign := unicode.MaxRune
	for sign > letter && slices.Contains(other, sign) { // as it does if it is masked
		sign--
	}
	text = slices.Clone(text)
	for i, r := range text {
		switch {
		case r == ' ' || !hidden(i):
		case inWord(r):
			text[i] = letter
		default:
			text[i] = sign
		}
	}
	return text
}

// withLikenesses makes possible the unlikely words that are rare, and the matches that are long or have such a word.
func withLikenesses(mine, theirs []rune, kin []Kinship) []Kinship {
	out, rare := slices.Clone(kin), rareWords(mine, theirs)
	allow := func(from, to int) {
		if to-from >= beyondChance || slices.ContainsFunc(wordsOf(theirs[from:to]), func(w string) bool { return rare[w] }) {
			clear(out[from:to])
		}
	}
	unlikely := func(from, to int) {
		for i, j := from, from; i < to; i = j {
			for j < to && kin[j] == kin[i] {
				j++
			}
			if kin[i] == Unlikely {
				allow(i, j)
			}
		}
	}
	eachWord(theirs, unlikely)
	for _, m := range matchWords(mine, theirs) {
		unlikely(m.b, m.b+m.n)
	}
	return out
}
