package manuscript

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/text"
)

func TestALooseManuscriptEndsWithOneTightCut(t *testing.T) {
	t.Parallel()
	for cutsLeft, want := range map[uint32]string{0: "tight ", text.Grace: "loose loose tight "} {
		ledger := manuscriptlog.NewLedger()
		ledger.Index, ledger.Weight, ledger.Loose, ledger.Hiding.CutsLeft = 1, looseFrom, true, cutsLeft
		o, err := owner.New(ledger, manuscriptlog.Segment{}, nil, 1, &owner.Host{BackupPoints: new(manuscriptlog.BackupPoints)})
		if err != nil {
			t.Fatal(err)
		}
		env := &stoppedEnv{now: time.Hour}
		s := &Node{cfg: Config{Settle: time.Minute, CutMin: 1 << 20}, Host: &host.Host{Env: env}}
		m, got := &manuscript{table: &Table{node: s}, owner: o}, ""
		for ; env.now < 2*time.Hour; env.now += time.Second {
			if m.wantsCut(env.now) {
				o.Cut(text.Pinned, s.Stamp())
				loose := m.expectsAnotherCut(o.Ledger().Checkpoint)
				got, m.cuts.lastChange = got+map[bool]string{true: "loose ", false: "tight "}[loose], env.now
				o.Take(0, 0)
				o.Saved()
				o.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: o.Unsealed(), Weight: looseFrom, Loose: loose})
			}
		}
		if got != want || !m.clean {
			t.Errorf("its cuts were %q, and not %q; it is clean: %v", got, want, m.clean)
		}
	}
}
