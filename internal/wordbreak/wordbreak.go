// Package wordbreak says what a word is, for every diff, merge and suggestion.
//
// A word is a run of letters, digits and marks. Some scripts put no spaces between words, so such a run is a whole clause, and without a
// dictionary nothing says where a word in it ends. In Chinese and Japanese one character says about as much as a word does. In Thai and
// its neighbours one says very little.
package wordbreak

import "unicode"

var (
	ideographs        = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana}
	unspacedAlphabets = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}
)

// No character of those is below these.
const firstIdeograph, firstUnspaced = 0x2e80, 0x0e00

func isIdeograph(r rune) bool { return r >= firstIdeograph && unicode.In(r, ideographs...) }

// IsLetter reports whether a character is a part of some word.
func IsLetter(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r) }

// IsUnspaced reports whether a character is of a script that puts no spaces between words.
func IsUnspaced(r rune) bool {
	return r >= firstUnspaced && (isIdeograph(r) || unicode.In(r, unspacedAlphabets...))
}

// Joins reports whether a letter is compared together with those beside it. No match is then made of a few letters that two words
// happen to share.
func Joins(r rune) bool { return IsLetter(r) && !isIdeograph(r) }

// IsSpaced reports whether a letter is in a word whose ends can be seen, so that a change to it can be shown as one of the whole word.
func IsSpaced(r rune) bool { return IsLetter(r) && !IsUnspaced(r) }

// How many letters a word is taken to have at most on one side of a change.
const longestSpaced, longestUnspaced = 40, 4

// Widen extends a range of a text over all that may be of the same words as its ends.
func Widen(text []rune, from, to int) (int, int) {
	reaches := func(r rune, taken int) bool {
		return IsLetter(r) && taken < longestSpaced && (taken < longestUnspaced || !IsUnspaced(r))
	}
	for n := 0; from > 0 && reaches(text[from-1], n); n++ {
		from--
	}
	for n := 0; to < len(text) && reaches(text[to], n); n++ {
		to++
	}
	return from, to
}
