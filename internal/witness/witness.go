// Package witness keeps a store from serving anything older than its archive.
//
// A disk cannot know that it is old, but each manifest names the history that it was read from. The store decides when it needs
// to be compared with those (raftstore/witness.go). This package makes the comparison, and tells the operator what to do if it fails.
package witness

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A Node is as much of a raftstore.Node as its witness needs.
type Node interface {
	NeedsWitness() bool
	Vouch(store.History)
	Refuse(reason string)
	Unheard(reason string)
}

// A Witness speaks for the archive to one store node. Set the exported fields, and call Start. It ends when its host stops.
type Witness struct {
	Host    *host.Host
	Archive archive.Config
	Node    func() Node // a repair of its disks replaces it
	// Shipping describes the node's shippers. Only they can notice that another cluster has taken the archive over.
	Shipping func() []archive.Status
	// Trusted lets the node serve if the archive gives no answer, until it first does. --trust-disk in cmd/stet says when to set it.
	Trusted bool
	// OnRefusal, if set, is called each time that the store is found to be behind the archive, or not to be its store; or with ErrUnfilled.
	OnRefusal func(error)

	// Only hearings use these.
	place         archive.Config // the last one's; see archive.Choose
	hasChallenged bool           // and nobody else has answered

	mu       sync.Mutex
	answered bool   // the archive has, since the start
	silent   bool   // it has failed to, and never has yet
	logged   string // the problem that was logged last
}

// askEvery is the least time between two hearings while something is wrong.
const askEvery = time.Second

// Start returns at once.
func (w *Witness) Start() {
	w.Host.Env.Go(w.keepHearing)
	if w.Trusted {
		w.Host.Env.Go(w.trustMeanwhile)
	}
}

// keepHearing asks the archive once at the start even if the store does not need it, so that a wrong --archive stops a rolling restart.
func (w *Witness) keepHearing() {
	for ; !w.Host.Stopped(); w.Host.Env.Sleep(host.Tick) {
		if answered, _ := w.state(); answered && !w.Node().NeedsWitness() && !w.shipperObjects() {
			continue
		}
		history, err := w.hear()
		if w.conclude(history, err); err != nil || w.shipperObjects() {
			w.Host.Env.Sleep(askEvery)
		}
	}
}

func (w *Witness) state() (answered, silent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered, w.silent
}

func (w *Witness) shipperObjects() bool {
	for _, s := range w.Shipping() {
		if isRefusal(s.Err) {
			return true
		}
	}
	return false
}

func isRefusal(err error) bool {
	return errors.Is(err, archive.ErrBehind) || errors.Is(err, archive.ErrForeign)
}

// ErrUnfilled means that a store waits for a restore. It is not vouched for, but nor is it refused: the restore may have ended by
// the time that a hearing does, and a refusal would then stop a sound node. No restore can mend a store that has been used.
var ErrUnfilled = errors.New("the archive was not written by this store, which is empty or still being restored")

// generation sets w.place, and returns the one that the store is writing there, if any.
func (w *Witness) generation() (g archive.Generation, _ error) {
	st := blamedStore{w.Host.Store}
	w.place = w.Archive
	err := w.call(func(ctx context.Context) (err error) {
		use := catalog.CheckUsed(ctx, st) // first, since a restore gives its permission before it ends
		if errors.Is(use, catalog.ErrRestoring) {
			return ErrUnfilled
		} else if errors.Is(use, errStore) {
			return use
		}
		if g, err = archive.Check(ctx, w.place.Objects, st, w.place.Location); use != nil && errors.Is(err, archive.ErrForeign) {
			return ErrUnfilled
		} else if err != nil {
			return err
		}
		if w.place, err = archive.Choose(ctx, st, w.Archive); err == nil && w.place.Location != w.Archive.Location {
			g, err = archive.Check(ctx, w.place.Objects, st, w.place.Location)
		}
		return err
	})
	return g, err
}

// hear returns a history of the store that includes all that the archive has. An archive that the nodes have agreed to leave
// cannot stand in their way, since it may be the very reason.
func (w *Witness) hear() (store.History, error) {
	history, err := w.hearPlace()
	if err != nil && w.place.IsFollowed {
		w.place = w.Archive
		if err = w.call(w.Archive.Peers.CheckAgreed); err == nil {
			w.Archive.Peers.Trust(w.place.Location)
			return w.history()
		}
	}
	return history, err
}

// hearPlace also makes sure, the first time, that the disks are not copies of those of a cluster that is running, nor restored beside one.
func (w *Witness) hearPlace() (store.History, error) {
	generation, history, err := w.compare()
	if err == nil && generation == (archive.Generation{}) {
		if err = archive.ChallengeToTakeOver(w.Host.Env, blamedStore{w.Host.Store}, w.place, w.call); err == nil {
			generation, history, err = w.compare()
		}
	}
	if err == nil && !w.hasChallenged && generation != (archive.Generation{}) {
		var patience time.Duration
		err = w.call(func(ctx context.Context) (err error) {
			patience, err = archive.Challenge(ctx, w.place, generation)
			return err
		})
		if err != nil {
			return nil, err
		}
		w.Host.Env.Sleep(patience)
		_, history, err = w.compare()
	}
	if err == nil {
		w.hasChallenged = true
		w.Archive.Peers.Trust(w.place.Location)
	}
	return history, err
}

// Compare holds one hearing, for an archive that no other store can be writing. It needs no Node, and writes nothing.
func Compare(ctx context.Context, h *host.Host, cfg archive.Config) error {
	for ; ctx.Err() == nil; h.Env.Sleep(askEvery) {
		if _, _, err := (&Witness{Host: h, Archive: cfg}).compare(); !errors.Is(err, errStore) {
			return err
		}
	}
	return ctx.Err()
}

func (w *Witness) compare() (archive.Generation, store.History, error) {
	generation, err := w.generation()
	if err != nil {
		return generation, nil, err
	}
	history, err := w.compareWith(generation)
	return generation, history, err
}

func (w *Witness) compareWith(generation archive.Generation) (history store.History, err error) {
	heads := make([]archive.Head, generation.Partitions)
	for partition := 0; partition < len(heads) && err == nil; partition++ {
		err = w.call(func(ctx context.Context) (err error) {
			heads[partition], err = archive.ReadHead(ctx, w.place.Objects, generation, partition)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if history, err = w.history(); err != nil { // last, since other nodes may be shipping
		return nil, err
	}
	for partition, head := range heads {
		if !history.Includes(head.History) && !flaw.Planted(flaw.BlindWitness) {
			if head.Pass == 0 {
				return nil, fmt.Errorf("%w, to which a first upload is under way", archive.ErrBehind)
			}
			return nil, fmt.Errorf("%w, which has partition %d as of %s", archive.ErrBehind, partition, head.Time.Format(time.RFC3339))
		}
	}
	return history, nil
}

func (w *Witness) history() (history store.History, err error) {
	err = w.call(func(ctx context.Context) (err error) {
		history, err = w.Host.Store.History(ctx)
		return err
	})
	return history, blameStore(err)
}

func (w *Witness) call(f func(context.Context) error) error {
	ctx, cancel := w.Host.Env.Timeout(host.StoreTimeout)
	defer cancel()
	return f(store.Unwitnessed(ctx))
}

// A blamedStore tells its own failures from the archive's, since only the second kind may be overruled.
type blamedStore struct{ store.Store }

var errStore = errors.New("it cannot be compared with its archive until every group answers")

func (s blamedStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	last, err := s.Store.Last(ctx, log)
	return last, blameStore(err)
}

func blameStore(err error) error {
	if err != nil {
		return errStore
	}
	return nil
}

// conclude tells the node, and the operator, what has come of a hearing.
func (w *Witness) conclude(history store.History, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered = w.answered || err == nil || isRefusal(err) || errors.Is(err, ErrUnfilled)
	w.silent = !w.answered && (w.silent || !errors.Is(err, errStore))
	problem := w.explain(err)
	isNews := problem != w.logged
	if w.logged = problem; w.Host.Stopped() {
		return
	}
	switch node, log := w.Node(), w.Host.Log; {
	case err == nil:
		if node.Vouch(history); isNews {
			log.Info("the store has all that its archive has")
		}
	case isRefusal(err), errors.Is(err, ErrUnfilled):
		if isRefusal(err) {
			node.Refuse(problem)
		} else {
			node.Unheard(problem)
		}
		if isNews {
			log.Error("serving nothing: " + problem)
		}
		if w.OnRefusal != nil {
			w.OnRefusal(fmt.Errorf("%w: %w%s", store.ErrWithheld, err, strings.TrimPrefix(problem, err.Error())))
		}
	default:
		if node.Unheard(problem); isNews {
			log.Warn("the disks have not been compared with the archive: " + problem)
		}
	}
}

func (w *Witness) explain(err error) string {
	const fresh = "start it with a new, empty place for --archive, under another name, on every node"
	at := w.place.Location
	restore := "`stet restore " + at + "` with --take-over"
	switch {
	case err == nil:
		return ""
	case errors.Is(err, archive.ErrBehind):
		return fmt.Sprintf("%v. Either its disks are old or are copies, or another cluster has written there. Delete nothing. "+
			"If the archive has the work that you want, move the data aside, and run %s into empty stores. "+
			"To go on from these disks, %s", err, restore, fresh)
	case errors.Is(err, ErrUnfilled):
		return fmt.Sprintf("%v. If its disks were lost, run %s. If that is another cluster's archive, %s", err, restore, fresh)
	case errors.Is(err, archive.ErrForeign):
		return fmt.Sprintf("%v. Delete nothing: these disks may have work that the archive lacks. To go on from them, as in a drill, %s. "+
			"If they have just been restored, and the old cluster is stopped for good, repeat the restore with --take-over. "+
			"If they are old, move the data aside, and run %s into empty stores", err, fresh, restore)
	case errors.Is(err, errStore):
		return fmt.Sprintf("%v. `stet nodes` shows what is down; if a group is lost for good, run %s into empty stores", err, restore)
	case errors.Is(err, archive.ErrGone), errors.Is(err, archive.ErrDamaged):
		return fmt.Sprintf("at %s, %v. Mend that; or, if you are sure that the store's disks are not old, %s", at, err, fresh)
	}
	return fmt.Sprintf("it waits for its archive at %s (%v). Mend that; or, if you are sure that no disk is old, "+
		"start every node once with --trust-disk", at, err)
}

// trustMeanwhile stands in for an archive that does not answer. It runs beside the hearings, since each of those may take long to fail.
func (w *Witness) trustMeanwhile() {
	for ; !w.Host.Stopped(); w.Host.Env.Sleep(host.Tick) {
		if answered, silent := w.state(); answered {
			return
		} else if !silent || !w.Node().NeedsWitness() {
			continue
		}
		history, err := w.history()
		w.mu.Lock()
		if err == nil && w.silent {
			w.Node().Vouch(history)
		}
		w.mu.Unlock()
	}
}
