package book

import (
	"slices"
	"unicode"
)

// A text is a sequence of characters, held in blocks, that can say where any character it was given now stands.
type text struct {
	blocks []*block // never empty
	home   []*block // by character id; nil once deleted
	length int

	// Where the last search ended: edits cluster, so the next starts there.
	hint, hintStart int
}

type block struct{ cells []cell }

// A cell is a character. Ids count up from 0 in the order of typing.
type cell struct {
	r  rune
	id int32
}

const maxBlock = 2048

func newText() *text { return &text{blocks: []*block{{}}} }

func (t *text) typed() int { return len(t.home) }

// clone copies the live characters, under new ids.
func (t *text) clone() *text {
	c := newText()
	for _, cell := range t.slice(0, t.length) {
		c.insert(c.length, []rune{cell.r})
	}
	return c
}

// seek returns the block that holds a position, and the offset in it. The end of the text is in the last block.
func (t *text) seek(pos int) (*block, int) {
	for pos < t.hintStart {
		t.hint--
		t.hintStart -= len(t.blocks[t.hint].cells)
	}
	for t.hint < len(t.blocks)-1 && pos >= t.hintStart+len(t.blocks[t.hint].cells) {
		t.hintStart += len(t.blocks[t.hint].cells)
		t.hint++
	}
	return t.blocks[t.hint], pos - t.hintStart
}

func (t *text) at(pos int) rune {
	b, i := t.seek(pos)
	return b.cells[i].r
}

func (t *text) slice(from, to int) []cell {
	cells := make([]cell, 0, to-from)
	for pos := from; pos < to; pos++ {
		b, i := t.seek(pos)
		cells = append(cells, b.cells[i])
	}
	return cells
}

// position returns where a live character stands.
func (t *text) position(id int32) int {
	home, pos := t.home[id], 0
	for _, b := range t.blocks {
		if b == home {
			break
		}
		pos += len(b.cells)
	}
	return pos + slices.IndexFunc(home.cells, func(c cell) bool { return c.id == id })
}

func (t *text) insert(pos int, runes []rune) {
	b, i := t.seek(pos)
	cells := make([]cell, len(runes))
	for j, r := range runes {
		cells[j] = cell{r, int32(len(t.home))}
		t.home = append(t.home, b)
	}
	b.cells = slices.Insert(b.cells, i, cells...)
	t.length += len(runes)
	if len(b.cells) > maxBlock {
		half := len(b.cells) / 2
		rest := &block{slices.Clone(b.cells[half:])}
		b.cells = b.cells[:half]
		for _, c := range rest.cells {
			t.home[c.id] = rest
		}
		t.blocks = slices.Insert(t.blocks, t.hint+1, rest)
	}
}

func (t *text) delete(from, to int) {
	for from < to {
		b, i := t.seek(from)
		n := min(to-from, len(b.cells)-i)
		for _, c := range b.cells[i : i+n] {
			t.home[c.id] = nil
		}
		b.cells = slices.Delete(b.cells, i, i+n)
		t.length -= n
		to -= n
		if len(b.cells) == 0 && len(t.blocks) > 1 {
			t.blocks = slices.Delete(t.blocks, t.hint, t.hint+1)
			t.hint, t.hintStart = 0, 0
		}
	}
}

// extend returns the longest range around pos whose characters all satisfy in.
func (t *text) extend(pos int, in func(rune) bool) (from, to int) {
	for from = pos; from > 0 && in(t.at(from-1)); from-- {
	}
	for to = pos; to < t.length && in(t.at(to)); to++ {
	}
	return from, to
}

// words returns the word at pos and up to n-1 that follow it in the same clause. It is empty if no word touches pos.
func (t *text) words(pos, n int) (from, to int) {
	from, to = t.extend(pos, inWord)
	for ; n > 1 && from < to && to+1 < t.length && t.at(to) == ' ' && inWord(t.at(to+1)); n-- {
		_, to = t.extend(to+1, inWord)
	}
	return from, to
}

// wordBefore returns the word that ends one space before pos, or "".
func (t *text) wordBefore(pos int) string {
	var word []rune
	for _, c := range t.slice(t.words(max(pos-1, 0), 1)) {
		word = append(word, c.r)
	}
	return string(word)
}

func inWord(r rune) bool       { return unicode.IsLetter(r) || r == '’' || r == '-' }
func endsSentence(r rune) bool { return r == '.' || r == '?' }
