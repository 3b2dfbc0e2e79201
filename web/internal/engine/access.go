package engine

import "github.com/stetsync/stet/internal/protocol"

// Access is what a laptop's tokens say of one manuscript. The service has the last word: it may have revoked one.
type Access struct {
	ReadOnly  bool // the best of them allows only reading
	HasReader bool // one of them allows only reading, or may, so there is something to fall back on
}

// SetAccess follows a change of tokens. A reader that may now write asks for a grant.
func (e *Engine) SetAccess(name string, access Access) {
	m := e.docs[name]
	if m != nil && m.busy {
		m.whenIdle(func() { e.SetAccess(name, access) })
		return
	}
	if m == nil || m.laptop == nil {
		return
	}
	m.access = access
	if !access.ReadOnly {
		m.laptop.SetReadOnly(false)
		m.demotion = notDemoted
		e.Touch(name)
	}
}

// fallBackToReading turns a writer into a reader once the service has refused to let it write. It does not go by the tokens
// alone, because this cannot be undone offline, and they may seem to have expired only by this device's clock.
func (m *manuscript) fallBackToReading() {
	why := m.refusal()
	if why == nil || why.Code != protocol.Denied || !m.access.HasReader || m.laptop.Status().Unsaved > 0 {
		return
	}
	if m.laptop.SetReadOnly(true) {
		m.staleRefusal, m.demotion = why, demoted
		m.engine.Touch(m.name)
	}
}

// A demotion says how far a writer has come that the service has made a reader.
type demotion int

const (
	notDemoted  demotion = iota
	demoted              // it has yet to catch up as a reader
	reading              // it has caught up
	interrupted          // its session has ended or been refused since, so its access may have changed
)

// askToWriteAgain lets such a reader ask for a grant once in each later session. The service ends a session when the access
// hook changes its answer. Nothing can be typed until the grant comes, and a refusal makes it a reader again.
func (m *manuscript) askToWriteAgain() {
	s := m.laptop.Status()
	switch {
	case m.demotion == demoted && s.Following:
		m.demotion = reading
	case m.demotion == demoted && m.refusal() != nil, m.demotion == reading && !s.Following:
		m.demotion = interrupted
	case m.demotion == interrupted && s.Following:
		isBlank := m.laptop.Ledger().Index == 0 // which takes edits without a grant
		if m.hasPage() && !m.access.ReadOnly && !isBlank && len(m.onLeft) == 0 {
			m.engine.SetAccess(m.name, m.access)
		}
	}
}
