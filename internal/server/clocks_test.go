package server

import (
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/images"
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
		return (&partition{server: s, recovery: catalog.Recovery{ID: 1, Until: time.Now().Add(until)}}).lastRestore("book").Recovering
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

func TestOneWrongClockRemovesNoImageEarly(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{0, month}, {-month, 0}} { // of the owner that finds it unused, and of the next
		ctx, st := t.Context(), new(store.Memory)
		if err := catalog.CheckLayout(ctx, st, 1); err != nil {
			t.Fatal(err)
		}
		picture := []byte("GIF89a")
		if err := images.Of(st, "book").Put(ctx, picture); err != nil {
			t.Fatal(err)
		}
		for _, skew := range skews {
			env := skewedEnv{&Net{origin: time.Now().Add(-time.Minute)}, skew}
			s := New(env, Config{Addr: "owner", Store: st, Partitions: 1, OwnerOnly: true, CompareClocks: true})
			s.clocks.mu.Lock()
			s.clocks.heard["right"] = heardClock{time.Now(), env.Now()}
			s.clocks.mu.Unlock()
			logs, err := images.List(ctx, st)
			if err == nil {
				_, err = s.Images("book").Sweep(ctx, logs["book"], s.Date(), func() (images.Uses, error) { return s.imageUses(ctx, "book", time.Now()) })
			}
			if s.Stop(); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := images.Of(st, "book").Get(ctx, blocks.ImageSource(picture)); err != nil {
			t.Errorf("with clocks that are off by %v: %v", skews, err)
		}
	}
}

// One of the others has an owner, and one is still starting.
func TestANodeWithAWrongClockDatesARecoveryByTheOthers(t *testing.T) {
	const month = 30 * 24 * time.Hour
	st := new(store.Memory)
	running := New(&Net{origin: time.Now()}, Config{Addr: "running", Store: st, OwnerOnly: true, CompareClocks: true, HasPeers: true})
	defer running.Stop()
	go TellTime(t.Context(), st, "starting", time.Now)
	for _, skew := range []time.Duration{-month, month} {
		now := AgreedNow(t.Context(), st, "wrong", func() time.Time { return time.Now().Add(skew) })
		if time.Since(now).Abs() > time.Hour {
			t.Errorf("a clock that is off by %v takes the time to be %v", skew, now)
		}
	}
}

func TestARecoveryThatOneOwnerSeesExpireIsOverForASlowerClockToo(t *testing.T) {
	ctx, st, began := t.Context(), new(store.Memory), time.Now().Add(-catalog.DefaultRecovery-time.Second)
	if err := catalog.ReportLoss(ctx, st, 7, began); err != nil {
		t.Fatal(err)
	}
	s := New(&Net{origin: time.Now()}, Config{Addr: "owner", Store: st, Partitions: 1, OwnerOnly: true, Alone: true})
	defer s.Stop()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if setting, _, err := catalog.ReadRecovery(ctx, st); err == nil && !setting.Loss {
			if setting.Open(began.Add(catalog.DefaultRecovery - time.Minute)) {
				t.Error("by a slower clock it goes on, as if after a restore")
			}
			return
		}
	}
	t.Error("the setting never becomes one that release 1.0 can read")
}
