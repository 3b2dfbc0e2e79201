package archive

import (
	"context"
	"time"
)

// A partition's next owner may be unable to ask the archive how far that has got. So while it is behind, the store says since when.

// notedLag is how many times Config.Every a partition may be behind without that.
const notedLag = 5

// inheritLag takes over what an earlier owner has noted.
func (s *shipper) inheritLag(stored setting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if since, isBehind := stored.Behind[s.partition]; isBehind && !s.knowsLag {
		s.current, s.isLagNoted = min(s.current, s.env.Now()-s.env.Wall().Sub(since)), true
	}
	s.knowsLag = true
}

func (s *shipper) noteLag() error {
	s.mu.Lock()
	lag := s.env.Now() - s.current
	isBehind := lag >= notedLag*s.cfg.Every
	isDue := s.knowsLag && isBehind != s.isLagNoted
	if s.mu.Unlock(); !isDue {
		return nil
	}
	since := s.env.Wall().Add(-lag).UTC()
	err := s.call(func(ctx context.Context) error {
		return changeSetting(ctx, s.host.Store, func(stored *setting) {
			if stored.Behind == nil {
				stored.Behind = map[int]time.Time{}
			}
			if delete(stored.Behind, s.partition); isBehind {
				stored.Behind[s.partition] = since
			}
		})
	})
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.isLagNoted = isBehind
	}
	return err
}
