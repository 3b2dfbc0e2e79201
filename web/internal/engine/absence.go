package engine

import (
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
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
	plain    []rune        // and this is the text before the next of them
	merging  bool          // the laptop is in the middle of catching up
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

// watch has the text report its changes, for as long as a session, the report or a merge needs them.
func (m *manuscript) watch() {
	if len(m.attached) > 0 || m.unseen || m.merging || m.report != nil && !m.report.Empty() {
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
	m.unseen, m.plain = unseen, nil
	if unseen {
		m.plain = []rune(m.laptop.Doc().Text())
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

// noteChange keeps the report in step with the text.
func (m *manuscript) noteChange(patch delta.Delta, byOthers bool) {
	if m.report == nil {
		return
	}
	if m.unseen && byOthers {
		m.report.Unseen(m.plain, patch)
	} else {
		m.report.Seen(patch)
	}
	if m.unseen {
		m.plain = away.Apply(m.plain, patch)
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
	m.merging = true
	m.setUnseen(m.seenTill == 0 || m.engine.now-m.seenTill > briefBreak || !m.hasPage() || mergesEdits)
	m.watch()
	return func() {
		showsNothingNew := len(delta.ComposeAll(m.changes)) == 0
		theirs := m.publish(nil) // empty too if it is too bulky to show
		// Though nothing new shows, others may have deleted or formatted words that this writer has moved.
		if mine != nil && (showsNothingNew || len(theirs) > 0) {
			m.findStrays(mine, theirs)
		}
		m.merging = false
		m.setUnseen(false)
		m.watch()
	}
}

// findStrays looks at a merge from both sides. The writer had the text mine, and the patch theirs has been applied to it.
func (m *manuscript) findStrays(mine *text.Doc, theirs delta.Delta) {
	shared, merged := mine.Logged(), m.laptop.Doc()
	before := shared.Slice(0, shared.Len())
	// If the log turned out to have some of the writer's own edits, they would pass for somebody else's.
	onlyOthers := merged.Unsent() == mine.Unsent()
	made := patchBetween(shared.Clone(), mine.Clone())
	sides := []away.Side{{Mine: true, Made: made, Text: mine, Then: theirs}}
	if onlyOthers && slices.ContainsFunc(made, func(op delta.Op) bool { return op.Delete > 0 }) {
		logged := merged.Logged()
		then := patchBetween(logged.Clone(), merged.Clone())
		sides = append(sides, away.Side{Made: patchBetween(shared, logged.Clone()), Text: logged, Then: then})
	}
	m.report.FindStrays(before, sides...)
}

// patchBetween follows each character from one state of a text to a later one. It uses up both.
func patchBetween(from, to *text.Doc) (patch delta.Delta) {
	from.Watch(func(p delta.Delta) { patch = p })
	from.Replace(to)
	return patch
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

// carryStray edits the text on the page's behalf, as one step to undo.
func (s *session) carryStray(r request) {
	if s.editUnseen(func() error { return s.page.EditUnseen(s.carryingPatch(r, s.laptop.Doc().Exact()), view.Manner{}) }) {
		s.dismiss(request{Strays: []int{r.Stray}})
	}
}

func (s *session) carryingPatch(r request, now delta.Source) delta.Delta {
	if s.report == nil {
		return nil
	}
	if r.To == nil {
		return s.report.Carry(r.Stray, now)
	}
	return s.report.CarryTo(r.Stray, s.page.Position(*r.To), now)
}

func (m *manuscript) reportRevision() int {
	if m.report == nil {
		return 0
	}
	return m.report.Revision
}
