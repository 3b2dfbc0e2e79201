package client

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A laptop has one lock, which is held only for quick work. A manuscript's slow work, such as catching up or applying a
// long delivery, is a task that runs without it. Only calls on that one manuscript wait meanwhile.

// taskState says whether a manuscript has a task. The laptop's lock guards it.
type taskState struct {
	running       bool // a task is using the manuscript; only that task changes this
	callers       int  // how many calls wait for it to end; they go before the next task
	statusChanged bool // changed was called meanwhile, and must be again when it ends
}

// lock takes the laptop's lock, once no task is using the manuscript.
func (m *Manuscript) lock() {
	m.laptop.mu.Lock()
	m.awaitTask()
}

// awaitTask needs the lock, and releases it while it waits.
func (m *Manuscript) awaitTask() {
	if !m.task.running {
		return
	}
	m.task.callers++
	for m.task.running {
		m.laptop.taskChanged.Wait()
	}
	m.task.callers--
	m.laptop.taskChanged.Broadcast()
}

// run runs a task, without the laptop's lock.
func (m *Manuscript) run(task replica.Task) {
	l := m.laptop
	l.mu.Lock()
	defer l.mu.Unlock()
	for m.task.callers > 0 {
		l.taskChanged.Wait()
	}
	if !l.closed && m.removed == nil {
		m.task.running = true
		l.mu.Unlock()
		task.Run()
		l.mu.Lock()
		m.task.running = false
		l.taskChanged.Broadcast()
	}
	l.replica.Finish(task)
	if m.task.statusChanged {
		m.task.statusChanged = false
		m.changed()
	}
	if !l.closed {
		l.poll()
	}
}

// callback calls one of the application's functions with the laptop's lock, which a task has to take first.
func (m *Manuscript) callback(f func()) {
	if m.task.running {
		m.laptop.mu.Lock()
		defer m.laptop.mu.Unlock()
	}
	f()
}

// attachHooks passes what the state machine reports on to the application.
func (m *Manuscript) attachHooks(o *replica.Options) {
	h := &m.hooks
	o.OnNotice = func(n replica.Notice) { m.callback(func() { h.notice(n) }) }
	o.OnPresence = func(p protocol.Presence) { m.callback(func() { h.presence(p) }) }
	if h.inside.Entry != nil {
		o.OnEntry = func(index uint64, e *manuscriptlog.Entry) { m.callback(func() { h.inside.Entry(index, e) }) }
	}
	if h.inside.Mended != nil {
		o.OnMended = func(edits []text.Edit) { m.callback(func() { h.inside.Mended(edits) }) }
	}
	if h.inside.Logged != nil {
		o.OnLogged = func(e *text.Edit, window uint32) { m.callback(func() { h.inside.Logged(e, window) }) }
	}
}
