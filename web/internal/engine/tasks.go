package engine

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/timeslice"
	"github.com/stetsync/stet/text"
)

// All manuscripts share one thread. So slow work on one, such as loading it or applying a long delivery, is a task that
// runs a slice at a time, and the others are served in between. Requests for that one manuscript wait.

const (
	usualSlice  = 30 * time.Millisecond
	typingSlice = time.Millisecond // while somebody is editing another manuscript,
	typingPause = 2 * time.Second  // that is, until so long after the last edit
)

type task struct {
	replica.Task
	*timeslice.Job
	manuscript *manuscript
}

// startTask has work done on the manuscript, which must have no task.
func (m *manuscript) startTask(work func()) { m.addTask(m.engine.StartTask(m.name, work)) }

func (m *manuscript) addTask(t replica.Task) {
	m.busy = true
	m.engine.tasks = append(m.engine.tasks, task{t, timeslice.New(func() {
		t.Run()
		m.publish(nil)
	}), m})
}

// whenIdle makes a call now, or else once the manuscript's task has ended.
func (m *manuscript) whenIdle(f func()) {
	if m.busy {
		m.afterTask = append(m.afterTask, f)
	} else {
		f()
	}
}

// stepTask gives the next task in turn a slice, and reports whether there was one.
func (e *Engine) stepTask() bool {
	if len(e.tasks) == 0 {
		return false
	}
	t := e.tasks[0]
	m := t.manuscript
	e.tasks = slices.Delete(e.tasks, 0, 1)
	if !t.Step(e.sliceFor(m)) {
		m.slowSinceCut = true
		e.tasks = append(e.tasks, t)
		return true
	}
	after := m.afterTask
	m.busy, m.afterTask = false, nil
	e.Finish(t.Task)
	for _, f := range after {
		f()
	}
	return true
}

func (e *Engine) sliceFor(m *manuscript) time.Duration {
	for _, other := range e.docs {
		if other != m && e.now < other.typingUntil {
			return typingSlice
		}
	}
	return usualSlice
}

// A cut's work needs no task, since the manuscript can be used meanwhile.
type cut struct {
	*text.Cut
	manuscript *manuscript
}

func (m *manuscript) cutting(c *text.Cut) {
	m.slowSinceCut = false
	m.engine.cuts = append(m.engine.cuts, cut{c, m})
}

// stepCut does a little of the next cut's work in turn, and reports whether there was any.
func (e *Engine) stepCut() bool {
	i := slices.IndexFunc(e.cuts, func(c cut) bool { return !c.manuscript.busy })
	if i < 0 {
		return false
	}
	c := e.cuts[i]
	e.cuts = slices.Delete(e.cuts, i, i+1)
	switch m := c.manuscript; {
	case e.docs[m.name] != m: // it has been left
	case m.slowSinceCut: // the last step would apply those slow edits again, all at once
		m.startTask(c.Work)
	case c.Step():
		e.Touch(m.name)
	default:
		e.cuts = append(e.cuts, c)
	}
	return true
}
