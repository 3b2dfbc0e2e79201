package backup_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

func TestADamagedFileDoesNotStopTheBackupOfTheOthers(t *testing.T) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "\nA sound book.")
	head := append([]byte{wire.Version}, "not a head"...)
	apitest.Must(p.store.Append(p.Ctx, store.Log{Kind: store.Manuscript, Name: "damaged"}, store.Pos{}, head))

	b := p.backUp()
	_, found, err := backup.Check(p.Ctx, bytes.NewReader(b), true, func(int, int) {})
	if err != nil || len(found.Unreadable) != 1 || !strings.Contains(found.Unreadable[0], `"damaged"`) {
		t.Errorf("checking the backup gives %+v, %v", found, err)
	}
	p.ok(ann.Close())
	p.restore(b)
	if got := p.Synced(p.Laptop(client.Options{}), "novel").Text(); got != "\nA sound book." {
		t.Errorf("the other book reads %q", got)
	}
}

func TestNotesThatMakeNoSenseDoNotStopTheirPartition(t *testing.T) {
	p := startPress(t)
	p.add(p.person("ann", auth.Write), "\nA sound book.")
	p.Stop()

	const damaged = "damaged"
	record := wire.Writer{wire.Version} // see docs/formats.md
	record.Text("")
	record.Raw([]byte{1, 0, 0})
	record.Text(damaged)
	record = manuscriptlog.Segment{}.Append(record)
	record.Bytes([]byte("not a ledger"))
	record.Raw([]byte{0, 0})
	for _, name := range apitest.Must(p.store.List(p.Ctx, store.Partition)) {
		log := store.Log{Kind: store.Partition, Name: name}
		apitest.Must(p.store.Append(p.Ctx, log, apitest.Must(p.store.Last(p.Ctx, log)).Pos, record))
	}

	p.Start(server.Config{Store: p.store, Partitions: 2})
	if got := p.comeBack(); got != "\nA sound book." {
		t.Errorf("the other book reads %q", got)
	}
	p.backUp()
	aside := apitest.Must(p.store.Last(p.Ctx, store.Log{Kind: store.Setting, Name: "unreadable " + damaged}))
	if !bytes.Contains(aside.Data, []byte("not a ledger")) {
		t.Errorf("what is set aside is %q", aside.Data)
	}
}
