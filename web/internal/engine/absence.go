package engine

import (
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/web/internal/away"
)

// This file keeps a manuscript's "While you were away" report. It is the engine's job and not the page's, because a
// laptop also catches up on manuscripts that no page has open. The report is stored with the sessions, so in the same
// commit as the text that its positions are in.

// briefBreak is how long an open manuscript can be out of touch before its writer counts as having been away.
const briefBreak = 10 * time.Second

type absence struct {
	report   *away.Report  // nil until a page has asked for one
	unseen   bool          // others' changes are going unseen,
	before   *away.Reading // and this is the text before the next of them
	isEnding bool          // the next is the last, so the text need not be read again after it
	seenTill time.Duration // the last time that a page showed the manuscript live; 0 for never, or before a sleep
}

// A sleeper notices that the laptop has slept. It then still believes that it is following, over a connection that is likely dead.
type sleeper struct {
	polledAt  time.Time // by the wall clock, since the other may stand still in a sleep
	wokeAt    time.Duration
	justWoken bool // nothing has shown since then that it is in touch
}

// noteSleep must be called before each poll, which is due at least every backgroundPause.
func (e *Engine) noteSleep(now time.Duration) {
	wall := time.Now().Round(0)
	if now-e.now > briefBreak || wall.Sub(e.polledAt) > briefBreak && !e.polledAt.IsZero() {
		e.wokeAt, e.justWoken = now, true
		for _, m := range e.docs {
			m.seenTill = 0
		}
	}
	e.polledAt = wall
}

// Receive is Laptop.Receive.
func (e *Engine) Receive(message []byte, now time.Duration) {
	if now > e.wokeAt+briefBreak { // an earlier one may have come before the sleep
		e.justWoken = false
	}
	e.Laptop.Receive(message, now)
}

// hasPage reports whether the writer has the manuscript open.
func (m *manuscript) hasPage() bool {
	return slices.ContainsFunc(m.attached, func(s *session) bool { return !s.dormant })
}

// watch has the text report its changes, for as long as a session or the report needs them.
func (m *manuscript) watch() {
	if len(m.attached) > 0 || m.unseen {
		m.laptop.Doc().Watch(func(patch delta.Delta) { m.changes = append(m.changes, patch) })
	} else {
		m.laptop.Doc().Watch(nil)
	}
}

// setUnseen says whether the changes from now on are ones that the writer misses.
func (m *manuscript) setUnseen(unseen bool) {
	if unseen == m.unseen {
		return
	}
	m.publish(nil)
	m.unseen, m.before = unseen, nil
	if unseen {
		m.before = away.Read(m.laptop.Doc())
	}
	m.watch()
}

// trackAbsence follows others' changes while the laptop is online and no page has the manuscript open.
func (m *manuscript) trackAbsence() {
	following := m.laptop.Status().Following
	if following && m.hasPage() && !m.engine.justWoken {
		m.seenTill = m.engine.now
	}
	m.setUnseen(m.report != nil && following && !m.hasPage())
}

// noteChange adds a change to the report, if the writer has missed it. Any change may mend a stray.
func (m *manuscript) noteChange(patch delta.Delta, byOthers bool) {
	if m.report != nil {
		m.report.ForgetMended(m.laptop.Doc())
	}
	if !m.unseen {
		return
	}
	if byOthers {
		m.report.Unseen(m.before, m.laptop.Doc(), patch)
	}
	if !m.isEnding {
		m.before = away.Read(m.laptop.Doc())
	}
}

// catchingUp is replica.Options.CatchingUp.
func (m *manuscript) catchingUp(exactly bool) (done func()) {
	doc := m.laptop.Doc()
	mergesEdits := exactly && doc.Unsent() > 0
	if m.report == nil || m.laptop.Ledger().Index == 0 {
		return func() {}
	}
	m.publish(nil)
	var mine *text.Doc
	if mergesEdits {
		mine = doc.Clone()
	}
	m.setUnseen(m.seenTill == 0 || m.engine.now-m.seenTill > briefBreak || !m.hasPage() || mergesEdits)
	before := m.before
	return func() {
		showsNothingNew := len(delta.ComposeAll(m.changes)) == 0
		m.isEnding = true
		theirs := m.publish(nil) // empty too if it is too bulky to show
		// Though nothing new shows, this writer's edits may have undone others'.
		if mine != nil && (showsNothingNew || len(theirs) > 0) {
			m.report.FindStrays(mine, before, m.laptop.Doc())
		}
		m.setUnseen(false)
		m.isEnding = false
	}
}

// viewReport answers a page's call. The first call starts the reports on this manuscript.
func (m *manuscript) viewReport() away.View {
	m.publish(nil)
	if m.report == nil {
		m.report, m.checkpointDue = &away.Report{}, true
	}
	return m.report.View(m.laptop.Doc())
}

func (m *manuscript) dismiss(r request) {
	if m.report == nil {
		return
	}
	if r.Changes {
		m.report.DismissChanges()
	}
	for _, id := range r.Strays {
		m.report.DismissStray(id)
	}
	m.checkpointDue = true
}

func (m *manuscript) storedReport() *away.Stored {
	if m.report == nil {
		return nil
	}
	return m.report.Store(m.laptop.Doc())
}

func (m *manuscript) reportRevision() int {
	if m.report == nil {
		return 0
	}
	return m.report.Revision
}
