package replica

import (
	"testing"
	"time"
)

func TestOneLatePongDoesNotMakeALaptopPatient(t *testing.T) {
	c, now := NewConnection(2, "", func() uint64 { return 1 }), time.Minute
	c.since = now
	c.Connected(now)
	for _, want := range []time.Duration{baseTimeout, slowFactor * 500 * time.Millisecond} {
		c.pinged = now
		now += 500 * time.Millisecond
		c.Heard(now)
		if got := c.pongWithin(now); got != want {
			t.Errorf("it waits %v for a pong, not %v", got, want)
		}
	}
}
