package socket

import (
	"testing"
	"time"
)

func TestTheWriteIntervalFollowsCongestion(t *testing.T) {
	control, now := &newWriteBatcher(DefaultWriteInterval).congestion, time.Duration(0)
	run := func(length time.Duration, writes, losses int, queued time.Duration) (interval time.Duration) {
		control.queueDelay = func() time.Duration { return queued }
		for end := now + length; now < end; {
			for i := range writes {
				control.observe(i < losses)
			}
			now += adjustEvery
			interval = control.currentInterval(now)
		}
		return interval
	}
	for _, step := range []struct {
		what           string
		length         time.Duration
		writes, losses int
		queued, want   time.Duration
	}{
		{"the usual losses of laptops' own links", time.Minute, 1000, 10, 0, DefaultWriteInterval},
		{"one bad link on a small server", time.Minute, 4, 4, 0, DefaultWriteInterval},
		{"a network that drops 5%", 500 * time.Millisecond, 1000, 50, 0, lossyInterval},
		{"a queue at the server", 500 * time.Millisecond, 1000, 0, 50 * time.Millisecond, queuedInterval},
		{"a network that has recovered", recoverWithin, 1000, 0, time.Millisecond, DefaultWriteInterval},
	} {
		if got := run(step.length, step.writes, step.losses, step.queued); got != step.want {
			t.Errorf("after %s the interval is %v, want %v", step.what, got, step.want)
		}
	}
}

// A network that overflows at any interval under 100 ms, unless there is little to send.
func TestAnOverloadedServerStopsTrying(t *testing.T) {
	control, now := &newWriteBatcher(DefaultWriteInterval).congestion, time.Duration(0)
	run := func(length time.Duration, messages int64) (overflows int) {
		for end := now + length; now < end; {
			var queued time.Duration
			overflowing := messages > 1000 && control.interval < 100*time.Millisecond
			if overflowing {
				queued = 200 * time.Millisecond
				overflows++
			}
			control.queueDelay = func() time.Duration { return queued }
			control.messages.Add(messages)
			for range leastLosses {
				control.observe(overflowing)
			}
			now += adjustEvery
			control.currentInterval(now)
		}
		return overflows
	}
	run(adjustEvery, 3000)
	if run(recoverWithin, 1000); control.interval != DefaultWriteInterval {
		t.Errorf("after a single overflow, the interval stays at %v", control.interval)
	}
	if overflows := run(time.Minute, 3000); overflows > 2 {
		t.Errorf("the queue overflowed %d times in a minute", overflows)
	}
	if run(3*time.Second, 1000); control.interval != DefaultWriteInterval {
		t.Errorf("after the overload, the interval stays at %v", control.interval)
	}
}

func TestOnlyWritesThatAreDueGoInARound(t *testing.T) {
	now := realNow()
	quiet, busy := new(laptopConn), new(laptopConn)
	b := newWriteBatcher(DefaultWriteInterval)
	b.waiting = []delayedWrite{{busy, now + time.Hour}, {quiet, now - writeBurst}}
	if round := b.takeDue(nil, now); len(round) != 1 || round[0] != quiet {
		t.Fatalf("the first round is %v, want only the quiet socket", round)
	}
	if round := b.takeDue(nil, now); len(round) != 0 || b.running || !b.timer.Stop() {
		t.Fatalf("the batcher should stop, with a timer for the busy socket; its round is %v", round)
	}
	if round := b.takeDue(nil, now+time.Hour); len(round) != 1 || round[0] != busy {
		t.Fatalf("the last round is %v, want the busy socket", round)
	}
}
