package partition_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// A marked cluster has one partition, whose archive the test plays.
type marked struct {
	*servertest.Target
	store       *store.Memory
	eraseWithin time.Duration
}

func newMarked(t *testing.T, eraseWithin time.Duration) *marked {
	t.Parallel()
	g := &marked{&servertest.Target{T: t}, new(store.Memory), eraseWithin}
	g.takeOver()
	t.Cleanup(func() { g.Stop() })
	return g
}

func (g *marked) takeOver() {
	if g.Server != nil {
		g.Stop()
	}
	g.Server = server.Start(server.Config{Addr: "self", Store: g.store, Partitions: 1, Alone: true, EraseWithin: g.eraseWithin, Settle: time.Hour}, nil, nil)
	g.Until("the server owns the partition", func() bool { return g.Ready() && len(g.Epochs()) == 1 })
}

func (g *marked) do(name string, op link.Op) link.Report {
	return must(g.Call(g.T.Context(), name, op, 0))
}

func (g *marked) log() []store.Record {
	return must(g.store.Read(g.T.Context(), catalog.PartitionLog(0), 0))
}

func (g *marked) cutKeeps(want ...uint32) {
	g.T.Helper()
	if got := g.do("book", link.Cut).Ledger.Kept(); !slices.Equal(got, want) {
		g.T.Fatalf("the cuts %v are kept, and not %v", got, want)
	}
}

func TestTheArchiveKeepsAtMostTwoCutsAndForgetsNone(t *testing.T) {
	g, ctx := newMarked(t, 400*time.Millisecond), t.Context()
	trimAndTakeOver := func() {
		records := g.log() // once, since it may be trimmed at any time
		end := records[len(records)-1].Number
		g.do("other", link.Stat)
		g.Until("the records so far are trimmed", func() bool { g.do("other", link.Stat); return g.log()[0].Number > end })
		g.takeOver()
		g.takeOver()
	}
	g.do("book", link.Create)
	g.cutKeeps(1)
	must(g.PointLogger().LogPoint(ctx))
	g.OK(g.PointLogger().Seal(ctx, []byte("first")))
	g.OK(g.PointLogger().Release(ctx))
	trimAndTakeOver()
	g.cutKeeps(1, 2)

	for cut := uint32(2); cut < 5; cut++ { // an outage: each pass fails before its seal
		must(g.PointLogger().LogPoint(ctx))
		g.cutKeeps(1, cut, cut+1)
	}

	manifest := bytes.Repeat([]byte("long "), store.MaxRecord/4) // so that it takes two records
	g.OK(g.PointLogger().Seal(ctx, manifest))
	deposed := g.PointLogger()
	trimAndTakeOver()
	if _, err := g.PointLogger().LogPoint(ctx); err == nil || g.PointLogger().Seal(ctx, []byte("other")) == nil || !bytes.Equal(g.PointLogger().Sealed(), manifest) {
		t.Fatal("the next owner need not finish the sealed pass")
	}
	if deposed.Release(ctx) == nil {
		t.Fatal("a deposed owner has released a mark")
	}
	g.cutKeeps(1, 4, 6)
	g.OK(g.PointLogger().Release(ctx))
	g.OK(g.PointLogger().Release(ctx))
	g.cutKeeps(4, 7)
	if g.PointLogger().Seal(ctx, manifest) == nil || g.PointLogger().Sealed() != nil {
		t.Error("a pass is sealed that has no mark")
	}

	g.do("book", link.ForgetArchive)
	g.cutKeeps(8)
}

func TestAPointKeepsTheEmptyCutOfANameThatIsMadeAgain(t *testing.T) {
	g := newMarked(t, time.Hour)
	g.do("book", link.Create)
	g.cutKeeps(1)
	must(g.PointLogger().LogPoint(t.Context()))
	g.cutKeeps(1, 2)
	g.do("book", link.Discard)
	g.cutKeeps(0, 1)
	g.cutKeeps(0, 2)
}

// The archive ships the log up to a point and no further, so the point must keep just the cuts that are the newest there.
func TestAPointKeepsTheCutsAtItsRecordHoweverTheyRace(t *testing.T) {
	g := newMarked(t, time.Hour)
	var names []string
	for i := range 8 {
		names = append(names, fmt.Sprint("book", i))
		g.do(names[i], link.Create)
	}
	for range 20 {
		var cutters sync.WaitGroup
		for _, name := range names {
			cutters.Go(func() { g.do(name, link.Cut); g.do(name, link.Cut) })
		}
		end := must(g.PointLogger().LogPoint(t.Context()))
		upToPoint := slices.DeleteFunc(g.log(), func(r store.Record) bool { return r.Number > end.Number })
		cutters.Wait()
		point := must(catalog.LastBackupPoints(upToPoint)).Live[0]
		for _, then := range must(catalog.FoldLog(upToPoint)) {
			if then.Ledger == nil {
				continue // a trim has taken its ledger
			}
			if kept := g.do(then.Name, link.Cut).Ledger.CutOf(point.ID); kept != then.Ledger.Newest().Cut || kept == manuscriptlog.NoCut {
				t.Fatalf("%s was at cut %d at the mark, which keeps cut %d", then.Name, then.Ledger.Newest().Cut, kept)
			}
		}
	}
}
