package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func (e *stoppedEnv) Random() uint64  { return 1 }
func (e *stoppedEnv) Wall() time.Time { return time.Unix(1<<30, 0).Add(e.now) }

// The table's side is in package manuscript. A deletion stands for the cut here, since a call orders one at once.
func TestAFullCommitWithAPointTakesEveryOrderedCheckpoint(t *testing.T) {
	t.Parallel()
	p := newPartition(New(&host.Host{Env: &stoppedEnv{}, Partitions: 1}, Config{}, nil, nil, Metrics{}), 0)
	p.phase, p.committer, p.sections = owning, true, make([]byte, 8<<20)
	p.renewTenure()
	ledger := manuscriptlog.NewLedger()
	ledger.Index = 1
	if err := p.table.Inherit([]*catalog.Recent{{Name: "book", Ledger: ledger}}); err != nil {
		t.Fatal(err)
	}
	p.table.Call("book", manuscript.Request{Op: link.Erase})
	if taken, _ := p.take(); taken > 0 || ledger.Checkpoint == 0 {
		t.Fatal("the commit was not full, or nothing was ordered")
	}
	p.changePoints(pointChange{apply: func(*catalog.BackupPoints) error { return nil }})
	if _, points := p.take(); points == nil || !bytes.Contains(p.sections, []byte("book")) {
		t.Error("a checkpoint that has not seen the mark is left to follow it")
	}
}
