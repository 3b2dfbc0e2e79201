package overload

import (
	"sync"
	"time"

	"github.com/stetsync/stet/internal/flaw"
)

const (
	// ProbeEvery is how often a real process calls Meter.Probe.
	ProbeEvery = 20 * time.Millisecond

	// OnTime is the longest that work waits for a core on a node that keeps up.
	OnTime = 25 * time.Millisecond

	smoothing = 8 // probes
)

// A Meter knows how late one node is. It learns that from a timer that does nothing but Probe, and from the queues that
// report how long their work has Waited. The zero Meter has never been late. It is safe for concurrent use.
//
// Its second clock, Listened, stands still whenever work is overdue. To time a peer's silence, use that clock for both ends:
//
//	heard = m.Listened(now)                    // at each message
//	if m.Listened(now)-heard > patience {…}    // the peer is silent, and it is not this node's fault
//
// On a node that keeps up the two clocks run alike, so a dead peer is found as soon as by the wall.
type Meter struct {
	mu       sync.Mutex
	due      time.Duration // when the next Probe is; or 0 if none is expected
	delay    time.Duration // the mean of the last few probes' worst waits
	worst    time.Duration // the longest wait since the last Probe
	lost     time.Duration // for how long Listened has stood still in all,
	lostTo   time.Duration // counted up to this time
	listened time.Duration // the latest reading, since the clock never goes back
}

// Probe says that the timer has run, behind all other work that was ready, and that it is set to run again after next.
// With 0, it will not. It returns the longest wait since the last Probe.
func (m *Meter) Probe(now, next time.Duration) (worst time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteOverdueProbe(now)
	m.delay += (m.worst - m.delay) / smoothing
	worst, m.worst, m.due = m.worst, 0, 0
	if next > 0 {
		m.due = now + next
	}
	return worst
}

// Waited says that work which is begun now has been ready for so long. It is for queues that the scheduler does not see.
func (m *Meter) Waited(now, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteOverdueProbe(now)
	m.note(now, wait)
}

func (m *Meter) noteOverdueProbe(now time.Duration) {
	if m.due > 0 {
		m.note(now, now-m.due)
	}
}

// note counts each moment once, however many waits it was part of.
func (m *Meter) note(now, wait time.Duration) {
	m.worst = max(m.worst, wait)
	if from := max(now-wait+OnTime, m.lostTo); from < now {
		m.lost, m.lostTo = m.lost+now-from, now
	}
}

// Delay returns about how long work has lately waited for a core. One pause fades from it within a few dozen probes.
func (m *Meter) Delay(now time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteOverdueProbe(now)
	return max(m.delay, m.delay+(m.worst-m.delay)/smoothing)
}

// Late reports whether the node is behind with the work that it has.
func (m *Meter) Late(now time.Duration) bool { return m.Delay(now) > OnTime }

// Listened returns the time on a clock that runs only while the node is on time. It never goes back, and is never ahead of now.
func (m *Meter) Listened(now time.Duration) time.Duration {
	if flaw.Planted(flaw.BlameWhileLate) {
		return now
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteOverdueProbe(now)
	m.listened = max(m.listened, now-m.lost)
	return m.listened
}
