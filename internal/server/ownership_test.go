package server

import (
	"log/slog"
	"testing"
	"time"
)

func TestComplaintsDuringATakeoverDoNotCount(t *testing.T) {
	o, steppedAside := &orphanage{now: time.Hour}, false
	s := &Server{env: o, log: slog.New(slog.DiscardHandler), cfg: Config{StepAside: func(time.Duration) { steppedAside = true }}}
	s.owned = []*partition{newPartition(s, 0)}
	complainForASecond := func() {
		for range time.Second / tick {
			o.now += tick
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
