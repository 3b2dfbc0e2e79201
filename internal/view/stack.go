package view

import "slices"

// The most steps that a stack holds, and the most bytes of text in all but its newest.
const (
	maxSteps = 200
	maxBytes = 4 << 20
)

// maxJoined bounds the separate changes that are grouped into one step, and again those in all the older steps. Typing on is not
// separate, so only a program gets this far. If it never paused, it could otherwise undo all that it has ever done, and no cut
// could close what it has deleted.
const maxJoined = 5000

// A stack holds steps that take something back, the newest last. None is empty.
type stack []stacked

type stacked struct {
	step       step // to be made from its last action to its first
	bytes      int
	joined     int    // changes after its first, apart from those that only went on with the one before
	generation uint32 // none of the Hides that it would undo has a lower one
}

// push starts a step, for add to fill. It makes room by dropping the oldest.
func (s stack) push(generation uint32) stack {
	keep := len(s)
	for bytes, joined := 0, 0; keep > 0 && len(s)-keep < maxSteps-1; keep-- {
		if bytes, joined = bytes+s[keep-1].bytes, joined+s[keep-1].joined; bytes > maxBytes || joined > maxJoined {
			break
		}
	}
	return append(slices.Delete(s, 0, keep), stacked{generation: generation})
}

// add puts more actions in the newest step, and reports whether the next change may join that.
func (s stack) add(back step) (stack, bool) {
	newest := &s[len(s)-1]
	before := len(newest.step)
	for _, a := range back {
		newest.step = newest.step.with(a)
		for _, op := range a.text {
			newest.bytes += len(op.Insert)
		}
	}
	if len(newest.step) == 0 {
		return s[:len(s)-1], false
	}
	if before > 0 && len(newest.step) > before {
		newest.joined++
	}
	return s, newest.joined < maxJoined
}

// onlyRestoring returns the newest steps, as far as they do nothing but bring text back.
func (s stack) onlyRestoring() stack {
	first := len(s)
	for ; first > 0 && !slices.ContainsFunc(s[first-1].step, func(a action) bool { return a.kind != restore }); first-- {
		for i := range s[first-1].step {
			s[first-1].step[i].remade = true
		}
	}
	return slices.Delete(s, 0, first)
}

// Generations numbers the Hides of all who write for one replica, so that a cut can tell which of them nobody can undo any
// longer, and need not keep those: see text.Author.Generation. It must last as long as the replica's id. The zero value is
// ready to use.
type Generations struct {
	current uint32
	writers []*Writer
	lastCut *lastCut

	droppedUnder uint32 // see dropSpentMoves
}

func (g *Generations) newWriter(laptop Laptop) *Writer {
	w := &Writer{laptop: laptop, doc: laptop.Doc(), generations: g}
	g.writers = append(g.writers, w)
	return w
}

// next returns the generation for a step. A Hide is given up two generations later, so a new one starts only when some writer's
// oldest step or clipboard is of the current one, and none has an older.
func (g *Generations) next() uint32 {
	var oldest []uint32
	for _, w := range g.writers {
		for _, s := range []stack{w.undo, w.redo} {
			if len(s) > 0 {
				oldest = append(oldest, s[0].generation)
			}
		}
		if w.clipboard != nil && !w.clipboard.spent {
			oldest = append(oldest, w.clipboard.generation)
		}
	}
	if g.current == 0 || len(oldest) > 0 && slices.Min(oldest) == g.current {
		g.current++
	}
	return g.current
}
