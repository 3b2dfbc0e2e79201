package partition

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/overload"
)

// A stoppedEnv has only a clock, which only the test moves.
type stoppedEnv struct {
	host.Env
	now time.Duration
}

func (e *stoppedEnv) Now() time.Duration { return e.now }

func TestComplaintsDuringATakeoverDoNotCount(t *testing.T) {
	o, steppedAside := &stoppedEnv{now: time.Hour}, false
	s := &Set{Host: &host.Host{Env: o, Log: slog.New(slog.DiscardHandler)}, cfg: Config{Complain: func(r overload.Reach) { steppedAside = steppedAside || r == overload.Unreached }}}
	s.owned = []*partition{newPartition(s, 0)}
	complainForASecond := func() {
		for range time.Second / host.Tick {
			o.now += host.Tick
			s.hearComplaint(nil)
		}
	}
	if complainForASecond(); steppedAside {
		t.Error("it stepped aside before it could have answered")
	}
	s.owned[0].epoch.Store(1)
	if complainForASecond(); !steppedAside {
		t.Error("it went on leading")
	}
}
