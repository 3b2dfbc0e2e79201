package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// This file is the work on a manuscript that edits never wait for: cuts, and writing its file.

const (
	flushBytes   = 1 << 20  // of entries in memory are written to the file without waiting for the round
	maxUnflushed = 32 << 20 // beyond it, large pushes wait for the file
	manyWrites   = 32       // to a file, of nothing but laptops coming and going
	checkRounds  = 16       // between looks at the file of a manuscript that is open but idle
	retryJob     = 500 * time.Millisecond
	stalledAfter = 30 * time.Second // an answer that gets no further for this long, or at most twice that, is given up
	lastEra      = 1 << 30          // a cut restarts the eras long before they run out
)

// tend starts whatever is due: a cut, the work of one, or a flush.
func (m *manuscript) tend(now time.Duration) {
	p := m.partition
	if m.owner == nil {
		return
	}
	turn := now >= m.flushAt || p.hurried()
	if turn && !m.clean && m.noted != p.round {
		p.commitSoon(m)
	}
	if now >= m.stalledAt {
		m.stalledAt = now + stalledAfter
		m.owner.DropStalled()
		m.refreshPins()
	}
	if now >= m.shortcutEnds {
		m.owner.Shortcut = manuscriptlog.Archive{}
	}
	if m.owner.Resume(); m.owner.Waiting() {
		p.commitSoon(m)
	}
	m.lend()
	m.adopt()
	m.watchJob(now)
	if m.job != nil || now < m.notBefore || m.owner.Ledger().Index != m.index {
		return // the file's head needs a ledger with nothing unsaved in it
	}
	unsealed := m.owner.Unsealed()
	if l := m.owner.Ledger(); m.head != nil && m.head.base < l.Sealed && l.Sealed == l.Checkpoint {
		unsealed = l.Sealed // the file has gone back to before that cut's snapshot
	}
	rested := now >= m.cutAt
	switch {
	case unsealed > 0 && unsealed == m.owner.Ledger().Origin: // erasing is always cheap, so it waits for nothing
		m.work(unsealed)
	case unsealed > 0 && rested && m.getCutter():
		m.work(unsealed)
	case unsealed == 0 && rested && m.worthCutting(now) && m.getCutter():
		m.cut()
	case m.flushed < m.index && p.mayFlush() &&
		(turn && m.flushed < m.owed || m.unlisted() || len(m.owner.Tail(m.flushed).Data) > flushBytes):
		m.work(0)
	case turn && m.quiet >= checkRounds && m.flushed > 0 && p.mayFlush():
		m.quiet, m.head = 0, nil // if the file has gone back in time, laptops that are here can still make up for it
		m.work(0)
	}
}

// unlisted reports whether the file does not yet show that the manuscript exists. Lists go by the files.
func (m *manuscript) unlisted() bool {
	return m.flushed == 0 || m.head != nil && m.head.ledger.Erased && !m.owner.Ledger().Erased
}

// crowdSize is how many laptops make a cut cost so much more that it should wait for more to free.
const crowdSize = 64

// worthCutting estimates what a cut would free, and compares that with the snapshot that it would have to write.
// If no cut will be worth it until there are more entries, it marks the manuscript clean.
func (m *manuscript) worthCutting(now time.Duration) bool {
	cfg, l := &m.partition.server.cfg, m.owner.Ledger()
	if m.owner.Recovering() {
		m.clean = false // it must still be in memory when the recovery ends, or its deleted text would stay
		return false
	}
	if wanted := m.cutNow || m.owner.NeedsCut(); wanted || m.clean {
		return wanted
	}
	var snapshot float64
	if n := len(l.Samples); n > 0 {
		snapshot = float64(l.Samples[n-1].Stored)
	}
	// Prose packs to about a third, and an entry or an edit to about three bytes besides.
	stays := float64(l.Window.Typed)/3 - float64(l.Window.Deleted)/3
	log := float64(l.Window.Typed)/3 + 3*float64(l.Window.Edits+l.Index-l.Checkpoint)
	if m.head != nil && l.Sealed == l.Checkpoint {
		log = max(log, float64(m.head.stored)-snapshot)
	}
	frees := log - stays
	crowd := max(1, float64(len(m.sessions))/crowdSize) // every laptop that follows does the cut's work too
	if l.Window.Edits == 0 && (m.head == nil || m.head.end.Number < m.head.start+manyWrites) {
		frees = 0 // the confirmations that follow a cut must not cause the next
	}
	switch {
	case l.Erased || l.Index == 0:
	case frees >= max(float64(cfg.CutMin), cfg.CutShare*snapshot*crowd), m.eraseAt > 0 && now >= m.eraseAt, l.Newest().Era > lastEra:
		return true
	case now-m.changed < cfg.Settle:
		return false
	case frees >= max(float64(cfg.CutMin)/4, snapshot/50) || l.Stale(cfg.Policy):
		return true
	}
	m.clean = m.eraseAt == 0 && m.flushed == m.index
	return false
}

func (m *manuscript) cut() {
	s := m.partition.server
	m.cutNow = false
	now := uint64(s.env.Wall().Unix())
	m.owner.ExpirePins(now, uint64(s.cfg.PinLimit.Seconds()))
	if !m.owner.Cut(s.cfg.Policy, now) {
		m.freeCutter()
		return
	}
	m.edits, m.eraseAt, m.changed = 0, 0, s.env.Now()
	m.partition.commitSoon(m)
}

// refreshPins keeps the pins of connected laptops from expiring.
func (m *manuscript) refreshPins() {
	s := m.partition.server
	m.owner.RefreshPins(uint64(s.env.Wall().Unix()), uint64(s.cfg.PinLimit.Seconds()))
	if m.owner.Waiting() {
		m.partition.commitSoon(m)
	}
}

// errDiverged means that a manuscript's file and its owner's log are not the same history.
var errDiverged = errors.New("the manuscript's file does not match its log")

// work moves the saved entries to the file. If cut is the index of one, it does that cut's work on the way.
func (m *manuscript) work(cut uint64) {
	p, s := m.partition, m.partition.server
	job := &job{server: s, lane: cmp.Or(m.cutter, s.quick), file: m.file, head: m.head, ledger: m.owner.Ledger().Clone(), tail: m.owner.Tail(m.flushed), cut: cut}
	m.job = job
	p.flushing++
	m.background(func() func() {
		started := s.env.Now()
		err := job.run()
		p.mu.Lock()
		p.flushing--
		p.mu.Unlock()
		return func() {
			if m.job != job {
				return // it has been given up
			}
			m.job, m.head = nil, nil
			m.freeCutter()
			if cut > 0 {
				m.judgeCut(job, err)
			}
			if errors.Is(err, errDiverged) {
				m.restart(err)
				return
			} else if err != nil {
				m.fail("write", err)
				return
			}
			m.head, m.flushed = job.head, job.ledger.Index
			s.metrics.fileBytes.Add(float64(job.written))
			if cut > 0 {
				m.owner.Seal(job.seal)
				m.roots = job.stats.Roots
				p.commitSoon(m)
				if s.cfg.LogCuts {
					s.log.Info("cut", "manuscript", m.name, "cut", job.ledger.Newest().Cut, "pins", len(job.ledger.Pins), "bytes", job.seal.Size,
						"live", job.stats.Live, "tombstones", job.stats.Tombstones, "roots", job.stats.Roots, "mark_runs", job.stats.MarkRuns)
				}
				s.metrics.cuts.Inc()
				s.metrics.reclaimed.Add(float64(job.reclaimed))
				s.metrics.cutSeconds.Observe((s.env.Now() - started).Seconds())
			}
			if len(m.owner.Tail(0).Data) > 2*flushBytes {
				m.owner.Forget(m.flushed)
			}
			p.tendNext()
		}
	})
}

// judgeCut makes a manuscript whose cut was slow, or failed by its own fault, rest before the next.
func (m *manuscript) judgeCut(j *job, err error) {
	took := time.Duration(j.computed.Load())
	m.slow = took > quickPatience
	rest := time.Duration(0)
	switch {
	case j.failed || took > storeTimeout:
		rest = storeTimeout + 4*took
	case m.slow:
		rest = took
	}
	m.cutAt = m.partition.server.env.Now() + rest
	if err == nil {
		m.trouble, m.abandoned = "", 0
	} else if j.failed {
		m.trouble = "its cut fails: " + firstLine(err)
	}
}

// tendNext gives the place that a job has left to a manuscript that waits for one, when there are many.
func (p *partition) tendNext() {
	now := p.server.env.Now()
	for range min(len(p.list), 64) {
		p.next = (p.next + 1) % len(p.list)
		p.list[p.next].tend(now)
	}
}

func (m *manuscript) fail(doing string, err error) {
	s := m.partition.server
	m.notBefore = s.env.Now() + retryJob
	s.metrics.failures.Inc()
	s.log.Warn("cannot "+doing+" a manuscript's file", "manuscript", m.name, "error", err)
}

// restart believes the file. Either this owner is stale, and its next commit fails, or part of the store has gone
// back in time; then laptops that are ahead of the file notice by their positions, and fall back on what they hold.
func (m *manuscript) restart(err error) {
	p := m.partition
	p.server.metrics.diverged.Inc()
	p.server.log.Error("reloading a manuscript from its file", "manuscript", m.name, "error", err)
	m.evict(refuseMoved)
	m.discard()
	delete(p.manuscripts, m.name)
	p.list = slices.DeleteFunc(p.list, func(other *manuscript) bool { return other == m })
	p.manuscript(m.name).load()
}
