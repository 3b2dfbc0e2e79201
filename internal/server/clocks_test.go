package server

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A skewedEnv is a real one whose wall clock is off.
type skewedEnv struct {
	*Net
	by time.Duration
}

func (e skewedEnv) Wall() time.Time { return time.Now().Add(e.by) }

func TestOneWrongClockEndsNoRecoveryAndDatesNoPinEarly(t *testing.T) {
	const month = 30 * 24 * time.Hour
	st := new(store.Memory)
	start := func(addr string, skew time.Duration) *Server {
		env := skewedEnv{&Net{origin: time.Now().Add(-time.Minute)}, skew}
		s := New(env, Config{Addr: addr, Store: st, OwnerOnly: true, CompareClocks: true, HasPeers: true})
		t.Cleanup(s.Stop)
		return s
	}
	recovering := func(s *Server, until time.Duration) bool {
		return (&partition{server: s, recovery: Recovery{ID: 1, Until: time.Now().Add(until)}}).lastRestore().Recovering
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
	for _, s := range []*Server{fast, right} {
		eventually("a recovery that is over ends", func() bool { return !recovering(s, -time.Second*5) })
		if !recovering(s, time.Hour) {
			t.Errorf("%s ends a recovery early", s.cfg.Addr)
		}
	}
	eventually("a slow clock dates pins by the others", func() bool { return int64(slow.stamp()) > time.Now().Add(-time.Hour).Unix() })
}
