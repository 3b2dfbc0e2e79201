package manuscriptlog

import (
	"time"

	"github.com/stetsync/stet/text"
)

// GraceStep is the least time, in seconds, between two cuts that count towards the closing of hidden text. It takes
// text.Grace of them and then one more, so a Hide can be undone exactly for ten minutes, however often the text is cut.
const GraceStep = 10 * 60 / text.Grace

// Hiding is what a ledger knows of Hides and Keeps. It is zero once nothing remains of them but what older pins keep.
type Hiding struct {
	CutsLeft  uint32 // how many cuts that are not early it takes until all hidden text is closed
	LastStep  uint64 // the time of the last such cut, if any are left; or 0
	Keeps     uint64 // in the window
	LateKeeps uint64 // in earlier windows; at least all that a Hide under an older pin can meet
}

// WouldBeEarly reports whether a cut at some time has to be early. A clock that has gone far back holds nothing up.
func (h *Hiding) WouldBeEarly(now uint64) bool {
	return h.LastStep > 0 && max(now, h.LastStep)-min(now, h.LastStep) < GraceStep
}

// count takes note of an edit.
func (h *Hiding) count(edit *text.Edit, late bool) {
	switch edit.Kind {
	case text.Hide:
		h.CutsLeft = text.Grace + 1
	case text.Keep:
		h.Keeps++
		if late { // it may have reopened text that stays hidden
			h.CutsLeft = max(h.CutsLeft, 1)
		}
	}
}

// cut takes note of a cut, given whether it keeps any pin from before the window that it ends.
func (h *Hiding) cut(e *Entry, keepsOlder bool) {
	if !keepsOlder {
		h.LateKeeps = 0
	}
	h.Keeps, h.LateKeeps = 0, h.LateKeeps+h.Keeps
	if !e.Early && h.CutsLeft > 0 {
		h.CutsLeft--
		h.LastStep = max(1, e.Time)
	}
	if h.CutsLeft == 0 {
		h.LastStep = 0
	}
}

// meetingCost is what it costs for a Hide to meet one Keep on one character.
const meetingCost = 10 * time.Nanosecond

// cost returns the most that it can cost for a Hide of n characters to meet the Keeps that were logged since its cut, in
// a text of some weight. They can all be on the same characters.
func (h *Hiding) cost(n uint64, late bool, weight uint64) time.Duration {
	keeps := h.Keeps
	if late {
		keeps += h.LateKeeps
	}
	return meetingCost * time.Duration(min(min(keeps, weight)*n, weight))
}
