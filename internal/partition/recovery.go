package partition

import (
	"bytes"
	"maps"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// watchRecovery tells the manuscripts when the cluster's recovery is over, and gives the partition up when one begins.
func (p *partition) watchRecovery(now time.Duration) {
	if now-p.recoveryRead < recovery.ReadEvery {
		return
	}
	p.recoveryRead = now
	s := p.set
	p.table.NoteRecovery()
	p.copyKey()
	if p.readingRecovery {
		return
	}
	p.readingRecovery = true
	closed := p.table.ClosedGaps()
	s.Env.Go(func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		setting, err := recovery.Change(ctx, s.Store, func(r *recovery.Setting) {
			maps.DeleteFunc(r.Gaps, func(name string, gap manuscriptlog.Gap) bool { return closed[name] == gap })
			if r.Loss && !r.Open(s.SurelyNow()) {
				r.Loss, r.Until = false, r.Began // a slower clock must not take it for a restore's that goes on
			}
		})
		p.mu.Lock()
		p.readingRecovery = false
		newLoss := setting.Loss && (!p.recovery.Loss || setting.Report != p.recovery.Report)
		same := setting.ID == p.recovery.ID && !newLoss && bytes.Equal(setting.Key, p.recovery.Key)
		if err == nil && same {
			p.recovery.Until = setting.Until
			maps.DeleteFunc(p.recovery.Gaps, func(name string, _ manuscriptlog.Gap) bool { return closed[name].Last > 0 })
		}
		p.mu.Unlock()
		if err == nil && !same {
			p.stop(errNewRecovery)
		}
	})
}

// copyKey sees to the partition's copy, unless that has been done. Nothing waits for it.
func (p *partition) copyKey() {
	if p.keyCopied {
		return
	}
	p.keyCopied = true
	s, key := p.set, p.recovery.Key
	s.Env.Go(func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		err := recovery.CopyKey(ctx, s.Store, s.Partitions, p.number, key)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.keyCopied = err == nil
	})
}

// CheckLosses is that of a manuscript.Log. If it finds news, the partition is given up.
func (p *partition) CheckLosses(then func(knowsAll bool)) {
	p.set.Env.Go(func() {
		ctx, cancel := p.set.Env.Timeout(host.StoreTimeout)
		defer cancel()
		setting, _, err := recovery.Read(ctx, p.store)
		p.mu.Lock()
		isNews := err == nil && setting.Report != p.recovery.Report
		then(err == nil && !isNews)
		if p.Unlock(); isNews {
			p.stop(errNewRecovery)
		}
	})
}

// Term is that of a manuscript.Log.
func (p *partition) Term(read store.History) uint64 {
	p.watchClock()
	return p.tenure.term(read)
}

// RenewTerms is that of a manuscript.Log.
func (p *partition) RenewTerms() { p.renewTenure() }
