package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

type grants = map[string]auth.Level

func start(t *testing.T, servers int) *apitest.Site {
	t.Parallel()
	return apitest.New(t, servers).Start(server.Config{KeepVersions: time.Hour})
}

func list(s *apitest.Site, token, query string) (names []string) {
	for after := ""; ; {
		page := apitest.JSON[api.Page](s.Do(200, token, "GET", "manuscripts?"+query+"&after="+url.QueryEscape(after), ""))
		for _, m := range page.Manuscripts {
			names = append(names, m.Name)
		}
		if after = page.Next; after == "" {
			return names
		}
	}
}

func pins(s *apitest.Site, name string) []api.Pin {
	return apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/"+url.PathEscape(name), "")).Pins
}

func TestListsShowWhatExistsAndTheTokenMayRead(t *testing.T) {
	s := start(t, 1)
	for _, name := range []string{"a", "a/comments", "b/1", "b/2 é?", "b/3", "c", "gone"} {
		s.Do(201, s.Admin, "PUT", "manuscripts/"+url.PathEscape(name), "")
	}
	s.Do(409, s.Admin, "PUT", "manuscripts/a", "")
	s.Do(204, s.Admin, "DELETE", "manuscripts/gone", "")
	s.Do(404, s.Admin, "GET", "manuscripts/gone/content", "")
	s.Do(404, s.Admin, "GET", "manuscripts/never/content", "")
	s.Do(404, s.Admin, "DELETE", "manuscripts/never", "")
	check := func(token, query, want string) {
		t.Helper()
		if got := strings.Join(list(s, token, query), ","); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
	check(s.Admin, "limit=2", "a,b/1,b/2 é?,b/3,c")
	check(s.Admin, "limit=1&prefix=b/", "b/1,b/2 é?,b/3")
	check(s.Token("ann", grants{"b/2*": auth.Read, "c": auth.Write}), "", "b/2 é?,c")
	check(s.Token("ann", grants{"a": auth.Read, "gone": auth.Read, "never": auth.Read, "c": auth.None}), "", "a")
	s.Do(201, s.Admin, "PUT", "manuscripts/gone", "")
	s.Eventually("a manuscript that was made again is listed", func() bool { return slices.Contains(list(s, s.Admin, ""), "gone") })
}

func TestEachRouteNeedsItsLevel(t *testing.T) {
	s := start(t, 1)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	expired := s.Secret.Mint(auth.Claims{Expires: time.Now().Add(-time.Hour), Grants: grants{"*": auth.Admin}})
	for call, tooLow := range map[string]grants{
		"GET manuscripts/book": {"boo": auth.Admin}, "GET manuscripts/book/content": {"books*": auth.Admin},
		"POST manuscripts/book/share": {}, "PUT manuscripts/book": {"*": auth.Read}, "PUT manuscripts/book/content": {"*": auth.Read},
		"DELETE manuscripts/book": {"*": auth.Write}, "POST manuscripts/book/cut": {"*": auth.Write},
		"DELETE manuscripts/book/laptops/1": {"*": auth.Write}, "DELETE laptops/ann": {"*": auth.Write},
		"GET revocations": {"*": auth.Write}, "POST revocations": {"b*": auth.Admin}, "GET cluster": {"book": auth.Admin},
		"GET backup": {"**": auth.Admin},
	} {
		method, path, _ := strings.Cut(call, " ")
		s.Do(403, s.Token("ann", tooLow), method, path, "")
		for _, token := range []string{"", "nonsense", expired, auth.NewSecret().Mint(auth.Claims{Expires: time.Now().Add(time.Hour)})} {
			s.Do(401, token, method, path, "")
		}
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	s := start(t, 1)
	s.Do(400, s.Admin, "PUT", "manuscripts/a%00b", "")
	s.Do(400, s.Admin, "GET", "manuscripts?limit=0", "")
	s.Do(400, s.Admin, "PUT", "manuscripts/book/content?format=doc", "")
	s.Do(400, s.Admin, "PUT", "manuscripts/book/content?format=delta", `[{"insert":"x","attributes":{"bold":["named"]}}]`)
	s.Do(413, s.Admin, "PUT", "manuscripts/book/content", strings.Repeat("x", api.MaxImport+1))
	s.Do(413, s.Admin, "POST", "revocations", `{"id":"`+strings.Repeat("x", 1<<15))
	s.Do(400, s.Admin, "POST", "revocations", `{}`)
	s.Do(404, s.Admin, "POST", "manuscripts/book/cut", "")
	if names := list(s, s.Admin, ""); names != nil {
		t.Errorf("%q exist", names)
	}
}

func TestAnImportMergesWithOfflineEditsAndLeavesNoPin(t *testing.T) {
	s := start(t, 2)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "# Title\n\nThe old man slept. The sea was calm.\n")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	m.Mark(11, 7, delta.Attribute{Type: "comment", Name: "c1", Value: "true"})
	s.Synced(l, "book")
	l.SetOffline(true)
	m.Insert(38, "very ")

	edited := strings.Replace(s.Do(200, s.Admin, "GET", "manuscripts/book/content?with_version=true", ""), "slept", "**woke**", 1)
	if got := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", "manuscripts/book/content", edited)); got.Length != 42 || got.Inserted != 4 || got.Deleted != 5 {
		t.Errorf("the import did %+v", got)
	}
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	l.SetOffline(false)
	s.Synced(l, "book")
	want := `[{"insert":"\n","attributes":{"block":"heading"}},{"insert":"Title\nThe "},{"insert":"old man","attributes":{"comment":["c1"]}},` +
		`{"insert":" "},{"insert":"woke","attributes":{"bold":true}},{"insert":". The sea was very calm."}]` + "\n"
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=delta", ""); got != want {
		t.Errorf("got %s", got)
	}
	if got := pins(s, "book"); len(got) != 1 {
		t.Errorf("pins: %+v", got)
	}
}

func TestALargeImportSurvivesCutsAndANewOwner(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 2).Start(server.Config{CutMin: 100})
	var book strings.Builder
	for i := range 15000 {
		fmt.Fprintf(&book, "Paragraph *%d* of a book that is much too long for one message.\n\n", i)
	}
	name, tries := "", 0
	s.Eventually("the first server owns the manuscript", func() bool {
		name, tries = fmt.Sprint("book", tries), tries+1
		return s.Servers[0].State().Epochs[catalog.PartitionOf(name, 4)] > 0
	})
	go func() {
		for report, err := (link.Report{}), error(nil); err == nil && (report.Ledger == nil || report.Ledger.Edited == manuscriptlog.NoCut); {
			report, err = s.Servers[1].Call(s.Ctx, name, link.Stat, 0)
		}
		s.Servers[0].Stop()
		s.Idle.Store(1)
	}()
	s.Do(200, s.Admin, "PUT", "manuscripts/"+name+"/content", book.String())
	if got := s.Do(200, s.Admin, "GET", "manuscripts/"+name+"/content", ""); got+"\n" != book.String() {
		t.Errorf("%d bytes came back, of %d", len(got), book.Len())
	}
	if got := pins(s, name); len(got) > 0 {
		t.Errorf("pins: %+v", got)
	}
}

func TestDeletingTakesTheCommentsButNoUnsentEdit(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "saved")
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content?format=delta", `[{"insert":"a thread"}]`)
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	l.SetOffline(true)
	m.Insert(6, " unsent")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(404, s.Admin, "GET", "manuscripts/book%2Fcomments", "")
	l.SetOffline(false)
	s.Eventually("the laptop is told", func() bool { return m.Status().Refusal != nil })
	if m.Text() != "\nsaved unsent" || m.Status().Unsaved == 0 {
		t.Errorf("the laptop shows %q, and %+v", m.Text(), m.Status())
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "new")
	l.SetToken(s.Admin) // it tries again at once
	s.Eventually("it has the new book, and a copy of the old", func() bool {
		copies := apitest.Must(l.Copies())
		return m.Text() == "\nnew" && m.Status().Unsaved == 0 && len(copies) == 1 && copies[0].Delta.Text() == "\nsaved unsent"
	})
	expectBook(t, s, "new")
}

func TestRetiring(t *testing.T) {
	s := start(t, 1)
	lost, kept := s.Laptop(client.Options{Name: "lost"}), s.Laptop(client.Options{Name: "kept"})
	for _, name := range []string{"a", "b", "c", "d"} {
		s.Synced(kept, name)
		s.Synced(lost, name)
	}
	lost.SetOffline(true)
	s.Do(200, s.Admin, "DELETE", "manuscripts/a/laptops/"+pins(s, "a")[1].Laptop, "")
	s.Do(404, s.Admin, "DELETE", "manuscripts/a/laptops/abc", "")
	lines := s.Do(200, s.Token("ann", grants{"*": auth.Write, "b": auth.Admin, "c": auth.Admin}), "DELETE", "laptops/root%2Flost", "")
	if want := `{"checked":2,"total":2,"retired":["b","c"]}` + "\n" + `{"checked":2,"total":2,"finished":true}` + "\n"; lines != want {
		t.Errorf("got %s", lines)
	}
	for name, want := range map[string]int{"a": 1, "b": 1, "c": 1, "d": 2} {
		if got := pins(s, name); len(got) != want || got[0].Name != "root/kept" {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestASharedTokenHasNoMoreThanItsParent(t *testing.T) {
	s := start(t, 1)
	parent := s.Token("ann", grants{"book": auth.Write, "book/comments": auth.Read, "b**": auth.Write})
	shared := apitest.JSON[api.Shared](s.Do(200, parent, "POST", "manuscripts/book/share", `{"level":"write","seconds":9000000000000000000}`))
	claims := apitest.Must(s.Secret.Verify(shared.Token, time.Now()))
	if fmt.Sprint(claims.Grants) != "map[book:write book/comments:read]" || !claims.Expires.Equal(apitest.Must(s.Secret.Verify(parent, time.Now())).Expires) {
		t.Errorf("got %+v", claims)
	}
	reader := apitest.JSON[api.Shared](s.Do(200, shared.Token, "POST", "manuscripts/book/share", `{"level":"read"}`))
	s.Do(403, reader.Token, "POST", "manuscripts/book/share", `{"level":"write"}`)
	s.Do(400, s.Admin, "POST", "manuscripts/book/share", `{"level":"admin"}`)
	s.Do(400, parent, "POST", "manuscripts/b*/share", `{"level":"read"}`)

	s.Do(201, s.Admin, "POST", "revocations", `{"id":"`+shared.ID+`"}`)
	s.Do(401, shared.Token, "GET", "manuscripts", "")
	s.Do(401, reader.Token, "GET", "manuscripts", "")
	s.Do(200, parent, "GET", "manuscripts", "")
}

// mute is a store that loses the announcements of revocations.
type mute struct{ store.Store }

func (m mute) Announce(topic string, data []byte) {
	if topic != "revoked" {
		m.Store.Announce(topic, data)
	}
}

func TestRevokingClosesConnectionsOnEveryServerAndLasts(t *testing.T) {
	t.Parallel()
	for name, st := range map[string]store.Store{"announced": new(store.Memory), "polled": mute{new(store.Memory)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := server.Config{Store: st, Partitions: 4}
			s := apitest.New(t, 2).Start(cfg)
			ann := s.Token("ann", grants{"*": auth.Write})
			guest := apitest.JSON[api.Shared](s.Do(200, ann, "POST", "manuscripts/book/share", `{"level":"write"}`)).Token
			l := s.Laptop(client.Options{Token: ann, Servers: s.URLs[:1]})
			open := []*client.Manuscript{s.Synced(l, "book"), s.Synced(s.Laptop(client.Options{Token: guest}), "book")}
			bystander := s.Synced(s.Laptop(client.Options{}), "book")

			s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
			for _, m := range open {
				s.Eventually("it is turned away", func() bool { r := m.Status().Refusal; return r != nil && r.Code == client.Unauthorized })
			}
			open[0].Insert(0, "kept")
			s.Stop()
			s.Start(cfg).Do(401, guest, "GET", "manuscripts", "")
			later := time.Now().Add(time.Second)
			l.SetToken(s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: later, Expires: later.Add(time.Hour), Grants: grants{"*": auth.Write}}))
			s.Eventually("a new token brings the unsent edit", func() bool { return bystander.Text() == "kept" })
		})
	}
}

func TestTheClusterStateFollowsAStoppedServer(t *testing.T) {
	s := start(t, 3)
	state := func() api.Cluster { return apitest.JSON[api.Cluster](s.Do(200, s.Admin, "GET", "cluster", "")) }
	s.Eventually("all three answer", func() bool { c := state(); return c.Healthy && len(c.Servers) == 3 && len(c.Partitions) == 4 })
	s.Servers[0].Stop()
	s.Eventually("its partitions have no owner", func() bool { return !state().Healthy })
	s.Idle.Store(1)
	s.Eventually("the others own all", func() bool {
		c := state()
		return c.Healthy && !slices.ContainsFunc(c.Partitions, func(p api.Partition) bool { return p.Owner == s.Servers[0].State().Addr })
	})
}

func TestALaptopThatHasOnlyJustGoneIsNotRetiredAsSilent(t *testing.T) {
	s := start(t, 1)
	writer, desktop := s.Laptop(client.Options{Name: "writer"}), s.Laptop(client.Options{Name: "desktop"})
	m := s.Synced(writer, "novel")
	s.Synced(desktop, "novel")
	time.Sleep(4 * time.Second)
	going := time.Now()
	desktop.SetOffline(true)
	s.Eventually("the desktop has missed a cut", func() bool {
		check(t, m.Insert(0, "word "), m.WaitSaved(s.Ctx))
		s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
		return strings.Contains(s.Do(200, s.Admin, "GET", "pins?silent_days=0", ""), "desktop")
	})
	silence := time.Since(going) + 3*time.Second
	s.Do(200, s.Admin, "DELETE", fmt.Sprint("pins?silent_days=", silence.Hours()/24), "")
	// Times are in whole seconds, so it may seem to have gone one second sooner.
	if len(pins(s, "novel")) != 2 && time.Since(going)+time.Second < silence {
		t.Errorf("it has been gone for %v, and was retired as silent for %v", time.Since(going), silence)
	}
}

func TestListingAndRetiringCostlyPins(t *testing.T) {
	s := start(t, 1)
	writer := s.Laptop(client.Options{Name: "writer"})
	visitor := s.Laptop(client.Options{Name: "thinkpad", Token: s.Token("vic", grants{"*": auth.Write})})
	for name, words := range map[string]int{"long": 3000, "short": 300, "untouched": 0} {
		m := s.Synced(writer, name)
		check(t, m.Insert(0, strings.Repeat("word ", words+1)), m.WaitSaved(s.Ctx))
		s.Synced(visitor, name)
	}
	visitor.SetOffline(true)
	for _, name := range []string{"long", "short"} {
		m := s.Synced(writer, name)
		for range m.Len() / 10 {
			check(t, inside.Do(m, func(l *replica.Manuscript) error { // for good, since hidden text is kept whatever the pins
				_, err := l.Delete(rand.N(l.Doc().Len()), 1)
				return err
			}))
		}
		check(t, m.WaitSaved(s.Ctx))
		s.Do(200, s.Admin, "POST", "manuscripts/"+name+"/cut", "")
		s.Eventually("the writer has confirmed the cut", func() bool { return pins(s, name)[0].Cut > 0 })
	}
	list := func(query string) (costly api.CostlyPins) {
		check(t, json.Unmarshal([]byte(s.Do(200, s.Admin, "GET", "pins?"+query, "")), &costly))
		return costly
	}
	got := list("subject=vic").Manuscripts
	if len(got) != 2 || got[0].Name != "long" || got[0].Cost <= got[1].Cost || got[1].Cost == 0 || got[0].Pins[0].Name != "vic/thinkpad" {
		t.Fatalf("the costliest are %+v", got)
	}
	if got := list("subject=vic&limit=1").Manuscripts; len(got) != 1 || got[0].Name != "long" {
		t.Errorf("the one costliest is %+v", got)
	}
	if got := append(list("silent_days=1").Manuscripts, list("subject=vi").Manuscripts...); len(got) > 0 {
		t.Errorf("these should not match: %+v", got)
	}

	s.Do(400, s.Admin, "DELETE", "pins", "")
	s.Do(200, s.Admin, "DELETE", "pins?subject=vic&silent_days=0", "")
	if len(pins(s, "long")) != 1 || len(pins(s, "untouched")) != 2 {
		t.Error("retiring by age has not taken just the pins that are behind")
	}
	s.Do(200, s.Admin, "DELETE", "pins?subject=vic", "")
	if got := pins(s, "untouched"); len(got) != 1 || got[0].Name != "root/writer" {
		t.Errorf("after retiring the subject there are %+v", got)
	}
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestRetiringASubjectLeavesOneThatStartsAlike(t *testing.T) {
	s := start(t, 1)
	issuer := "https://login.example.org/" + strings.Repeat("tenant/", 10)
	for _, person := range []string{"ann", "ben"} {
		l := s.Laptop(client.Options{Name: person, Token: s.Token(issuer+person, grants{"*": auth.Write})})
		s.Synced(l, "book")
		l.SetOffline(true)
	}
	s.Do(200, s.Admin, "DELETE", "pins?subject="+issuer+"ann", "")
	if got := pins(s, "book"); len(got) != 1 || !strings.HasSuffix(got[0].Name, "/ben") {
		t.Errorf("after retiring Ann there are %+v", got)
	}
}
