package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// node returns the archiver of a store node that was given one of some places.
func (r *rig) node(places map[string]Objects, addr, given string) *Archiver {
	open := func(location string, _ []string) (Config, error) {
		return Config{Objects: places[location], Location: location, Every: time.Second}, nil
	}
	cfg, _ := open(given, nil)
	cfg.Open = open
	return r.meet(addr, cfg, 2)
}

// meet starts a node whose witness has accepted its own place.
func (r *rig) meet(addr string, cfg Config, nodes int) *Archiver {
	h := &host.Host{Env: host.Real(nil), Store: r.store, Addr: addr, Log: slog.New(slog.DiscardHandler), Partitions: rigPartitions}
	r.Cleanup(h.Stop)
	cfg.Peers = MeetPeers(h, cfg, func(context.Context) (int, error) { return nodes, nil })
	cfg.Peers.Trust(cfg.Location)
	return New(h, cfg, time.Hour)
}

// isBegun reports whether a place has anything but the probes by which nodes tell places apart.
func isBegun(objects *faulty) bool {
	return slices.ContainsFunc(objects.Names(), func(name string) bool { return !strings.HasPrefix(name, "probe-") })
}

// ship has a node own a partition, until stop ends both.
func (r *rig) ship(a *Archiver, partition int) (stop func()) {
	stopShipping := a.Ship(partition, &loggedPoints{store: r.store, partition: partition})
	r.Cleanup(stopShipping)
	return func() {
		stopShipping()
		a.host.Stop()
	}
}

func (r *rig) awaitArchived(a *Archiver, partition int) {
	done := make(chan error, 1)
	a.AfterArchived(partition, func(err error) { done <- err })
	select {
	case err := <-done:
		r.ok(err)
	case <-time.After(time.Minute):
		r.Fatalf("the archive does not catch up: %v", a.Status())
	}
}

func TestThePlaceChangesOnlyOnceNoNodeHasTheOldOne(t *testing.T) {
	r := newRig(t)
	fresh := new(faulty)
	places := map[string]Objects{"old": r.objects, "new": fresh}
	r.fill(20)
	unchanged, changed := r.node(places, "a", "old"), r.node(places, "b", "new")
	stop, stopOne := r.ship(unchanged, 0), unchanged.Ship(1, r.points[1])
	r.awaitArchived(unchanged, 1)
	stopOne()

	r.ship(changed, 1)
	r.fill(20)
	r.awaitArchived(unchanged, 0)
	r.awaitArchived(changed, 1)
	r.wantArchived(r.stored())
	if s := changed.Status()[0]; isBegun(fresh) || s.Location != "old" || s.Unfinished == nil {
		t.Errorf("midway, the new place has %v, and the status is %+v", fresh.Names(), s)
	}

	stop()
	r.node(places, "a", "new")
	r.ship(changed, 0)
	for changed.Status()[0].Location != "new" || changed.Status()[0].Unfinished != nil {
		r.awaitArchived(changed, 0)
	}
	r.wantArchived(r.stored())
	r.objects = fresh
	r.wantArchived(r.stored())
}

func TestTheOldKeyRestoresEverythingUntilTheNewOneDoes(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	old, next := indexKey(noise(indexKeyBytes)), indexKey(noise(indexKeyBytes))
	lockWith := func(id string, key indexKey) {
		r.lock = &Lock{ID: id, Encrypt: func(plain []byte) ([]byte, error) { return key.encrypt(plain), nil }}
		r.takeOver()
	}
	lockWith("old", old)
	r.ok(r.pass())
	lockWith("next", next)
	r.ok(r.shippers[0].pass())
	r.unlock = old.decrypt
	r.wantArchived(r.stored())
	r.ok(r.pass())
	r.unlock = next.decrypt
	r.wantArchived(r.stored())

	snapshot, err := Open(t.Context(), r.objects, r.unlock)
	r.store, r.lock = new(store.Memory), nil
	r.ok(errors.Join(err, snapshot.AllowNext(t.Context(), r.store)))
	r.takeOver()
	if err := r.pass(); !errors.Is(err, errNoLock) {
		t.Errorf("a restored store with no key: %v", err)
	}
}
