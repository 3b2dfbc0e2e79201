package light

import (
	"slices"
	"sync"

	"github.com/stetsync/stet/text"
)

// A Book is what the light laptops of one manuscript share: enough to tell how many characters a cut numbers.
type Book struct {
	mu     sync.Mutex
	growth map[uint32]int // of the text, by window; a laptop that has never had an answer writes in window NoCut
}

// add counts characters that were inserted in a window, or deleted if n is negative.
func (b *Book) add(window uint32, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.growth == nil {
		b.growth = map[uint32]int{}
	}
	b.growth[window] += n
}

// length returns at most the length of the text at a cut. It is never too much, because an insertion counts only once
// it is logged, while a deletion counts as soon as it is made, and twice if two laptops make it.
func (b *Book) length(cut uint32) (n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for window, growth := range b.growth {
		if window < cut {
			n += growth
		}
	}
	return max(n, 0)
}

// A section is the characters that one light laptop edits, in the order of the text. It holds only their names.
//
// At each cut it becomes the laptop's share of the numbered text: the second of three writers gets numbers 301 to 600
// of 900. Until the next cut it gains what the laptop types, and loses what the laptop deletes.
type section struct {
	spans  []text.Span
	length int
}

func (s *section) reset(first, length int) {
	s.spans, s.length = s.spans[:0], length
	if length > 0 {
		s.spans = append(s.spans, text.Span{From: text.Name{Number: uint32(first)}, Len: uint32(length)})
	}
}

// find returns the span that holds a position, and the offset in it. The end is at the start of a span beyond the last.
func (s *section) find(pos int) (i int, offset uint32) {
	for ; i < len(s.spans) && pos >= int(s.spans[i].Len); i++ {
		pos -= int(s.spans[i].Len)
	}
	return i, uint32(pos)
}

// name returns the name of the character at a position. Before the first is the edge of the text.
func (s *section) name(pos int) text.Name {
	if pos < 0 {
		return text.Name{}
	}
	i, offset := s.find(pos)
	return s.spans[i].From.Plus(offset)
}

// split makes a span start at a position, and returns its place.
func (s *section) split(pos int) int {
	i, offset := s.find(pos)
	if offset == 0 {
		return i
	}
	rest := text.Span{From: s.spans[i].From.Plus(offset), Len: s.spans[i].Len - offset}
	s.spans[i].Len = offset
	s.spans = slices.Insert(s.spans, i+1, rest)
	return i + 1
}

func (s *section) insert(pos int, typed text.Span) {
	i := s.split(pos)
	s.length += int(typed.Len)
	if i > 0 && s.spans[i-1].From.Plus(s.spans[i-1].Len) == typed.From {
		s.spans[i-1].Len += typed.Len
		return
	}
	s.spans = slices.Insert(s.spans, i, typed)
}

// remove takes n characters out, and returns their names.
func (s *section) remove(pos, n int) []text.Span {
	from := s.split(pos)
	to := s.split(pos + n)
	removed := slices.Clone(s.spans[from:to])
	s.spans = slices.Delete(s.spans, from, to)
	s.length -= n
	return removed
}
