package book

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/stetsync/stet/internal/lab/script"
)

// Hard returns the history that makes absent laptops cost the most. At scale 1 the book has 600,000 characters and 250,000
// marks, all visible. Ann types it again a few letters at a time, with the same marks, until 9 million characters have been
// typed. So many laptops leave at even intervals, each on its own cut and with unsent edits, and all return at the end.
//
// It has three stats steps: when the book is written, just before the laptops return, and three cuts afterwards. The first is
// the book with no history.
func Hard(seed uint64, scale float64, away int) (iter.Seq[script.Step], error) {
	if !(scale >= 0.001 && scale <= 100) || away < 0 {
		return nil, errors.New("the scale must be from 0.001 to 100, and the laptops that leave 0 or more")
	}
	return func(yield func(script.Step) bool) {
		b := &hardBook{&output{yield: yield}, make([][len(hardTypes)]*hardMark, int(fullLength*scale))}
		b.play(seed, int(fullMarks*scale), away)
	}, nil
}

const ann = "ann"

// A hardMark covers the characters from one position up to another. Revisions keep every position as it is.
type hardMark struct {
	from, to int
	value    string
}

var hardTypes = [...]string{"bold", "comment", "italic", "link"}

func grows(kind int) bool { return hardTypes[kind] == "bold" || hardTypes[kind] == "italic" }

type hardBook struct {
	*output
	marks [][len(hardTypes)]*hardMark // by character and type
}

func (b *hardBook) play(seed uint64, marks, away int) {
	random, offline := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	stats, length := script.Step{Op: script.Stats}, len(b.marks)
	b.write(random, marks)
	b.cut()
	b.cut()
	b.emit(stats)

	var absent []string
	total, typedAtCut := length*fullTyped/fullLength, length
	for typed := length; (typed < total || len(absent) < away) && !b.stopped; {
		if n := len(absent); n < away && typed-length >= n*(total-length)/away {
			b.cut()
			typedAtCut, absent = typed, append(absent, fmt.Sprint("editor", n))
			b.leave(absent[n], offline)
			continue
		}
		if typed-typedAtCut > length/2 {
			b.cut()
			typedAtCut = typed
		}
		typed += b.revise(random)
	}
	b.cut()
	b.emit(stats)

	for range 3 {
		for _, name := range absent {
			b.sync(name)
		}
		b.cut()
	}
	b.emit(stats)
}

func (b *hardBook) cut() {
	b.sync(ann)
	b.emit(script.Step{Op: script.Cut})
	b.sync(ann)
}

func (b *hardBook) format(op script.Op, by string, at, n int, kind, value string) {
	if op == script.Unmark && kind != "comment" {
		value = ""
	}
	b.emit(script.Step{Op: op, By: by, At: at, Len: n, Type: kind, Value: value})
}

func (b *hardBook) typeLetters(at, n int) {
	const cycle = "etaoin shrdlu"
	s := make([]byte, n)
	for i := range s {
		s[i] = cycle[(at+i)%len(cycle)]
	}
	b.emit(script.Step{Op: script.Insert, By: ann, At: at, Text: string(s)})
}

// write types the book. It is divided into parts, each with one mark of every type.
func (b *hardBook) write(random *rand.Rand, marks int) {
	length := len(b.marks)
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
func (b *hardBook) revise(random *rand.Rand) (typed int) {
	for at := 0; ; {
		skip, n := random.IntN(190), 1+random.IntN(20)
		if at += skip; at+n > len(b.marks) {
			b.sync(ann)
			return typed
		}
		b.retype(at, n)
		at, typed = at+n, typed+n
	}
}

// leave has a laptop catch up, and then delete, format, comment and type in each third of the book.
func (b *hardBook) leave(name string, random *rand.Rand) {
	const passage = 40
	b.sync(name)
	third := len(b.marks) / 3
	for i := 2; i >= 0; i-- {
		at := i*third + random.IntN(third-2*passage)
		b.emit(script.Step{Op: script.Delete, By: name, At: at + passage, Len: 10})
		b.format(script.Unmark, name, at, passage, "bold", "")
		b.format(script.Mark, name, at, passage, "comment", fmt.Sprint(name, "-", i))
		b.emit(script.Step{Op: script.Insert, By: name, At: at + passage/2, Text: "OFFLINE"})
	}
}
