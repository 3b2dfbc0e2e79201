package partition

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

const (
	keptBytes  = 256 << 10   // of the buffer in which commits are made
	maxBacklog = 64 << 20    // queued in a partition; beyond it, large pushes may be told to come again; see isFullFor
	checkEvery = time.Second // an idle partition looks at its log
	stuckAfter = 500 * time.Millisecond
)

var errDeposed = errors.New("another server has taken the partition")

// A phase is where one server's ownership of a partition stands. It only moves down this list. To own the partition
// again, the server makes a new one.
type phase int

const (
	takingOver phase = iota // it fences the last owner and reads the log; relays' links wait
	owning
	releasing // the server is draining, so it stops after the commit that is under way
	stopped
)

// A partition is owned by one server at a time. It commits all that its manuscripts have ordered in one conditional
// append, and starts on the next as soon as that returns.
type partition struct {
	set    *Set
	number int
	store  store.Store
	outbox Outbox        // or nil
	epoch  atomic.Uint64 // the number of its first record; 0 while it is taking over

	mu        sync.Mutex
	phase     phase
	table     *manuscript.Table
	links     []*downlink
	unsent    []*downlink // those with frames to send
	audiences uint64      // so far

	points      pointState
	savedSeal   []byte // points.Sealed, as of the last commit that succeeded
	stopArchive func() // or nil

	recovery        recovery.Setting // the cluster's setting
	tenure          tenure
	recoveryRead    time.Duration // when that was last read again
	readingRecovery bool
	keyCopied       bool // or that is under way
	reportingLoss   bool

	end        store.Pos     // of the log, after the last commit that succeeded; the next is conditional on it
	committer  bool          // a commit is under way or waits for its group commit, as one does whenever a manuscript is waiting, until the partition stops
	committing time.Duration // since when the current append has been out; or 0
	checked    time.Duration // when it last appended, or looked at the end
	mustCommit bool          // the next is needed even if no manuscript has anything for it
	sections   wire.Writer   // of the commit under way, which alone uses this

	timed timedPushes

	round            round
	inherited        int       // bytes that the log had at the takeover, until the first trim
	trimmed          store.Pos // the first record that the last trim kept
	onlyEmptyRecords bool      // that trim kept no section
}

func newPartition(s *Set, number int) *partition {
	p := &partition{set: s, number: number, store: s.Store}
	p.table = s.node.NewTable(number, p, &p.points.Live, &p.recovery)
	if s.cfg.Outbox != nil {
		p.outbox = s.cfg.Outbox(catalog.OutboxLog(number))
	}
	return p
}

// Lock takes the one lock of the partition and its manuscripts.
func (p *partition) Lock() { p.mu.Lock() }

// Unlock sends what has been said while the lock was held, and releases it.
func (p *partition) Unlock() {
	for _, l := range p.unsent {
		l.listed = false
		transport.Flush(l.conn, &l.out)
		l.pace()
		if l.conn.Queued() > transport.MaxQueue {
			l.conn.Close()
		}
	}
	p.unsent = p.unsent[:0]
	p.mu.Unlock()
}

// release stops the partition between two commits.
func (p *partition) release() {
	p.mu.Lock()
	p.phase = max(p.phase, releasing)
	idle := !p.committer
	p.mu.Unlock()
	if idle {
		p.stop(nil)
	}
}

// stop gives the partition up. Laptops send again whatever they have not seen saved.
func (p *partition) stop(err error) {
	p.mu.Lock()
	if p.phase == stopped {
		p.mu.Unlock()
		return
	}
	p.phase = stopped
	for _, l := range p.links {
		l.conn.Close()
	}
	p.table.Release()
	finishChanges(&p.points.taken, store.Pos{}, errDeposed)
	finishChanges(&p.points.waiting, store.Pos{}, errDeposed)
	stopArchive := p.stopArchive
	p.mu.Unlock()
	if stopArchive != nil {
		stopArchive()
	}
	if p.outbox != nil {
		p.outbox.Stop()
	}
	p.set.Log.Info("gave up", "partition", p.number, "error", err)
	p.set.lost(p, err != nil)
}

// CommitSoon is that of a manuscript.Log.
func (p *partition) CommitSoon() {
	if !p.committer {
		p.committer = true
		p.set.groupCommit.join(p.commit)
	}
}

// commitAnyway asks for a commit that may have no section.
func (p *partition) commitAnyway() {
	p.mustCommit = true
	p.CommitSoon()
}

// commit saves what the manuscripts have queued, and joins the next group commit if there is more.
func (p *partition) commit(entry *store.BatchEntry) {
	s := p.set
	defer entry.GiveUp()
	p.mu.Lock()
	if p.phase != owning {
		p.endCommit()
		return
	}
	started, round, end := s.Env.Now(), p.round.number, p.end
	p.sections, p.mustCommit = p.sections[:0], false
	taken, points := p.take()
	p.committing, p.checked = started, started
	record := catalog.Record{Addr: s.Addr, Epoch: p.epoch.Load(), Time: p.table.TakenAt()}
	p.Unlock()
	s.groupCommit.load.Count(taken)

	first, end, err := p.append(entry, record, end, points, p.sections)
	if err != nil {
		p.stop(err)
		return
	}
	p.reportCommit(p.sections) // before the round can end

	p.mu.Lock()
	p.end, p.committing = end, 0
	p.round.written += len(p.sections)
	if round == p.round.number && p.round.first.Number == 0 {
		p.round.first = first
	}
	p.savedSeal = p.points.Sealed
	finishChanges(&p.points.taken, end, nil)
	p.table.Saved()
	p.timeCommit(started)
	s.metrics.CommitSeconds.Observe((s.Env.Now() - started).Seconds())
	s.metrics.LogBytes.Add(float64(len(p.sections)))
	if cap(p.sections) > keptBytes {
		p.sections = nil
	}
	p.endCommit()
}

// take fills the sections of a commit. It returns how many manuscripts it has served, and the backup points if the commit must state them.
func (p *partition) take() (manuscripts int, _ *catalog.BackupPoints) {
	manuscripts = p.table.Take(&p.sections, len(p.points.waiting) > 0)
	return manuscripts, p.takePoints()
}

// endCommit releases the lock.
func (p *partition) endCommit() {
	if p.committer = p.phase == owning && (p.mustCommit || p.table.Waiting()); p.committer {
		p.set.groupCommit.join(p.commit)
	}
	released := p.phase == releasing
	p.Unlock()
	if released {
		p.stop(nil)
	}
}

// append writes one commit, and returns where its first and last records are.
func (p *partition) append(entry *store.BatchEntry, record catalog.Record, end store.Pos, points *catalog.BackupPoints, sections []byte) (first, _ store.Pos, err error) {
	records := 1 + len(sections)/store.MaxRecord // an import or an adoption may take many
	ctx, cancel := p.set.Env.Timeout(host.StoreTimeout * time.Duration(records))
	defer cancel()
	return catalog.AppendCommit(entry.Use(ctx), p.store, p.number, record, end, points, sections)
}

func (p *partition) tick() {
	p.mu.Lock()
	defer p.Unlock()
	if p.phase == stopped {
		return
	}
	now := p.set.Env.Now()
	p.set.Env.After(p.set.node.NextTick(now)-now, p.tick)
	p.watchClock()
	p.watchRecovery(now)
	p.table.Tick(now)
	if !p.committer && now-p.checked >= checkEvery {
		p.checkEnd()
	}
	due := now-p.round.started >= p.set.node.RoundLength() || p.IsHurried()
	if due && !p.round.ending && p.table.DoneWithRound() {
		p.endRound()
	}
}

// checkEnd stops an idle partition whose log has moved or gone back. Relays follow the log, so they would never bring
// it the edit whose append would find that out, and no other server takes it while this one leads.
func (p *partition) checkEnd() {
	end, env := p.end, p.set.Env
	p.checked = env.Now()
	env.Go(func() {
		ctx, cancel := env.Timeout(host.StoreTimeout)
		defer cancel()
		last, err := p.store.Last(ctx, catalog.PartitionLog(p.number))
		p.mu.Lock()
		moved := err == nil && last.Pos != end && p.end == end && !p.committer
		p.mu.Unlock()
		if moved {
			p.stop(errDeposed)
		}
	})
}
