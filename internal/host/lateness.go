package host

import (
	"time"

	"github.com/stetsync/stet/internal/overload"
)

// A scheduler is an Env that has real goroutines and cores.
type scheduler interface {
	Yield()
	Cores() int
}

// MeasureLateness feeds the host's Meter and turns its Door at every overload.ProbeEvery, until the host stops. Without it
// the door is open, and the meter has only the timers that run at every Tick. That is enough to see a pause, and costs the
// simulator no events.
func (h *Host) MeasureLateness() {
	h.probing.Store(true)
	h.Env.After(overload.ProbeEvery, h.probe)
}

func (h *Host) probe() {
	cores := 1
	if s, ok := h.Env.(scheduler); ok {
		s.Yield()
		cores = s.Cores()
	}
	now := h.Env.Now()
	if h.Stopped() {
		h.Meter.Probe(now, 0)
		h.Door.Unguard()
		return
	}
	worst := h.Meter.Probe(now, overload.ProbeEvery)
	h.Door.Turn(now, max(worst, h.Meter.Delay(now)), cores) // the mean follows slowly when turns are long
	h.Env.After(overload.ProbeEvery, h.probe)
}

// Listened returns the time on the clock by which others' silences are measured. See overload.Meter.
func (h *Host) Listened() time.Duration { return h.Meter.Listened(h.Env.Now()) }

// Late reports whether the server is behind with the work that it has.
func (h *Host) Late() bool { return h.Meter.Late(h.Env.Now()) }
