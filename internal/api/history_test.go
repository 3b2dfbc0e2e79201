package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

var keepingAll = catalog.Keeping{Authors: true, History: 90 * 24 * time.Hour}

// A datedSite has a clock that a test moves on. That starts just after a full hour, and no test lasts for long enough to reach the next.
type datedSite struct {
	*apitest.Site
	t     *testing.T
	store store.Store
	ahead atomic.Int64
	hours int // that have been passed
	first time.Time
}

func startDated(t *testing.T, keeping catalog.Keeping) *datedSite {
	s := &datedSite{Site: apitest.New(t, 1), t: t, store: new(store.Memory), first: time.Now().Truncate(time.Hour).Add(2 * time.Hour).UTC()}
	s.ahead.Store(int64(time.Until(s.first.Add(time.Minute))))
	s.Admin = s.lastingToken("root", auth.Admin)
	check(t, catalog.ChangeKeeping(s.Ctx, s.store, func(k *catalog.Keeping) { *k = keeping }))
	s.start()
	return s
}

func (s *datedSite) start() {
	wall := func() time.Time { return time.Now().Add(time.Duration(s.ahead.Load())) }
	s.Start(server.Config{Store: s.store, Partitions: 1, KeepVersions: time.Hour, Wall: wall, Keeping: catalog.FollowKeeping(s.Ctx, s.store)})
}

func (s *datedSite) lastingToken(subject string, level auth.Level) string {
	return s.Secret.Mint(auth.Claims{Subject: subject, IssuedAt: time.Now().Add(-time.Minute), Expires: time.Now().Add(1e4 * time.Hour), Grants: grants{"*": level}})
}

func (s *datedSite) hour(n int) time.Time { return s.first.Add(time.Duration(n) * time.Hour) }

// pass lets hours go by. First the book's file gets its edits, as it would within 40 s.
func (s *datedSite) pass(hours int) {
	s.Do(204, s.Admin, "PATCH", "manuscripts/book", fmt.Sprintf(`{"title":"At %d"}`, s.hours))
	s.Eventually("the file has it", func() bool {
		return apitest.Must(catalog.FileOf(s.store, "book").Head(s.Ctx)).Ledger.Details.Title() == fmt.Sprint("At ", s.hours)
	})
	s.hours += hours
	s.ahead.Add(int64(hours) * int64(time.Hour))
}

func (s *datedSite) cut() { apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Cut, 0)) }

// backUp returns a function that replaces the cluster with one from the backup.
func (s *datedSite) backUp() (restore func()) {
	file := s.Do(200, s.Admin, "POST", "backups", "")
	return func() {
		s.Stop()
		s.store = new(store.Memory)
		apitest.Must(backup.Restore(s.Ctx, strings.NewReader(file), backup.Target{Store: s.store, Partitions: 1, Recovery: 1000 * time.Hour}, func(int, int) {}))
		s.start()
	}
}

func (s *datedSite) textAt(at time.Time) string {
	r, w := httptest.NewRequest("GET", "/v1/manuscripts/book/content?format=text&at="+at.Format(time.RFC3339), nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+s.Admin)
	if s.Handler(0).ServeHTTP(w, r); w.Code != http.StatusOK {
		return fmt.Sprint(w.Code)
	}
	return strings.TrimSpace(w.Body.String()) + " " + w.Header().Get(api.ExactHeader)
}

func (s *datedSite) writer(subject string) (*client.Laptop, *client.Manuscript) {
	l := s.Laptop(client.Options{Token: s.lastingToken(subject, auth.Write)})
	return l, s.Synced(l, "book")
}

func (s *datedSite) authors() (all []string) {
	for _, run := range apitest.JSON[api.Authors](s.Do(200, s.Admin, "GET", "manuscripts/book/authors", "")).Runs {
		label := "?"
		if run.Via != "" {
			label = fmt.Sprint(run.Subject, " ", run.Via, " ", int(run.Time.Sub(s.first).Hours()))
		}
		all = append(all, fmt.Sprintf("%q %s", run.Text, label))
	}
	return all
}

func (s *datedSite) wantAuthors(want ...string) {
	s.t.Helper()
	if got := s.authors(); !slices.Equal(got, want) {
		s.t.Fatalf("the authors are\n%s\nnot\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestTheTextOfEveryFullHourIsKeptThroughCutsCrashesAndRestores(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := startDated(t, keepingAll), rand.New(rand.NewPCG(seed, 3))
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Start.")
			l, m := s.writer("ann")
			want := map[int]string{0: "404"}
			for range 7 {
				for range 1 + random.IntN(3) {
					check(t, m.Delete(m.Len()-2, random.IntN(3)), m.Insert(m.Len(), fmt.Sprint(" w", random.IntN(1000))), m.WaitSynced(s.Ctx))
					if random.IntN(3) == 0 {
						s.cut()
					} else if random.IntN(3) == 0 {
						s.Do(200, s.Admin, "GET", "manuscripts/book/versions?hourly=true", "")
					}
				}
				from := s.hours
				s.pass(1 + random.IntN(3))
				for hour := from + 1; hour <= s.hours; hour++ {
					want[hour] = strings.TrimSpace(m.Text()) + " true"
				}
				if fault := random.IntN(5); fault == 0 {
					s.Stop()
					s.start()
				} else if fault == 1 {
					l.SetOffline(true)
					s.backUp()()
					s.Do(200, s.Admin, "DELETE", "recovery", "")
					l.SetOffline(false)
				}
			}
			for range 2 {
				for hour, text := range want {
					if got := s.textAt(s.hour(hour)); got != text {
						t.Errorf("at hour %d it reads %q, not %q", hour, got, text)
					}
				}
				s.cut()
				s.backUp()()
			}
		})
	}
}

func TestHourlyVersionsAreForWritersAndGoWithAllVersions(t *testing.T) {
	t.Parallel()
	s := startDated(t, keepingAll)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The minister, a liar and a cheat, spoke at length about the harbour.")
	_, m := s.writer("ann")
	remove := func(words string) {
		check(t, m.Delete(strings.Index(m.Text(), words), len(words)), m.WaitSynced(s.Ctx))
	}
	s.pass(1)
	remove("a liar ")
	s.cut()
	s.pass(1)
	remove("and a cheat")
	s.pass(1) // that hour has no version yet

	reader, list := s.lastingToken("cy", auth.Suggest), "manuscripts/book/versions"
	s.Do(403, reader, "GET", list+"?hourly=true", "")
	s.Do(404, reader, "GET", list+"/1/content", "")
	s.Do(404, reader, "GET", list+"/1/changes", "")
	s.Do(400, s.Admin, "GET", "manuscripts/book/content?at=Tuesday", "")
	s.Do(400, s.Admin, "GET", "manuscripts/book/content?at=2999-01-01T00:00:00Z", "")
	s.Do(400, s.Admin, "GET", "manuscripts/book/content?with_version=true&at=2020-01-01T00:00:00Z", "")
	if old, listed := s.Do(200, s.Admin, "GET", list+"/1/content", ""), s.Do(200, s.Admin, "GET", list, ""); !strings.Contains(old, "liar") || strings.Contains(listed, "hour") {
		t.Fatalf("version 1 reads %q, and the list is %s", old, listed)
	}

	s.Do(204, s.Admin, "DELETE", list, "")
	check(t, m.Insert(m.Len(), " Nobody listened."), m.WaitSynced(s.Ctx))
	s.cut()
	set := apitest.Must(s.Servers[0].Versions("book").Load(s.Ctx))
	if all := set.List(); len(all) != 1 || all[0].Reason != versions.Hour || apitest.Must(set.Read(all[0].ID)).Text() != "\nThe minister, , spoke at length about the harbour." {
		t.Errorf("these are left: %+v", all)
	}
	if got := s.textAt(s.hour(1)) + s.textAt(s.hour(2)); got != "404404" {
		t.Errorf("the past reads %q", got)
	}
	check(t, s.Servers[0].Versions("book").Sweep(s.Ctx, s.hour(s.hours).Add(keepingAll.History+25*time.Hour)))
	if sum := apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)); sum.Count > 0 {
		t.Errorf("a book at rest keeps %+v", sum)
	}
}

func TestAuthorsOutlastCutsARestoreAndAnAdoption(t *testing.T) {
	for _, cutsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(cutsFirst), func(t *testing.T) {
			t.Parallel()
			s := startDated(t, keepingAll)
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It rained.")
			annsLaptop, ann := s.writer("ann")
			bensLaptop, ben := s.writer("ben")
			bensLaptop.SetOffline(true)
			check(t, ben.Insert(10, " hard"))
			s.pass(2)
			check(t, ann.Insert(ann.Len(), " We left."), ann.WaitSynced(s.Ctx))
			if cutsFirst {
				s.cut()
				s.cut()
			}
			s.pass(1)
			bensLaptop.SetOffline(false)
			check(t, ben.WaitSynced(s.Ctx), ben.Move(16, 9, 1), ben.WaitSynced(s.Ctx), ann.WaitSynced(s.Ctx))
			s.pass(1)
			want := []string{`"\n" root import 0`, `" We left." ann typing 2`, `"It rained" root import 0`, `" hard" ben typing 3`, `"." root import 0`}
			s.wantAuthors(want...)

			bensLaptop.SetOffline(true)
			restore := s.backUp()
			check(t, ann.Insert(ann.Len(), " Lost."), ann.WaitSynced(s.Ctx))
			annsLaptop.SetOffline(true)
			restore()
			s.wantAuthors(want...)
			annsLaptop.SetOffline(false)
			check(t, ann.Insert(ann.Len(), " New."), ann.WaitSynced(s.Ctx))
			want = append(want, `" Lost." ?`, `" New." ann typing 4`)
			s.wantAuthors(want...)
			s.Do(200, s.Admin, "DELETE", "recovery", "")
			s.cut()
			s.wantAuthors(want...)

			part := s.Do(200, s.Admin, "GET", "manuscripts/book/authors?from=8&to=12", "")
			if runs := apitest.JSON[api.Authors](part).Runs; len(runs) != 2 || runs[0].At != 8 || runs[0].Text+runs[1].Text != "t.It" {
				t.Errorf("a part has %s", part)
			}
			for _, query := range []string{"from=-1", "from=5&to=4", "to=9999999999", "from=x"} {
				s.Do(400, s.Admin, "GET", "manuscripts/book/authors?"+query, "")
			}
			s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Another.")
			s.cut()
			s.wantAuthors(`"\nAnother." root import 4`)
		})
	}
}

func TestWithNothingKeptAFileHasOnlyItsText(t *testing.T) {
	t.Parallel()
	s := startDated(t, catalog.Keeping{})
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It rained.")
	_, m := s.writer("ann")
	work := func() (catalog.Head, int) {
		s.pass(1)
		check(t, m.Insert(m.Len(), " More."), m.WaitSynced(s.Ctx))
		s.cut()
		h, _, err := catalog.FileOf(s.store, "book").Read(s.Ctx)
		check(t, err)
		return h, apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)).Count
	}
	keep := func(keeping catalog.Keeping) {
		check(t, catalog.ChangeKeeping(s.Ctx, s.store, func(k *catalog.Keeping) { *k = keeping }))
		s.Eventually("the server follows the store", func() bool { now, _ := s.Servers[0].KeepingFor("book"); return now == keeping })
	}
	if h, kept := work(); h.IsKept || h.Authors != nil || kept > 0 {
		t.Errorf("it has %+v, and %d versions", h.History, kept)
	}
	s.Do(409, s.Admin, "GET", "manuscripts/book/authors", "")
	s.Do(409, s.Admin, "GET", "manuscripts/book/content?at=2020-01-01T00:00:00Z", "")

	keep(keepingAll)
	work()
	s.wantAuthors(`"\nIt rained. More." ?`, `" More." ann typing 2`)
	if got := s.textAt(s.hour(2)); got != "It rained. More. true" {
		t.Errorf("it read %q", got)
	}
	keep(catalog.Keeping{})
	if h, kept := work(); h.IsKept || h.Authors != nil || kept != 1 {
		t.Errorf("it has %+v, and %d versions", h.History, kept)
	}
}

func TestSnapshotsAreTheSameWhateverIsKept(t *testing.T) {
	t.Parallel()
	var snapshots [][]byte
	for _, keeping := range []catalog.Keeping{{}, keepingAll} {
		s := startDated(t, keeping)
		s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "# One\n\nIt *rained* all day.")
		for i, subject := range []string{"ann", "ben", "ann"} {
			s.pass(1)
			s.Do(200, s.lastingToken(subject, auth.Write), "POST", editsPath, fmt.Sprintf(`{"edits":[{"prefix":"all","replace":" %d"}]}`, i))
			s.cut()
		}
		c := apitest.Must(s.Servers[0].Read(s.Ctx, "book"))
		if (c.Authors != nil) != keeping.Authors {
			t.Fatalf("with %+v the authors are %x", keeping, c.Authors)
		}
		snapshots = append(snapshots, apitest.Must(c.StoredLog.At(c.StoredLog.Base)).Doc.Snapshot())
	}
	if !slices.Equal(snapshots[0], snapshots[1]) {
		t.Errorf("with nothing kept it is %x, and with all %x", snapshots[0], snapshots[1])
	}
}
