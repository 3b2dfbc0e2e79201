package api_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

func expectDetails(t *testing.T, s *apitest.Site, name, want string) {
	t.Helper()
	if got := fmt.Sprint(apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/"+name, "")).Details); got != want {
		t.Fatalf("%s has %s, not %s", name, got, want)
	}
}

func fullMetadata(prefix, value string) map[string]string {
	all := map[string]string{}
	for i := range text.MaxMetadata {
		all[fmt.Sprint(prefix, i)] = value
	}
	return all
}

func TestTitlesAndMetadataMergeOfflineAndAreListed(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{EraseWithin: 2 * time.Second})
	s.Do(404, s.Admin, "PATCH", "manuscripts/novel", `{"title":"x"}`)
	laptop := s.Laptop(client.Options{})
	novel := s.Synced(laptop, "novel")
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"One","metadata":{"a":"1","b":"1","c":"1"}}`)
	s.Eventually("the laptop has the title", func() bool { return novel.Title() == "One" })
	laptop.SetOffline(true)
	check(t, novel.SetTitle("<Two> 😀"), novel.SetMetadata(map[string]string{"a": "", "d": "2"}))
	if got := fmt.Sprint(novel.Title(), novel.Metadata(), novel.Len()); got != "<Two> 😀map[b:1 c:1 d:2] 0" {
		t.Error(got)
	}
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"Three","metadata":{"b":"3","c":null}}`)
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	laptop.SetOffline(false)
	began := time.Now().Truncate(time.Second)
	check(t, novel.WaitSynced(s.Ctx))
	expectDetails(t, s, "novel", "{<Two> 😀 map[b:3 d:2]}")

	listed := func() client.Listed { return apitest.Must(laptop.Library(s.Ctx, "nov", "")).Manuscripts[0] }
	s.Eventually("the list has them", func() bool { return listed().Title == novel.Title() && listed().Metadata["d"] == "2" })
	changed := listed().Changed
	if changed.Before(began.Add(-time.Second)) || changed.After(time.Now()) {
		t.Errorf("it was changed at %v, and not %v", began, changed)
	}
	s.Eventually("a second has passed", func() bool { return time.Since(changed) > 1100*time.Millisecond })
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	if now := listed().Changed; !now.Equal(changed) {
		t.Errorf("a cut has moved the time from %v to %v", changed, now)
	}
	check(t, novel.Insert(0, "a"))
	s.Eventually("the list shows the keystroke", func() bool { return listed().Changed.After(changed) })
}

func TestBadTitlesAndMetadataChangeNothing(t *testing.T) {
	s := start(t, 1)
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	tooMany := fullMetadata("k", "v")
	tooMany["more"] = "v"
	for _, metadata := range []string{
		`{"":"v"}`, `{"k":1}`, `[]`, marshal(tooMany), `{"k":"` + strings.Repeat("é", 257) + `"}`, `{"` + strings.Repeat("k", 65) + `":"v"}`,
	} {
		s.Do(400, s.Admin, "PATCH", "manuscripts/novel", `{"title":"x","metadata":`+metadata+`}`)
	}
	checker := s.Token("checker", grants{"novel": auth.Suggest})
	s.Do(403, checker, "PATCH", "manuscripts/novel", `{"title":"x"}`)
	if err := s.Synced(s.Laptop(client.Options{Token: checker}), "novel").SetTitle("x"); !errors.Is(err, client.ErrCommentOnly) {
		t.Error(err)
	}
	expectDetails(t, s, "novel", "{ map[]}")
}

func TestLaptopsTogetherCannotAddEndlessMetadata(t *testing.T) {
	s := start(t, 1)
	var laptops [4]*client.Laptop
	var novels [4]*client.Manuscript
	for i := range laptops {
		laptops[i] = s.Laptop(client.Options{})
		novels[i] = s.Synced(laptops[i], "novel")
		laptops[i].SetOffline(true)
		check(t, novels[i].SetMetadata(fullMetadata(fmt.Sprint(i, "-"), strings.Repeat("\x00", text.MaxDetailValue))))
	}
	for i := range 3 {
		laptops[i].SetOffline(false)
		check(t, novels[i].WaitSaved(s.Ctx))
	}
	laptops[3].SetOffline(false)
	check(t, novels[3].WaitSynced(s.Ctx))
	if kept := novels[3].Metadata(); len(kept) != 96 || kept["3-9"] != "" {
		t.Fatalf("there are %d keys", len(kept))
	}
	for i := range 3 {
		s.Do(204, s.Admin, "PATCH", "manuscripts/novel", marshal(api.DetailsChange{Metadata: fullMetadata(fmt.Sprint(i, "-"), "")}))
	}
	s.Eventually("there is room", func() bool { return len(novels[3].Metadata()) == 0 })
	check(t, novels[3].SetMetadata(fullMetadata("3-", "again")))
	s.Eventually("its edits arrive", func() bool { return novels[0].Metadata()["3-9"] == "again" && len(novels[0].Metadata()) == 32 })
}

func TestAnOldTitleIsErasedAsTextIs(t *testing.T) {
	t.Parallel()
	disks := new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: disks, Partitions: 1, EraseWithin: time.Second, KeepVersions: time.Hour})
	isStored := func(words string) bool {
		for kind := range store.Kinds {
			for _, name := range apitest.Must(disks.List(s.Ctx, kind)) {
				for _, record := range apitest.Must(disks.Read(s.Ctx, store.Log{Kind: kind, Name: name}, 0)) {
					if strings.Contains(string(record.Data), words) {
						return true
					}
				}
			}
		}
		return false
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "Words.")
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"Trimalchio"}`)
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel/versions", "")
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"Gatsby"}`)
	s.Eventually("only the new title is stored", func() bool { return isStored("Gatsby") && !isStored("Trimalchio") })
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Eventually("none is", func() bool { return !isStored("Gatsby") })
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	expectDetails(t, s, "novel", "{ map[]}")
}

func TestTitlesAndMetadataOutlastADiscardButNotADeletion(t *testing.T) {
	s := start(t, 1)
	writeOriginal(s)
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"Sound"}`)
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"metadata":{"b":"2"}}`)
	for range 2 {
		s.Do(200, s.Admin, "POST", "manuscripts/novel/versions/1/restore", `{"discard":true}`)
		expectDetails(t, s, "novel", "{Novel map[a:1 b:2]}")
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	expectDetails(t, s, "novel", "{ map[]}")
}

func TestTitlesAndMetadataOutlastADiscardThatIsBrokenOff(t *testing.T) {
	t.Parallel()
	cfg := server.Config{Store: new(store.Memory), Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	writeOriginal(s)
	follower := s.Synced(s.Laptop(client.Options{}), "novel")
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"Sound"}`)
	before := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger
	apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Discard, before.Incarnation())) // its first commit alone
	check(t, follower.WaitSynced(s.Ctx))
	s.Stop()
	s.Start(cfg)
	s.Do(200, s.Admin, "POST", "manuscripts/novel/versions/1/restore", `{"discard":true}`)
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	for _, m := range []*client.Manuscript{follower, s.Synced(s.Laptop(client.Options{}), "novel")} {
		if check(t, m.WaitSynced(s.Ctx)); m.Title() != "Novel" {
			t.Errorf("a laptop has the title %q", m.Title())
		}
	}
	expectDetails(t, s, "novel", "{Novel map[a:1]}")
}
