package replica

import "github.com/stetsync/stet/internal/manuscriptlog"

// A host without a disk can pass what one laptop has read on to a new one, which then need only catch up.

// Bequeath returns the log as far as the laptop has read it, for Options.From, unless that cannot be trusted. The laptop must not be used again.
func (m *Manuscript) Bequeath() (_ manuscriptlog.State, ok bool) {
	if m.condition != sound || m.cutting != nil || m.hasLaidHides {
		return manuscriptlog.State{}, false
	} else if m.state.Doc.Unsent() > 0 {
		return m.state.Logged(), true
	}
	m.state.Doc.Track(nil)
	return m.state, true
}

func (m *Manuscript) inherit(s manuscriptlog.State) {
	m.state = s
	m.disk.rebase(manuscriptlog.StoredLog{Base: s.Ledger.Index})
	m.disk.flushed, m.disk.mustReplace = s.Ledger.Index, false
}
