package protocol

import (
	"errors"

	"github.com/stetsync/stet/text"
)

// A cutting is a cut that a laptop has taken, and whose work it has left to its host.
type cutting struct {
	*text.Cut
	seal *text.Digest // the service's, if that has come
}

// fold applies an entry to the laptop's state, without waiting for the work of a cut.
func (l *Laptop) fold(e *Entry) error {
	if e.Kind == Cut {
		l.remember()
	}
	seals := e.Kind == Seal && e.Number == l.state.Ledger.Newest().Index
	if seals && l.cutting != nil && l.cutting.seal == nil {
		l.cutting.seal = new(e.Digest)
		return l.state.Ledger.Apply(e)
	}
	if seals || e.Kind == Cut || e.Kind == Restore {
		if err := l.finishCut(); err != nil {
			return err
		}
	}
	if e.Kind != Cut || l.options.Cutting == nil {
		return l.state.apply(e)
	}
	if err := l.state.Ledger.Apply(e); err != nil {
		return err
	}
	l.state.aliases.follow(e, l.state.Ledger, l.state.Doc)
	kept := l.state.Ledger.kept()
	cut, err := l.state.Doc.StartCut(kept[:len(kept)-1])
	if err == nil {
		l.cutting = &cutting{Cut: cut}
		l.options.Cutting(cut)
	}
	return err
}

// FinishCut takes the result of the work that Options.Cutting was last given, if that is done, and checks its digest.
func (l *Laptop) FinishCut() {
	if l.cutting != nil && l.cutting.Ready() {
		_ = l.fail(l.finishCut()) // it has raised an alarm, and will ask again
	}
}

// finishCut does the work itself if need be.
func (l *Laptop) finishCut() error {
	c := l.cutting
	if c == nil {
		return nil
	}
	l.cutting = nil
	if l.state.Doc.FinishCut(); c.seal != nil && *c.seal != l.state.Doc.Digest() {
		return ErrDigest
	}
	return nil
}

// restore sets the state from the laptop's disk. That may hold a Seal which was stored before the laptop's own digest
// was known, and differs from it. The disk is sound all the same, so the laptop keeps its edits and reloads.
func (l *Laptop) restore(a Archive) (err error) {
	if l.state, err = a.At(a.Last()); !errors.Is(err, ErrDigest) {
		return err
	}
	l.reload = true
	return a.each(l.state.Ledger.Index, a.Last(), func(e *Entry) error {
		if e.Kind == Seal {
			return l.state.Ledger.Apply(e)
		}
		return l.state.apply(e)
	})
}
