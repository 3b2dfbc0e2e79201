package host

import (
	"time"

	"github.com/stetsync/stet/internal/overload"
)

// MeasureLateness feeds the host's Meter at every overload.ProbeEvery, until the host stops. Without it the meter has only
// the timers that run at every Tick, which is enough to see a pause, and costs the simulator no events.
func (h *Host) MeasureLateness() {
	h.probing.Store(true)
	h.Env.After(overload.ProbeEvery, func() {
		if scheduler, ok := h.Env.(interface{ Yield() }); ok {
			scheduler.Yield()
		}
		if h.Stopped() {
			h.Meter.Probe(h.Env.Now(), 0)
			return
		}
		h.Meter.Probe(h.Env.Now(), overload.ProbeEvery)
		h.MeasureLateness()
	})
}

// Listened returns the time on the clock by which others' silences are measured. See overload.Meter.
func (h *Host) Listened() time.Duration { return h.Meter.Listened(h.Env.Now()) }

// Late reports whether the server is behind with the work that it has.
func (h *Host) Late() bool { return h.Meter.Late(h.Env.Now()) }
