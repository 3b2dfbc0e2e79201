package engine

import "github.com/stetsync/stet/internal/protocol"

// Access is what a laptop's tokens say of one manuscript. The service has the last word: it may have revoked one.
type Access struct {
	ReadOnly  bool // the best of them allows only reading
	HasReader bool // one of them allows only reading, or may, so there is something to fall back on
	Writes    bool // the best of them says that it allows writing
}

func (a Access) isDoubtful() bool { return a.HasReader || !a.Writes }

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
	m.laptop.DoubtWriting(access.isDoubtful())
	if !access.ReadOnly {
		m.laptop.SetReadOnly(false)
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
		m.staleRefusal = why
		m.wasDemoted, m.demotedIn = true, m.engine.Session(m.name)
		m.engine.Touch(m.name)
	}
}

// askToWriteAgain lets a writer that the service has made a reader ask for a grant once in each later session. The service
// ends a session when the access hook changes its answer. Nothing can be typed until the grant comes, and a refusal makes it
// a reader again. A closed manuscript asks too, since it may next be opened offline.
func (m *manuscript) askToWriteAgain() {
	if m.access.ReadOnly || !m.hasPage() && !m.wasDemoted || len(m.onLeft) > 0 {
		return
	}
	if m.laptop.Status().Following && m.engine.Session(m.name) != m.demotedIn && m.laptop.TryWriting() {
		m.engine.Touch(m.name)
	}
}
