package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/text"
)

// newStillPartition returns one that holds so many empty manuscripts, and does nothing by itself.
func newStillPartition(manuscripts int) *partition {
	p := newPartition(&Set{cfg: Config{Settle: time.Hour}, Host: &host.Host{Env: &stoppedEnv{}, Partitions: 16}}, 0)
	p.phase, p.committer, p.later.isRead = owning, true, true
	for i := range manuscripts {
		m := p.manuscript(fmt.Sprint(i))
		m.owner, _ = owner.New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1)
		m.clean = true
	}
	return p
}

func TestAReleaseWakesManuscriptsAFewAtATime(t *testing.T) {
	t.Parallel()
	p, mark := newStillPartition(2*maxAwake), manuscriptlog.MarkID(1)
	p.marks.Live = manuscriptlog.Marks{{ID: mark}}
	for _, m := range p.list {
		p.later.add(mark, m.name)
	}
	expectAfter := func(ticks, woken int) {
		t.Helper()
		for range ticks {
			p.wakeSome(time.Second)
		}
		if got := len(p.list) - len(p.later.has); got != woken {
			t.Fatalf("%d have been woken, and not %d", got, woken)
		}
	}
	expectAfter(1, 0)
	p.marks.Live = nil
	expectAfter(1, wakePerTick)
	expectAfter(maxAwake, maxAwake)
	if stored := countNames(p.later.needed()); stored != len(p.list) {
		t.Errorf("the list would keep %d names, though none has been cut yet", stored)
	}
	p.list[0].clean = true
	expectAfter(2, maxAwake+1)
}

func TestAFullCommitTakesEveryOrderedCutBeforeAMark(t *testing.T) {
	t.Parallel()
	p := newStillPartition(1)
	m, full := p.list[0], make([]byte, commitBytes)
	m.owner.Cut(text.Pinned, 0)
	p.commitSoon(m)
	if taken, _ := p.take(nil, full); len(taken) > 0 {
		t.Fatal("the commit was not full")
	}
	p.changeMarks(markChange{})
	if p.take(nil, full); m.taken < m.owner.Ledger().Checkpoint {
		t.Error("a Cut that has not seen the mark is left to follow it")
	}
}
