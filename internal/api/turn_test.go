package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/store"
)

func TestAnImportThatIsRepeatedBeforeItsAnswerAddsItsTextOnce(t *testing.T) {
	s := start(t, 2)
	for i := range 5 {
		body := fmt.Sprint("Draft ", i, ".\n")
		var repeats sync.WaitGroup
		for _, server := range append(s.URLs[:2:2], s.URLs...) {
			repeats.Go(func() {
				req := apitest.Must(http.NewRequest("PUT", server+"/v1/manuscripts/book/content?force=true", strings.NewReader(body)))
				req.Header.Set("Authorization", "Bearer "+s.Admin)
				apitest.Must(http.DefaultClient.Do(req)).Body.Close()
			})
		}
		repeats.Wait()
		if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != body {
			t.Fatalf("got %q, want %q", got, body)
		}
	}
}

func TestAnImportRetiresOneThatNeverEndsAndNobodyElse(t *testing.T) {
	s := start(t, 1)
	l := s.Laptop(client.Options{Name: "import"})
	s.Synced(l, "book")
	l.SetOffline(true)
	endless := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	apitest.Must(0, endless.TakeTurn(s.Ctx))
	endless.Reconnect()
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Text.\n")
	got := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", ""))
	if got.Cut == 0 || len(got.Pins) != 1 || !strings.HasSuffix(got.Pins[0].Name, "/import") {
		t.Errorf("want a cut and one pin, got %+v", got)
	}
}

// They are so many that a turn for each would outlast the test's patience.
func TestDeadImportsHoldUpTheNextForOneTurnAltogether(t *testing.T) {
	t.Parallel()
	for name, large := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
			for range 40 {
				dead := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
				apitest.Must(0, dead.Until(s.Ctx, func(s replica.Status) bool { return s.Settled }))
				dead.Reconnect()
			}
			ctx, cancel := context.WithTimeout(s.Ctx, 40*time.Second)
			defer cancel()
			if _, err := api.StartImport(ctx, s.Servers[0], s.Admin, "book", large); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Their server is paused, so they stay connected.
func TestSilentImportsDoNotTakeATurnEach(t *testing.T) {
	t.Parallel()
	for name, large := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
			for range 40 {
				silent := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
				apitest.Must(0, silent.Until(s.Ctx, func(s replica.Status) bool { return s.Settled }))
			}
			ctx, cancel := context.WithTimeout(s.Ctx, 50*time.Second)
			defer cancel()
			if _, err := api.StartImport(ctx, s.Servers[0], s.Admin, "book", large); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestAnImportThatHasQueuedForLongIsNotTakenForSilent(t *testing.T) {
	s := start(t, 1)
	slow := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	apitest.Must(0, slow.TakeTurn(s.Ctx))
	ctx, cancel := context.WithCancel(context.Background()) // with no deadline, it never retires the slow one
	var next sync.WaitGroup
	defer next.Wait()
	defer cancel()
	next.Go(func() { slow.StartNext(ctx, false) })
	var members []manuscriptlog.Member
	s.Eventually("it has queued", func() bool {
		members = apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Stat, 0)).Ledger.Members
		return len(members) == 2
	})
	time.Sleep(11 * time.Second)
	if apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.RetireAbsent, members[1].ID)).Done {
		t.Error("it was retired")
	}
}

func TestAnImportThatQueuesBehindADeadOneKeepsItsPlace(t *testing.T) {
	s := start(t, 1)
	dead, alive := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book")), apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	for _, i := range []api.Import{dead, alive} {
		apitest.Must(0, i.Until(s.Ctx, func(s replica.Status) bool { return s.Settled }))
	}
	dead.Reconnect()
	retire := func(i api.Import) bool {
		return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.RetireAbsent, i.ID())).Done
	}
	s.Eventually("the dead one is retired", func() bool { return retire(dead) })
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.StillHere, alive.ID()))
	if retire(alive) {
		t.Error("so is the one that is connected")
	}
}

func TestAnImportThatWakesAsTheNextComparesAddsNothing(t *testing.T) {
	s := start(t, 1)
	slow := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	next := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	if err := slow.Until(s.Ctx, func(s replica.Status) bool { return s.Following }); err != nil {
		t.Fatal(err)
	}
	if err := next.TakeTurn(s.Ctx); err != nil {
		t.Fatal(err)
	}
	if slow.Reconnect(); slow.TakeTurn(s.Ctx) == nil {
		slow.Finish(s.Ctx, "Text.\n")
	}
	if err := next.Finish(s.Ctx, "Text.\n"); err != nil {
		t.Fatal(err)
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "Text.\n" {
		t.Errorf("got %q", got)
	}
}

// A third import, or an operator, may retire it. Then the next one does not wait for a cut.
func TestAnImportThatIsRetiredInItsTurnAddsNothing(t *testing.T) {
	s := start(t, 1)
	slow := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	if err := slow.TakeTurn(s.Ctx); err != nil {
		t.Fatal(err)
	}
	s.Do(200, s.Admin, "DELETE", fmt.Sprintf("manuscripts/book/laptops/%x", slow.ID()), "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Text.\n")
	if slow.Finish(s.Ctx, "Text.\n") == nil {
		t.Error("it succeeded")
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "Text.\n" {
		t.Errorf("got %q", got)
	}
}

func TestAnImportIsKnownHoweverLongItsSubject(t *testing.T) {
	s := start(t, 1)
	slow := apitest.Must(api.NewImport(s.Servers[0], s.Token(strings.Repeat("é", 200), grants{"*": auth.Write}), "book"))
	if err := slow.TakeTurn(s.Ctx); err != nil {
		t.Fatal(err)
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Text.\n")
	slow.Finish(s.Ctx, "Text.\n")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "Text.\n" {
		t.Errorf("got %q", got)
	}
}

func TestASlowImportIsNotOvertakenOnItsOwnServer(t *testing.T) {
	t.Parallel()
	s, st, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
	stalled, goOn := make(chan struct{}), make(chan struct{})
	st.watch(func(log store.Log) error {
		if log == versionsOfBook { // the import has its turn, and has sent nothing
			st.unwatch()
			close(stalled)
			<-goOn
		}
		return nil
	})
	first := inBackground(s, "PUT", "manuscripts/book/content?force=true", "The first.")
	<-stalled
	second := inBackground(s, "PUT", "manuscripts/book/content?force=true", "The second.")
	time.Sleep(3 * time.Second) // longer than a turn
	close(goOn)
	if a, b := <-first, <-second; a != 200 || b != 200 {
		t.Errorf("the imports get %d and %d", a, b)
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "The second.\n" {
		t.Errorf("it reads %q", got)
	}
}

func TestASlowImportIsRetiredBeforeTheNextOnItsServerRunsOutOfTime(t *testing.T) {
	t.Parallel()
	for name, large := range map[string]bool{"small": false, "large": true} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			slow := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
			apitest.Must(0, slow.TakeTurn(s.Ctx))
			halfGone, cancel := context.WithTimeout(s.Ctx, time.Minute)
			defer cancel()
			next, err := slow.StartNext(halfGone, large)
			if err != nil {
				t.Fatal(err)
			}
			allSucceed(t, next.Finish(s.Ctx, "Next.\n"))
			if slow.Finish(s.Ctx, "Slow.\n") == nil {
				t.Error("the slow one succeeded")
			}
			if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "Next.\n" {
				t.Errorf("it reads %q", got)
			}
		})
	}
}
