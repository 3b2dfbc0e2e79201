package compactor

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

func TestHeavyOffersTakeTurnsWithCuts(t *testing.T) {
	const budget = 4 << 20
	cp := New(&host.Host{Env: host.Real(nil)}, Config{CutMemory: budget}, Metrics{})
	state := manuscriptlog.NewState()
	edits, err := state.Doc.Clone().Insert(text.Author{Replica: 1}, 0, strings.Repeat("x", 600_000))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []manuscriptlog.Entry{{Kind: manuscriptlog.Grant, ID: 1 << 40}, {Kind: manuscriptlog.Edits, Replica: 1, Edits: edits}} {
		if err := state.Apply(&e); err != nil {
			t.Fatal(err)
		}
	}

	release, err := cp.ReserveForOffer(func() int64 { return 0 }, manuscriptlog.StoredLog{Base: state.Ledger.Index, Snapshot: state.Snapshot()})
	if err != nil {
		t.Fatal(err)
	}
	if cp.cutMemory.TryAcquire(budget) {
		t.Fatal("the offer has reserved no memory")
	}
	release()
	if !cp.cutMemory.TryAcquire(budget) {
		t.Error("the offer has not released its memory")
	}
}
