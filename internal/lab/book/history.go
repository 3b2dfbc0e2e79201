package book

import (
	"github.com/stetsync/stet/internal/lab/script"
)

// play writes the whole script and returns the text that the five laptops end with.
func play(c config, plan []plannedMark, out *output) *text {
	doc := newText()
	author := &editor{doc: doc, out: out, prose: c.prose, rng: c.random(streamText)}
	marks := &marker{editor: author, rng: c.random(streamMarks), prefix: "c", backlog: max(10, c.marks/100)}
	syncAll := func() {
		for _, name := range Writers {
			out.sync(name)
		}
	}
	// due says how many of n evenly spread events should have happened by now.
	due := func(n int) int { return int(int64(n) * int64(min(doc.typed(), c.typed)) / int64(c.typed)) }

	var away *absence
	cuts, turnLeft := 0, 0
	syncAll()
	for doc.typed() < c.typed || doc.length < c.length {
		if out.stopped {
			return doc
		}
		if turnLeft == 0 {
			if author.name != "" {
				out.sync(author.name)
			}
			author.name = pick(author.rng, Writers)
			turnLeft = between(author.rng, 20, 400)
			out.sync(author.name)
			author.jump()
		}
		turnLeft--

		grown := min(1, float64(doc.typed()+1)/(growthShare*float64(c.typed)))
		if doc.typed() < c.typed {
			author.work(int(grown * float64(c.length)))
		} else {
			author.draft(c.length - doc.length) // make good the last big cut
		}

		for ; len(plan) > 0 && plan[0].due <= doc.typed(); plan = plan[1:] {
			marks.layPlanned(plan[0])
		}
		for !c.visible && marks.steps < due(c.marks) {
			marks.step()
		}

		if away == nil && c.away > 0 && grown == 1 && doc.length >= c.length*99/100 {
			out.sync(author.name)
			away = leave(c, doc, out)
		}
		if away != nil {
			away.workUntil(c.away * (doc.typed() - away.since) / max(1, c.typed-away.since))
		}

		// Cuts fall in the middle of turns, so the author usually has edits in flight.
		for cuts < due(c.cuts) {
			cuts++
			out.emit(script.Step{Op: script.Cut})
			syncAll()
			if cuts%10 == 0 {
				out.emit(script.Step{Op: script.Stats})
			}
		}
	}
	for _, m := range plan {
		marks.layPlanned(m)
	}
	out.sync(author.name)

	lastCuts := 3
	if c.rest {
		lastCuts += 2
	}
	for range lastCuts {
		if away != nil {
			out.sync(Away) // first, so that one round brings its edits to everyone
		}
		syncAll()
		out.emit(script.Step{Op: script.Cut})
	}
	out.emit(script.Step{Op: script.Stats})
	out.emit(script.Step{Op: script.Read, By: Writers[0]})
	return doc
}

// An absence is the away laptop working on its own copy of the text.
type absence struct {
	editor *editor
	marks  *marker
	since  int // characters typed when it left
}

func leave(c config, doc *text, out *output) *absence {
	out.sync(Away)
	rng := c.random(streamAway)
	e := &editor{name: Away, doc: doc.clone(), out: out, prose: c.prose, rng: rng}
	e.jump()
	return &absence{editor: e, marks: &marker{editor: e, rng: rng, prefix: "a", backlog: 20}, since: doc.typed()}
}

// workUntil copy-edits until the laptop has taken the given number of offline steps.
func (a *absence) workUntil(steps int) {
	for e := a.editor; e.out.awayEdits < steps; {
		e.wander()
		switch p := e.rng.IntN(100); {
		case p < 40:
			a.marks.step()
		case p < 95:
			e.replaceWords()
		default:
			e.replaceSentence()
		}
	}
}
