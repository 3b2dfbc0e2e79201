package manuscript

import (
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A stoppedEnv has only a clock, which only the test moves.
type stoppedEnv struct {
	host.Env
	now time.Duration
}

func (e *stoppedEnv) Now() time.Duration { return e.now }

// A hostile writer's cut has taken 204 s, nearly all for versions, and the next will too.
func TestTheRestAfterManyVersionsEndsWhenTextMustBeErased(t *testing.T) {
	const began, took, versioning = time.Hour, 204 * time.Second, 200 * time.Second
	const ended, wait = began + took, DefaultEraseWithin / 2
	for _, c := range []struct {
		name                string
		versioning, eraseBy time.Duration
		failed              bool
		restsUntil          time.Duration
	}{
		{"text was deleted as it began", versioning, began + wait, false, began + wait},
		{"text may be deleted as it ends", versioning, 0, false, ended + wait},
		{"text is overdue, but it rests for its other work", versioning, began, false, ended + took - versioning},
		{"it made no versions", 0, began + wait, false, ended + host.StoreTimeout + 4*took},
		{"it failed", versioning, began + wait, true, ended + host.StoreTimeout + 4*took},
	} {
		s := &Node{cfg: Config{EraseWithin: DefaultEraseWithin}, Host: &host.Host{Env: &stoppedEnv{now: ended}}}
		m := &manuscript{table: &Table{node: s}, cuts: cutState{eraseBy: c.eraseBy}}
		j := &compactor.Job{Versioning: c.versioning, Failed: c.failed}
		j.Computed.Store(int64(took))
		if m.restAfterCut(j, nil); m.cuts.notBefore != c.restsUntil || !m.cuts.slow {
			t.Errorf("%s: it rests for %v, and not %v; slow: %v", c.name, m.cuts.notBefore-ended, c.restsUntil-ended, m.cuts.slow)
		}
	}
}

func TestEditsAtTheLimitDoNotEndAManuscriptsRest(t *testing.T) {
	t.Parallel()
	if m := (&manuscript{owner: ownerOutOfRoom(t), cuts: cutState{notBefore: time.Hour}}); !m.mustRest(0) {
		t.Error("a writer can have it cut without a pause")
	}
}

func (e *stoppedEnv) Wall() time.Time { return time.Unix(0, 0).Add(e.now) }

// A manuscript in which nothing follows a Hide is cut just as often as it takes to close that, and then rests. What a laptop's pin
// has kept of the closed text takes another cut, unless the next is near.
func TestAQuietManuscriptIsCutUntilItsHiddenTextIsClosed(t *testing.T) {
	for _, c := range []struct {
		laptops int
		settle  time.Duration
		want    []int // seconds
	}{
		{0, time.Minute, []int{0, 200, 400, 600}},
		{1, DefaultSettle, []int{0, 200, 400, 600, 720}},
		{1, 5 * time.Second, []int{0, 5, 200, 205, 400, 405, 600, 605}},
	} {
		ledger := manuscriptlog.NewLedger()
		ledger.Index, ledger.Hiding.CutsLeft = 1, text.Grace+1
		ledger.Members = slices.Repeat([]manuscriptlog.Member{{ID: 1 << 60, Granted: manuscriptlog.NoCut}}, c.laptops)
		o, err := owner.New(ledger, manuscriptlog.Segment{}, nil, 1, &owner.Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		if err != nil {
			t.Fatal(err)
		}
		env := &stoppedEnv{now: time.Hour}
		s := &Node{cfg: Config{Settle: c.settle, CutMin: 1 << 20}, Host: &host.Host{Env: env}}
		m := &manuscript{table: &Table{node: s}, owner: o}
		var cuts []int
		for ; env.now < 2*time.Hour; env.now += time.Second {
			if m.wantsCut(env.now) {
				cuts, m.cuts.lastChange = append(cuts, int((env.now-time.Hour).Seconds())), env.now
				o.Cut(text.Pinned, s.Stamp())
				ledger.Sealed = ledger.Checkpoint
				for i := range ledger.Members {
					ledger.Members[i].Held = ledger.Newest().Cut
				}
			}
		}
		if !slices.Equal(cuts, c.want) || !m.clean {
			t.Errorf("it was cut after %v, and not %v; it rests: %v", cuts, c.want, m.clean)
		}
	}
}

func TestABusyManuscriptIsCutSoonerOnceALaptopFallsSilent(t *testing.T) {
	t.Parallel()
	served, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	connect := func(ask uint64) *service.Link {
		link := served.Connect(true)
		link.Send(protocol.Hello{Key: protocol.Key{1}}.Encode(), protocol.Ask{Number: ask, Write: true, Holds: manuscriptlog.NoCut}.Encode())
		return link
	}
	link := connect(1)
	ledger := served.Ledger()
	ledger.Samples, ledger.Window.Edits = []manuscriptlog.Sample{{Stored: 400_000}}, 10_000
	s := &Node{cfg: Config{Settle: time.Minute, CutMin: DefaultCutMin, CutShare: DefaultCutShare}, Host: &host.Host{Env: &stoppedEnv{}}}
	m := &manuscript{table: &Table{node: s}, owner: served.Owner()}

	connected := m.wantsCut(0)
	link.Close()
	silent := m.wantsCut(0)
	connect(2)
	if back := m.wantsCut(0); connected || !silent || back {
		t.Errorf("a cut is due while the laptop is connected: %v; silent: %v; back: %v", connected, silent, back)
	}
}
