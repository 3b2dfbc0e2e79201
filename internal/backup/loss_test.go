package backup_test

import (
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
)

// reportLoss does what a store node does, in a later second than all that came before.
func (p *restorablePress) reportLoss() {
	time.Sleep(time.Second)
	p.ok(server.ReportLoss(p.Ctx, p.store, 7, time.Now()))
}

func (p *restorablePress) recovery() api.Recovery {
	return apitest.JSON[api.Recovery](p.Do(200, p.Admin, "GET", "recovery", ""))
}

func TestALossWithinARecoveryWaitsForEveryLaptopAgain(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	b := p.backUp()
	p.add(ann, "After the backup.")
	p.restore(b)
	p.Eventually("both are back", func() bool { r := p.recovery(); return r.Adopted == 1 && r.LaptopsBack == 2 })
	p.add(ann, " Ann.")
	p.add(ben, " Ben.")
	ann.SetOffline(true)
	ben.SetOffline(true)
	first, _, err := server.ReadRecovery(p.Ctx, p.store)
	p.ok(err)

	p.Stop()
	p.reportLoss()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if r := p.recovery(); len(r.LaptopsAway) != 2 || r.Waiting != 1 || !r.Began.After(first.Began) || r.Until.Sub(r.Began) != server.DefaultRecovery {
		t.Fatalf("after the loss, the recovery is %+v", r)
	}
	carl := apitest.Must(p.Laptop(client.Options{Name: "carl"}).Manuscript("novel"))
	p.ok(carl.Insert(0, "Carl."))
	p.Eventually("a new writer waits, though a state was adopted before the loss", func() bool {
		return len(apitest.JSON[api.Cluster](p.Do(200, p.Admin, "GET", "cluster", "")).Loss.Waiting) == 1
	})
	p.comeBack(ben)
	p.ok(carl.WaitSaved(p.Ctx))

	p.reportLoss() // by another node
	p.Eventually("those who have stayed connected count as back", func() bool {
		r := p.recovery()
		return r.LaptopsBack == 2 && len(r.LaptopsAway) == 1 && r.LaptopsAway[0].Name == "ann"
	})
	if last, _, err := server.ReadRecovery(p.Ctx, p.store); err != nil || last.ID != first.ID {
		t.Errorf("the recovery's id has changed, which shuts out the restore's laptops (%v)", err)
	}
}
