package replica

import (
	"testing"
	"time"
)

func TestPromptAnswersEndThePatienceOfAnOverload(t *testing.T) {
	for _, c := range []struct {
		apart, leavesIn time.Duration
	}{
		{pingBusy, 1800 * time.Millisecond},
		{0, 32 * time.Second}, // a burst is what a starved server sends when it runs
	} {
		conn, now := NewConnection(2, "", func() uint64 { return 1 }), time.Minute
		conn.since = now - 5*time.Second
		conn.Connected(now)
		conn.Expect(true, now)
		for range 2 {
			conn.pinged = now
			now += 6 * time.Second
			conn.Heard(now)
		}
		for range calmAnswers {
			now += c.apart
			conn.Heard(now)
		}
		died := now
		for conn.Tick(now); conn.seeking == content; conn.Tick(now) {
			now = conn.Take(time.Hour).Wake
		}
		if now-died != c.leavesIn {
			t.Errorf("after answers %v apart, it left a dead server in %v, not %v", c.apart, now-died, c.leavesIn)
		}
	}
}
