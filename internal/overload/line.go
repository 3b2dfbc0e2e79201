package overload

import (
	"container/list"
	"time"
)

// LongestLine is how much work may wait in a Line that does not clear. It is well under any caller's patience.
const LongestLine = time.Second

// A Line bounds by time the calls that wait for one of a few places. Without that, a line that is fed faster than it is served
// grows until its head is as old as a caller's patience, and from then on serves only those who have left.
//
// A burst is let in whole, since it clears by itself. So are workers who each wait for their answer, since they add no more. But if
// somebody has waited for LongestLine and the line then doubles, it takes only what it can serve in that time, and goes on so until
// it has refused nobody for as long. One call for each place may always wait, however long those take. Nobody is put out again.
//
// The caller does the waiting and the locking.
type Line struct {
	Places int

	waiting     list.List     // when each joined
	held        time.Duration // for how long a place has lately been held, on average
	stoodAt     int           // how many waited when the oldest was first found to have waited too long; or 0
	strictUntil time.Duration
}

// A Ticket is of a call that waits.
type Ticket *list.Element

// Refuses reports whether a new call is to be turned away.
func (l *Line) Refuses(now time.Duration) bool {
	waiting := l.waiting.Len()
	isStrict := now < l.strictUntil
	if waiting < l.Places || !isStrict && now-l.waiting.Front().Value.(time.Duration) < LongestLine {
		l.stoodAt = 0
		return false
	}
	if l.stoodAt == 0 {
		l.stoodAt = waiting
	}
	isGrowing := waiting > 2*l.stoodAt+l.Places
	if !isStrict && !isGrowing || l.held*time.Duration(waiting)/time.Duration(l.Places) <= LongestLine {
		return false
	}
	l.strictUntil = now + LongestLine
	return true
}

// Join says that a call begins to wait.
func (l *Line) Join(now time.Duration) Ticket { return l.waiting.PushBack(now) }

// Leave says that it has a place, or has given up.
func (l *Line) Leave(t Ticket) { l.waiting.Remove(t) }

// Served says for how long a call held its place.
func (l *Line) Served(held time.Duration) {
	if l.held == 0 {
		l.held = held
	}
	l.held += (held - l.held) / time.Duration(2*l.Places)
}
