package server

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A manuscript is what a partition holds of one: its ledger and its last entries, but never its text.
// It is guarded by the partition's lock.
type manuscript struct {
	partition *partition
	name      string
	file      file
	owner     *owner.Owner // nil until the ledger is read, and once discarded
	loading   bool
	sessions  []*session
	early     []func() // what came before the ledger
	queued    int      // bytes counted in the partition's backlog
	calls     []call   // to be answered after the next commit
	answering []call   // after this one

	// forgettable <= flushed <= index <= taken <= the ledger's index
	taken       uint64        // the last entry that has gone into a commit
	index       uint64        // the last entry that is saved
	flushed     uint64        // the last that is known to be in the file
	forgettable uint64        // the last that has been there for a round
	head        *head         // the file's, if known
	dirty       bool          // it is in partition.dirty
	job         *job          // that is working on the file, if any
	lending     bool          // the file is being read for laptops
	adopting    bool          // a laptop's offer is being prepared
	cutter      *lane         // in which it holds a place for a cut, if any
	notBefore   time.Duration // after a failure
	cutAt       time.Duration // no cut's work starts before, but flushes go on
	lendAt      time.Duration // the file is not read for laptops again before
	stalledAt   time.Duration // when to look for answers that have stalled

	slow      bool   // its last cut was
	abandoned int    // cuts in a row that were given up
	trouble   string // why its last cut failed, if that was not the store's fault
	charges   map[*limits.Account]*limits.Bucket

	newcomers    int // new laptops that have lately been lent the file
	shortcutEnds time.Duration

	noted     int           // the round in which the partition's log last got its ledger
	noteAfter int           // bytes of entries after which it gets the ledger again
	notedSafe int           // the same, once that commit is saved
	owed      uint64        // what must be in the file before this round ends
	flushAt   time.Duration // its turn in the round
	quiet     int           // rounds for which it has been clean, since its file was last looked at
	used      bool          // in this round

	edits   uint64        // in the window, when last looked at
	changed time.Duration // when it last had an edit or a cut
	eraseAt time.Duration // when its deleted text must go; or 0
	clean   bool          // no cut would be worth taking unless there are more entries
	cutNow  bool          // an operator has asked
	roots   int           // at its last cut here, for the metrics
}

func (m *manuscript) join(s *session) {
	s.manuscript = m
	m.sessions = append(m.sessions, s)
	m.load()
}

func (m *manuscript) leave(s *session) {
	m.sessions = slices.DeleteFunc(m.sessions, func(other *session) bool { return other == s })
	s.manuscript = nil
	if m.owner != nil {
		m.owner.Close(&s.Session)
		m.count()
	}
}

func (m *manuscript) receive(s *session, msg []byte) {
	if m.owner == nil {
		size := len(msg) + protocol.QueueOverhead
		if s.early+size > protocol.MaxQueued || s.Meter.Hold(limits.Pushes, size) != nil {
			s.close(protocol.Refuse(protocol.AskAgain, "too much was sent at once"))
			return
		}
		s.early += size
		m.queued += size
		m.partition.backlog += size
		m.early = append(m.early, func() {
			s.Meter.Release(limits.Pushes, size)
			if s.manuscript == m {
				m.receive(s, msg)
			}
		})
		return
	}
	m.owner.Receive(&s.Session, msg)
	m.count()
	if m.owner.Waiting() {
		m.partition.commitSoon(m)
	}
}

// count keeps the partition's backlog current.
func (m *manuscript) count() {
	queued := 0
	if m.owner != nil {
		queued = m.owner.Queued()
	}
	m.partition.backlog += queued - m.queued
	m.queued = queued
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
	m.used = true
	if m.owner != nil || m.loading {
		return
	}
	m.loading = true
	m.background(func() func() {
		ctx, cancel := m.partition.server.env.Timeout(storeTimeout)
		defer cancel()
		h, err := m.file.head(ctx)
		return func() {
			m.loading = false
			if err == nil {
				err = m.start(h.ledger.Clone(), manuscriptlog.Segment{}, 0) // anything deleted in it is overdue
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

// resume handles what came before the ledger.
func (m *manuscript) resume() {
	early := m.early
	m.early = nil
	for _, f := range early {
		f()
	}
	m.count()
}

// recover takes up a manuscript that the last owner left in the partition's log.
func (m *manuscript) recover(r *recent) error {
	// What was deleted may have waited two rounds more than the log says.
	left := m.partition.server.cfg.EraseWithin / 2
	if r.eraseIn > 0 {
		left = r.eraseIn
	}
	m.flushed, m.used = r.tail.After, true
	return m.start(r.ledger, r.tail, max(1, left-2*m.partition.roundLength()))
}

func (m *manuscript) start(ledger *manuscriptlog.Ledger, tail manuscriptlog.Segment, eraseIn time.Duration) error {
	env := m.partition.server.env
	o, err := owner.New(ledger, tail, env.Random()>>29|1)
	if err != nil {
		return err
	}
	o.Send = m.partition.send
	o.Attester = protocol.NewAttester(m.partition.recovery.Key, m.name)
	o.LastRestore = m.partition.lastRestore()
	m.owner = o
	m.index, m.taken = ledger.Index, ledger.Index
	m.edits, m.changed = ledger.Window.Edits, env.Now()
	if erasable(ledger) {
		m.eraseAt = env.Now() + eraseIn
	}
	return nil
}

// erasable reports whether the log since the cut may hold words that no longer show.
func erasable(l *manuscriptlog.Ledger) bool { return l.Window.Deleted+l.Window.Marks > 0 }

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

// ledgerSpacing is how many times its own size of entries lie between two notes of a ledger. So ledgers add at most a
// quarter to a partition's log, and a takeover need apply only a few seconds of it.
const ledgerSpacing = 4

// take adds the manuscript's note to a commit.
func (m *manuscript) take(notes *wire.Writer, budget int, now uint64) {
	p := m.partition
	if len(m.owner.Tail(m.flushed).Data) > maxUnflushed {
		budget = 0
	}
	n := Note{Name: m.name, Entries: m.owner.Take(budget, now)}
	m.count()
	m.answering = append(m.answering, m.calls...)
	m.calls = nil
	ledger, clock := m.owner.Ledger(), p.server.env.Now()
	if edits := ledger.Window.Edits; edits != m.edits {
		added := edits - min(edits, m.edits)
		p.server.metrics.edits.Add(float64(added))
		p.server.lingering.count(added)
		m.edits, m.changed = edits, clock
	}
	if m.eraseAt == 0 && erasable(ledger) {
		m.eraseAt = clock + p.server.cfg.EraseWithin/2
	}
	m.clean = m.clean && len(n.Entries.Data) == 0
	m.noteAfter -= len(n.Entries.Data)
	if (m.noted != p.round || m.noteAfter < 0) && !m.clean {
		n.Ledger, n.repeats = ledger.Encode(), m.noted >= 0
		m.noted, m.noteAfter = p.round, ledgerSpacing*len(n.Ledger)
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
	m.adopt()
	m.tend(m.partition.server.env.Now())
	if m.owner.Waiting() {
		m.partition.commitSoon(m)
	}
}

// startRound reports whether the manuscript can leave memory.
func (m *manuscript) startRound() (idle bool) {
	p := m.partition
	if m.owner == nil {
		return !m.loading
	}
	m.forgetCharges(p.roundStarted)
	m.owner.Forget(m.forgettable)
	m.owed, m.forgettable = m.taken, m.flushed
	m.flushAt = p.nextTick(p.roundStarted + time.Duration(p.server.env.Random()%uint64(p.roundLength()*3/4+1)))
	idle = !m.used && len(m.sessions) == 0 && m.clean && m.job == nil && !m.lending && !m.adopting && !m.dirty &&
		m.flushed == m.owner.Ledger().Index && len(m.calls)+len(m.answering) == 0
	m.used = false
	switch {
	case idle:
		m.discard()
	case m.clean:
		m.quiet++
	default:
		m.quiet = 0
	}
	return idle
}

// doneWithRound reports whether the manuscript can do without the records from before the round.
func (m *manuscript) doneWithRound() bool {
	return m.owner == nil || m.flushed >= m.owed && (m.clean || m.notedSafe == m.partition.round)
}
