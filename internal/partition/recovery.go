package partition

import (
	"bytes"
	"errors"
	"maps"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/recovery"
)

func (p *partition) lastRestore() owner.Restore {
	r := p.recovery
	return owner.Restore{ID: r.ID, Recovering: r.Open(p.set.SurelyNow()), Loss: r.Loss, Report: r.Report, Began: uint64(max(0, r.Began.Unix()))}
}

// tellOfRecovery passes any change in the cluster's recovery on to the manuscripts in memory.
func (p *partition) tellOfRecovery() {
	now := p.lastRestore()
	if now == p.restore {
		return
	}
	p.restore = now
	for _, m := range p.list {
		if m.owner != nil {
			m.owner.LastRestore, m.clean = now, false
		}
	}
}

// endAfterChecking goes on with a call that ends a manuscript's recovery. The ending names the last report of a loss, and any later
// one undoes it. So the owner must know of all that came before the call.
func (m *manuscript) endAfterChecking(c call) {
	p, owner := m.partition, m.owner
	p.set.Env.Go(func() {
		ctx, cancel := p.set.Env.Timeout(host.StoreTimeout)
		defer cancel()
		setting, _, err := recovery.Read(ctx, p.store)
		p.mu.Lock()
		isNews := err == nil && setting.Report != p.recovery.Report
		if c.knowsLosses = true; err != nil || isNews || m.owner != owner || p.phase == stopped {
			c.refuse(link.RefuseMoved)
		} else {
			m.call(c)
		}
		if p.unlock(); isNews {
			p.stop(errNewRecovery)
		}
	})
}

// watchRecovery tells the manuscripts when the cluster's recovery is over, and gives the partition up when one begins.
func (p *partition) watchRecovery(now time.Duration) {
	if now-p.recoveryRead < recovery.ReadEvery {
		return
	}
	p.recoveryRead = now
	s := p.set
	p.tellOfRecovery()
	p.copyKey()
	if p.readingRecovery {
		return
	}
	p.readingRecovery = true
	closed := p.closedGaps()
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

// adopt takes up the furthest state that a laptop has offered, if there is one. The slow part is done without the lock,
// and the adoption itself is one commit.
func (m *manuscript) adopt() {
	s, offer := m.partition.set, m.owner.NextOffer()
	if m.adopting || s.Env.Now() < m.retryAt {
		return
	}
	if m.owner.Merged != nil && (s.cfg.KeepVersions > 0 || !m.owner.MergedIsSaved()) {
		m.keepMerged()
		return
	}
	if offer == nil {
		return
	}
	m.adopting = true
	base, versions := m.owner.Tail(0).After, s.compactor.VersionsOf(m.name, m.owner.Ledger())
	m.background(func() func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		h, archive, err := m.file.Read(ctx)
		if err == nil {
			offer.Past = h.Past
			offer.Bases, err = s.compactor.Versions(m.name).Bases(ctx, s.SurelyNow())
		}
		var release func()
		if err == nil {
			release, err = s.compactor.ReserveForOffer(offer, archive)
		}
		if err == nil {
			defer release()
			// An offer that makes this panic stays marked as unsound, and is turned down.
			_, _ = s.compactor.Compute(func() error { offer.Prepare(archive); return nil })
			if state, subject := offer.Unmerged(); state != nil {
				ctx, cancel := s.Env.Timeout(compactor.JobTimeout)
				defer cancel()
				err = versions.KeepUnmerged(ctx, *state, subject, s.Date())
			}
		}
		return func() {
			m.adopting = false
			switch {
			case errors.Is(err, compactor.ErrTooHeavy):
				m.owner.Park(offer, err)
				s.Log.Error("a laptop's state must wait for an owner with more memory", "manuscript", m.name, "error", err)
				m.adopt()
			case err != nil:
				m.fileFailed("read", err)
			case m.fileDiverged(h, base):
				m.reload(compactor.ErrDiverged)
			case m.owner.ProvesLoss(offer):
				m.adopting = true // the laptop offers again to the next owner
				m.partition.reportLoss(m.name, "a laptop has read entries that the store lacks")
			default:
				if wasMerging := offer.Merging(); m.owner.Adopt(offer) {
					s.Log.Info("adopted a laptop's state", "manuscript", m.name, "reached", m.owner.Ledger().Recovery.Reached.Index)
				} else if offer.Merging() && !wasMerging {
					s.Log.Warn("a laptop's state cannot be adopted, and is merged by paragraphs", "manuscript", m.name, "why", offer.WhyMerging())
				}
				m.partition.commitSoon(m)
			}
		}
	})
}

// keepMerged stores the state that was last merged as a base, once its edits are saved. If the owner dies in between, the
// same changes may be merged again, which adds nothing unless somebody has changed those paragraphs meanwhile.
func (m *manuscript) keepMerged() {
	if !m.owner.MergedIsSaved() {
		return
	}
	s, base, ledger := m.partition.set, m.owner.Merged, m.owner.Ledger().Clone()
	log := s.compactor.VersionsOf(m.name, ledger)
	m.adopting = true
	m.background(func() func() {
		ctx, cancel := s.Env.Timeout(compactor.JobTimeout)
		defer cancel()
		err := log.KeepBases(ctx, []manuscriptlog.Base{*base}, s.Date(), s.cfg.KeepVersions)
		return func() {
			m.adopting = false
			if err != nil {
				m.fileFailed("keep a base of", err)
				return
			}
			m.owner.Merged = nil
			m.adopt()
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
