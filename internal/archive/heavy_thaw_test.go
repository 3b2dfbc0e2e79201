package archive_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
)

// returnToAHeavyBook brings Ben back, whose pin is cold, once the book has outgrown the memory for cuts.
func returnToAHeavyBook(t *testing.T) (p *press, ann, ben *client.Manuscript) {
	p, _, bens, ann, ben := leaveAHeavyBook(t)
	bens.SetOffline(false)
	return p, ann, ben
}

func leaveAHeavyBook(t *testing.T) (p *press, anns, bens *client.Laptop, ann, ben *client.Manuscript) {
	p = startPress(t, server.Config{Partitions: 1, ShelveFrom: 1, CutMemory: 64 << 20})
	anns, bens = p.Laptop(client.Options{}), p.Laptop(client.Options{})
	ann, ben = p.Synced(anns, "book"), p.Synced(bens, "book")
	bens.SetOffline(true)
	p.ok(ben.Insert(0, "Ben"))
	p.Eventually("Ben's pin is cold", func() bool {
		p.ok(ann.Insert(0, strings.Repeat("a", 1000)), ann.Delete(0, 900), ann.WaitSynced(p.Ctx))
		p.awaitArchive()
		p.cut("book")
		return apitest.Must(p.Servers[0].Call(p.Ctx, "book", link.Stat, 0)).Ledger.Shelving.HotFrom > 0
	})
	p.ok(ann.Insert(0, strings.Repeat("x", 1<<20)), ann.WaitSaved(p.Ctx))
	p.cut("book") // a thaw is weighed by the book's file, which need not have the latest edits until a cut
	annIsHere := func() { p.ok(ann.Insert(0, "a"), ann.WaitSynced(p.Ctx)) }
	annIsHere()
	p.Stop() // or the owner may serve Ben from what it has kept in memory
	p.cfg.CutMemory = 4 << 20
	p.Start(p.cfg)
	annIsHere()
	return p, anns, bens, ann, ben
}

func TestALaptopSyncsThoughColdPinsAreTooHeavyToThaw(t *testing.T) {
	knownbug.Open(t, "EG25", "--cut-memory-mib is 4")
	p, ann, ben := returnToAHeavyBook(t)
	p.Eventually("his edit reaches Ann", func() bool {
		if refusal := ben.Status().Refusal; refusal != nil && strings.Contains(refusal.Error(), "--cut-memory-mib") {
			t.Fatal(refusal)
		}
		return strings.Contains(ann.Text(), "Ben")
	})
}

func TestALaptopIsToldIfColdPinsAreTooHeavyToThaw(t *testing.T) {
	p, ann, ben := returnToAHeavyBook(t)
	p.Eventually("Ben is told", func() bool {
		refusal := ben.Status().Refusal
		return refusal != nil && strings.Contains(refusal.Error(), "--cut-memory-mib is 4")
	})
	p.ok(ann.Insert(0, "Ann goes on"), ann.WaitSynced(p.Ctx))
	if stuck := p.Servers[0].Stuck(); len(stuck) != 1 {
		t.Errorf("these are stuck: %v", stuck)
	}

	p.Stop()
	p.cfg.CutMemory = 64 << 20
	p.Start(p.cfg)
	p.Eventually("his edit reaches Ann", func() bool { return strings.Contains(ann.Text(), "Ben") })
}

func TestALoneReturnToAHeavyBookShutsNobodyOut(t *testing.T) {
	p, anns, bens, ann, ben := leaveAHeavyBook(t)
	anns.SetOffline(true)
	p.Eventually("Ann has gone", func() bool { return !ann.Status().Following })
	bens.SetOffline(false)
	p.Eventually("Ben is told", func() bool { return ben.Status().Refusal != nil })
	if ben.Status().Unsaved == 0 {
		t.Fatal("his edit is saved, and Ann lacks its pin")
	}
	anns.SetOffline(false)
	p.ok(ann.Insert(0, "Ann goes on"), ann.WaitSynced(p.Ctx))
}
