package overload

import "time"

// A Window is how many questions may be under way at somebody else's service, which says nothing of its load. Slow answers alone
// do not shrink it, since a service may be slow and yet have room. Missing ones do.
//
// The caller does the locking.
type Window struct {
	least, most, size float64
	patience          time.Duration // after which an answer is missing

	shrunkAt     time.Duration
	lastAnswered time.Duration // when the newest of the answered questions was asked
}

// NewWindow returns one that is wide open.
func NewWindow(least, most int, patience time.Duration) *Window {
	return &Window{least: float64(least), most: float64(most), size: float64(most), patience: patience, shrunkAt: -1}
}

// Size returns how many questions may be under way.
func (w *Window) Size() int { return int(w.size) }

// Answered widens the window: twofold in a round of prompt answers, by one in a round of slow ones, and not at all once they take
// half of the patience.
func (w *Window) Answered(asked, now time.Duration) {
	w.lastAnswered = max(w.lastAnswered, asked)
	switch took := now - asked; {
	case took < w.patience/10:
		w.size = min(w.size+1, w.most)
	case took < w.patience/2:
		w.size = min(w.size+1/w.size, w.most)
	}
}

// Missed halves the window, once for all the questions that were under way together. If one that was asked a while later has been
// answered, the fault lies with this question and not with the service.
func (w *Window) Missed(asked, now time.Duration) {
	if asked > w.shrunkAt && w.lastAnswered <= asked+w.patience/10 {
		w.size, w.shrunkAt = max(w.size/2, w.least), now
	}
}
