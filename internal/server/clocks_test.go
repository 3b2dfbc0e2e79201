package server

import (
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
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

func TestOneWrongClockRemovesNoImageEarly(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{0, month}, {-month, 0}} { // of the owner that finds it unused, and of the next
		ctx, st := t.Context(), new(store.Memory)
		if err := CheckLayout(ctx, st, 1); err != nil {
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
				_, err = s.Images("book").Sweep(ctx, logs["book"], s.Date(), func() (images.Uses, error) { return s.imageUses(ctx, "book") })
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

func TestANodeWithAWrongClockDatesARecoveryByTheOthers(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for name, skew := range map[string]time.Duration{"slow": -month, "fast": month} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, st := t.Context(), new(store.Memory)
			start := func(addr string, skew time.Duration) *Server {
				env := skewedEnv{&Net{origin: time.Now().Add(-time.Minute)}, skew}
				s := New(env, Config{Addr: addr, Store: st, OwnerOnly: true, CompareClocks: true, HasPeers: true, Leads: func(int) bool { return false }})
				t.Cleanup(s.Stop)
				return s
			}
			start("right", 0)
			start("right too", 0)
			wrong := start(name, skew)
			report := func() Recovery {
				for wrong.ReportLoss(ctx) != nil {
					time.Sleep(10 * time.Millisecond)
				}
				setting, _, _ := ReadRecovery(ctx, st)
				return setting
			}

			first := report()
			if !first.Open(time.Now()) || time.Since(first.Began).Abs() > time.Hour {
				t.Fatalf("the recovery lasts from %v to %v", first.Began, first.Until)
			}
			if report().ID != first.ID {
				t.Error("a second report has replaced a recovery that was under way")
			}
			ChangeRecovery(ctx, st, func(r *Recovery) { r.Began, r.Until = r.Began.Add(-month/2), r.Until.Add(-month/2) })
			if report().ID == first.ID {
				t.Error("a recovery that is over was taken for that of a new loss")
			}
		})
	}
}
