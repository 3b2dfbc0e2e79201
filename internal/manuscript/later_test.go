package manuscript

import (
	"fmt"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A stillLog never commits.
type stillLog struct{ Log }

func (stillLog) CommitSoon() {}

// newStillTable returns one that holds so many empty manuscripts, and does nothing by itself.
func newStillTable(manuscripts int) *Table {
	node := &Node{cfg: Config{Settle: time.Hour}, Host: &host.Host{Env: &stoppedEnv{}, Partitions: 16}}
	table := node.NewTable(0, stillLog{}, new(manuscriptlog.BackupPoints), new(recovery.Setting))
	table.later.isRead = true
	for i := range manuscripts {
		m := table.manuscript(fmt.Sprint(i))
		m.owner, _ = owner.New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, &owner.Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		m.clean = true
	}
	return table
}

func TestAReleaseWakesManuscriptsAFewAtATime(t *testing.T) {
	t.Parallel()
	table, point := newStillTable(2*maxAwake), manuscriptlog.BackupPointID(1)
	*table.points = manuscriptlog.BackupPoints{{ID: point}}
	for _, m := range table.list {
		table.later.add(point, m.name)
	}
	expectAfter := func(ticks, woken int) {
		t.Helper()
		for range ticks {
			table.wakeSome(time.Second)
		}
		if got := len(table.list) - len(table.later.has); got != woken {
			t.Fatalf("%d have been woken, and not %d", got, woken)
		}
	}
	expectAfter(1, 0)
	*table.points = nil
	expectAfter(1, wakePerTick)
	expectAfter(maxAwake, maxAwake)
	if stored := countNames(table.later.needed()); stored != len(table.list) {
		t.Errorf("the list would keep %d names, though none has been cut yet", stored)
	}
	table.list[0].clean = true
	expectAfter(2, maxAwake+1)
}

func TestAFullCommitTakesEveryOrderedCutBeforeAPoint(t *testing.T) {
	t.Parallel()
	table := newStillTable(1)
	m, full := table.list[0], make(wire.Writer, commitBytes)
	m.owner.Cut(text.Pinned, 0)
	table.commitSoon(m)
	if table.Take(&full, false) > 0 {
		t.Fatal("the commit was not full")
	}
	if table.Take(&full, true); m.taken < m.owner.Ledger().Checkpoint {
		t.Error("a Cut that has not seen the mark is left to follow it")
	}
}
