package api_test

import (
	"encoding/base64"
	"errors"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/lab/backend"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/partition"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// startWithHook starts a site with webhooks, whose access hook allows nothing until the test says so.
func startWithHook(t *testing.T, ttl time.Duration) (*apitest.Site, *backend.Backend) {
	t.Parallel()
	secretFile := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	b := backend.New(apitest.Must(hooks.LoadSecrets(secretFile))[0], auth.None)
	web := httptest.NewServer(b)
	t.Cleanup(web.Close)
	s := apitest.New(t, 1)
	s.Prepare = func(cfg *server.Config, access *api.Access) {
		endpoint := apitest.Must(hooks.NewEndpoint(web.URL, secretFile))
		webhooks := hooks.NewWebhooks(endpoint, 10*time.Millisecond, cfg.Logger)
		cfg.Outbox = func(savedIn store.Log) partition.Outbox { return webhooks.Outbox(cfg.Store, savedIn) }
		access.Hook = hooks.NewAccess(endpoint, ttl, cfg.Logger)
		cfg.AskHook = access.Hook.Level
	}
	return s.Start(server.Config{KeepVersions: time.Hour}), b
}

func awaitDenial(s *apitest.Site, m *client.Manuscript) {
	s.Eventually("the laptop is refused", func() bool {
		why := m.Status().Refusal
		return why != nil && why.Code == client.Denied
	})
}

func TestNoRouteGetsPastTheHook(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	for has := auth.None; has <= auth.Admin; has++ {
		b.Allow(has.String(), grants{"*": has})
		token := s.Token(has.String(), nil)
		for pattern, needs := range api.RouteLevels() {
			// The hook decides about single manuscripts, so whatever it says, nobody becomes an operator.
			if needs <= has && strings.Contains(pattern, "{name}") || needs == auth.None {
				continue
			}
			method, path, _ := strings.Cut(pattern, " /v1/")
			s.Do(403, token, method, strings.ReplaceAll(path, "{name}", "book"), "")
		}
		s.Do(403, token, "GET", "pins", "")
		s.Do(403, token, "DELETE", "pins?subject=root", "")
	}
	s.Do(200, s.Token("read", nil), "GET", "manuscripts/book/content", "")
	if forged := b.Counts().Forged; forged > 0 {
		t.Errorf("%d questions had a bad signature", forged)
	}
}

func TestListsShowWhatTheBackendLists(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	for _, name := range []string{"a", "b/1", "b/2", "c"} {
		s.Do(201, s.Admin, "PUT", "manuscripts/"+url.PathEscape(name), "")
	}
	b.Allow("ann", grants{"a": auth.Write, "b/*": auth.Read})
	if got := strings.Join(list(s, s.Token("ann", nil), "limit=1"), ","); got != "a,b/1,b/2" {
		t.Errorf("ann sees %s", got)
	}
	if got := list(s, s.Token("stranger", nil), ""); len(got) > 0 {
		t.Errorf("a stranger sees %v", got)
	}
	b.Down.Store(true)
	s.Do(503, s.Token("ann", nil), "GET", "manuscripts", "")
	s.Do(503, s.Token("ann", nil), "GET", "manuscripts/c", "")
}

func TestKeystrokesDoNotAskTheHook(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	b.Allow("ann", grants{"book": auth.Write})
	laptop := s.Laptop(client.Options{Token: s.Token("ann", nil)})
	book := s.Synced(laptop, "book")
	s.Synced(laptop, "book/comments")
	for range 20 {
		apitest.Must(0, book.Insert(0, "a"))
		apitest.Must(0, book.WaitSaved(s.Ctx))
	}
	if n := b.Counts().Questions; n != 1 {
		t.Errorf("the backend was asked %d times", n)
	}
}

func TestABackendThatIsDownOrSaysNoDelaysEditsAndLosesNone(t *testing.T) {
	s, b := startWithHook(t, time.Second)
	b.Allow("ann", grants{"book": auth.Write})
	laptop := s.Laptop(client.Options{Token: s.Token("ann", nil)})
	book := s.Synced(laptop, "book")
	wantSaved := func(text string) {
		t.Helper()
		if got := s.Synced(s.Laptop(client.Options{}), "book").Text(); got != text {
			t.Fatalf("the service has %q, not %q", got, text)
		}
	}

	b.Down.Store(true)
	s.Eventually("the last answer lapses", func() bool { return !book.Status().Following })
	apitest.Must(0, book.Insert(0, "one"))
	refused := b.Counts().Refused
	s.Eventually("the backend is tried again", func() bool { return b.Counts().Refused > refused+1 })
	wantSaved("")
	b.Down.Store(false)
	s.Eventually("the edit is saved", func() bool { return book.Status().Settled })
	wantSaved("one")

	b.Allow("ann", grants{})
	awaitDenial(s, book)
	apitest.Must(0, book.Insert(3, " two"))
	wantSaved("one")
	b.Allow("ann", grants{"book": auth.Write})
	s.Eventually("the edit is saved", func() bool {
		if book.Status().Refusal != nil {
			laptop.SetToken(s.Token("ann", nil)) // or it would wait half a minute before it tried again
			time.Sleep(100 * time.Millisecond)
		}
		return book.Status().Settled
	})
	wantSaved("one two")
}

func TestALinkAllowsNoMoreThanItsSharerStillMay(t *testing.T) {
	s, b := startWithHook(t, time.Second)
	for _, name := range []string{"book", "other"} {
		s.Do(201, s.Admin, "PUT", "manuscripts/"+name, "")
	}
	b.Allow("ann", grants{"*": auth.Admin})
	share := func(token string) api.Shared {
		return apitest.JSON[api.Shared](s.Do(200, token, "POST", "manuscripts/book/share", `{"level":"read"}`))
	}
	link := share(s.Token("ann", nil))
	passedOn := share(link.Token)
	if time.Until(link.Expires) < 24*time.Hour || passedOn.Expires.After(link.Expires) {
		t.Errorf("the links last until %v and %v", link.Expires, passedOn.Expires)
	}
	s.Do(403, link.Token, "GET", "manuscripts/other", "")
	s.Do(403, link.Token, "PUT", "manuscripts/book/content", "")
	if got := strings.Join(list(s, link.Token, ""), ","); got != "book" {
		t.Errorf("the guest sees %s", got)
	}
	guest := s.Laptop(client.Options{Token: link.Token + " " + passedOn.Token, ReadOnly: func(string) bool { return true }})
	book := s.Synced(guest, "book")

	b.Allow("ann", grants{})
	awaitDenial(s, book)
	s.Do(403, passedOn.Token, "GET", "manuscripts/book", "")
}

func TestRevokingASubjectDropsTheHooksAnswers(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	b.Allow("ann", grants{"book": auth.Write})
	s.Do(201, s.Token("ann", nil), "PUT", "manuscripts/book", "")
	b.Allow("ann", grants{})
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
	time.Sleep(time.Second) // a revocation covers all of its second
	renewed := s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: time.Now(), Expires: time.Now().Add(time.Hour)})
	s.Do(403, renewed, "GET", "manuscripts/book", "")
}

func TestChangingTokensKeepsNoAnswerAboutTheLastPerson(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	b.Allow("ann", grants{"book": auth.Write})
	laptop := s.Laptop(client.Options{Token: s.Token("ann", nil)})
	book := s.Synced(laptop, "book")
	laptop.SetToken(s.Token("ben", nil))
	awaitDenial(s, book)
}

func TestWebhooksTellOfCreationsImportsAndDeletions(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	var revision uint64
	expect := func(kind string) {
		t.Helper()
		s.Eventually("there is a webhook "+kind, func() bool {
			m := b.Latest("book")
			return m.Type == kind && m.Data.Revision > revision
		})
		revision = b.Latest("book").Data.Revision
	}
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	expect(hooks.ManuscriptChanged)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content?format=markdown", "Words.")
	expect(hooks.ManuscriptChanged)
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	expect(hooks.ManuscriptDeleted)
	s.Do(204, s.Admin, "POST", "manuscripts/book/untrash", "")
	expect(hooks.ManuscriptChanged)
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	expect(hooks.ManuscriptDeleted)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	expect(hooks.ManuscriptChanged)
}

// Ann's laptop only gives back what the restore has lost. The receiver must hear of that, and of what she types next.
func TestWebhooksTellOfWhatComesBackAfterARestore(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	ann := s.Laptop(client.Options{})
	book := s.Synced(ann, "book")
	allSucceed(t, errors.Join(book.Insert(0, "One."), book.WaitSaved(s.Ctx)))
	monday := s.Do(200, s.Admin, "POST", "backups", "")
	allSucceed(t, errors.Join(book.Insert(4, " Two."), book.WaitSaved(s.Ctx)))
	ann.SetOffline(true)
	s.Stop()
	st := new(store.Memory)
	apitest.Must(backup.Restore(s.Ctx, strings.NewReader(monday), backup.Target{Store: st, Partitions: 1, Recovery: time.Hour}, func(int, int) {}))
	s.Start(server.Config{Store: st, Partitions: 1})

	expectEventAfter := func(what string, change func()) {
		before := b.Counts().Webhooks
		change()
		s.Eventually("there is a webhook after "+what, func() bool { return b.Counts().Webhooks > before })
	}
	expectEventAfter("the adoption", func() { ann.SetOffline(false) })
	expectEventAfter("an edit", func() { allSucceed(t, book.Insert(0, "Zero. ")) })
}

// A recordingOutbox counts the deletions that it is told of, each of which a webhook could report.
type recordingOutbox struct {
	partition.Outbox
	deletions *atomic.Int32
}

func (o recordingOutbox) Changed(name string, revision uint64, deleted bool, by manuscriptlog.Editors) {
	if deleted {
		o.deletions.Add(1)
	}
	o.Outbox.Changed(name, revision, deleted, by)
}

// A discard is logged as a deletion and a creation. A backend that heard of the first might drop its own records of the book.
func TestNoWebhookCallsADiscardADeletion(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	var deletions atomic.Int32
	prepare, cfg := s.Prepare, server.Config{Store: new(store.Memory), Partitions: 1, KeepVersions: time.Hour}
	s.Prepare = func(cfg *server.Config, access *api.Access) {
		prepare(cfg, access)
		outbox := cfg.Outbox
		cfg.Outbox = func(savedIn store.Log) partition.Outbox { return recordingOutbox{outbox(savedIn), &deletions} }
	}
	s.Stop()
	s.Start(cfg)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Words.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "First"}`)
	for range 3 {
		s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", `{"discard": true}`)
		s.Stop() // the next owner reports what is in the log again
		s.Start(cfg)
	}
	if n := deletions.Load(); n > 0 {
		t.Fatalf("%d deletions were reported", n)
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Eventually("a real one is reported", func() bool { return deletions.Load() > 0 && b.Latest("book").Type == hooks.ManuscriptDeleted })
}
