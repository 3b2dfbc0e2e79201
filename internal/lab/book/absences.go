package book

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/stetsync/stet/internal/lab/script"
)

const ann = "ann"

// A reviser is a book that Ann writes, and then goes over again and again.
type reviser interface {
	write(length int)
	revise() (typed int) // makes one pass, and returns how many characters it has typed
	length() int
}

// absences returns a history in which Ann revises a book until she has typed it over so many times. Laptops leave at even
// intervals, each on its own cut and with unsent edits, and all return once lastCuts cuts have followed her last edit.
//
// It has three stats steps: when the book is written, just before the laptops return, and three cuts afterwards. The first is
// the book with no history.
func absences(seed uint64, scale float64, away int, times float64, lastCuts int, begin func(*output, *rand.Rand) reviser) (iter.Seq[script.Step], error) {
	if !(scale >= 0.001 && scale <= 100) || away < 0 {
		return nil, errors.New("the scale must be from 0.001 to 100, and the laptops that leave 0 or more")
	}
	return func(yield func(script.Step) bool) {
		out, offline := &output{yield: yield}, rand.New(rand.NewPCG(seed, 2))
		b := begin(out, rand.New(rand.NewPCG(seed, 1)))
		stats, length := script.Step{Op: script.Stats}, int(fullLength*scale)
		b.write(length)
		out.cutWithAnn()
		out.cutWithAnn()
		out.emit(stats)

		var absent []string
		total, typedAtCut := int(float64(length)*times), 0
		for typed := 0; (typed < total || len(absent) < away) && !out.stopped; {
			if n := len(absent); n < away && typed >= n*total/away {
				out.cutWithAnn()
				typedAtCut, absent = typed, append(absent, fmt.Sprint("editor", n))
				out.leave(absent[n], b.length(), offline)
				continue
			}
			if typed-typedAtCut > length/2 {
				out.cutWithAnn()
				typedAtCut = typed
			}
			typed += b.revise()
			out.sync(ann)
		}
		for range lastCuts {
			out.cutWithAnn()
		}
		out.emit(stats)

		for range 3 {
			for _, name := range absent {
				out.sync(name)
			}
			out.cutWithAnn()
		}
		out.emit(stats)
	}, nil
}

func (o *output) cutWithAnn() {
	o.sync(ann)
	o.emit(script.Step{Op: script.Cut})
	o.sync(ann)
}

func (o *output) format(op script.Op, by string, at, n int, kind, value string) {
	if op == script.Unmark && kind != "comment" {
		value = ""
	}
	o.emit(script.Step{Op: op, By: by, At: at, Len: n, Type: kind, Value: value})
}

// leave has a laptop catch up, and then delete, format, comment and type in each third of the book.
func (o *output) leave(name string, length int, random *rand.Rand) {
	const passage = 40
	o.sync(name)
	third := length / 3
	for i := 2; i >= 0; i-- {
		at := i*third + random.IntN(third-2*passage)
		o.emit(script.Step{Op: script.Delete, By: name, At: at + passage, Len: 10})
		o.format(script.Unmark, name, at, passage, "bold", "")
		o.format(script.Mark, name, at, passage, "comment", fmt.Sprint(name, "-", i))
		o.emit(script.Step{Op: script.Insert, By: name, At: at + passage/2, Text: "OFFLINE"})
	}
}
