package replica

import (
	"errors"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Background is slow work during which a manuscript can be used: a *text.Cut, or loading cold pins. A host calls either Work,
// or else Step until that reports the end.
type Background interface {
	Work()
	Step() bool
}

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
	if m.fetch.isLoaded() {
		_ = m.fail(m.finishFetch())
	}
}

func (m *Manuscript) cutIsReady() bool {
	return m.cutting != nil && m.cutting.Ready() || m.fetch.isLoaded()
}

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
func (m *Manuscript) loadState(a manuscriptlog.Archive) (err error) {
	m.state, err = a.Follow(a.Last())
	if !errors.Is(err, manuscriptlog.ErrDigest) {
		return err
	}
	m.condition = suspect
	return a.Each(m.state.Ledger.Index, a.Last(), func(e *manuscriptlog.Entry) error {
		if e.Kind == manuscriptlog.Seal {
			return m.state.ApplyBesideText(e)
		}
		return m.state.Apply(e)
	})
}
