package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

func TestAnOwnerWhoseClockIsBehindWaitsOneStepAtMost(t *testing.T) {
	const lastStep, behind = 10_000, manuscriptlog.GraceStep - 1
	for wait, early := range map[uint64]bool{manuscriptlog.GraceStep - 1: true, manuscriptlog.GraceStep: false} {
		ledger := manuscriptlog.NewLedger()
		ledger.Hiding = manuscriptlog.Hiding{CutsLeft: 2, LastStep: lastStep}
		o, err := New(ledger, manuscriptlog.Segment{}, nil, 1, newHost())
		if err != nil {
			t.Fatal(err)
		}
		if !o.WouldCutEarly(lastStep-behind, 0) {
			t.Error("a cut at the takeover would count")
		}
		if o.Cut(text.Pinned, lastStep-behind+wait); (ledger.Hiding.CutsLeft == 2) != early {
			t.Errorf("after a cut %d s later, %d are left", wait, ledger.Hiding.CutsLeft)
		}
	}
}

func TestAnOwnerWhoseClockIsBehindCountsACutWhenItIsDue(t *testing.T) {
	knownbug.Open(t, "SW1", "the cut does not count")
	const lastStep, behind = 10_000, manuscriptlog.GraceStep
	ledger := manuscriptlog.NewLedger()
	ledger.Hiding = manuscriptlog.Hiding{CutsLeft: 2, LastStep: lastStep}
	o, err := New(ledger, manuscriptlog.Segment{}, nil, 1, newHost())
	if err != nil {
		t.Fatal(err)
	}
	if o.WouldCutEarly(lastStep+manuscriptlog.GraceStep-behind, 0) {
		t.Error("a whole step has passed, and the cut does not count")
	}
}
