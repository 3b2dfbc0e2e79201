package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestOnlyASearchForPinsReadsAllOfALargeLibrary(t *testing.T) {
	t.Parallel()
	st := new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 2})
	for i := range 5009 {
		apitest.Must(catalog.FileOf(st, fmt.Sprint("note", i)).Write(s.Ctx, catalog.Head{}, manuscriptlog.Archive{}, manuscriptlog.NewLedger()))
	}
	away := s.Laptop(client.Options{})
	m := s.Synced(away, "the book")
	check(t, m.Insert(0, strings.Repeat("word ", 100)), m.WaitSaved(s.Ctx), away.Close())
	s.Do(200, s.Admin, "POST", "manuscripts/the%20book/cut", "")

	for query, unexamined := range map[string]int{"": 10, "subject=root": 0} {
		got := apitest.JSON[api.CostlyPins](s.Do(200, s.Admin, "GET", "pins?"+query, ""))
		if len(got.Manuscripts) != 1 || got.Manuscripts[0].Name != "the book" || got.Unexamined != unexamined {
			t.Errorf("asking for %q gives %+v", query, got)
		}
	}
}
