package edits

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// With bytes.Index and a plain count, these two were a quarter of a busy server's work. See journal/small-edits.md.

// search returns where some words first occur, or -1, and whether they do so only there.
func search(text, words []byte) (at int, isOnly bool) {
	at = index(text, words)
	return at, at >= 0 && index(text[at+1:], words) < 0
}

// index is bytes.Index. For a quote of the usual length it is Horspool's search by pairs of bytes, which reads little of the text.
func index(text, words []byte) int {
	n := len(words)
	if n < 8 || n > 255 {
		return bytes.Index(text, words)
	}
	pair := func(b []byte, end int) int { return int(b[end-2]&63)<<6 | int(b[end-1]&63) }
	var ends [1 << 12]uint8 // where a pair last ends in the words, short of their end
	for end := 2; end < n; end++ {
		ends[pair(words, end)] = uint8(end - 1)
	}
	for end, last := n, pair(words, n); end <= len(text); {
		p := pair(text, end)
		if p == last && bytes.Equal(text[end-n:end], words) {
			return end - n
		}
		end += n - 1 - int(ends[p])
	}
	return -1
}

// countRunes is utf8.RuneCount for valid text, eight bytes at a time.
func countRunes(b []byte) (n int) {
	for ; len(b) >= 8; b = b[8:] {
		x := binary.LittleEndian.Uint64(b)
		n += 8 - bits.OnesCount64(x&^(x<<1)&0x8080808080808080)
	}
	for _, c := range b {
		if utf8.RuneStart(c) {
			n++
		}
	}
	return n
}
