package partition

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

const (
	commitBudget = 256 << 10   // of large pushes in one commit; keystrokes never wait for it
	commitBytes  = 1 << 20     // a commit takes in no more manuscripts after this
	maxBacklog   = 64 << 20    // queued in a partition; beyond it, large pushes may be told to come again; see isFullFor
	checkEvery   = time.Second // an idle partition looks at its log
	stuckAfter   = 500 * time.Millisecond
	bulkQueue    = 128 << 10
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

	mu             sync.Mutex
	phase          phase
	manuscripts    map[string]*manuscript
	list           []*manuscript // the same, in a fixed order
	dirty          []*manuscript // those with something to commit
	links          []*downlink
	unsent         []*downlink   // those with frames to send
	backlog        int           // bytes that laptops have sent, and that no commit has taken
	jobs           int           // under way
	quick, slow    poolShare     // see pools.go
	readings       int           // of files, under way for laptops that are behind
	readers        []*manuscript // those that wait to begin one
	cursor         int           // in the list, for maintainSome
	ticks          int           // so far, for maintainAll
	toRead, toPush line          // laptops with a backlog
	held           int           // bytes that wait in those

	marks       markState
	savedSeal   []byte // marks.Sealed, as of the last commit that succeeded
	stopArchive func() // or nil
	later       laterList

	recovery        recovery.Setting // the cluster's setting
	restore         owner.Restore    // what the manuscripts have been told of it
	tenure          tenure
	recoveryRead    time.Duration // when that was last read again
	readingRecovery bool
	keyCopied       bool          // or that is under way
	outageEnded     time.Duration // at the takeover, if most of the store had just returned; or 0
	reportingLoss   bool

	end        store.Pos     // of the log, after the last commit that succeeded; the next is conditional on it
	committer  bool          // a commit is under way or waits for its beat, as one does whenever a manuscript is dirty, until the partition stops
	committing time.Duration // since when the current append has been out; or 0
	checked    time.Duration // when it last appended, or looked at the end
	taken      []*manuscript // by the commit under way, which alone uses this
	sections   wire.Writer   // and this

	round            round
	inherited        int       // bytes that the log had at the takeover, until the first trim
	trimmed          store.Pos // the first record that the last trim kept
	onlyEmptyRecords bool      // that trim kept no section
}

func newPartition(s *Set, number int) *partition {
	p := &partition{set: s, number: number, store: s.Store, manuscripts: map[string]*manuscript{},
		toRead: line{within: readWithin}, toPush: line{within: pushWithin}, later: laterList{has: map[deferred]bool{}}}
	if s.cfg.Outbox != nil {
		p.outbox = s.cfg.Outbox(catalog.OutboxLog(number))
	}
	return p
}

// unlock sends what has been said while the lock was held, and releases it.
func (p *partition) unlock() {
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
	for _, m := range p.list {
		m.discard()
	}
	finishChanges(&p.marks.taken, store.Pos{}, errDeposed)
	finishChanges(&p.marks.waiting, store.Pos{}, errDeposed)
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

func (p *partition) manuscript(name string) *manuscript {
	m := p.manuscripts[name]
	if m == nil {
		m = &manuscript{partition: p, name: name, file: catalog.FileOf(p.store, name), round: roundState{ledgerTaken: -1}}
		p.manuscripts[name] = m
		p.list = append(p.list, m)
	}
	return m
}

// commitSoon puts a manuscript in the next commit.
func (p *partition) commitSoon(m *manuscript) {
	if !m.dirty {
		m.dirty = true
		p.dirty = append(p.dirty, m)
	}
	if !p.committer {
		p.committer = true
		p.set.beat.join(p.commit)
	}
}

// commit saves what the dirty manuscripts have queued, and joins the next beat if there is more.
func (p *partition) commit(seat *store.Seat) {
	s := p.set
	defer seat.GiveUp()
	p.mu.Lock()
	if p.phase != owning {
		p.endCommit()
		return
	}
	started, round, end := s.Env.Now(), p.round.number, p.end
	p.taken, p.sections = p.take(p.taken[:0], p.sections[:0])
	marks := p.takeMarks()
	p.committing, p.checked = started, started
	p.unlock()
	s.beat.load.Count(len(p.taken))

	first, end, err := p.append(seat, end, marks, p.sections)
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
	p.savedSeal = p.marks.Sealed
	finishChanges(&p.marks.taken, end, nil)
	for _, m := range p.taken {
		m.committed()
	}
	s.metrics.CommitSeconds.Observe((s.Env.Now() - started).Seconds())
	s.metrics.LogBytes.Add(float64(len(p.sections)))
	if clear(p.taken); cap(p.sections) > commitBudget {
		p.sections = nil
	}
	p.endCommit()
}

// endCommit releases the lock.
func (p *partition) endCommit() {
	if p.committer = p.phase == owning && len(p.dirty) > 0; p.committer {
		p.set.beat.join(p.commit)
	}
	released := p.phase == releasing
	p.unlock()
	if released {
		p.stop(nil)
	}
}

// take orders what the dirty manuscripts have queued. Those that do not fit go first next time.
func (p *partition) take(taken []*manuscript, sections wire.Writer) ([]*manuscript, wire.Writer) {
	now := p.set.Stamp()
	n := 0
	var starved []*manuscript
	for ; n < len(p.dirty) && len(sections) < commitBytes; n++ {
		m := p.dirty[n]
		m.dirty = false
		if m.owner == nil {
			continue
		}
		budget := commitBudget - len(sections)
		m.take(&sections, budget, now)
		taken = append(taken, m)
		if budget <= 0 && m.owner.Waiting() {
			m.dirty = true
			starved = append(starved, m)
		}
	}
	for _, m := range p.dirty[n:] { // a Cut that has not seen a mark must not follow it
		if len(p.marks.waiting) > 0 && m.owner != nil && m.owner.Ledger().Checkpoint > m.taken {
			m.take(&sections, 0, now)
			taken = append(taken, m)
		}
	}
	p.dirty = append(slices.Delete(p.dirty, 0, n), starved...)
	return taken, sections
}

// append writes one commit, and returns where its first and last records are.
func (p *partition) append(seat *store.Seat, end store.Pos, marks *catalog.Marks, sections []byte) (first, _ store.Pos, err error) {
	records := 1 + len(sections)/store.MaxRecord // an import or an adoption may take many
	ctx, cancel := p.set.Env.Timeout(host.StoreTimeout * time.Duration(records))
	defer cancel()
	return catalog.AppendCommit(seat.Use(ctx), p.store, p.number, catalog.Record{Addr: p.set.Addr, Epoch: p.epoch.Load()}, end, marks, sections)
}

// nextTick returns the first tick after t. All of a server's partitions tick together, so the files that they then
// write share the store's syncs.
func (p *partition) nextTick(t time.Duration) time.Duration {
	every := p.tickLength()
	return t - t%every + every
}

func (p *partition) tickLength() time.Duration {
	return max(time.Millisecond, min(2*host.Tick, p.roundLength()/4))
}

func (p *partition) tick() {
	p.mu.Lock()
	defer p.unlock()
	if p.phase == stopped {
		return
	}
	now := p.set.Env.Now()
	p.set.Env.After(p.nextTick(now)-now, p.tick)
	p.watchClock()
	p.watchRecovery(now)
	p.wakeSome(now)
	p.maintainAll(now)
	if !p.committer && now-p.checked >= checkEvery {
		p.checkEnd()
	}
	due := now-p.round.started >= p.roundLength() || p.hurried()
	if due && !p.round.ending && p.doneWithRound() {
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
