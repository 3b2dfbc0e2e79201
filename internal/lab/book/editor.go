package book

import (
	"math/rand/v2"
	"strings"
	"unicode"

	"github.com/stetsync/stet/internal/lab/script"
)

// An editor is a person at a laptop, with a cursor.
type editor struct {
	name   string
	doc    *text
	cursor int
	out    *output
	prose  *prose
	rng    *rand.Rand
}

// work makes one change, steering the text towards the target length.
func (e *editor) work(target int) {
	short := target - e.doc.length
	if e.doc.length < 200 || (short > target/500 && e.rng.IntN(10) == 0) {
		e.draft(short)
		return
	}
	e.wander()
	switch p := e.rng.IntN(10_000); {
	case p < 4:
		e.cutPassage(target / 80)
	case p < 200:
		e.rewriteParagraph()
	case p < 700 && short < 0:
		e.trimSentence()
	case p < 1_500:
		e.replaceSentence()
	default:
		e.replaceWords()
	}
}

func (e *editor) jump() { e.cursor = e.rng.IntN(e.doc.length + 1) }

// wander usually reads on through the passage, sometimes looks back, and now and then goes somewhere else.
func (e *editor) wander() {
	e.cursor += between(e.rng, -120, 240)
	if e.rng.IntN(12) == 0 || e.cursor < 0 || e.cursor >= e.doc.length {
		e.jump()
	}
}

// draft writes about n characters of new paragraphs, four at most, after the current paragraph or at the end.
func (e *editor) draft(n int) {
	if e.rng.IntN(3) == 0 {
		e.cursor = e.doc.length
	}
	_, end := e.paragraph()
	e.cursor = min(end+1, e.doc.length)
	for left := 4; left > 0; left-- {
		before := e.doc.length
		e.typeSentences(min(max(n, 80), between(e.rng, 150, 1_000)))
		e.insert("\n")
		if n -= e.doc.length - before; n <= 0 {
			return
		}
	}
}

// replaceWords swaps one to three words for others, leaving the punctuation around them.
func (e *editor) replaceWords() {
	from, to := e.doc.words(e.cursor, pick(e.rng, []int{1, 1, 1, 2, 2, 3}))
	if from == to {
		return
	}
	prev := e.doc.wordBefore(from)
	opensSentence := from == 0 || e.doc.at(from-1) == '\n' || (from > 1 && endsSentence(e.doc.at(from-2)))
	e.remove(from, to)
	for e.cursor == from || e.cursor < to-3 {
		prev = strings.TrimRight(e.prose.next(e.rng, prev), ",;")
		switch {
		case e.cursor > from:
			e.typeWord(" " + prev)
		case opensSentence:
			e.typeWord(capitalise(prev))
		default:
			e.typeWord(prev)
		}
	}
}

func (e *editor) replaceSentence() {
	if from, to := e.sentence(); from < to {
		e.remove(from, to)
		e.typeSentences(1)
	}
}

// trimSentence deletes a sentence, and its paragraph if that held nothing else.
func (e *editor) trimSentence() {
	from, to := e.sentence()
	if to < e.doc.length && (from == 0 || e.doc.at(from-1) == '\n') && unicode.IsSpace(e.doc.at(to)) {
		to++
	}
	e.remove(from, to)
}

func (e *editor) rewriteParagraph() {
	from, to := e.paragraph()
	e.remove(from, to)
	e.typeSentences(between(e.rng, (to-from)/2, to-from) + 1)
}

// cutPassage deletes whole paragraphs: up to about limit characters, and at least one paragraph.
func (e *editor) cutPassage(limit int) {
	from, _ := e.paragraph()
	e.cursor = min(from+e.rng.IntN(limit+1), e.doc.length)
	_, to := e.paragraph()
	e.remove(from, min(to+1, e.doc.length))
}

// paragraph returns the paragraph under the cursor, without its newline.
func (e *editor) paragraph() (from, to int) {
	return e.doc.extend(e.cursor, func(r rune) bool { return r != '\n' })
}

// sentence returns the sentence under the cursor, with the space before it and its full stop.
func (e *editor) sentence() (from, to int) {
	from, to = e.doc.extend(e.cursor, func(r rune) bool { return r != '\n' && !endsSentence(r) })
	if to < e.doc.length && endsSentence(e.doc.at(to)) {
		to++
	}
	return from, to
}

// typeSentences types whole sentences until it has added at least n characters.
func (e *editor) typeSentences(n int) {
	for end := e.cursor + n; e.cursor < end; {
		for _, word := range e.prose.sentence(e.rng) {
			if e.cursor > 0 && e.doc.at(e.cursor-1) != '\n' {
				word = " " + word
			}
			e.typeWord(word)
		}
	}
}

// typeWord types a word in one step or, one time in twelve, slips, backspaces key by key and finishes it.
func (e *editor) typeWord(word string) {
	runes := []rune(word)
	if len(runes) < 3 || e.rng.IntN(12) != 0 {
		e.insert(word)
		return
	}
	good, slips := between(e.rng, 1, len(runes)-1), between(e.rng, 1, 3)
	typo := string(runes[:good])
	for range slips {
		typo += string(rune('a' + e.rng.IntN(26)))
	}
	e.insert(typo)
	for range slips {
		e.remove(e.cursor-1, e.cursor)
	}
	e.insert(string(runes[good:]))
}

func (e *editor) insert(s string) {
	runes := []rune(s)
	e.out.emit(script.Step{Op: script.Insert, By: e.name, At: e.cursor, Text: s})
	e.doc.insert(e.cursor, runes)
	e.cursor += len(runes)
}

func (e *editor) remove(from, to int) {
	e.cursor = from
	if from < to {
		e.out.emit(script.Step{Op: script.Delete, By: e.name, At: from, Len: to - from})
		e.doc.delete(from, to)
	}
}
