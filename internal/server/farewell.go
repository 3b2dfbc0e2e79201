package server

import (
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
)

// This file is the relay's part in a protocol.Farewell. The note's key is all the authority that releasing a pin needs, since
// whoever has left a manuscript has often lost access to it too. Adding a row needs more: a token that may take a pin, or a
// note that was sealed under one.

// costOfFarewell is for the manuscript that an owner may have to take up.
const costOfFarewell = 10 * costOfOpen

// epochOf returns a protocol.Farewell's.
func epochOf(r catalog.Recovery, now time.Time) uint64 {
	if r.Open(now) {
		return 2*uint64(r.ID) + 2
	}
	return 2*uint64(r.ID) + 1
}

// handleFarewell answers one, unless it cannot be dealt with just now. The laptop then sends it again.
func (l *laptop) handleFarewell(data []byte) {
	f, err := protocol.DecodeFarewell(slices.Clone(data))
	if err != nil {
		return
	}
	if len(f.Note) > 0 {
		l.debt += costOfFarewell
	}
	s, claims := l.server, l.claims
	s.withRecovery(func(setting catalog.Recovery) {
		now := s.surelyNow()
		f.Epoch = epochOf(setting, now)
		answer := func(f protocol.Farewell) { l.deliver(f.Frame(protocol.FramePong).Append(nil)) }
		putOff := func(f protocol.Farewell) { answer(protocol.Farewell{Laptop: f.Laptop, Epoch: f.Epoch}) }
		d, ok := protocol.OpenNote(setting.Key, f.Note)
		if !ok {
			answer(f)
			return
		}
		d.Vouched = d.Vouched || claims.Level(d.Manuscript) >= auth.Comment
		if d.Vouched || s.cfg.AskHook == nil || !claims.AsksHook(d.Manuscript) {
			s.passOnFarewell(setting, now, f, d, answer)
			return
		}
		s.env.Go(func() {
			level, _, err := s.cfg.AskHook(claims.Hook.Subject, d.Manuscript)
			if err != nil {
				s.passOnFarewell(setting, now, f, d, putOff) // the pin can go all the same
				return
			}
			d.Vouched = claims.LevelGiven(d.Manuscript, level) >= auth.Comment
			s.passOnFarewell(setting, now, f, d, answer)
		})
	})
}

// passOnFarewell tells the owner of a departure, if it may not know, and answers with the sealed note.
func (s *Server) passOnFarewell(setting catalog.Recovery, now time.Time, f protocol.Farewell, d protocol.Departure, answer func(protocol.Farewell)) {
	isFirst := slices.Equal(f.Note, d.Note()) // it follows the Leave itself
	f.Note = d.Seal(setting.Key)
	if isFirst && setting.ID == 0 {
		answer(f)
		return
	}
	request := callOf(d.Manuscript, link.Farewell, d.Key.ID())
	request.Uint(d.Ask)
	request.Bool(d.Vouched)
	d.At.Write(&request)
	s.send(d.Manuscript, request, func(r link.Report, err error) {
		if mayComeBack := r.Done; err != nil || mayComeBack && !setting.Open(now) {
			return
		}
		if d.Vouched && r.Done && r.Ledger.NeverHad(d.Key.ID()) {
			f.Note = nil // it must be sent again: the manuscript was not there, and a farewell makes none
		}
		answer(f)
	})
}

// A recoveryCache lets all of a relay's laptops share one reading of the setting.
type recoveryCache struct {
	mu      sync.Mutex
	setting catalog.Recovery
	until   time.Duration            // it may be used before this
	waiting []func(catalog.Recovery) // for the reading that is under way
}

// withRecovery calls use with a recent setting, now or later. It never does if that cannot be read, or has no key yet.
func (s *Server) withRecovery(use func(catalog.Recovery)) {
	c := &s.recovery
	c.mu.Lock()
	setting, isFresh := c.setting, s.env.Now() < c.until
	if !isFresh {
		c.waiting = append(c.waiting, use)
	}
	isFirst := len(c.waiting) == 1
	c.mu.Unlock()
	if isFresh {
		use(setting)
	} else if isFirst {
		s.env.Go(s.refreshRecovery)
	}
}

func (s *Server) refreshRecovery() {
	ctx, cancel := s.env.Timeout(storeTimeout)
	defer cancel()
	setting, _, err := catalog.ReadRecovery(ctx, s.cfg.Store)
	isRead := err == nil && len(setting.Key) > 0

	c := &s.recovery
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	if isRead {
		c.setting, c.until = setting, s.env.Now()+recoveryEvery
	}
	c.mu.Unlock()
	for i := 0; i < len(waiting) && isRead; i++ {
		waiting[i](setting)
	}
}
