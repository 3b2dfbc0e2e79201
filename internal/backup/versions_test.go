package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

// The book is wiped after the backup, so the version from before that is lost with the cluster. The laptop then brings
// back the wiped state, which replaces the backup's.
func TestARestoreKeepsVersionsAndABookThatAnAdoptedStateHasLost(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	novel, book := s.Synced(s.Laptop(client.Options{}), "novel"), strings.Repeat("Call me Ishmael. ", 200)
	write := func(err error) {
		t.Helper()
		if err != nil || novel.WaitSynced(s.Ctx) != nil {
			t.Fatal("the edit was not saved:", err)
		}
	}
	write(novel.Insert(0, "An outline."))
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"Outline"}`)
	write(novel.Insert(0, book))
	b := take(s)
	write(novel.Delete(0, len(book)))
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	s.Stop()

	st := memory()
	restore(t, b, st, 4)
	s.Start(server.Config{Store: st, Partitions: 4, KeepVersions: time.Hour})
	s.Eventually("the laptop's state is adopted and stored", func() bool {
		l := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", server.Stat, 0)).Ledger
		return l.Adopted > 0 && l.Sealed >= l.Adopted
	})
	if list := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/novel/versions", "")); len(list.Versions) != 2 {
		t.Fatalf("got %+v", list)
	}
	for id, want := range map[string]string{"1": "An outline.", "2": book + "An outline."} {
		if got := s.Do(200, s.Admin, "GET", "manuscripts/novel/versions/"+id+"/content", ""); strings.TrimSpace(got) != want {
			t.Errorf("version %s reads %.50q", id, got)
		}
	}
}
