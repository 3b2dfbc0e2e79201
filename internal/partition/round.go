package partition

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A partition's log is kept short in rounds, as a database does with checkpoints. A new owner reads that log and nothing
// else, so a record may go only when, for every manuscript in it,
//
//   - its entries are in the manuscript's own file, and
//   - a later record has the manuscript's ledger, unless the manuscript is clean and its file therefore has it all.
//
// Each manuscript does those two things at a random moment of each round, which spreads the writes. When all have,
// the records from before the round are trimmed. So the log holds between one and two rounds:
//
//	records    11  12  13 | 14  15  16  17 | 18  19
//	           round 4    | round 5        | round 6
//	                                       ^ 11 to 13 are trimmed here, and 14 to 17 when round 6 ends
type round struct {
	number  int // from 1, for each owner
	started time.Duration
	first   store.Pos // the first record of its first commit; zero until there is one
	written int       // bytes of sections
	ending  bool      // the trim is under way
}

// roundState is a manuscript's part in the rounds.
type roundState struct {
	turnAt     time.Duration // when it does its two things in this round
	dozesUntil time.Duration // ticks leave it alone until then
	mustFlush  uint64        // the last entry that may be in a record from before this round
	used       bool          // a laptop or an operator has asked for it in this round
	cleanFor   int           // rounds, since its file was last verified

	// ledgerSaved <= ledgerTaken <= the partition's round
	ledgerTaken int // the last round in which a commit took its ledger; -1 if none of this owner's has
	ledgerSaved int // the same, once that commit is saved
	ledgerAfter int // bytes of entries after which the ledger is noted again, even within a round
}

const (
	longestRound = 20 * time.Second
	roundBytes   = 8 << 20 // a round is hurried once the log has grown by this, so that a takeover stays quick
	maxJobs      = 8       // files written at a time
)

// maxLogBytes bounds a log that cannot be trimmed, since a new owner must hold it all in memory.
var maxLogBytes = 512 << 20

func (p *partition) logIsFull() bool { return p.inherited+p.round.written > maxLogBytes }

func (p *partition) roundLength() time.Duration {
	return min(longestRound, p.set.cfg.EraseWithin/16)
}

// share is how many sixteenths of the cluster's work this partition has. Its limits grow with that, or fewer
// partitions would write files more often and fewer at a time. Its log grows less, since a takeover reads it alone.
func (p *partition) share() int { return max(1, 16/p.set.Partitions) }

func (p *partition) hurried() bool  { return p.round.written > roundBytes*min(p.share(), 4) }
func (p *partition) mayFlush() bool { return p.jobs < maxJobs*p.share() }

func (m *manuscript) hasTurn(now time.Duration) bool {
	return now >= m.round.turnAt || m.partition.hurried()
}

func (p *partition) doneWithRound() bool {
	return !slices.ContainsFunc(p.list, func(m *manuscript) bool { return !m.doneWithRound() })
}

// doneWithRound reports whether the manuscript can do without the records from before the round.
func (m *manuscript) doneWithRound() bool {
	if m.owner == nil {
		return true
	}
	return m.flushed >= m.round.mustFlush && (m.clean || m.round.ledgerSaved == m.partition.round.number)
}

// startRound begins the next round, and drops from memory the manuscripts that nobody needs.
func (p *partition) startRound() {
	p.round = round{number: p.round.number + 1, started: p.set.Env.Now()}
	p.readBackupMarks(nil)
	p.list = slices.DeleteFunc(p.list, func(m *manuscript) bool {
		unneeded := m.startRound()
		if unneeded {
			delete(p.manuscripts, m.name)
		}
		return unneeded
	})
}

func (m *manuscript) startRound() (unneeded bool) {
	p := m.partition
	if m.owner == nil {
		return !m.loading
	}
	m.forgetCharges(p.round.started)
	m.owner.Forget(m.forgettable)
	m.forgettable = m.flushed
	m.round.mustFlush = m.taken
	delay := time.Duration(p.set.Env.Random() % uint64(p.roundLength()*3/4+1))
	m.round.turnAt = p.nextTick(p.round.started + delay)
	m.round.dozesUntil = min(m.round.dozesUntil, m.round.turnAt)

	unneeded = !m.round.used && m.idle() && !m.owner.IsOverdrawn()
	m.round.used = false
	switch {
	case unneeded:
		m.discard()
	case m.clean:
		m.round.cleanFor++
	default:
		m.round.cleanFor = 0
	}
	return unneeded
}

// idle reports whether the file has all of the manuscript, and nothing is under way or waiting.
func (m *manuscript) idle() bool {
	inFile := m.clean && !m.dirty && m.flushed == m.owner.Ledger().Index
	working := m.job != nil || m.catchUp.reading || m.adopting
	return inFile && !working && len(m.sessions)+len(m.calls)+len(m.answering) == 0
}

// endRound trims the records from before the round, and then starts the next.
func (p *partition) endRound() {
	keep, end, env := p.round.first, p.end, p.set.Env
	if keep.Number == 0 { // the round has no record yet
		if p.committer {
			return
		}
		if p.trimmed.Number != p.end.Number || !p.onlyEmptyRecords {
			p.commitSoon(&manuscript{}) // the last record always stays, so make it an empty one
			return
		}
		keep = p.trimmed // this trim does nothing, unless the log has gone back in time
	}
	p.round.ending = true
	empty := p.round.written == 0
	env.Go(func() {
		ctx, cancel := env.Timeout(host.StoreTimeout)
		defer cancel()
		err := p.saveOutbox(ctx)
		if err == nil {
			err = p.saveLater(ctx)
		}
		if err == nil {
			err = p.store.Trim(ctx, catalog.PartitionLog(p.number), keep.Number, end)
		}
		p.mu.Lock()
		defer p.unlock()
		p.round.ending = false
		if err == nil && p.phase != stopped {
			p.trimmed, p.onlyEmptyRecords, p.inherited = keep, empty, 0
			p.startRound()
		}
	})
}
