package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
)

// This file is the relay's part in a protocol.LeaveRecord. The record's key is all the authority that releasing a pin needs, since
// whoever has left a manuscript has often lost access to it too. Adding a row needs more: a token that may take a pin, or a
// record that was sealed under one.

// costOfLeaveRecord is for the manuscript that an owner may have to take up.
const costOfLeaveRecord = 10 * costOfOpen

// epochOf returns a protocol.LeaveRecord's.
func epochOf(r recovery.Setting, now time.Time) uint64 {
	if r.Open(now) {
		return 2*uint64(r.ID) + 2
	}
	return 2*uint64(r.ID) + 1
}

// handleLeaveRecord answers one, unless it cannot be dealt with just now. The laptop then sends it again.
func (l *Laptop) handleLeaveRecord(data []byte) {
	f, err := protocol.DecodeLeaveRecord(slices.Clone(data))
	if err != nil {
		return
	}
	if len(f.Body) > 0 {
		l.debt += costOfLeaveRecord
	}
	rl, claims := l.relay, l.claims
	rl.withRecovery(func(setting recovery.Setting) {
		now := rl.SurelyNow()
		f.Epoch = epochOf(setting, now)
		answer := func(f protocol.LeaveRecord) { l.deliver(f.Frame().Append(nil)) }
		putOff := func(f protocol.LeaveRecord) { answer(protocol.LeaveRecord{Laptop: f.Laptop, Epoch: f.Epoch}) }
		d, ok := protocol.OpenDeparture(setting.Key, f.Body)
		if !ok {
			answer(f)
			return
		}
		d.Vouched = d.Vouched || claims.Level(d.Manuscript) >= auth.Comment
		if d.Vouched || rl.cfg.AskHook == nil || !claims.AsksHook(d.Manuscript) {
			rl.passOnLeaveRecord(setting, now, f, d, answer)
			return
		}
		rl.Env.Go(func() {
			level, _, err := rl.cfg.AskHook(claims.Hook.Subject, d.Manuscript)
			if err != nil {
				rl.passOnLeaveRecord(setting, now, f, d, putOff) // the pin can go all the same
				return
			}
			d.Vouched = claims.LevelGiven(d.Manuscript, level) >= auth.Comment
			rl.passOnLeaveRecord(setting, now, f, d, answer)
		})
	})
}

// passOnLeaveRecord tells the owner of a departure, and answers with the sealed record. A laptop that leaves a book in the trash
// sends nothing else.
func (rl *Relay) passOnLeaveRecord(setting recovery.Setting, now time.Time, f protocol.LeaveRecord, d protocol.Departure, answer func(protocol.LeaveRecord)) {
	f.Body = d.Seal(setting.Key)
	request := callOf(d.Manuscript, link.RepeatLeave, d.Key.ID())
	request.Uint(d.Ask)
	request.Bool(d.Vouched)
	d.At.Write(&request)
	rl.send(d.Manuscript, request, func(r link.Report, err error) {
		if mayComeBack := r.Done; err != nil || mayComeBack && !setting.Open(now) {
			return
		}
		if d.Vouched && r.Done && r.Ledger.NeverHad(d.Key.ID()) {
			f.Body = nil // it must be sent again: the manuscript was not there, and a leave record makes none
		}
		answer(f)
	})
}

// A recoveryCache lets all of a relay's laptops share one reading of the setting.
type recoveryCache struct {
	mu      sync.Mutex
	setting recovery.Setting
	until   time.Duration            // it may be used before this
	waiting []func(recovery.Setting) // for the reading that is under way
}

// withRecovery calls use with a recent setting, now or later. It never does if that cannot be read, or has no key yet.
func (rl *Relay) withRecovery(use func(recovery.Setting)) {
	c := &rl.recovery
	c.mu.Lock()
	setting, isFresh := c.setting, rl.Env.Now() < c.until
	if !isFresh {
		c.waiting = append(c.waiting, use)
	}
	isFirst := len(c.waiting) == 1
	c.mu.Unlock()
	if isFresh {
		use(setting)
	} else if isFirst {
		rl.Env.Go(rl.refreshRecovery)
	}
}

func (rl *Relay) refreshRecovery() {
	ctx, cancel := rl.Env.Timeout(host.StoreTimeout)
	defer cancel()
	setting, _, err := recovery.Read(ctx, rl.Store)
	isRead := err == nil && len(setting.Key) > 0

	c := &rl.recovery
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = nil
	if isRead {
		c.setting, c.until = setting, rl.Env.Now()+recovery.ReadEvery
	}
	c.mu.Unlock()
	for i := 0; i < len(waiting) && isRead; i++ {
		waiting[i](setting)
	}
}
