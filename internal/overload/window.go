package overload

import "time"

// A Window is how many questions may be under way at somebody else's service, which says nothing of its load. Slow answers alone
// do not shrink it, since a service may be slow and yet have room. Missing ones do.
//
// The caller does the locking.
type Window struct {
	least, most, size float64
	prompt            time.Duration // an answer within this time shows that the service has room
	lastAnswered      time.Duration // when the newest of the answered questions was asked
}

// NewWindow returns one that is wide open.
func NewWindow(least, most int, prompt time.Duration) *Window {
	return &Window{least: float64(least), most: float64(most), size: float64(most), prompt: prompt}
}

// Size returns how many questions may be under way.
func (w *Window) Size() int { return int(w.size) }

// Answered widens the window: twofold in a round of prompt answers, and by one in a round of slow ones.
func (w *Window) Answered(asked, now time.Duration) {
	w.lastAnswered = max(w.lastAnswered, asked)
	if now-asked < w.prompt {
		w.size = min(w.size+1, w.most)
	} else {
		w.size = min(w.size+1/w.size, w.most)
	}
}

// Missed narrows the window by one, so that after a round it is as wide as what was answered. But if a question that was asked a
// while later has been answered, the fault lies with this one and not with the service.
func (w *Window) Missed(asked time.Duration) {
	if w.lastAnswered <= asked+w.prompt {
		w.size = max(w.size-1, w.least)
	}
}
