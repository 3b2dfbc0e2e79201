package versions

import (
	"errors"
	"iter"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A replayer reads a stored log at many points. If they come in order, it takes one replay for them all.
type replayer struct {
	storedLog manuscriptlog.StoredLog
	state     manuscriptlog.State
	at        point
	entry     *manuscriptlog.Entry // that the point is in, if it has been read
	next      func() (*manuscriptlog.Entry, error, bool)
	stop      func() // nil until the replay has begun

	spares func(member int, deletion point) bool // if it is set, it says which deletions to leave undone
}

var errClosed = errors.New("the replay has been closed")

func (r *replayer) close() {
	if r.stop != nil {
		r.stop()
	}
}

func (r *replayer) restart() error {
	r.close()
	a := r.storedLog
	state, err := a.At(a.Base)
	if err != nil {
		return err
	}
	*r = replayer{storedLog: a, spares: r.spares, state: state, at: point{state.Ledger.Index + 1, 0}}
	r.next, r.stop = iter.Pull2(func(yield func(*manuscriptlog.Entry, error) bool) {
		err := a.Each(state.Ledger.Index, a.Last(), func(e *manuscriptlog.Entry) error {
			if !yield(e, nil) {
				return errClosed
			}
			return nil
		})
		if err != nil && !errors.Is(err, errClosed) {
			yield(nil, err)
		}
	})
	return nil
}

// stateAt returns the state at a point, which lasts until the next call. Its ledger stops short of the entry that the
// point is in.
func (r *replayer) stateAt(p point) (manuscriptlog.State, error) {
	if r.stop == nil || p.compare(r.at) < 0 {
		if err := r.restart(); err != nil {
			return manuscriptlog.State{}, err
		}
	}
	return r.state, r.state.Doc.Batch(func() error {
		for r.at.compare(p) < 0 {
			if err := r.advance(p); err != nil {
				return err
			}
		}
		return nil
	})
}

// source describes the state that stateAt has last returned.
func (r *replayer) source() Source {
	from := Source{Ledger: r.state.Ledger, Order: r.state.Doc.StoredOrder()}
	if r.at.edit > 0 {
		from.begun = &manuscriptlog.Entry{Member: r.entry.Member, Edits: r.entry.Edits[:r.at.edit]}
	}
	return from
}

// advance goes on to the next entry, or to a point before that.
func (r *replayer) advance(to point) (err error) {
	if r.entry == nil {
		var more bool
		if r.entry, err, more = r.next(); err != nil {
			return err
		} else if !more {
			return errors.New("the log ends before a version's point")
		}
	}
	e, from := r.entry, r.at
	if to.entry == r.at.entry {
		r.at = to
		return r.apply(e, from, to.edit)
	}
	r.at, r.entry = point{r.at.entry + 1, 0}, nil
	if from.edit == 0 && (r.spares == nil || e.Kind != manuscriptlog.Edits) {
		return r.state.Apply(e)
	}
	if err := r.state.Ledger.Apply(e); err != nil {
		return err
	}
	return r.apply(e, from, len(e.Edits))
}

func (r *replayer) apply(e *manuscriptlog.Entry, from point, to int) error {
	for i, edit := range e.Edits[from.edit:to] {
		if (edit.Kind == text.Delete || edit.Kind == text.Hide) && r.spares != nil && r.spares(e.Member, point{from.entry, from.edit + i}) {
			continue
		}
		if err := r.state.Doc.Apply(edit); err != nil && !errors.Is(err, text.ErrInvalid) {
			return err
		}
	}
	return nil
}
