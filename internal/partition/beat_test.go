package partition

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
)

func TestBeat(t *testing.T) {
	var b beat
	var last [3]time.Duration
	for _, step := range []struct {
		why       string
		partition int
		now, wait time.Duration // in ms
		late      bool
	}{
		{"an idle server commits at once", 0, 100, 0, false},
		{"so does one that is just behind", 1, 101, 0, false},
		{"but nobody twice on one beat", 0, 101, 7, false},
		{"the others join it", 2, 105, 3, false},
		{"a slow commit is followed at once", 1, 111, 0, true},
		{"and moves the beat", 0, 114, 5, false},
	} {
		const ms = time.Millisecond
		wait, _ := b.next(step.now*ms, 8*ms, &last[step.partition], step.late)
		if wait := max(0, wait); wait != step.wait*ms {
			t.Errorf("%s: it waits %v", step.why, wait)
		}
	}
}

func TestTheLingerFollowsTheRateOfEdits(t *testing.T) {
	for rate, want := range map[uint64]time.Duration{0: 6, 200: 6, 300: 18, 3000: 18, 8000: 8, 16_000: 6, 100_000: 6} {
		l := host.Lingering{Worth: worthCommitting}
		l.Count(rate)
		if got := l.Linger(time.Second, DefaultLinger); got != want*time.Millisecond {
			t.Errorf("at %d edits/s it is %v, want %d ms", rate, got, want)
		}
	}
}
