package host_test

import (
	"context"
	"log/slog"
	"sync/atomic"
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

func TestAFastNodeDatesByTwoOthersThatAgree(t *testing.T) {
	st := new(store.Memory)
	h := hosttest.Skewed(t, st, "fast", 2*time.Hour)
	go host.TellTime(t.Context(), st, "one", time.Now)
	go host.TellTime(t.Context(), st, "another", time.Now)
	for deadline := time.Now().Add(time.Minute); time.Until(h.Date()) > time.Hour; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it still dates by its own clock")
		}
	}
}

// A fastEnv has a wall clock that is a month ahead, and lets time be skipped.
type fastEnv struct {
	host.Env
	skipped atomic.Int64
}

func (e *fastEnv) Now() time.Duration { return e.Env.Now() + time.Duration(e.skipped.Load()) }
func (e *fastEnv) Wall() time.Time    { return time.Now().AddDate(0, 1, 0) }

func TestANodeThatIsCutOffDoesNotComeToBelieveItsFastClock(t *testing.T) {
	st, env := new(store.Memory), &fastEnv{Env: host.Real(nil)}
	h := &host.Host{Env: env, Store: st, Log: slog.New(slog.DiscardHandler), Addr: "fast", Partitions: 1}
	h.CompareClocks(true)
	defer h.Stop()
	connected, cutOff := context.WithCancel(t.Context())
	go host.TellTime(connected, st, "right", time.Now)
	for earliest, latest := h.WallRange(); earliest.Unix() == 0 || earliest.Equal(latest); earliest, latest = h.WallRange() {
		time.Sleep(time.Millisecond) // until it has heard the other
	}
	cutOff()
	h.StopListening()
	env.skipped.Store(int64(time.Hour))
	if ahead := time.Until(h.SurelyNow()); ahead > 2*time.Hour {
		t.Errorf("after an hour alone, it is sure of a time that is %v ahead", ahead)
	}
}
