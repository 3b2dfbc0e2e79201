package replica

import (
	"errors"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A pendingCut is a cut that a laptop has taken, and whose work it has left to its host.
type pendingCut struct {
	*text.Cut
	seal *text.Digest // the service's digest, once its Seal has come; finishCut compares the laptop's own with it
}

// applyToState applies an entry to the laptop's state, without waiting for the work of a cut.
func (m *Manuscript) applyToState(e *manuscriptlog.Entry) error {
	ledger := m.state.Ledger
	if ledger.Seals(e) && m.cutting != nil && m.cutting.seal == nil {
		m.cutting.seal = new(e.Digest)
		return m.state.ApplyBesideText(e)
	}
	if ledger.Seals(e) || e.Kind == manuscriptlog.Cut {
		if err := m.finishCut(); err != nil {
			return err
		}
	}
	if e.Kind != manuscriptlog.Cut || m.options.Cutting == nil {
		return m.state.Apply(e)
	}
	if err := m.state.ApplyBesideText(e); err != nil {
		return err
	}
	cut, err := m.state.Doc.StartCutBy(m.state.CutRule(e))
	if err == nil {
		m.cutting = &pendingCut{Cut: cut}
		m.options.Cutting(cut)
	}
	return err
}

// FinishCut takes the result of the work that Options.Cutting was given, as far as that is done.
func (m *Manuscript) FinishCut() {
	if m.cutting != nil && m.cutting.Ready() {
		_ = m.fail(m.finishCut()) // it has raised an alarm, and will ask again
	}
}

func (m *Manuscript) cutIsReady() bool { return m.cutting != nil && m.cutting.Ready() }

// finishCut completes the pending cut, if there is one, and checks its digest. It does the work itself if need be.
func (m *Manuscript) finishCut() error {
	c := m.cutting
	if c == nil {
		return nil
	}
	m.cutting = nil
	m.state.Doc.FinishCut()
	if c.seal != nil && *c.seal != m.state.Doc.Digest() {
		return manuscriptlog.ErrDigest
	}
	return nil
}

// loadState sets the state from the laptop's disk. That may hold a Seal which was stored before the laptop's own digest
// was known, and differs from it. The disk is sound all the same, so the laptop keeps its edits and reloads.
func (m *Manuscript) loadState(a manuscriptlog.StoredLog) (err error) {
	if m.state, err = a.Load(); err != nil {
		return err
	}
	return m.state.Resume(a, func(e *manuscriptlog.Entry) error {
		err := m.state.Apply(e)
		if errors.Is(err, manuscriptlog.ErrDigest) {
			m.condition = suspect
			return m.state.ApplyBesideText(e)
		}
		return err
	})
}
