package book

import (
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/stetsync/stet/internal/lab/script"
)

// Hard returns the history that makes absent laptops cost the most. At scale 1 the book has 600,000 characters and 250,000
// marks, all visible. Ann types it again a few letters at a time, with the same marks, until 9 million characters have been
// typed. So many laptops leave meanwhile; see absences.
func Hard(seed uint64, scale float64, away int) (iter.Seq[script.Step], error) {
	return absences(seed, scale, away, fullTyped/fullLength-1, 1, func(out *output, random *rand.Rand) reviser {
		return &hardBook{output: out, random: random, laid: int(fullMarks * scale)}
	})
}

// A hardMark covers the characters from one position up to another. Revisions keep every position as it is.
type hardMark struct {
	from, to int
	value    string
}

var hardTypes = [...]string{"bold", "comment", "italic", "link"}

func grows(kind int) bool { return hardTypes[kind] == "bold" || hardTypes[kind] == "italic" }

type hardBook struct {
	*output
	random *rand.Rand
	laid   int                         // how many marks the book has
	marks  [][len(hardTypes)]*hardMark // by character and type
}

func (b *hardBook) length() int { return len(b.marks) }

func (b *hardBook) typeLetters(at, n int) {
	const cycle = "etaoin shrdlu"
	s := make([]byte, n)
	for i := range s {
		s[i] = cycle[(at+i)%len(cycle)]
	}
	b.emit(script.Step{Op: script.Insert, By: ann, At: at, Text: string(s)})
}

// write types the book. It is divided into parts, each with one mark of every type.
func (b *hardBook) write(length int) {
	random, marks := b.random, b.laid
	b.marks = make([][len(hardTypes)]*hardMark, length)
	b.typeLetters(0, length)
	parts := (marks + len(hardTypes) - 1) / len(hardTypes)
	for i := range marks {
		part, kind, room := i/len(hardTypes), i%len(hardTypes), length/parts-1
		m := new(hardMark)
		switch hardTypes[kind] {
		case "link":
			m.value = fmt.Sprint("https://example.org/", random.IntN(100_000))
		case "comment":
			m.value = fmt.Sprint("m", part)
		}
		n := 1 + random.IntN(room)
		m.from = part*length/parts + random.IntN(room-n+1)
		m.to = m.from + n
		for at := m.from; at < m.to; at++ {
			b.marks[at][kind] = m
		}
		b.format(script.Mark, ann, m.from, n, hardTypes[kind], m.value)
	}
}

// retype replaces n characters with a copy. The copy may inherit marks from the character before it, which it takes off.
func (b *hardBook) retype(at, n int) {
	b.typeLetters(at, n)
	var inherited [len(hardTypes)]*hardMark
	for kind := 0; kind < len(hardTypes) && at > 0; kind++ {
		switch m := b.marks[at-1][kind]; {
		case m == nil || !grows(kind) && m.to == at:
		case m.to < at+n:
			b.format(script.Unmark, ann, at, n, hardTypes[kind], m.value)
		case grows(kind):
			inherited[kind] = m
		}
	}
	for end := at + 1; end <= at+n; end++ {
		for kind, m := range b.marks[end-1] {
			if m != nil && m != inherited[kind] && end == min(m.to, at+n) {
				from := max(m.from, at)
				b.format(script.Mark, ann, from, end-from, hardTypes[kind], m.value)
			}
		}
	}
	b.emit(script.Step{Op: script.Delete, By: ann, At: at + n, Len: n})
}

// revise types a tenth of the book again, and returns how many characters that was.
func (b *hardBook) revise() (typed int) {
	for at := 0; ; {
		skip, n := b.random.IntN(190), 1+b.random.IntN(20)
		if at += skip; at+n > len(b.marks) {
			return typed
		}
		b.retype(at, n)
		at, typed = at+n, typed+n
	}
}
