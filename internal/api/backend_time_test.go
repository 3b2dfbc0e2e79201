package api_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

var timeBackend = flag.Bool("time-backend", false, "time fetches, titles, copies and lists")

// logMedian times five calls, each of which says whether its answer was right.
func logMedian(t *testing.T, what string, call func(run string) bool) {
	t.Helper()
	var took []time.Duration
	for run := range 5 {
		began := time.Now()
		if !call(fmt.Sprint(run)) {
			t.Fatal("a wrong answer to ", what)
		}
		took = append(took, time.Since(began).Round(10*time.Microsecond))
	}
	slices.Sort(took)
	t.Logf("%-14s median %v, most %v", what, took[2], took[4])
}

func TestHowLongABackendsCallsTake(t *testing.T) {
	if !*timeBackend {
		t.Skip("it is a measurement; use -time-backend")
	}
	for _, c := range []struct{ size, marks, threads int }{{2000, 10, 5}, {2_000_000, 10_000, 2000}, {2_000_000, 250_000, 2000}} {
		s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
		laptop := s.Laptop(client.Options{})
		novel, patch := s.Synced(laptop, "novel"), new(delta.Builder)
		check(t, novel.Insert(0, book.Prose(1, c.size)))
		for range c.marks {
			patch.Retain(novel.Len()/c.marks-4, nil).Retain(4, delta.Attributes{{Type: "italic", Value: "true"}})
		}
		all, words := apitest.Must(novel.Threads(s.Ctx)), novel.Text()
		for _, q := range quotesIn(words, c.threads, 20) {
			apitest.Must(all.Reply(apitest.Must(all.Start(q.At, q.Text, "Is this the right word?")), "It is."))
		}
		check(t, novel.Edit(patch.Delta()), all.WaitSaved(s.Ctx))
		s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")

		t.Log(c)
		var file client.File
		logMedian(t, "fetch", func(string) bool {
			file = apitest.Must(laptop.Fetch(s.Ctx, "novel", "text", ""))
			return string(file.Data) == words
		})
		logMedian(t, "unchanged", func(string) bool {
			_, err := laptop.Fetch(s.Ctx, "novel", "text", file.Version)
			return errors.Is(err, client.ErrUnchanged)
		})
		logMedian(t, "Go title", func(run string) bool { return novel.SetTitle(run) == nil && novel.Title() == run })
		logMedian(t, "HTTP title", func(run string) bool {
			return s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"`+run+`"}`) == ""
		})
		logMedian(t, "copy", func(run string) bool { return len(apitest.Must(laptop.Copy(s.Ctx, "novel", "copy"+run))) == 0 })
		if !s.Synced(laptop, "copy0").Delta().Equal(novel.Delta()) || threadsOf(s, "copy0") != threadsOf(s, "novel") {
			t.Error("the copy differs")
		}
		logMedian(t, "save a version", func(run string) bool {
			check(t, novel.Insert(1, run), novel.WaitSaved(s.Ctx))
			return s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"`+run+`"}`) != ""
		})
		logMedian(t, "who changed it", func(string) bool {
			return len(apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/novel/versions", "")).Versions[0].Subjects) == 1
		})
		s.Stop()
	}
}

func TestHowLongABackendsListTakes(t *testing.T) {
	if !*timeBackend {
		t.Skip("it is a measurement; use -time-backend")
	}
	disks := new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: disks, Partitions: 1})
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"Novel","metadata":{"stage":"proofs"}}`)
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	head := apitest.Must(disks.Last(s.Ctx, store.Log{Kind: store.Manuscript, Name: "novel"}))
	for i := range 2_000_000 {
		apitest.Must(disks.Append(s.Ctx, store.Log{Kind: store.Manuscript, Name: fmt.Sprint(i)}, store.Pos{}, head.Data))
	}
	laptop := s.Laptop(client.Options{})
	logMedian(t, "a page of 200", func(run string) bool {
		return apitest.Must(laptop.Library(s.Ctx, "", run)).Manuscripts[199].Title == "Novel"
	})
}
