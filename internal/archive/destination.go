package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/store"
)

// The archive's place and keys are the store's, so that nodes whose flags differ still write one archive. Flags only ask for a
// change. That is made once the nodes agree (peers.go), and begins a generation.
//
// A node writes only to a place that some node's witness has compared the store with. So a copy of a disk that is started with an
// archive of its own never writes to the original's. Nodes that are restarted in turn keep the old place up during the change (move.go).

// A destination is a Config as the store keeps it.
type destination struct {
	Location string
	LockID   string   `json:",omitempty"`
	Keys     []string `json:",omitempty"`
}

func (c Config) destination() destination {
	if c.Lock == nil {
		return destination{Location: c.Location}
	}
	return destination{c.Location, c.Lock.ID, c.Lock.Keys}
}

func (d destination) id() string { return d.LockID + " " + d.Location }

// follows reports whether the shipper's destination is not the one that its node was given.
func (s *shipper) follows() bool { return !s.given.self().wasGiven(s.cfg.destination()) }

// settle finds out where the partition is to be shipped. If that is elsewhere, it names a successor and fails with errSuperseded.
func (s *shipper) settle() error {
	var stored setting
	if s.setting.isDown() {
		s.poller.refresh(s) // it may be back
	}
	err := s.callGroup(s.settingGroup(), func(ctx context.Context) (err error) {
		stored, err = readSetting(ctx, s.setting)
		return err
	})
	if err != nil {
		return err
	}
	s.inheritLag(stored)
	var to Config
	err = s.call(func(ctx context.Context) (err error) {
		if to, err = s.given.choose(ctx, stored.Current); err != nil {
			return err
		} else if !s.given.self().trusts(to.Location) {
			return errUntrusted
		} else if stored.Current == nil || stored.Current.id() != to.destination().id() {
			return s.change(ctx, stored.Current)
		}
		return nil
	})
	if errors.Is(err, errMustChallenge) {
		if err = ChallengeToTakeOver(s.env, s.host.Store, s.given, s.call); err == nil {
			return s.settle()
		}
	}
	if err != nil || to.destination().id() == s.cfg.destination().id() && to.IsFollowed == s.cfg.IsFollowed {
		return err
	}
	s.successor = &to
	return errSuperseded
}

var errUntrusted = passing{errors.New("no node has compared the store with it yet")}

// choose returns the store's destination if the node may follow that, and else the node's own if it may change to that.
// Keys that no node was given since they all started are not used again.
func (c Config) choose(ctx context.Context, current *destination) (Config, error) {
	if current == nil {
		return c, nil
	}
	if own := c.self(); own.wasGiven(*current) || own.trusts(current.Location) && slices.Contains(own.Locks, current.LockID) {
		return c.open(*current)
	}
	if err := c.Peers.CheckAgreed(ctx); err != nil {
		return c, passing{err}
	}
	return c, nil
}

// open returns the Config of a destination. It reaches the node's own place by the node's own path.
func (c Config) open(d destination) (to Config, err error) {
	own := c.self()
	if to = c; !own.wasGiven(d) {
		to, err = c.Open(d.Location, d.Keys)
	}
	if to.IsFollowed = !slices.Contains(own.Names, d.Location); !to.IsFollowed {
		to.Objects = c.Objects
	}
	to.Location, to.Every = d.Location, c.Every
	return to, err
}

// Choose returns the archive that a store must be compared with. That is not the one which its node was given, while that is new
// and the other nodes have yet to agree.
func Choose(ctx context.Context, st store.Store, given Config) (Config, error) {
	stored, err := readSetting(ctx, st)
	last := stored.last(func(b begun) bool { return !b.IsSpare })
	if err != nil || last == nil || last.Location == given.Location {
		return given, err
	}
	return given.choose(ctx, cmp.Or(stored.Current, &destination{Location: last.Location}))
}

// change makes the node's destination the store's, unless another has been chosen meanwhile.
func (s *shipper) change(ctx context.Context, from *destination) error {
	next, to := s.newShipper(s.partition, s.points, s.given), s.given.destination()
	for {
		standing, err := readStanding(ctx, next.objects, s.host.Store, to.Location)
		switch current := standing.Current; {
		case err != nil || current != nil && current.id() == to.id():
			return err
		case current != nil && (from == nil || current.id() != from.id()):
			return errSuperseded
		}
		if standing.Current = &to; from == nil {
			err = standing.save(ctx, s.host.Store)
		} else {
			err = next.begin(ctx, standing)
		}
		if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// checkStaysLocked keeps a generation that anybody can read from following an encrypted one.
func (s *shipper) checkStaysLocked(ctx context.Context, l listing) error {
	if s.cfg.Lock != nil {
		return nil
	}
	for _, g := range slices.Backward(l.all) {
		for partition := range g.Partitions {
			m, err := place{g, partition}.readManifest(ctx, s.objects)
			if m.lockID != "" {
				return errNoLock
			} else if m.pass > 0 || err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
		}
	}
	return nil
}
