package server

import (
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/protocol"
)

const (
	flushBytes   = 1 << 20  // of entries in memory are written to the file without waiting for the round
	maxUnflushed = 32 << 20 // beyond it, large pushes wait for the file
	manyWrites   = 32       // to a file, of nothing but laptops coming and going
	checkRounds  = 16       // between looks at the file of a manuscript that is open but idle
	retryJob     = 500 * time.Millisecond
	stalledAfter = 30 * time.Second // an answer that gets no further for this long, or at most twice that, is given up
	lendRate     = 64 << 20         // bytes a second, at most, are read from one file for laptops that are behind
	lastTick     = 1 << 30          // a cut restarts the clock long before it runs out
)

// A manuscript is what a partition holds of one: its ledger and its last entries, but never its text.
// It is guarded by the partition's lock.
type manuscript struct {
	partition *partition
	name      string
	file      file
	owner     *protocol.Owner // nil until the ledger is read, and once discarded
	loading   bool
	sessions  []*session
	early     []func() // what came before the ledger
	queued    int      // bytes counted in the partition's backlog
	calls     []call   // to be answered after the next commit
	answering []call   // after this one

	// forgettable <= flushed <= index <= taken <= the ledger's index
	taken       uint64 // the last entry that has gone into a commit
	index       uint64 // the last entry that is saved
	flushed     uint64 // the last that is known to be in the file
	forgettable uint64 // the last that has been there for a round
	head        *head  // the file's, if known
	dirty       bool
	working     bool // on the file
	lending     bool
	cutter      bool          // it holds one of the server's places for a cut
	notBefore   time.Duration // after a failure
	lendAt      time.Duration // the file is not read for laptops again before
	stalledAt   time.Duration // when to look for answers that have stalled

	noted     int           // the round in which the partition's log last got its ledger
	notedSafe int           // the same, once that commit is saved
	owed      uint64        // what must be in the file before this round ends
	flushAt   time.Duration // its turn in the round
	quiet     int           // rounds for which it has been clean, since its file was last looked at
	used      bool          // in this round

	edits   uint64        // in the window, when last looked at
	changed time.Duration // when it last had an edit or a cut
	eraseAt time.Duration // when its deleted text must go; or 0
	clean   bool          // no cut would be worth taking unless there are more entries
	cutNow  bool
	roots   int
}

func (m *manuscript) join(s *session) {
	s.manuscript, m.sessions = m, append(m.sessions, s)
	m.load()
}

func (m *manuscript) leave(s *session) {
	m.sessions = slices.DeleteFunc(m.sessions, func(other *session) bool { return other == s })
	if s.manuscript = nil; m.owner != nil {
		m.owner.Close(&s.Session)
		m.count()
	}
}

func (m *manuscript) receive(s *session, msg []byte) {
	if m.owner == nil {
		size := len(msg) + protocol.QueueOverhead
		if s.early+size > protocol.MaxQueued {
			s.close(protocol.Refuse(protocol.AskAgain, "too much was sent at once"))
			return
		}
		s.early += size
		m.queued += size
		m.partition.backlog += size
		m.early = append(m.early, func() {
			if s.manuscript == m {
				m.receive(s, msg)
			}
		})
		return
	}
	m.owner.Receive(&s.Session, msg)
	if m.count(); m.owner.Waiting() {
		m.partition.commitSoon(m)
	}
}

// count keeps the partition's backlog current.
func (m *manuscript) count() {
	queued := 0
	if m.owner != nil {
		queued = m.owner.Queued()
	}
	m.partition.backlog, m.queued = m.partition.backlog+queued-m.queued, queued
}

// background does slow work without the lock, and then calls the function that it returns with the lock, unless the
// manuscript was discarded meanwhile.
func (m *manuscript) background(work func() func()) {
	p, owner := m.partition, m.owner
	p.server.env.Go(func() {
		finish := work()
		p.mu.Lock()
		defer p.unlock()
		if m.owner == owner && !p.stopped {
			finish()
		}
	})
}

// load reads the ledger of a manuscript that the partition's log does not mention, so its file is whole.
func (m *manuscript) load() {
	if m.used = true; m.owner != nil || m.loading {
		return
	}
	m.loading = true
	m.background(func() func() {
		ctx, cancel := m.partition.server.env.Timeout(storeTimeout)
		defer cancel()
		h, err := m.file.head(ctx)
		return func() {
			if m.loading = false; err == nil {
				err = m.start(h.ledger.Clone(), protocol.Segment{}, 0) // anything deleted in it is overdue
			}
			if err != nil {
				m.fail("read", err)
				m.evict(protocol.Refuse(protocol.AskAgain, "the manuscript cannot be read just now"))
				return
			}
			m.head, m.flushed = &h, m.index
			m.resume()
		}
	})
}

func (m *manuscript) resume() {
	early := m.early
	m.early = nil
	for _, f := range early {
		f()
	}
	m.count()
}

func (m *manuscript) recover(r *recent) error {
	// What was deleted may have waited two rounds more than the log says.
	left := m.partition.server.cfg.EraseWithin / 2
	if r.eraseIn > 0 {
		left = r.eraseIn
	}
	m.flushed, m.used = r.tail.After, true
	return m.start(r.ledger, r.tail, max(1, left-2*m.partition.roundLength()))
}

func (m *manuscript) start(ledger *protocol.Ledger, tail protocol.Segment, eraseIn time.Duration) error {
	env := m.partition.server.env
	owner, err := protocol.NewOwner(ledger, tail, env.Random()>>29|1)
	if err != nil {
		return err
	}
	owner.Send = m.partition.send
	m.owner, m.index, m.taken, m.edits, m.changed = owner, ledger.Index, ledger.Index, ledger.Window.Edits, env.Now()
	if erasable(ledger) {
		m.eraseAt = env.Now() + eraseIn
	}
	return nil
}

// erasable reports whether the log since the cut may hold words that no longer show.
func erasable(l *protocol.Ledger) bool { return l.Window.Deleted+l.Window.Marks > 0 }

// evict sends everybody away, to open the manuscript again.
func (m *manuscript) evict(why *protocol.Refusal) {
	for _, s := range slices.Clone(m.sessions) {
		s.close(why)
	}
	m.resume() // only calls are left, and they fail
	for _, c := range slices.Concat(m.calls, m.answering) {
		c.refuse(why)
	}
	m.calls, m.answering = nil, nil
}

func (m *manuscript) discard() {
	m.owner = nil
	m.freeCutter()
	m.count()
}

func (m *manuscript) freeCutter() {
	if m.cutter {
		m.cutter = false
		m.partition.server.cutting.Add(-1)
	}
}

// take adds the manuscript's note to a commit.
func (m *manuscript) take(notes *wire.Writer, budget int, now uint64) {
	p := m.partition
	if len(m.owner.Tail(m.flushed).Data) > maxUnflushed {
		budget = 0
	}
	n := Note{Name: m.name, Entries: m.owner.Take(budget, now)}
	m.count()
	m.answering, m.calls = append(m.answering, m.calls...), nil
	ledger, clock := m.owner.Ledger(), p.server.env.Now()
	if edits := ledger.Window.Edits; edits != m.edits {
		p.server.metrics.edits.Add(float64(edits - min(edits, m.edits)))
		m.edits, m.changed = edits, clock
	}
	if m.eraseAt == 0 && erasable(ledger) {
		m.eraseAt = clock + p.server.cfg.EraseWithin/2
	}
	m.clean = m.clean && len(n.Entries.Data) == 0
	if m.noted != p.round && !m.clean {
		m.noted, n.Ledger = p.round, ledger.Encode()
		if m.eraseAt > 0 {
			n.eraseIn = max(1, m.eraseAt-clock)
		}
	}
	if len(n.Entries.Data)+len(n.Ledger) > 0 {
		n.write(notes)
	}
	m.taken = n.Entries.Last
}

// saved follows a commit that the manuscript was in.
func (m *manuscript) saved() {
	if m.owner == nil {
		return
	}
	m.owner.Saved()
	m.index, m.notedSafe = m.taken, m.noted
	m.answer()
	m.lend()
	if m.tend(m.partition.server.env.Now()); m.owner.Waiting() {
		m.partition.commitSoon(m)
	}
}

// startRound reports whether the manuscript can leave memory.
func (m *manuscript) startRound() (idle bool) {
	p := m.partition
	if m.owner == nil {
		return !m.loading
	}
	m.owner.Forget(m.forgettable)
	m.owed, m.forgettable = m.taken, m.flushed
	m.flushAt = p.roundStarted + time.Duration(p.server.env.Random()%uint64(p.roundLength()*3/4+1))
	idle = !m.used && len(m.sessions) == 0 && m.clean && !m.working && !m.lending && !m.dirty &&
		m.flushed == m.owner.Ledger().Index && len(m.calls)+len(m.answering) == 0
	if m.used = false; idle {
		m.discard()
	} else if m.quiet++; !m.clean {
		m.quiet = 0
	}
	return idle
}

// doneWithRound reports whether the manuscript can do without the records from before the round.
func (m *manuscript) doneWithRound() bool {
	return m.owner == nil || m.flushed >= m.owed && (m.clean || m.notedSafe == m.partition.round)
}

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
	}
	m.lend()
	if m.working || now < m.notBefore || m.owner.Ledger().Index != m.index {
		return // the file's head needs a ledger with nothing unsaved in it
	}
	switch unsealed := m.owner.Unsealed(); {
	case unsealed > 0 && m.getCutter():
		m.work(unsealed)
	case unsealed == 0 && m.worthCutting(now) && m.getCutter():
		m.cut()
	case m.flushed < m.index && p.flushing < flushers &&
		(turn && m.flushed < m.owed || m.unlisted() || len(m.owner.Tail(m.flushed).Data) > flushBytes):
		m.work(0)
	case turn && m.quiet >= checkRounds && m.flushed > 0 && p.flushing < flushers:
		m.quiet, m.head = 0, nil // if the file has gone back in time, laptops that are here can still make up for it
		m.work(0)
	}
}

// unlisted reports whether the file does not yet show that the manuscript exists. Lists go by the files.
func (m *manuscript) unlisted() bool {
	return m.flushed == 0 || m.head != nil && m.head.ledger.Erased && !m.owner.Ledger().Erased
}

func (m *manuscript) getCutter() bool {
	s := m.partition.server
	if !m.cutter {
		m.cutter = true
		if int(s.cutting.Add(1)) > s.cfg.Cutters {
			m.freeCutter()
		}
	}
	return m.cutter
}

// worthCutting estimates what a cut would free, and compares that with the snapshot that it would have to write.
func (m *manuscript) worthCutting(now time.Duration) bool {
	cfg, l := &m.partition.server.cfg, m.owner.Ledger()
	if m.cutNow || m.clean {
		return m.cutNow
	}
	var snapshot float64
	if n := len(l.Samples); n > 0 {
		snapshot = float64(l.Samples[n-1].Stored)
	}
	// Prose packs to about a third, and an entry or an edit to about three bytes besides.
	stays := float64(l.Window.Typed)/3 - float64(l.Window.Deleted)/3
	log := float64(l.Window.Typed)/3 + 3*float64(l.Window.Edits+l.Index-l.Newest().Index)
	if m.head != nil && l.Sealed == l.Newest().Index {
		log = max(log, float64(m.head.stored)-snapshot)
	}
	frees := log - stays
	if l.Window.Edits == 0 && (m.head == nil || m.head.end.Number < m.head.start+manyWrites) {
		frees = 0 // the confirmations that follow a cut must not cause the next
	}
	switch {
	case l.Erased || l.Index == 0:
	case frees >= max(float64(cfg.CutMin), cfg.CutShare*snapshot), m.eraseAt > 0 && now >= m.eraseAt, l.Newest().Tick > lastTick:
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
	if m.cutNow = false; !m.owner.Cut(s.cfg.Policy, uint64(s.env.Wall().Unix())) {
		m.freeCutter()
		return
	}
	m.edits, m.eraseAt, m.changed = 0, 0, s.env.Now()
	m.partition.commitSoon(m)
}

// errDiverged means that a manuscript's file and its owner's log are not the same history.
var errDiverged = errors.New("the manuscript's file does not match its log")

// work moves the saved entries to the file. If cut is the index of one, it does that cut's work on the way.
func (m *manuscript) work(cut uint64) {
	p, s := m.partition, m.partition.server
	job := job{file: m.file, head: m.head, ledger: m.owner.Ledger().Clone(), tail: m.owner.Tail(m.flushed), cut: cut, compute: s.compute}
	m.working = true
	p.flushing++
	m.background(func() func() {
		started := s.env.Now()
		ctx, cancel := s.env.Timeout(6 * storeTimeout)
		defer cancel()
		err := job.run(ctx)
		p.mu.Lock()
		p.flushing--
		p.mu.Unlock()
		return func() {
			m.working, m.head = false, nil
			if m.freeCutter(); errors.Is(err, errDiverged) {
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
// back in time; then laptops that are ahead of the file notice by their positions, and salvage what they hold.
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

// lend reads the file for laptops that are further behind than the entries in memory.
func (m *manuscript) lend() {
	s := m.partition.server
	if !m.owner.NeedsArchive() || m.lending || s.env.Now() < max(m.notBefore, m.lendAt) {
		return
	}
	m.lending = true
	base := m.owner.Tail(0).After
	m.background(func() func() {
		ctx, cancel := s.env.Timeout(storeTimeout)
		defer cancel()
		h, a, err := m.file.read(ctx)
		return func() {
			switch m.lending = false; {
			case err != nil:
				m.fail("read", err)
			case h.ledger.Index < base || h.ledger.Index > m.index || m.owner.Ledger().Lacks(h.ledger.Position()):
				m.restart(errDiverged)
			default:
				m.lendAt = s.env.Now() + time.Duration(a.Size())*time.Second/lendRate
				m.owner.Lend(a)
				m.lend()
			}
		}
	})
}
