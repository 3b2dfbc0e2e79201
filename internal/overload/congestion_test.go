package overload

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
)

const least = 8 * time.Millisecond

func TestTheWriteIntervalFollowsCongestion(t *testing.T) {
	control, now := &Congestion{Least: least}, time.Duration(0)
	run := func(length time.Duration, writes, losses int, queued time.Duration) (interval time.Duration) {
		control.QueueDelay = func() time.Duration { return queued }
		for end := now + length; now < end; {
			for i := range writes {
				control.Wrote(i < losses)
			}
			now += adjustEvery
			interval = control.Interval(now)
		}
		return interval
	}
	for _, step := range []struct {
		what           string
		length         time.Duration
		writes, losses int
		queued, want   time.Duration
	}{
		{"the usual losses of laptops' own links", time.Minute, 1000, 10, 0, least},
		{"one bad link on a small server", time.Minute, 4, 4, 0, least},
		{"a network that drops 5%", 500 * time.Millisecond, 1000, 50, 0, lossyInterval},
		{"a queue at the server that overflows", 500 * time.Millisecond, 1000, 50, 50 * time.Millisecond, fullInterval},
		{"a network that has recovered", recoverWithin, 1000, 0, time.Millisecond, least},
	} {
		if got := run(step.length, step.writes, step.losses, step.queued); got != step.want {
			t.Errorf("after %s the interval is %v, want %v", step.what, got, step.want)
		}
	}
}

// A network that overflows at any interval under 100 ms, unless there is little to send.
func TestAnOverloadedServerStopsTrying(t *testing.T) {
	control, now := &Congestion{Least: least}, time.Duration(0)
	run := func(length time.Duration, messages int64) (overflows int) {
		for end := now + length; now < end; {
			var queued time.Duration
			overflowing := messages > 1000 && control.interval < 100*time.Millisecond
			if overflowing {
				queued = 200 * time.Millisecond
				overflows++
			}
			control.QueueDelay = func() time.Duration { return queued }
			control.messages.Add(messages)
			for range leastLosses {
				control.Wrote(overflowing)
			}
			now += adjustEvery
			control.Interval(now)
		}
		return overflows
	}
	run(adjustEvery, 3000)
	if run(recoverWithin, 1000); control.interval != least {
		t.Errorf("after a single overflow, the interval stays at %v", control.interval)
	}
	if overflows := run(time.Minute, 3000); overflows > 2 {
		t.Errorf("the queue overflowed %d times in a minute", overflows)
	}
	if run(3*time.Second, 1000); control.interval != least {
		t.Errorf("after the overload, the interval stays at %v", control.interval)
	}
}

func TestSlowRoundTripsThatLoseNothingHoldNoWriteForLong(t *testing.T) {
	longest := func() (interval time.Duration) {
		control := &Congestion{Least: least, QueueDelay: func() time.Duration { return time.Second }}
		for now := time.Duration(0); now < time.Minute; now += adjustEvery {
			control.Wrote(false)
			interval = max(interval, control.Interval(now))
		}
		return interval
	}
	if got := longest(); got != queuedInterval {
		t.Errorf("the interval rose to %v", got)
	}
	t.Run("with the flaw", func(t *testing.T) {
		defer flaw.Plant(t, flaw.PauseIsCongestion)()
		if got := longest(); got != fullInterval {
			t.Errorf("the interval rose only to %v", got)
		}
	})
}
