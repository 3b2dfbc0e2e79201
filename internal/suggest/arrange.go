package suggest

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/wordbreak"
)

func isKept(p piece) bool    { return p.fate == kept }
func isChanged(p piece) bool { return p.fate != kept }

// arrange takes the pieces between two kept markers, and makes them fit to be read and settled.
func arrange(head piece, pieces []piece) []piece {
	if !slices.ContainsFunc(pieces, isChanged) {
		return pieces
	}
	pieces = asReplacements(byWords(pieces))
	first := indexOrEnd(pieces, piece.isMarker)
	if first == len(pieces) || slices.ContainsFunc(pieces[first:], isKept) && joins(head, pieces, struck) && joins(head, pieces, added) {
		return pieces
	}
	// Either verdict takes a block away cleanly if its text goes with its marker. So from the first break on, blocks are replaced whole.
	old, fresh := sides(pieces[first:])
	i, j := indexOrEnd(old, piece.isMarker), indexOrEnd(fresh, piece.isMarker)
	return slices.Concat(asReplacements(slices.Concat(pieces[:first], old[:i], fresh[:j])), old[i:], fresh[j:])
}

// sides returns the strikes and the additions that replace some pieces whole.
func sides(pieces []piece) (old, fresh []piece) {
	for _, p := range pieces {
		both := p.retyped()
		if p.fate != added {
			old = append(old, both[0])
		}
		if p.fate != struck {
			fresh = append(fresh, both[1])
		}
	}
	return old, fresh
}

// joins reports whether the verdict that drops the pieces of one fate is sure to do no more and no less than that. It keeps a
// break that opens another cell, and takes away an earlier block of which nothing is left. Other suggestions can bring about either.
func joins(head piece, pieces []piece, gone fate) bool {
	isSure := func(p piece) bool { return !slices.ContainsFunc(p.was, isTracking) && !has(p.now, deletion) }
	open, last, hasText := head, head, false // the markers of the block that is left, and of the latest
	for _, p := range pieces {
		switch {
		case p.isMarker():
			if p.fate == struck {
				p.was = only(p.was, func(a delta.Attribute) bool { return a.Type != "block."+deletion })
			}
			if last = p; !isSure(p) {
				return false
			} else if p.fate != gone {
				open, hasText = p, false
			}
		case p.fate == gone:
		case last.fate == gone && (!hasText || isEnd(open.marks()) || cellOf(open.marks()) != cellOf(last.marks())):
			return false
		default:
			hasText = hasText || isSure(p)
		}
	}
	return isSure(head)
}

// asReplacements puts what each change strikes before what it adds, which is how people read a correction. It leaves out
// wording that is suggested already.
func asReplacements(pieces []piece) (out []piece) {
	for len(pieces) > 0 {
		n := indexOrEnd(pieces, isKept)
		old, fresh := sides(pieces[:n])
		if !slices.ContainsFunc(pieces[:n], piece.isMarker) && accepted(old).Equal(accepted(fresh)) {
			for _, p := range old {
				out = append(out, piece{p.text, kept, p.was, p.was.Apply(only(p.now, isComment))})
			}
		} else {
			out = append(append(out, old...), fresh...)
		}
		end := n + indexOrEnd(pieces[n:], isChanged)
		out, pieces = append(out, pieces[n:end]...), pieces[end:]
	}
	return out
}

// accepted returns how one side of a replacement reads, comments included, once the suggestions that it has already are accepted.
func accepted(pieces []piece) delta.Delta {
	var out delta.Builder
	for _, p := range pieces {
		if marks := p.marks(); !has(marks, deletion) {
			out.Insert(p.text, p.look(marks).Apply(only(marks, isComment)).Apply(only(p.now, isComment)))
		}
	}
	return out.Delta()
}

// byWords retypes the rest of each word of which a part is changed.
func byWords(pieces []piece) (out []piece) {
	var parts []piece // each kept one is all letters, or neither starts nor ends with one
	for _, p := range pieces {
		if p.fate != kept {
			parts = append(parts, p)
			continue
		}
		from := len(p.text) - len(strings.TrimLeftFunc(p.text, wordbreak.IsSpaced))
		to := max(from, len(strings.TrimRightFunc(p.text, wordbreak.IsSpaced)))
		for _, text := range []string{p.text[:from], p.text[from:to], p.text[to:]} {
			if text != "" {
				parts = append(parts, piece{text, kept, p.was, p.now})
			}
		}
	}
	touched := make([]bool, len(parts))
	for _, absent := range []fate{struck, added} {
		var word []int
		end := func() {
			isCut := len(word) > 0 && slices.ContainsFunc(parts[word[0]:word[len(word)-1]+1], isChanged)
			for _, i := range word {
				touched[i] = touched[i] || isCut
			}
			word = word[:0]
		}
		for i, p := range parts {
			if p.fate == absent {
				continue
			}
			if first, _ := utf8.DecodeRuneInString(p.text); !wordbreak.IsSpaced(first) {
				end()
			}
			word = append(word, i)
			if last, _ := utf8.DecodeLastRuneInString(p.text); !wordbreak.IsSpaced(last) {
				end()
			}
		}
		end()
	}
	for i, p := range parts {
		if touched[i] && p.fate == kept {
			out = append(out, p.retyped()...)
		} else {
			out = append(out, p)
		}
	}
	return out
}
