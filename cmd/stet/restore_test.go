package main

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/ports"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/wire"
)

// The backup is a month old, and the clock of the machine that restores it has stood still since.
func TestARestoreDatesItsRecoveryByTheStoresClocks(t *testing.T) {
	d := newDesk(t)
	d.expect("backup monday.stet", "Backed up 1")
	block := apitest.Must(ports.ReserveAny())
	defer block.Release()
	secret := apitest.Must(auth.LoadOrCreateSecret("secret"))
	node := apitest.Must(datanode.Start(d.Ctx, datanode.Config{
		Dir: t.TempDir(), Secret: secret, Peers: []string{block.Address(0)}, Logger: slog.New(slog.DiscardHandler),
	}))
	defer node.Close()
	defer tellOfArchive(t.Context(), node.Client(), nil)()
	now := func() time.Time { return time.Now().AddDate(0, 1, 0) }
	for _, addr := range []string{"one", "another"} {
		go host.TellTime(t.Context(), node.Client(), addr, now)
	}
	d.expect("restore monday.stet --no-revocations --secret-file secret --stores "+block.Address(0), "Restored 1")
	if setting, _, err := recovery.Read(d.Ctx, node.Client()); err != nil || !setting.Open(now()) {
		t.Errorf("the recovery is over at %v (%v)", setting.Until, err)
	}
}

func TestARefusedRestoreLeavesAnEarlierReleasesDirectoryAlone(t *testing.T) {
	d := newDesk(t)
	d.expect("backup monday.stet", "Backed up 1")
	if err := errors.Join(os.MkdirAll("old/store", 0o700), os.WriteFile("old/store/identity", wire.Writer{wire.Version - 1}.Sum(), 0o600)); err != nil {
		t.Fatal(err)
	}
	d.expect("restore monday.stet --no-revocations --data old", "error: an earlier release has a store")
	if files := apitest.Must(os.ReadDir("old/store")); len(files) != 1 {
		t.Errorf("the directory now has %v", files)
	}
}
