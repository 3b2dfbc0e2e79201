package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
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
		apitest.Must(catalog.FileOf(st, fmt.Sprint("note", i)).Write(s.Ctx, catalog.Head{}, manuscriptlog.StoredLog{}, manuscriptlog.NewLedger()))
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

func TestAConnectedLaptopIsToldFromOneThatHasGone(t *testing.T) {
	s := startWith(t, "It rained.")
	for i, subject := range []string{"eve", "eve", "fay"} {
		l := s.Laptop(client.Options{Token: s.Token(subject, grants{"book": auth.Write}), Name: "laptop"})
		check(t, s.Synced(l, "book").Insert(1, "So. "))
		s.Synced(l, "book")
		l.SetOffline(i > 0)
	}
	s.Eventually("only Eve's first laptop is connected", func() bool {
		said := map[string]string{}
		for _, h := range apitest.JSON[api.CostlyPins](s.Do(200, s.Admin, "GET", "pins", "")).Holders {
			said[h.Name] = fmt.Sprint(h.Connected, h.Away)
		}
		pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", "")).Pins
		pins = slices.DeleteFunc(pins, func(p api.Pin) bool { return !p.Connected })
		return said["eve/laptop"] == "true 1" && said["fay/laptop"] == "false 1" && len(pins) == 1 && pins[0].Name == "eve/laptop"
	})
}
