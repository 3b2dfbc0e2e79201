package archive

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// The store stands for a copy that is as new as the archive, so only the want of a witness's word keeps its nodes out.
func TestNoNodeShipsToAPlaceThatNoWitnessHasAccepted(t *testing.T) {
	r := newRig(t)
	places := map[string]Objects{"real": r.objects, "own": new(faulty)}
	open := func(location string, _ []string) (Config, error) {
		return Config{Objects: places[location], Location: location, Every: time.Second}, nil
	}
	start := func(given string, isCopy bool) *shipper {
		h := &host.Host{Env: host.Real(nil), Store: r.store, Addr: given, Log: slog.New(slog.DiscardHandler), Partitions: rigPartitions}
		t.Cleanup(h.Stop)
		cfg, _ := open(given, nil)
		if cfg.Open = open; isCopy {
			cfg.Peers = MeetPeers(h, cfg, func(context.Context) (int, error) { return 2, nil })
			cfg.Peers.Trust("own")
		}
		return New(h, cfg, time.Hour).newShipper(0, &loggedPoints{store: r.store}, cfg)
	}
	archived := func() []string {
		return slices.DeleteFunc(slices.Sorted(slices.Values(r.objects.Names())), func(name string) bool { return strings.HasPrefix(name, "probe-") })
	}
	r.fill(20)
	r.ok(start("real", false).pass())
	before := archived()

	r.fill(20)
	for _, s := range []*shipper{start("own", true), start("real", true)} {
		for s.given.Peers.checkAlike() == nil { // until it has heard of the other
			time.Sleep(10 * time.Millisecond)
		}
		if err := s.pass(); err == nil || s.successor != nil || !slices.Equal(archived(), before) {
			t.Errorf("the node that was given %q ends with %v and the successor %v, and the archive has %v", s.given.Location, err, s.successor, archived())
		}
	}
}
