package siege_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// newStuckTown returns one whose attacked book cannot be cut. No known edits can do that, so the book is copied into
// a new store with a snapshot whose checksum is right and whose text cannot be loaded.
func newStuckTown(t *testing.T) *town {
	old := newTown(t, limits.Config{})
	ledger := apitest.Must(old.Servers[0].Read(old.Ctx, book)).Ledger
	snapshot := append(wire.Writer("stet"), wire.Version)
	snapshot.Bytes(ledger.Encode())
	snapshot.Bytes(nil) // no aliases
	snapshot.Text("not a text")
	versions := store.Log{Kind: store.Version, Name: book}
	var records [][]byte
	for _, r := range apitest.Must(old.store.Read(old.Ctx, versions, 0)) {
		records = append(records, r.Data)
	}

	st := new(store.Memory)
	restore := apitest.Must(catalog.BeginRestore(old.Ctx, st, 1, "copy"))
	old.ok(restore.Put(old.Ctx, catalog.Copy{Name: book, Ledger: ledger, StoredLog: manuscriptlog.StoredLog{Base: ledger.Index, Snapshot: snapshot.Sum()}}))
	old.ok(restore.PutLog(old.Ctx, versions, records))
	old.ok(restore.Finish(old.Ctx))

	w := newSite(t, st, limits.Config{})
	w.own = w.Synced(w.laptopOf("ann"), "own")
	w.Servers[0].Ask(book, link.Cut, 0, func(link.Report, error) {})
	w.Eventually("the metrics show it", func() bool { return w.metric("stet_stuck_manuscripts", "") == 1 })
	if status := w.status(); status.Healthy || len(status.Stuck) != 1 || status.Stuck[0].Name != book {
		t.Fatalf("the status is %+v", status)
	}
	return w
}

func (w *town) expectHealthy() {
	w.t.Helper()
	w.Eventually("nothing is stuck", func() bool { return w.metric("stet_stuck_manuscripts", "") == 0 })
	if status := w.status(); !status.Healthy {
		w.t.Fatalf("the status is %+v", status)
	}
}

func TestAStuckManuscriptHoldsUpNoEditCutBackupOrDeletion(t *testing.T) {
	t.Parallel()
	w := newStuckTown(t)
	w.write(w.own, "a")
	w.Do(200, w.Admin, "POST", "manuscripts/own/cut", "")

	var out bytes.Buffer
	w.ok(backup.Write(w.Ctx, &out, w.store, w.Servers[0]))
	summary, found, err := backup.Check(w.Ctx, &out, true, func(int, int) {})
	if err != nil || summary.Manuscripts != 2 || len(found.Unreadable) != 1 || !strings.Contains(found.Unreadable[0], book) {
		t.Fatal(summary, found, err)
	}
	w.Do(200, w.Admin, "GET", "pins", "")
	w.Do(204, w.Admin, "DELETE", "manuscripts/own", "")
}

func TestAStuckManuscriptCanBeDeleted(t *testing.T) {
	t.Parallel()
	w := newStuckTown(t)
	w.Do(204, w.Admin, "DELETE", "manuscripts/"+book, "")
	w.expectHealthy()
}

func TestAStuckManuscriptCanBeRestoredToAVersion(t *testing.T) {
	t.Parallel()
	w := newStuckTown(t)
	list := func(storedOnly bool) []api.Version {
		path := fmt.Sprint("manuscripts/", book, "/versions?stored_only=", storedOnly)
		return apitest.JSON[api.Versions](w.Do(200, w.Admin, "GET", path, "")).Versions
	}
	if versions := list(true); len(versions) != 1 {
		t.Fatal(versions)
	}
	w.Do(403, w.tokenOf("eve"), "POST", "manuscripts/"+book+"/versions/1/restore", `{"discard": true}`)
	w.restore()
	w.expectHealthy()
	w.expectOpens()
	if versions := list(false); len(versions) != 1 || versions[0].Name != "before" {
		t.Fatal("its versions are now", versions)
	}
}
