package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// A move is a change of destination that is under way. The passes go on to the old one, and beside them each shipper fills a
// draft in a spare generation at the new. A draft needs no backup point. Once every partition has one, the store changes over, and the
// first pass there has only the last moments to upload.
type move struct {
	To         destination
	Generation Generation
	Ready      []int // the partitions that have a draft
}

// prepareMove runs beside the passes.
func (s *shipper) prepareMove() error {
	s.mu.Lock()
	isDue := s.moving != nil || s.follows()
	if s.mu.Unlock(); !isDue {
		return nil
	}
	var stored setting
	err := s.call(func(ctx context.Context) (err error) {
		stored, err = readSetting(ctx, s.host.Store)
		return err
	})
	if err != nil || stored.Current == nil || !s.given.self().trusts(stored.Current.Location) {
		return err
	}
	var progress error
	if stored.Move != nil {
		progress = movingTo(stored.Move.To)
		if err := s.fillSpare(stored); err != nil {
			progress = fmt.Errorf("%v, but fails: %v", progress, err)
		}
	}
	s.noteMove(cmp.Or(s.beginMoveIfAgreed(stored), progress))
	return nil
}

func movingTo(d destination) error {
	return fmt.Errorf("the place or keys are being changed, and the first upload to %s is under way", d.Location)
}

func (s *shipper) noteMove(progress error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moving = progress
}

// beginMoveIfAgreed is the first partition's job. A new move takes the place of any that is under way.
func (s *shipper) beginMoveIfAgreed(stored setting) error {
	to, heading := s.given.destination(), *stored.Current
	if stored.Move != nil {
		heading = stored.Move.To
	}
	if s.partition != 0 || s.given.self().wasGiven(heading) {
		return nil
	}
	next, enough := s.newShipper(s.partition, nil, s.given), allNodes
	if s.isHopeless() { // a dead node must not keep the store at a dead place
		enough = mostNodes
	}
	return s.call(func(ctx context.Context) error {
		if err := s.given.Peers.checkAgreed(ctx, enough); err != nil {
			return err
		}
		now, err := readStanding(ctx, next.objects, s.host.Store, to.Location)
		if err != nil || now.end != stored.end {
			return err
		}
		g, err := next.addGeneration(ctx, &now)
		if err != nil {
			return err
		}
		g.IsSpare, now.Move = true, &move{To: to, Generation: g.Generation}
		return now.save(ctx, s.host.Store)
	})
}

func (s *shipper) isHopeless() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.env.Now()-s.current > hopelessLag
}

// fillSpare brings the partition's draft up to date. The last partition to have one ends the move.
func (s *shipper) fillSpare(stored setting) (err error) {
	g := stored.Move.Generation
	if !stored.find(g).Listed {
		return s.nameSpare(stored.Move)
	}
	if s.spare == nil || s.spare.generation != g {
		if s.spare, err = s.openSpare(stored); err != nil {
			return err
		}
	}
	if err := s.spare.updateDraft(); err != nil || slices.Contains(stored.Move.Ready, s.partition) {
		return err
	}
	return s.call(func(ctx context.Context) error {
		return changeSetting(ctx, s.host.Store, func(now *setting) {
			m := now.Move
			if m == nil || m.Generation != g || slices.Contains(m.Ready, s.partition) {
				return
			}
			if m.Ready = append(m.Ready, s.partition); len(m.Ready) == g.Partitions {
				now.find(g).IsSpare, now.find(g).Time = false, s.host.Date().UTC()
				now.Current, now.Move = &m.To, nil
			}
		})
	})
}

// nameSpare is the first partition's job, since some servers take uploads of one name in turn.
func (s *shipper) nameSpare(m *move) error {
	if s.partition != 0 {
		return nil
	}
	cfg, err := s.given.open(m.To)
	if err == nil {
		err = s.newShipper(s.partition, nil, cfg).put(generationsDir+m.Generation.String(), magic)
	}
	if err != nil {
		return err
	}
	return s.call(func(ctx context.Context) error {
		return changeSetting(ctx, s.host.Store, func(now *setting) { now.find(m.Generation).Listed = true })
	})
}

func (s *shipper) openSpare(stored setting) (*mirror, error) {
	s.given.Peers.Trust(stored.Move.To.Location) // the generation is this store's own
	cfg, err := s.given.open(stored.Move.To)
	if err != nil {
		return nil, err
	}
	next := s.newShipper(s.partition, nil, cfg)
	next.stopped = s.stopped
	if names, err := next.list(generationsDir); err != nil || !slices.Contains(names, stored.Move.Generation.String()) {
		return nil, cmp.Or(err, errors.New("this node finds nothing of what has been written there (every node must see the same bucket or directory, with no doubled slash)"))
	}
	m := next.newMirror(*stored.find(stored.Move.Generation))
	if err := m.resume(storedManifest{}); err != nil {
		return nil, err
	}
	return m, nil
}

// updateDraft takes step 2 of a pass.
func (m *mirror) updateDraft() error {
	if err := m.packer.uploadFull(); err != nil {
		return err
	}
	if _, err := m.copyOtherLogs(beforePoint); err != nil || !m.isDirty {
		return err
	}
	err := m.saveDraft()
	m.isDirty = err != nil
	return err
}
