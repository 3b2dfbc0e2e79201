package archive_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestNoPinOrLeaverReliesOnASecondCopy(t *testing.T) {
	t.Parallel()
	p := &press{t: t, objects: &outages{Memory: new(archive.Memory)}, Site: apitest.New(t, 1)}
	p.cfg = server.Config{Partitions: 1, ShelveFrom: 1, Store: new(store.Memory)}
	p.cfg.Archive = &archive.Config{Objects: p.objects, Location: archive.SecondCopy, Every: 20 * time.Millisecond}
	p.Start(p.cfg)
	ann, bens := p.Synced(p.Laptop(client.Options{}), "book"), p.Laptop(client.Options{})
	p.Synced(bens, "book")
	bens.SetOffline(true)
	for range 20 {
		p.ok(ann.Insert(0, strings.Repeat("a", 1000)), ann.Delete(0, 900), ann.WaitSynced(p.Ctx))
		p.awaitArchive()
		p.cut("book")
	}
	if shelving := apitest.Must(p.Servers[0].Call(p.Ctx, "book", link.Stat, 0)).Ledger.Shelving; shelving.HotFrom > 0 {
		t.Errorf("Ben's pin is cold: %+v", shelving)
	}

	alone := p.Synced(p.Laptop(client.Options{}), "essay")
	p.ok(alone.Insert(0, "Before the backup."), alone.WaitSaved(p.Ctx))
	made, _, err := backup.Check(p.Ctx, strings.NewReader(p.Do(200, p.Admin, "POST", "backups", "")), true, quiet)
	p.ok(err)
	p.Do(204, p.Admin, "POST", "backups/"+made.ID+"/confirm", "")
	p.ok(alone.Insert(0, "After it. "), alone.WaitSaved(p.Ctx))
	if why, _ := errors.AsType[*client.Refusal](alone.Leave(p.Ctx)); why == nil || why.Code != client.NotArchived {
		t.Errorf("the only copy off the disk leaves with %v", why)
	}
}
