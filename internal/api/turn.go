package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// Imports of one manuscript take turns, whichever servers they come through. The queue is the manuscript's ledger: each
// import joins it as a laptop, and waits until no earlier import holds a pin there.

// importer is the name of each laptop that makes an import, after its token's subject.
const importer = owner.Importer

// hasImported reports whether a member is an import that has edited the manuscript since that was last erased.
func hasImported(m manuscriptlog.Member) bool {
	return m.IsImporter() && m.Last != text.Stamp{}
}

// turn is how long an import waits for the one before it.
var turn = 10 * time.Second

// errOvertaken means that an import may have been retired, and a later one have taken its turn.
var errOvertaken = errors.New("a later import may have begun")

// errOutgrown means that a manuscript has become too large for an import's place, while that waited.
var errOutgrown = errors.New("the manuscript needs a large place")

// startImport returns an import whose turn has come. One that is overtaken starts again, as the last.
func (a *API) startImport(ctx context.Context, r *request) (*virtualLaptop, error) {
	options := replica.Options{Name: importer, NoFallback: true, Errand: manuscriptlog.ThreadsErrand}
	if r.brings != "" { // so that an owner can tell if a laptop brings the same import back after a restore
		options.Errand = uint32(hashOf(r.brings))
	}
	for {
		v, err := a.newVirtualLaptop(r, options)
		if err != nil {
			return nil, err
		}
		a.importing.Store(v.ID(), r.slot)
		if err = v.takeTurn(ctx); err == nil {
			return v, nil
		}
		v.quit()
		if errors.Is(err, errOutgrown) {
			err = a.enlargeForTurn(ctx, r)
		}
		if err != nil && !errors.Is(err, errOvertaken) {
			return nil, err
		}
	}
}

// quit hangs up, and leaves no pin.
func (v *virtualLaptop) quit() {
	v.api.importing.Delete(v.ID())
	v.hangUp()
	if !v.Status().Left {
		ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
		defer cancel()
		v.server.Call(ctx, v.request.name, link.Retire, v.ID())
	}
}

// isAtWork reports whether an import is this server's own, and so known to be alive. One that waits for a large place
// does not count, since those that wait for it may hold them all.
func (a *API) isAtWork(id uint64) bool {
	p, own := a.importing.Load(id)
	return own && !p.(*conversion.Slot).Enlarging.Load()
}

// canWait reports whether an import has over half of its time left. Until then it waits for this server's own imports,
// however slow. The other half is for its own work.
func (a *API) canWait(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return !ok || time.Until(deadline) > a.importTimeout()/2
}

// takeTurn syncs until every import that began earlier has left the manuscript. Two that compared with the same text
// would both add what it lacks. One that does not leave, say because its server has died, is retired.
// A turn starts only once the pin is confirmed in the log, so that no edit made in it fits after a retirement.
func (v *virtualLaptop) takeTurn(ctx context.Context) error {
	queued, done := context.WithCancel(ctx)
	defer done()
	go v.showLife(queued, v.ID())
	for seen := uint64(0); ; {
		err := v.until(ctx, func(s replica.Status) bool { return s.Settled && v.Ledger().Index >= seen || v.outgrown() })
		if err != nil {
			return err
		} else if v.outgrown() {
			return errOutgrown
		}
		queue := v.imports()
		first := queue[0]
		if first == v.ID() {
			if len(queue) > 1 && v.Asks() > 1 { // an ask after a retirement is granted at the old place
				return errOvertaken
			}
			return nil
		}
		wait, cancel := context.WithTimeout(ctx, turn)
		err = v.until(wait, func(replica.Status) bool { return v.imports()[0] != first || v.outgrown() })
		cancel()
		if err == nil {
			continue
		} else if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		} else if v.api.isAtWork(first) && v.api.canWait(ctx) {
			continue
		}
		if err := v.api.retireAbsent(ctx, v.request.name, queue[1:slices.Index(queue, v.ID())]); err != nil {
			return err
		}
		for _, op := range []link.Op{link.Retire, link.Cut} { // the cut drops what its pin kept
			report, err := v.server.Call(ctx, v.request.name, op, first)
			if err != nil {
				return err
			}
			seen = report.Ledger.Index
		}
	}
}

// showLife keeps retireAbsent from taking a waiting import for dead.
func (v *virtualLaptop) showLife(ctx context.Context, id uint64) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
			v.server.Call(ctx, v.request.name, link.StillHere, id)
		}
	}
}

// retireAbsent is for the imports that queue behind one which is to be retired. Those that have died or paused with it would each hold up the next for
// another turn. One that is only reconnecting starts again, as the last.
func (a *API) retireAbsent(ctx context.Context, name string, ids []uint64) error {
	for _, id := range ids {
		if _, err := a.server.Call(ctx, name, link.RetireAbsent, id); err != nil {
			return err
		}
	}
	return nil
}

func (v *virtualLaptop) outgrown() bool {
	return !v.request.slot.Holds(v.Ledger())
}

// awaitImports waits for the imports that are in a manuscript's queue now, as takeTurn would, but without its text.
func (a *API) awaitImports(ctx context.Context, name string) error {
	l, err := a.ledger(ctx, name)
	if err != nil {
		return err
	}
	queue := queueOf(l)
	for i, id := range queue {
		for began := time.Now(); err == nil && slices.Contains(queueOf(l), id); {
			if _, own := a.importing.Load(id); time.Since(began) >= turn && !(own && a.canWait(ctx)) {
				if err = a.retireAbsent(ctx, name, queue[i+1:]); err == nil {
					_, err = a.server.Call(ctx, name, link.Retire, id)
				}
				break
			}
			time.Sleep(50 * time.Millisecond)
			l, err = a.ledger(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// queueOf returns the imports that hold a pin.
func queueOf(l *manuscriptlog.Ledger) (ids []uint64) {
	for _, m := range l.Members {
		if isQueued(m) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func isQueued(m manuscriptlog.Member) bool { return m.IsImporter() && !m.Gone() }

// imports returns the imports that hold a pin, and this one, in the order in which they began.
func (v *virtualLaptop) imports() (ids []uint64) {
	for _, m := range v.Ledger().Members {
		if m.ID == v.ID() || isQueued(m) {
			ids = append(ids, m.ID)
		}
	}
	if v.Ledger().Find(v.ID()) < 0 {
		ids = append(ids, v.ID())
	}
	return ids
}

// enlargeForTurn is Enlarge for an import that has yet to queue at a manuscript.
func (a *API) enlargeForTurn(ctx context.Context, r *request) error {
	if err := a.awaitImports(ctx, r.name); err != nil {
		return err
	}
	return r.slot.Enlarge(ctx)
}
