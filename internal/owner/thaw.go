package owner

import (
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// This file is the part of an Owner that answers laptops from a shelf. The laptop's end is thin.go in package replica.
//
// A laptop that holds no cold pin gets the checkpoint's thin snapshot, and the log since with its grafts. One thaw serves them all.
//
// One that returns needs its own pin, and cannot take a graft while it has edits under that. So it gets the state as it was when it asked,
// however long that takes to thaw, and catches up from there. One pass over the shelf serves all that asked between the same two batches.
// It pushes only once it has read that, unless it owes a confirmation; see unread.go.

// spareForThaws is the memory that such a pass would like, beyond what one snapshot takes. With less, it takes several passes.
const spareForThaws = 4 << 30

// A view is where the saved log ended when a laptop's answer had to wait.
type view struct {
	index    uint64
	mac      protocol.MAC
	lastCold uint64   // as in coldEdits
	pins     []uint32 // the cold one that the laptop then held, if any

	// One that precedesOwn is from just before edits that the laptop has pushed unread, and has their pin too. Its answer goes on from there to where it asked.
	precedesOwn bool
	asked       *view
}

// A thawed is what laptops get in place of a stored log that holds a shelf.
type thawed struct {
	manuscriptlog.Thawed
	mac protocol.MAC // of its end
}

// coldEdits is what this owner has logged under cold pins since the checkpoint. Each is an index, or 0 for none.
type coldEdits struct {
	byCut     map[uint32]uint64 // the last under each
	last      uint64
	ungrafted uint64 // the last that has no graft
}

// noteCold is given each entry before the ledger is. It reports whether a follower may have to stop there, for lack of a pin.
func (o *Owner) noteCold(e *manuscriptlog.Entry) bool {
	c := &o.cold
	if e.Kind == manuscriptlog.Cut || e.Kind == manuscriptlog.Adopt || e.Kind == manuscriptlog.Erase {
		o.returns.folds = c.last > 0
		*c, o.thawed, o.unread = coldEdits{}, nil, nil
	}
	if !o.ledger.IsCold(e) {
		return false
	}
	if c.byCut == nil {
		c.byCut = map[uint32]uint64{}
	}
	cut, index := e.Edits[0].Stamp.Cut, o.ledger.Index+1
	goesOn := c.byCut[cut] == index-1
	c.byCut[cut], c.last, c.ungrafted = index, index, index
	return !goesOn && !o.returns.isLogging
}

// mustThaw reports whether the stored log may be of no use to a laptop as it is. An adopted state may hold a shelf too.
func (o *Owner) mustThaw(a manuscriptlog.StoredLog) bool {
	return o.ledger.Shelving.HotFrom > 0 || o.ledger.Adopted > a.Base && a.With(o.Tail(a.Last())).AdoptsShelf() || a.HoldsShelf()
}

// coldPinsOf returns the cut under which a session's laptop may have edits to send, if that is cold.
func (o *Owner) coldPinsOf(s *Session) []uint32 {
	if held := o.ledger.Member(s.id).Held; s.Write && held < o.ledger.Shelving.HotFrom {
		return []uint32{held}
	}
	return nil
}

// takesGrafts reports whether a session's answer may have some. A laptop that asks for a snapshot may just have refused one.
func (o *Owner) takesGrafts(s *Session) bool {
	return !s.ask.Reload && len(o.coldPinsOf(s))+len(s.view.pins) == 0
}

// noteView is told that a session's answer has to wait. It notes where the log is.
func (o *Owner) noteView(s *Session) {
	l := o.ledger
	if l.Shelving.HotFrom == 0 {
		s.view = view{}
		return
	} else if s.view.precedesOwn && s.view.asked == nil {
		s.view.asked = new(o.viewNow())
	}
	if l.Checkpoint > o.saved || s.view.index >= l.Checkpoint {
		return
	}
	s.view = o.viewNow()
	s.view.pins = o.coldPinsOf(s)
}

func (o *Owner) viewNow() view {
	return view{index: o.saved, mac: o.mac(o.saved), lastCold: o.cold.last}
}

// thawedAtView returns the oldest that can answer a session as it is, or nil.
func (o *Owner) thawedAtView(s *Session) *thawed {
	for i := range o.thawed {
		t := &o.thawed[i]
		isCurrent := max(1, o.ledger.Checkpoint) <= s.view.index && s.view.index <= t.Last() && (!s.view.precedesOwn || t.Base <= s.view.index)
		if isCurrent && manuscriptlog.HasAll(t.Pins, s.view.pins) && (!t.HasGrafts || o.takesGrafts(s)) {
			return t
		}
	}
	return nil
}

// thawedForPresent returns the lightest from which a session's laptop can follow the whole log, or nil.
func (o *Owner) thawedForPresent(s *Session) (best *thawed) {
	pins, takesGrafts := o.coldPinsOf(s), o.takesGrafts(s)
	for i := range o.thawed {
		t := &o.thawed[i]
		hasEveryPin := !t.HasGrafts
		for cut, last := range o.cold.byCut {
			hasEveryPin = hasEveryPin && (last <= t.Base || slices.Contains(t.Pins, cut))
		}
		canFollow := hasEveryPin || takesGrafts && o.cold.ungrafted <= t.Base
		if canFollow && t.Last() >= o.base && manuscriptlog.HasAll(t.Pins, pins) && (best == nil || len(t.Pins) < len(best.Pins)) {
			best = t
		}
	}
	return best
}

// nextThaw returns whom the next thaw is for, and where it ends. Those that take grafts go first, as theirs is little work.
func (o *Owner) nextThaw() (order manuscriptlog.ThawOrder, end view) {
	oldest := o.needStoredLog[0].view
	for _, s := range o.needStoredLog {
		if s.view.index == 0 || o.takesGrafts(s) {
			end = o.viewNow()
			return manuscriptlog.ThawOrder{End: end.index, Grafts: s.view.index > 0}, end
		} else if s.view.index < oldest.index {
			oldest = s.view
		}
	}
	if len(oldest.pins) > 1 {
		return manuscriptlog.ThawOrder{End: oldest.index, Own: oldest.pins, Together: true}, oldest
	}
	for _, s := range o.needStoredLog {
		if s.view.lastCold == oldest.lastCold && len(s.view.pins) < 2 {
			if order.Own = append(order.Own, s.view.pins...); s.view.index >= end.index {
				end = s.view
			}
		}
	}
	order.End = end.index
	return order, end
}

// startThaw is for the laptops that still wait after a stored log with a shelf has been lent. It returns the job that thaws it for some of
// them, or nil if none needs one.
func (o *Owner) startThaw(stored manuscriptlog.StoredLog) *Job {
	if !o.needsStoredLog() || stored.Last() < o.base || o.ledger.Checkpoint > o.saved {
		return nil
	}
	order, end := o.nextThaw()
	a, checkpoint, spare := stored.With(o.Tail(stored.Last())), o.ledger.Checkpoint, int64(0)
	if len(order.Own) > 1 && !order.Together {
		spare = spareForThaws
	}
	var all []manuscriptlog.Thawed
	load := o.ledger.Load()
	return &Job{
		Kind: Thaw, FileSize: stored.Size(),
		run: func(w Workshop) error {
			_, err := w.WithShelf(a, load, spare, func(memory manuscriptlog.Memory) (err error) {
				all, err = a.Thaw(order, memory)
				return err
			})
			return err
		},
		done: func(_ uint64, err error) error {
			if err == nil && checkpoint == o.ledger.Checkpoint {
				o.takeThawed(all, end.mac)
				o.lend(stored)
			} else if errors.Is(err, ErrTooHeavy) {
				o.lend(stored) // some that have asked meanwhile may need no thaw
				o.cannotThaw(err)
			}
			return err
		},
	}
}

// takeThawed is given the result of that work, and charges it to those who have waited for it. Of the earlier ones it keeps those that
// laptops wait for, and a thin one for newcomers.
func (o *Owner) takeThawed(all []manuscriptlog.Thawed, mac protocol.MAC) {
	isThin := func(t manuscriptlog.Thawed) bool { return len(t.Pins) == 0 || t.Pins[0] >= o.ledger.Shelving.HotFrom }
	awaited, kept := map[*thawed]bool{}, []thawed(nil)
	for _, s := range o.needRoom {
		awaited[o.thawedAtView(s)] = true
	}
	for i, t := range o.thawed {
		if awaited[&o.thawed[i]] || isThin(t.Thawed) && !slices.ContainsFunc(all, isThin) {
			kept = append(kept, t)
		}
	}
	o.thawed = kept
	for _, t := range all {
		o.thawed = append(o.thawed, thawed{t, mac})
	}

	served := map[*thawed][]*Session{}
	for _, s := range o.needStoredLog {
		if t, _ := o.thawedFor(s); t != nil {
			served[t] = append(served[t], s)
		}
	}
	for i := len(kept); i < len(o.thawed); i++ {
		t := &o.thawed[i]
		for _, s := range served[t] {
			s.Meter.Charge(min(thawedCost*time.Duration(len(t.Snapshot)/len(served[t])), maxThawedCost))
		}
	}
}

// thawedFor returns what a session can be answered from, or nil, and whether the answer must end where that does.
func (o *Owner) thawedFor(s *Session) (_ *thawed, asItIs bool) {
	if s.view.precedesOwn && s.view.index >= max(o.base, o.ledger.Checkpoint) {
		return o.thawedAtView(s), false
	} else if s.view.precedesOwn {
		s.view = view{}
	}
	present := o.thawedForPresent(s)
	if atView := o.thawedAtView(s); atView != nil && (present == nil || len(s.view.pins) > 0) {
		return atView, true
	}
	return present, false
}
