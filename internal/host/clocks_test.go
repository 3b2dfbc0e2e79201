package host_test

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/host/hosttest"
	"github.com/stetsync/stet/internal/store"
)

// One of the others has an owner, and one is still starting.
func TestANodeWithAWrongClockDatesARecoveryByTheOthers(t *testing.T) {
	const month = 30 * 24 * time.Hour
	st := new(store.Memory)
	hosttest.Skewed(t, st, "running", 0)
	go host.TellTime(t.Context(), st, "starting", time.Now)
	for _, skew := range []time.Duration{-month, month} {
		now := host.AgreedNow(t.Context(), st, "wrong", func() time.Time { return time.Now().Add(skew) })
		if time.Since(now).Abs() > time.Hour {
			t.Errorf("a clock that is off by %v takes the time to be %v", skew, now)
		}
	}
}
