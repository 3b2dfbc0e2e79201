package book

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/script"
)

// A Restructuring is the history of a book that its editor rearranges, while ten authors correct it offline.
//
// The editor moves sentences, paragraphs and chapters, and deletes some and undoes that up to three cuts later. For each such
// passage one author, who has left before, corrects, formats or comments on some words in it.
type Restructuring struct {
	// Steps has two stats steps, for the book as first written and at rest afterwards, and ends with every laptop's reading.
	Steps []script.Step

	// Meant is what all should read, one sentence after another. It comes from a plain model, which knows nothing of merging:
	// the sentences are in the editor's last order, and each is as its author left it.
	Meant []Sentence

	Moves, Undos int
}

// A Sentence starts with the space or the line break before it.
type Sentence struct {
	Text      delta.Delta
	Corrected bool // an author has edited it offline
}

// The restructuring at scale 1.
const (
	fullMoves = 750
	fullUndos = 200
	authors   = 10
)

const theEditor = "editor"

type letter struct {
	r      rune
	format delta.Attributes
}

type sentence struct {
	letters   []letter
	author    string // the one who has edited it, if any
	corrected []letter
}

// An order is a book as one laptop has it.
type order []*sentence

// position returns where a laptop shows the start of sentence i.
func (o order) position(laptop string, i int) (at int) {
	for _, s := range o[:i] {
		if s.author == laptop {
			at += len(s.corrected)
		} else {
			at += len(s.letters)
		}
	}
	return at
}

// paragraphStart returns the first sentence from i on that starts a paragraph, or the book's end.
func (o order) paragraphStart(i int) int {
	for i < len(o) && o[i].letters[0].r != '\n' {
		i++
	}
	return i
}

type restructurer struct {
	*rand.Rand
	Restructuring
	book order
	away []order // what each author took along
}

// Restructured returns such a history. At scale 1 the book has 600,000 characters, 750 moves and 200 undone deletions.
func Restructured(seed uint64, scale float64) (Restructuring, error) {
	if !(scale >= 0.02 && scale <= 10) {
		return Restructuring{}, errors.New("the scale must be from 0.02 to 10")
	}
	r := &restructurer{Rand: rand.New(rand.NewPCG(seed, 0))}
	r.Moves, r.Undos = int(fullMoves*scale), int(fullUndos*scale)
	r.write(int(fullLength * scale))
	r.cut()
	r.cut()
	r.do(script.Step{Op: script.Stats})

	for n, turn := range r.Perm(r.Moves + r.Undos) {
		if len(r.away) < authors && n >= len(r.away)*(r.Moves+r.Undos)/(2*authors) { // they leave during the first half
			r.do(script.Step{Op: script.Sync, By: theEditor}, script.Step{Op: script.Sync, By: authorName(len(r.away))})
			r.away = append(r.away, slices.Clone(r.book))
		}
		from, to := r.pickPassage()
		r.correctWithin(r.book[from:to])
		if turn < r.Moves {
			r.move(from, to)
		} else {
			r.deleteAndUndo(from, to)
		}
		if r.IntN(20) == 0 {
			r.cut()
		}
	}

	everybody := []string{theEditor}
	for _, i := range r.Perm(len(r.away)) {
		everybody = append(everybody, authorName(i))
	}
	for range 6 { // the cuts outlast the grace of what the authors have deleted
		for _, name := range everybody {
			r.do(script.Step{Op: script.Sync, By: name})
		}
		r.cut()
	}
	r.do(script.Step{Op: script.Stats})
	for _, name := range everybody {
		r.do(script.Step{Op: script.Sync, By: name}, script.Step{Op: script.Read, By: name})
	}
	for _, s := range r.book {
		r.Meant = append(r.Meant, s.meant())
	}
	return r.Restructuring, nil
}

func authorName(i int) string { return fmt.Sprint("author", i) }

func (s *sentence) meant() Sentence {
	letters := s.letters
	if s.author != "" {
		letters = s.corrected
	}
	var b delta.Builder
	for _, l := range letters {
		b.Insert(string(l.r), l.format)
	}
	return Sentence{b.Delta(), s.author != ""}
}

func (r *restructurer) do(steps ...script.Step) {
	for _, s := range steps {
		s.Doc = script.DefaultDoc
		r.Steps = append(r.Steps, s)
	}
}

func (r *restructurer) cut() {
	sync := script.Step{Op: script.Sync, By: theEditor}
	r.do(sync, script.Step{Op: script.Cut}, sync)
}

// write types the book, and then puts a few words of every tenth sentence in italics.
func (r *restructurer) write(length int) {
	var typed strings.Builder
	var marks []script.Step
	for at := 0; at < length; {
		start := " "
		if at == 0 || r.IntN(5) == 0 {
			start = "\n"
		}
		text := start + strings.Join(defaultProse().sentence(r.Rand), " ")
		s := &sentence{letters: lettersOf(text, nil)}
		if r.IntN(10) == 0 {
			from, to := r.pickWords(s.letters)
			marks = append(marks, mark(s.letters, from, to, script.Step{Op: script.Mark, By: theEditor, At: at, Type: "italic"}))
		}
		typed.WriteString(text)
		r.book, at = append(r.book, s), at+len(s.letters)
	}
	r.do(script.Step{Op: script.Insert, By: theEditor, Text: typed.String()})
	r.do(marks...)
}

func lettersOf(s string, format delta.Attributes) (letters []letter) {
	for _, r := range s {
		letters = append(letters, letter{r, format})
	}
	return letters
}

// mark formats some of a sentence's letters, and completes the step that does so. Its At is where the sentence starts.
func mark(letters []letter, from, to int, s script.Step) script.Step {
	name, value := s.MarkValue()
	for i := from; i < to; i++ {
		letters[i].format = letters[i].format.Apply(delta.Attributes{{Type: s.Type, Name: name, Value: value}})
	}
	s.At, s.Len = s.At+from, to-from
	return s
}

// pickWords returns one to three words of a sentence. They may be its first, or its last but for the full stop.
func (r *restructurer) pickWords(letters []letter) (from, to int) {
	starts := []int{1}
	for i := 2; i < len(letters); i++ {
		if letters[i-1].r == ' ' {
			starts = append(starts, i)
		}
	}
	first := r.IntN(len(starts))
	starts = append(starts, len(letters))
	return starts[first], starts[min(first+between(r.Rand, 1, 3), len(starts)-1)] - 1
}

// pickPassage returns a sentence, a paragraph or a chapter, in which some sentence is still uncorrected.
func (r *restructurer) pickPassage() (from, to int) {
	for {
		from = r.IntN(len(r.book))
		to = from + 1
		if kind := r.IntN(100); kind >= 60 || r.book[from].letters[0].r == '\n' {
			from = r.book.paragraphStart(from)
			length := 1
			if kind >= 98 {
				length = between(r.Rand, 1, len(r.book)/15)
			}
			to = r.book.paragraphStart(min(from+length, len(r.book)))
		}
		if slices.ContainsFunc(r.book[from:to], func(s *sentence) bool { return s.author == "" }) {
			return from, to
		}
	}
}

// move takes a sentence to after any other, or whole paragraphs to before any other.
func (r *restructurer) move(from, to int) {
	dest := from
	for from <= dest && dest <= to {
		if dest = 1 + r.IntN(len(r.book)); r.book[from].letters[0].r == '\n' {
			dest = r.book.paragraphStart(dest)
		}
	}
	at := r.book.position(theEditor, from)
	r.do(script.Step{Op: script.Move, By: theEditor, At: at, Len: r.book.position(theEditor, to) - at, To: r.book.position(theEditor, dest)})
	if b := r.book; dest < from {
		r.book = slices.Concat(b[:dest], b[from:to], b[dest:from], b[to:])
	} else {
		r.book = slices.Concat(b[:from], b[to:dest], b[from:to], b[dest:])
	}
}

func (r *restructurer) deleteAndUndo(from, to int) {
	at := r.book.position(theEditor, from)
	r.do(script.Step{Op: script.Delete, By: theEditor, At: at, Len: r.book.position(theEditor, to) - at})
	for range pick(r.Rand, []int{0, 0, 1, 1, 2, 3}) {
		r.cut()
	}
	r.do(script.Step{Op: script.Undo, By: theEditor})
}

// correctWithin has an author who is away edit one sentence of a passage.
func (r *restructurer) correctWithin(passage order) {
	s := pick(r.Rand, slices.DeleteFunc(slices.Clone(passage), func(s *sentence) bool { return s.author != "" }))
	nth := r.IntN(len(r.away))
	s.author, s.corrected = authorName(nth), slices.Clone(s.letters)
	start := r.away[nth].position(s.author, slices.Index(r.away[nth], s))

	insert := func(at int, text string) { // it takes the format of the letter before it
		r.do(script.Step{Op: script.Insert, By: s.author, At: start + at, Text: text})
		s.corrected = slices.Insert(s.corrected, at, lettersOf(text, s.corrected[at-1].format)...)
	}
	remove := func(from, to int) {
		r.do(script.Step{Op: script.Delete, By: s.author, At: start + from, Len: to - from})
		s.corrected = slices.Delete(s.corrected, from, to)
	}
	from, to := r.pickWords(s.letters)
	switch word := pick(r.Rand, defaultProse().words); r.IntN(8) {
	case 0, 1:
		remove(from, to)
		insert(from, word)
	case 2:
		insert(to, word)
		remove(from, to)
	case 3:
		insert(to, " "+word)
	case 4:
		remove(from, pick(r.Rand, []int{from + 1, to}))
	case 5, 6:
		r.do(mark(s.corrected, from, to, script.Step{Op: script.Mark, By: s.author, At: start, Type: "bold"}))
	default:
		r.do(mark(s.corrected, from, to, script.Step{Op: script.Mark, By: s.author, At: start, Type: "comment", Value: fmt.Sprint("c", len(r.Steps))}))
	}
}
