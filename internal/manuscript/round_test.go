package manuscript

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A heldLog is a partition whose round never ends.
type heldLog struct{ stillLog }

func (heldLog) IsHurried() bool            { return false }
func (heldLog) NewAudience() owner.Laptops { return nil }
func (heldLog) Term(store.History) uint64  { return 2 }

// An idleEnv starts no background work.
type idleEnv struct{ stoppedEnv }

func (*idleEnv) Go(func())       {}
func (*idleEnv) Wall() time.Time { return time.Unix(1e9, 0) }

func newHeldTable(manuscripts int) (*Table, *idleEnv) {
	table, env := newStillTable(manuscripts), new(idleEnv)
	table.log, table.node.Env, table.node.cfg.EraseWithin, table.round = heldLog{}, env, DefaultEraseWithin, 1
	return table, env
}

func TestAManuscriptThatHasJustBeenLoadedHoldsUpNoRound(t *testing.T) {
	t.Parallel()
	table, _ := newHeldTable(1)
	m := table.list[0]
	loaded := m.owner
	m.owner, m.clean = nil, false
	m.load()
	if m.owner = loaded; !table.DoneWithRound() {
		t.Error("the round waits for it")
	}
}

func TestAChangeIsDueInItsFileThoughTheRoundIsHeldUp(t *testing.T) {
	t.Parallel()
	table, env := newHeldTable(1)
	m := table.list[0]
	env.now = time.Hour
	m.owner.Cut(text.Pinned, 0) // the first entries make the manuscript
	m.take(new(wire.Writer), commitBudget, 1)
	m.saved, m.flushed = m.taken, 1
	if m.needsFlush(env.now+20*time.Second) || !m.needsFlush(env.now+30*time.Second) {
		t.Errorf("it is due after %v", m.flushBy-env.now)
	}
}

func TestWhatTheLastOwnerLeftIsDueInItsFileAtOnce(t *testing.T) {
	t.Parallel()
	table, env := newHeldTable(1)
	last := table.list[0].owner
	last.Cut(text.Pinned, 0)
	last.Take(commitBudget, 0)
	m := table.manuscript("inherited")
	left := catalog.Recent{Ledger: last.Ledger(), Tail: last.Tail(1), Dates: manuscriptlog.Dates{{Index: 2, Time: 1}}}
	if err := m.recover(&left); err != nil || !m.needsFlush(env.now) {
		t.Errorf("it waits for its turn (%v)", err)
	}
}
