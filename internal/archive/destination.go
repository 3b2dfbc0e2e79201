package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/store"
)

// The archive's place and keys are the store's, so that nodes whose flags differ still write one archive. Flags only ask for a
// change. That is made once no node is running with the old ones, and begins a generation, so the one before stays whole meanwhile.
//
// A node follows the store's destination only while it hears another that was given it. So a copy of a disk that is started with
// an archive of its own never writes to the original's.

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
func (s *shipper) follows() bool { return s.cfg.destination().id() != s.given.destination().id() }

// settle finds out where the partition is to be shipped. If that is elsewhere, it names a successor and fails with errSuperseded.
func (s *shipper) settle() error {
	var stored setting
	err := s.call(func(ctx context.Context) (err error) {
		stored, err = readSetting(ctx, s.host.Store)
		return err
	})
	if err != nil {
		return err
	}
	s.inheritLag(stored)
	to := s.given
	switch current := stored.Current; {
	case current != nil && current.id() == to.destination().id():
	case current == nil || !s.isGivenToAnyNode(*current):
		err = s.call(func(ctx context.Context) error { return s.change(ctx, current) })
	case current.id() == s.cfg.destination().id():
		return nil
	default:
		to, err = s.given.Open(current.Location, current.Keys)
		to.Every = s.given.Every
	}
	if err != nil || to.destination().id() == s.cfg.destination().id() {
		return err
	}
	s.successor = &to
	return errSuperseded
}

// change makes the node's destination the store's, unless another has been chosen meanwhile.
func (s *shipper) change(ctx context.Context, from *destination) error {
	next, to := s.newShipper(s.partition, s.marks, s.given), s.given.destination()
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

const (
	givenQuestion, givenAnswer = "archive given?", "archive given"
	givenPatience              = 3 // times Config.Every
)

// answerPeers tells the other nodes, when they ask, that this one was given a destination.
func (a *Archiver) answerPeers() {
	own := a.given.destination().id()
	a.host.Listen(givenQuestion, func(id []byte) {
		if string(id) == own {
			a.host.Env.Go(func() { a.host.Store.Announce(givenAnswer, []byte(own)) })
		}
	})
	a.host.Listen(givenAnswer, func(id []byte) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.heard[string(id)] = a.host.Env.Now()
	})
}

func (s *shipper) isGivenToAnyNode(d destination) bool {
	for began := s.env.Now(); s.env.Now()-began < givenPatience*s.cfg.Every; {
		s.host.Store.Announce(givenQuestion, []byte(d.id()))
		s.env.Sleep(s.cfg.Every / hurriedShare)
		s.mu.Lock()
		isHeard := s.heard[d.id()] >= began
		if s.mu.Unlock(); isHeard {
			return true
		}
	}
	return false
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
