package manuscript

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

func TestACutThatOnlyTidiesLetsOthersGoFirstForAWhile(t *testing.T) {
	const now = time.Hour
	table := &Table{node: &Node{cfg: Config{Settle: DefaultSettle, EraseWithin: DefaultEraseWithin}}}
	queued := func(change func(*manuscript)) *manuscript {
		o, err := owner.New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, &owner.Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		if err != nil {
			t.Fatal(err)
		}
		m := &manuscript{table: table, owner: o, cuts: cutState{queuedAt: now - time.Second}}
		change(m)
		return m
	}
	for _, c := range []struct {
		name   string
		change func(*manuscript)
		first  bool
	}{
		{"it only tidies too", func(*manuscript) {}, false},
		{"it was asked for", func(m *manuscript) { m.cuts.requested = true }, true},
		{"it is being edited", func(m *manuscript) { m.cuts.lastChange = now }, true},
		{"its deleted text is due", func(m *manuscript) { m.cuts.eraseBy = now }, true},
		{"it has hidden text", func(m *manuscript) { m.owner.Ledger().Hiding.CutsLeft = 1 }, true},
		{"it has waited long", func(m *manuscript) { m.cuts.queuedAt = now - DefaultEraseWithin/8 }, true},
		{"it is writing its file", func(m *manuscript) { m.cuts.requested, m.job = true, new(compactor.Job) }, false},
	} {
		share := poolShare{queue: []*manuscript{queued(func(*manuscript) {}), queued(c.change)}}
		if next := share.next(now); next < 0 || (next == 1) != c.first {
			t.Errorf("%s: the next is %d", c.name, next)
		}
	}
}

// overdueQueue has so many manuscripts that wait for a slot, each with deleted text that is due.
func overdueQueue(t *testing.T, n int, now time.Duration) *poolShare {
	table := &Table{node: &Node{cfg: Config{Settle: DefaultSettle, EraseWithin: DefaultEraseWithin}}}
	for range n {
		o, err := owner.New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, &owner.Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		if err != nil {
			t.Fatal(err)
		}
		table.quick.queue = append(table.quick.queue, &manuscript{table: table, owner: o, cuts: cutState{queuedAt: now - time.Second, eraseBy: now}})
	}
	return &table.quick
}

func TestAGraftWaitsForItsOwnOverdueCutButNotForThoseOfOthers(t *testing.T) {
	const now = time.Hour
	for i, m := range overdueQueue(t, 3, now).queue {
		if waits := m.cutGoesFirst(now); waits != (i == 0) {
			t.Errorf("behind %d others, whether it waits is %v", i, waits)
		}
	}
}

func TestEveryOtherSlotIsForACutThatSomebodyWaitsFor(t *testing.T) {
	const now = time.Hour
	share := overdueQueue(t, 3, now)
	share.queue[2].cuts.requested = true
	if next := share.next(now); next != 2 {
		t.Errorf("the next is %d", next)
	}
	if share.wasAwaited = true; share.next(now) != 0 {
		t.Error("requests can keep deleted text from being cut")
	}
}
