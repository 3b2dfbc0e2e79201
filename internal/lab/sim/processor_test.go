package sim

import (
	"slices"
	"testing"
	"time"
)

func TestWorkWaitsForItsMachinesCores(t *testing.T) {
	const ms = time.Millisecond
	w := newWorld(1, Options{})
	busy, other := w.newClientMachine("busy").process, w.newClientMachine("other").process
	busy.meter(0.5, prices{perEvent: 10 * ms})
	var began []time.Duration
	note := func() { began = append(began, w.now) }
	w.after(0, busy, func() { note(); w.charge(busy.machine, 40*ms) })
	w.after(ms, busy, note).do = nil // what is cancelled costs nothing
	w.after(2*ms, busy, note)
	w.after(3*ms, busy, note)
	w.after(4*ms, other, note)
	w.after(time.Second, busy, note)
	w.pass(2 * time.Second)
	if want := []time.Duration{0, 4 * ms, 100 * ms, 120 * ms, time.Second}; !slices.Equal(began, want) || busy.processor.used != 80*ms {
		t.Errorf("the work began at %v, not %v, and took %v", began, want, busy.processor.used)
	}
}
