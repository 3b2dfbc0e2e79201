package replica

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// One manuscript's work must not hold up the laptop's others. So a Laptop does only quick work itself, such as applying
// a co-editor's keystroke. Whatever may be slow it hands to its host as a Task, and until that is finished it leaves
// the manuscript alone:
//
//	a message arrives ─▶ quick? ── yes ─▶ applied at once
//	                       │ no
//	                       ▼
//	                     inbox ─▶ Ready.Tasks ─▶ the host calls Run, without its lock ─▶ Finish
//
// Later messages for that manuscript wait in the inbox, so they stay in order. Between two tasks its own edits are
// written and sent as usual.

const (
	quickTime     = 300 * time.Microsecond // by Ledger.Cost, for one manuscript between two polls
	quickBytes    = 8 << 10                // a longer message is slow even to decode
	taskBytes     = 64 << 10               // of messages; a task takes no more after this
	maxInboxBytes = 16 << 20               // a manuscript that is further behind asks again instead
)

// A Task is slow work on one manuscript. The host calls Run, on any goroutine, and then the Laptop's Finish.
// While Run lasts the host must not use that manuscript, whose hooks Run calls.
type Task struct {
	Name string
	Run  func()

	doc *openManuscript
}

// A taskQueue is what waits for a manuscript's next task, or for the end of the present one.
type taskQueue struct {
	busy          bool          // a task has been handed out, and is not finished
	inbox         [][]byte      // messages for the next task
	inboxBytes    int           // of those
	resnapshotDue bool          // the next task calls Resnapshot
	afterTask     []func()      // calls that came while it was busy
	spent         time.Duration // the cost of the quick work done since the last Poll
}

// UseTasks makes the laptop hand its slow work to the host. Without it, Ready has no Tasks.
func (r *Laptop) UseTasks() { r.usesTasks = true }

// StartTask makes a task of the host's own work on a manuscript, which must not have one already.
func (r *Laptop) StartTask(name string, run func()) Task {
	d := r.byName[name]
	if d != nil {
		d.busy = true
	}
	return Task{Name: name, Run: run, doc: d}
}

// Finish reports that a task has been run.
func (r *Laptop) Finish(t Task) {
	d := t.doc
	if d == nil || r.byName[t.Name] != d {
		return // it has been closed
	}
	after := d.afterTask
	d.busy = false
	d.afterTask = nil
	for _, call := range after {
		call()
	}
	r.touch(d)
}

// whenIdle makes a call on a manuscript now, or else once its task is finished.
func (d *openManuscript) whenIdle(call func()) {
	if d.busy {
		d.afterTask = append(d.afterTask, call)
	} else {
		call()
	}
}

// endSession forgets a manuscript's channel, and the messages from it that wait. Losing those does no harm.
func (r *Laptop) endSession(d *openManuscript) {
	delete(r.byChannel, d.channel)
	r.endTurn(d)
	d.channel, d.listens = 0, false
	d.inbox = nil
	d.inboxBytes = 0
	d.whenIdle(d.Reset)
	r.touch(d)
}

// deliver gives a manuscript a message, now or in a task.
func (r *Laptop) deliver(d *openManuscript, msg []byte) {
	r.touch(d)
	if !r.usesTasks {
		_ = d.Receive(msg) // it has raised an alarm, and will ask again
		return
	}
	if !d.busy && len(d.inbox) == 0 {
		if done := d.receiveQuickly(msg, &d.spent); done {
			return
		}
	}
	if d.inboxBytes > maxInboxBytes {
		r.closeChannel(d)
		r.endSession(d)
		return
	}
	d.inbox = append(d.inbox, slices.Clone(msg))
	d.inboxBytes += len(msg) + protocol.QueueOverhead
}

// handOutTask gives the host whatever slow work is due on a manuscript.
func (r *Laptop) handOutTask(d *openManuscript) {
	d.spent = 0
	if len(d.inbox) == 0 && !d.resnapshotDue && !d.cutIsReady() {
		return
	}
	n, bytes := 0, 0
	for ; n < len(d.inbox) && bytes < taskBytes; n++ {
		bytes += len(d.inbox[n]) + protocol.QueueOverhead
	}
	m := d.Manuscript
	messages := slices.Clone(d.inbox[:n])
	resnapshot := d.resnapshotDue
	d.inbox = slices.Delete(d.inbox, 0, n)
	d.inboxBytes -= bytes
	d.resnapshotDue = false
	r.ready.Tasks = append(r.ready.Tasks, r.StartTask(d.name, func() {
		m.FinishCut()
		if resnapshot {
			m.Resnapshot()
		}
		for _, msg := range messages {
			_ = m.Receive(msg)
		}
	}))
}

// receiveQuickly is Receive if that is quick, and then adds to the time spent. Otherwise it does nothing, and reports false.
// It never takes part of a delivery, since the laptop could not offer the state in between.
func (m *Manuscript) receiveQuickly(msg []byte, spent *time.Duration) bool {
	switch kind := protocol.KindOf(msg); {
	case kind == protocol.MsgPart, kind == protocol.MsgRefusal, len(msg) > quickBytes:
		return false // it may have to load a snapshot, or to make one
	case kind != protocol.MsgEntries, m.phase == watching:
		_ = m.Receive(msg)
		return true
	}
	entries, err := protocol.DecodeEntries(msg)
	if err != nil {
		return true
	}
	var cost time.Duration
	_ = entries.Segment.Each(m.state.Ledger.Index, func(_ uint64, e *manuscriptlog.Entry) error { // follow meets any error too
		cost += m.cost(e)
		return nil
	})
	if *spent+cost >= quickTime {
		return false
	}
	*spent += cost
	_ = m.follow(entries)
	return true
}

// cost is Ledger.Cost, but knows that a cut goes through the text, and may have to wait for the one before.
func (m *Manuscript) cost(e *manuscriptlog.Entry) time.Duration {
	ledger := m.state.Ledger
	sealsOwnCut := e.Kind == manuscriptlog.Seal && m.cutting != nil && m.cutting.seal == nil
	large := ledger.Weight+ledger.Window.Weight > 1000*text.RunWeight
	if large && (e.Kind == manuscriptlog.Cut || e.Kind == manuscriptlog.Seal && !sealsOwnCut) {
		return quickTime
	}
	return ledger.Cost(e)
}
