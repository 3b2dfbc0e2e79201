package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
)

// This file follows what the disk has of each manuscript: writes, their failures, and its removal.

func (m *manuscript) write(w replica.Write) {
	m.lastWrite = w.Number
	m.engine.host.Write(replica.DocWrite{Name: m.name, Write: w})
}

// flush writes all that has changed, and reports whether anything had.
func (m *manuscript) flush() bool {
	w, ok := m.laptop.Flush()
	if ok {
		m.write(w)
	}
	return ok
}

// Durable is Laptop.Durable.
func (e *Engine) Durable(name string, number uint64) {
	if m := e.docs[name]; m != nil && m.laptop != nil {
		m.lastWritten = number
		m.writeFailed, m.logLost = false, false // after a failure, the host takes only a write that replaces everything
		e.Laptop.Durable(name, number)
	}
}

// unwritten reports whether there are edits that neither the disk nor the service has.
func (m *manuscript) unwritten() bool {
	s := m.laptop.Status()
	return s.Made > s.Acknowledged || m.logLost && s.Unsaved > 0
}

// DiskLost reports that the disk no longer has a manuscript's log as it was written, as when a site's data is cleared.
func (e *Engine) DiskLost(name string, now time.Duration) {
	if m := e.docs[name]; m != nil && m.laptop != nil {
		m.writeFailed, m.logLost = true, true
		m.whenIdle(func() { m.rewrite(now) })
	}
}

// DiskFailed is Laptop.WriteFailed, and tells the pages.
func (e *Engine) DiskFailed(name, why string, now time.Duration) {
	m := e.docs[name]
	if m == nil || m.laptop == nil {
		return
	}
	m.writeFailed = true
	m.whenIdle(func() {
		m.rewrite(now)
		alarm := noticeOf("alarm", fmt.Sprintf("the disk refused a write (%s); free some space, and keep this open", why))
		for _, s := range m.attached { // ahead of the events that wait for that disk
			if s.dormant {
				continue
			}
			if len(s.events) > 0 && s.events[0].urgent {
				s.events[0].checkpoint = 0
			}
			s.events = slices.Insert(s.events, 0, event{json: alarm})
		}
	})
}

// rewrite has the whole manuscript stored again, after a pause.
func (m *manuscript) rewrite(now time.Duration) {
	m.engine.WriteFailed(m.name, now)
	m.diskFailing = true
	m.checkpointDue = m.checkpointDue || m.lastIssued > m.lastDurable
}

// keepOffline makes the pin permanent, and calls back once the disk has that.
func (m *manuscript) keepOffline(done func(error)) {
	if m.err != nil {
		done(m.err)
		return
	}
	m.laptop.KeepOffline()
	m.keptOffline = true
	m.engine.Touch(m.name)
	m.onKept = append(m.onKept, done)
}

func (m *manuscript) reportKept() {
	switch {
	case len(m.onKept) == 0:
	case m.writeFailed:
		m.answerKept(errors.New("the disk refused a write; free some space, and keep this open"))
	case !m.laptop.Urgent() && m.lastWritten == m.lastWrite:
		m.answerKept(nil)
	}
}

func (m *manuscript) answerKept(err error) {
	for _, done := range m.onKept {
		done(err)
	}
	m.onKept = nil
}

// A leaver waits until a manuscript is off the disk. It is told whether the copies from fallbacks were kept.
type leaver func(keptCopies bool, err error)

// A removal is a manuscript that the host has been told to remove.
type removal struct {
	summary    Summary
	keptCopies bool
	leavers    []leaver
	id         uint64 // under which the laptop has left, or 0
	leftAt     time.Duration
}

func (m *manuscript) leave(discard bool, done leaver) {
	m.closeAbandoned()
	switch {
	case m.err != nil && (!discard || protocol.CheckName(m.name) != nil):
		done(false, m.err)
	case len(m.attached) > 0:
		done(false, errors.New("close the manuscript, in every tab, before leaving it"))
	case discard:
		if !m.discarded {
			m.failLeavers(fmt.Errorf("%s was discarded before it could be left", m.name))
		}
		m.discarded = true
		m.onLeft = append(m.onLeft, done)
	default:
		m.laptop.Leave()
		m.engine.Touch(m.name)
		m.onLeft = append(m.onLeft, done)
	}
}

// stay takes back a leaving that is still waiting, since a page wants the manuscript again.
func (m *manuscript) stay() {
	if m.laptop.Stay() {
		m.failLeavers(fmt.Errorf("%s was opened again before it could be left", m.name))
		m.engine.Touch(m.name)
	}
}

// reportRefusedLeave ends the wait for a leave that the service will not allow. The laptop goes on trying.
func (m *manuscript) reportRefusedLeave() {
	why := m.refusal()
	if len(m.onLeft) == 0 || why == nil || why.Code == protocol.Expired { // that token may be about to be renewed
		return
	}
	m.failLeavers(errors.New(why.Reason))
}

func (m *manuscript) failLeavers(why error) {
	for _, done := range m.onLeft {
		done(false, why)
	}
	m.onLeft = nil
}

// remove takes a manuscript that was left or discarded off the disk. Leaving keeps the copy from a fallback that the
// writer has not been told of, and the notice with it.
func (m *manuscript) remove() {
	e := m.engine
	r := removal{summary: Summary{Name: m.name}, leavers: m.onLeft}
	r.keptCopies = !m.discarded && slices.ContainsFunc(m.unheard, notice.isFallback)
	var notices []byte
	if r.keptCopies {
		notices = marshal(checkpoint{Unheard: m.unheard})
	}
	if m.laptop != nil {
		r.summary = m.summary()
		m.failSessions(replica.ErrLeft)
		m.answerKept(replica.ErrLeft)
		e.Close(m.name)
		if m.laptop.Status().Left {
			e.host.KeepLeaveRecords(e.LeaveRecords())
			r.id, r.leftAt = m.laptop.ID(), e.now
		}
	}
	delete(e.docs, m.name)
	if i := e.stored(m.name); i >= 0 {
		e.config.Stored = slices.Delete(e.config.Stored, i, i+1)
	}
	e.removals = append(e.removals, r)
	e.host.Remove(m.name, !r.keptCopies, notices)
}

// Removed answers the oldest Host.Remove, with why it failed if it did.
func (e *Engine) Removed(name, failure string) {
	r := e.removals[0]
	e.removals = e.removals[1:]
	var err error
	if failure != "" {
		err = fmt.Errorf("the disk refused to remove %s (%s)", name, failure)
		if e.stored(name) < 0 {
			e.config.Stored = append(e.config.Stored, r.summary)
		}
	} else if _, awaits := e.AwaitsSeal(r.id, r.leftAt, e.now); awaits {
		e.sealing = append(e.sealing, r)
		return
	}
	r.report(err)
}

func (r removal) report(err error) {
	for _, done := range r.leavers {
		done(r.keptCopies, err)
	}
}

// reportSealed ends the leavings that no longer wait for their notes, and returns when to look again, at the latest.
func (e *Engine) reportSealed(wake time.Duration) time.Duration {
	e.sealing = slices.DeleteFunc(e.sealing, func(r removal) bool {
		if until, awaits := e.AwaitsSeal(r.id, r.leftAt, e.now); awaits {
			wake = min(wake, until)
			return false
		}
		r.report(nil)
		return true
	})
	return wake
}
