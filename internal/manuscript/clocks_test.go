package manuscript

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host/hosttest"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

func TestOneWrongClockEndsNoRecoveryAndDatesNoPinEarly(t *testing.T) {
	const month = 30 * 24 * time.Hour
	st := new(store.Memory)
	start := func(addr string, skew time.Duration) *Node { return &Node{Host: hosttest.Skewed(t, st, addr, skew)} }
	recovering := func(s *Node, until time.Duration) bool {
		return (&Table{node: s, recovery: &recovery.Setting{ID: 1, Until: time.Now().Add(until)}}).lastRestore().Recovering
	}
	eventually := func(what string, ok func() bool) {
		for end := time.Now().Add(time.Minute); !ok(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("never: ", what)
			}
		}
	}

	fast := start("fast", month)
	if !recovering(fast, time.Hour) {
		t.Error("a fast clock ends a recovery before it has heard any other")
	}
	right, slow := start("right", 0), start("slow", -month)
	start("right too", 0)
	for _, s := range []*Node{fast, right} {
		eventually("a recovery that is over ends", func() bool { return !recovering(s, -time.Second*5) })
		if !recovering(s, time.Hour) {
			t.Errorf("%s ends a recovery early", s.Addr)
		}
	}
	eventually("a slow clock dates pins by the others", func() bool { return int64(slow.Stamp()) > time.Now().Add(-time.Hour).Unix() })
}
