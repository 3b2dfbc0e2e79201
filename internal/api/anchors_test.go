package api_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

const novelAnchors = "manuscripts/novel/anchors"

func expectAnchors(t *testing.T, s *apitest.Site, anchors, want string) {
	t.Helper()
	found := apitest.JSON[api.FoundAnchors](s.Do(200, s.Token("reader", grants{"novel": auth.Read}), "POST", novelAnchors+"/find", anchors))
	if got := fmt.Sprint(found.Found); got != want {
		t.Fatalf("the anchors are %s, not %s", got, want)
	}
}

func TestAnchorsLastThroughMovesCutsRestartsAndRestores(t *testing.T) {
	t.Parallel()
	cfg := server.Config{Store: new(store.Memory), Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A cat.\n\nA cat too.")
	before, etag := s.Export("novel")
	checker := s.Token("checker", grants{"novel": auth.Suggest})
	s.Do(403, s.Token("reader", grants{"novel": auth.Read}), "POST", novelAnchors, `{"ranges":[]}`)
	s.Do(409, checker, "POST", novelAnchors, `{"ranges":[{"at":3,"quote":"cat"},{"at":4,"quote":"cat"}]}`)
	s.Do(400, checker, "POST", novelAnchors+"/find", `{"anchors":["cat"]}`)
	anchors := s.Do(201, checker, "POST", novelAnchors, `{"ranges":[{"at":3,"quote":"cat"},{"at":10,"quote":"cat too"}]}`)
	if after, now := s.Export("novel"); after != before || now != etag {
		t.Errorf("the export has become %q, %s", after, now)
	}
	if pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).Pins; len(pins) > 0 {
		t.Errorf("the pins are %v", pins)
	}
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"first"}`)

	novel := s.Synced(s.Laptop(client.Options{}), "novel")
	apitest.Must(0, novel.Move(7, 11, 0))
	for range 10 {
		apitest.Must(0, errors.Join(novel.Insert(1, "x"), novel.WaitSaved(s.Ctx)))
		s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	}
	apitest.Must(0, novel.Leave(s.Ctx))
	s.Stop()
	s.Start(cfg)
	expectAnchors(t, s, anchors, "[{intact [{24 3}]} {intact [{13 7}]}]")

	file := s.Do(200, s.Admin, "GET", "backup", "")
	s.Stop()
	cfg.Store = new(store.Memory)
	apitest.Must(backup.Restore(s.Ctx, strings.NewReader(file), backup.Target{Store: cfg.Store, Partitions: 1, Recovery: time.Hour}, func(int, int) {}))
	s.Start(cfg)
	s.Do(200, s.Admin, "POST", "manuscripts/novel/versions/1/restore", "{}")
	expectAnchors(t, s, anchors, "[{intact [{3 3}]} {intact [{10 7}]}]")
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A dog.\n\nA cat, too.")
	expectAnchors(t, s, anchors, "[{gone []} {edited [{10 3} {14 4}]}]")
	s.Do(403, s.Token("other", grants{"novel": auth.Suggest}), "POST", novelAnchors+"/drop", anchors)
	s.Do(204, checker, "POST", novelAnchors+"/drop", anchors)
	expectAnchors(t, s, anchors, "[{gone []} {gone []}]")

	s.Do(201, checker, "POST", novelAnchors, `{"ranges":[{"at":3,"quote":"dog"}]}`)
	for _, want := range []int{1, 0} {
		if got := apitest.JSON[api.DroppedAnchors](s.Do(200, s.Admin, "DELETE", novelAnchors, "")).Dropped; got != want {
			t.Errorf("%d were left to drop, not %d", got, want)
		}
	}
}

func TestUnsentAnchorsDoNotHinderAFallback(t *testing.T) {
	for _, level := range []auth.Level{auth.Comment, auth.Write} {
		t.Run(level.String(), func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "One two three.")
			laptop := s.Laptop(client.Options{Token: s.Token("bo", grants{"novel": level})})
			novel := s.Synced(laptop, "novel")
			saved := apitest.Must(novel.AddAnchor(1, "One"))
			apitest.Must(0, novel.WaitSaved(s.Ctx))
			laptop.SetOffline(true)
			unsent := apitest.Must(novel.AddAnchor(5, "two"))
			apitest.Must(0, novel.Mark(9, 5, delta.Attribute{Type: "comment", Name: "c", Value: "true"}))
			pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).Pins
			s.Do(200, s.Admin, "DELETE", "manuscripts/novel/laptops/"+pins[0].Laptop, "")
			s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
			laptop.SetOffline(false)
			apitest.Must(0, novel.WaitSynced(s.Ctx))
			expectAnchors(t, s, marshal(api.Anchors{Anchors: []string{saved, unsent}}), "[{intact [{1 3}]} {intact [{5 3}]}]")
			apitest.Must(0, errors.Join(novel.DropAnchors(saved), novel.WaitSaved(s.Ctx)))
			if got := fmt.Sprint(novel.Marks(), apitest.Must(novel.FindAnchors(saved))); got != "[{9 5 {comment c true}}] [{gone []}]" {
				t.Error(got)
			}
		})
	}
}
