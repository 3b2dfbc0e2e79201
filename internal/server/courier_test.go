package server

import (
	"testing"
	"time"
)

func TestTheWriteIntervalFollowsCongestion(t *testing.T) {
	control, now := &newCourier(DefaultWriteInterval).congestion, time.Duration(0)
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

func TestOnlyWritesThatAreDueGoInARound(t *testing.T) {
	now := realNow()
	quiet, busy := new(socket), new(socket)
	k := newCourier(DefaultWriteInterval)
	k.waiting = []delayedWrite{{busy, now + time.Hour}, {quiet, now - writeBurst}}
	if round := k.takeDue(nil, now); len(round) != 1 || round[0] != quiet {
		t.Fatalf("the first round is %v, want only the quiet socket", round)
	}
	if round := k.takeDue(nil, now); len(round) != 0 || k.running || !k.timer.Stop() {
		t.Fatalf("the courier should stop, with a timer for the busy socket; its round is %v", round)
	}
	if round := k.takeDue(nil, now+time.Hour); len(round) != 1 || round[0] != busy {
		t.Fatalf("the last round is %v, want the busy socket", round)
	}
}
