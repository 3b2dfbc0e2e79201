package engine

import (
	"slices"

	"github.com/stetsync/stet/internal/view"
)

// updates is how a session keeps its page's text up to date. A page gets one update at a time, and answers each. So one that
// is frozen costs nothing, and gets all that it has missed at once.
type updates struct {
	isQueued bool // the update that awaits an answer is still among the events
	putOff   bool // the page wants none until it says that it is ready
	isBehind bool // it has put one off, and has yet to take that
	selects  int  // the number of its last select

	// The laptop's progress when the page last had all of the text, and when the last update was made.
	shown, offered progress
}

// A progress is the part of a status that must not run ahead of the page's text. A page that is told "saved" has all that
// the laptop had by then.
type progress struct {
	caughtUp, missing  bool
	waiting, savedCall int
}

func (s *session) progressNow() progress {
	now := s.laptop.Status()
	return progress{now.Following, s.missing(), now.Unsaved, s.saves.lastSaved(now)}
}

func (s *session) progressToTell() progress {
	now := s.progressNow()
	if s.page.IsCurrent() && !s.isQueued {
		s.shown, s.isBehind = now, false
	}
	if now.waiting == 0 {
		now.waiting = s.shown.waiting
	}
	return progress{now.caughtUp && s.shown.caughtUp, now.missing || s.shown.missing, now.waiting, min(now.savedCall, s.shown.savedCall)}
}

// noteEdit makes the page wait for the text as it will be when its newest edit has been saved.
func (s *session) noteEdit() {
	waiting := s.laptop.Status().Unsaved
	s.shown.waiting, s.offered.waiting = max(s.shown.waiting, waiting), max(s.offered.waiting, waiting)
}

// offerUpdates queues what each page lacks, if it is ready for more.
func (m *manuscript) offerUpdates() {
	m.publish(nil)
	for _, s := range m.attached {
		if !s.dormant {
			s.offerDetails()
		}
		if s.dormant || s.putOff {
			continue
		}
		if !s.page.IsAwaited() {
			s.offerUpdate()
		}
		s.answerQueries()
		if s.peersDue && s.page.IsCurrent() {
			s.queue(marshal(map[string]any{"type": "peers", "peers": m.peersNow()}))
			s.peersDue = false
		}
	}
}

// longBacklog takes a few milliseconds to combine.
const longBacklog = 500

// startLongOffer makes a long update in a task, or the other manuscripts would wait for all of it.
func (m *manuscript) startLongOffer() {
	for _, s := range m.attached {
		if !m.busy && !s.dormant && !s.putOff && s.page.Backlog() > longBacklog {
			m.startTask(func() {
				m.publish(nil)
				if slices.Contains(m.attached, s) { // publishing can fail it
					s.offerUpdate()
				}
			})
		}
	}
}

func (s *session) offerUpdate() {
	update := s.page.Offer()
	if update != nil {
		var after uint64
		if update.Undo || slices.ContainsFunc(s.events, func(e event) bool { return e.awaitsUpdate }) {
			after = s.laptop.Status().Made
		}
		s.hold(after, s.updateJSON(update))
		s.events[len(s.events)-1].isUpdate, s.isQueued, s.offered = true, true, s.progressNow()
	}
	for i := range s.events {
		if e, last := &s.events[i], &s.events[len(s.events)-1]; e.awaitsUpdate {
			e.awaitsUpdate = false
			if update != nil {
				e.after, e.checkpoint = last.after, last.checkpoint
			}
		}
	}
}

// updateJSON writes the patch itself, since that can be a whole book and encoding/json would pass over it again.
func (s *session) updateJSON(u *view.Update) []byte {
	rest := marshal(struct {
		Type    string      `json:"type"`
		Moves   []view.Move `json:"moves,omitempty"`
		Undo    bool        `json:"undo,omitempty"`
		Caret   *int        `json:"caret,omitempty"`
		Again   bool        `json:"again,omitempty"`
		Selects int         `json:"selects"`
	}{"update", u.Moves, u.Undo, u.Caret, u.Again, s.selects})
	return append(shallow(u.Patch).AppendJSON(append(rest[:len(rest)-1], `,"patch":`...)), '}')
}

// takeAnswer hears what the page has done with the last update.
func (s *session) takeAnswer(r request) {
	s.Answered++
	if !r.Taken {
		s.page.Dropped()
		s.putOff, s.isBehind, s.peersDue = r.Later, s.isBehind || r.Later, true
	} else if err := s.page.Taken(r.Retains, r.Erasures...); err != nil {
		s.fail(err)
	} else {
		s.shown, s.isBehind = s.offered, false
	}
}
