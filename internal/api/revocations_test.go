package api_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestATokenFromAFastClockIsRevokedWithItsSubject(t *testing.T) {
	s := start(t, 2)
	mint := func(id string, lead time.Duration) string {
		now := time.Now()
		return s.Secret.Mint(auth.Claims{Subject: "ann", ID: id, IssuedAt: now.Add(lead), Expires: now.Add(time.Hour), Grants: grants{"novel": auth.Write}})
	}
	used, unused, farAhead := mint("used", 40*time.Second), mint("unused", 50*time.Second), mint("far ahead", 10*time.Minute)
	s.Do(200, used, "GET", "manuscripts", "")
	s.Do(401, farAhead, "GET", "manuscripts", "")
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
	s.Do(401, used, "GET", "manuscripts", "")
	s.Do(401, unused, "GET", "manuscripts", "")
	s.Eventually("all three stay revoked once their time has come, on any server", func() bool {
		return len(apitest.JSON[api.Revocations](s.Do(200, s.Admin, "GET", "revocations", "")).All) == 4
	})

	time.Sleep(time.Second)
	s.Do(200, mint("new", 0), "GET", "manuscripts", "")
}

func TestATokenThatIsMintedOnceARevocationIsAnsweredWorks(t *testing.T) {
	s := start(t, 1)
	mint := func() string {
		now := time.Now()
		return s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: now, Expires: now.Add(time.Hour), Grants: grants{"novel": auth.Write}})
	}
	for range 2 {
		old := mint()
		s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
		s.Do(200, mint(), "GET", "manuscripts", "")
		s.Do(401, old, "GET", "manuscripts", "")
	}
}

func TestTheAPIDoesNotTakeATokenForAnID(t *testing.T) {
	s := start(t, 1)
	token := s.Token("ann", grants{"novel": auth.Write})
	for _, id := range []string{token, "https://example.org/#token=" + token + "&doc=novel", "#token=cut-sho"} {
		s.Do(400, s.Admin, "POST", "revocations", `{"id":"`+id+`"}`)
	}
}

func TestAnOperatorCanRevokeTheirOwnToken(t *testing.T) {
	s := start(t, 1)
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"root"}`)
	s.Do(401, s.Admin, "GET", "revocations", "")
}

func TestARevocationEndsAnUploadThatIsUnderWay(t *testing.T) {
	s := start(t, 1)
	held := beginRequest(t, s, s.Token("mallory", grants{"novel": auth.Write}), "PUT", "manuscripts/novel/content", 1000)
	io.WriteString(held, "The first words")
	time.Sleep(200 * time.Millisecond)
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"mallory"}`)
	held.SetReadDeadline(time.Now().Add(20 * time.Second))
	if answer, err := bufio.NewReader(held).ReadString('\n'); !strings.Contains(answer, "401") {
		t.Errorf("%q, %v", answer, err)
	}
}

// A distantStore takes a while to read the revocations.
type distantStore struct{ store.Store }

func (d distantStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log == backup.Revocations {
		time.Sleep(100 * time.Millisecond)
	}
	return d.Store.Read(ctx, log, from)
}

func TestAServerTakesTokensFromTheMomentThatItCanBeReached(t *testing.T) {
	s := apitest.New(t, 1)
	cfg := server.Config{Store: distantStore{new(store.Memory)}, Partitions: 1, Logger: slog.New(slog.DiscardHandler)}
	links, access := apitest.Must(net.Listen("tcp", "127.0.0.1:0")), apitest.Must(api.LoadAccess(s.Ctx, s.Secret, cfg.Store))
	defer links.Close()
	cfg.Addr, cfg.Verify, cfg.Leads = links.Addr().String(), access.Verify, func(int) bool { return true }
	one := server.Start(cfg, links, s.Secret.NodeTLS())
	defer one.Stop()

	api.Mount(s.Ctx, http.NewServeMux(), one, cfg, access)
	if !one.TrustsTokens() {
		t.Error("a laptop that has waited at the port would be refused")
	}
}

// A deafStore can be kept from reading the revocations, while all else works.
type deafStore struct {
	store.Store
	deaf atomic.Bool
}

func (s *deafStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	for log == backup.Revocations && s.deaf.Load() {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return s.Store.Read(ctx, log, from)
}

func TestAServerThatCannotReadTheRevocationsServesNobodyUntilItCan(t *testing.T) {
	t.Parallel()
	logs := &deafStore{Store: new(store.Memory)}
	s := apitest.New(t, 2).Start(server.Config{Store: logs, Partitions: 4})
	m := s.Synced(s.Laptop(client.Options{}), "novel")
	logs.deaf.Store(true)
	s.Eventually("no server is ready", func() bool { return !s.Servers[0].Ready() && !s.Servers[1].Ready() })

	apitest.Must(0, m.Insert(0, "Typed meanwhile."))
	if status, _ := tryCall(s, time.Second, s.Admin, "DELETE", "manuscripts/novel", ""); status != 0 || m.Status().Unsaved == 0 {
		t.Errorf("a deletion got %d, and the laptop's status is %+v", status, m.Status())
	}
	s.Do(200, s.Admin, "GET", "cluster", "")

	logs.deaf.Store(false)
	s.Eventually("the edit is saved", func() bool { return m.Status().Unsaved == 0 })
	if text := s.Do(200, s.Admin, "GET", "manuscripts/novel/content", ""); !strings.Contains(text, "Typed meanwhile.") {
		t.Error(text)
	}
}

// The record is what a server whose clock is ten minutes slow would write.
func TestATokenInUseIsRevokedThoughTheRevokingServersClockIsSlow(t *testing.T) {
	st := new(store.Memory)
	cfg := server.Config{Store: st, Partitions: 4}
	s := apitest.New(t, 1).Start(cfg)
	ann := s.Token("ann", grants{"novel": auth.Write})
	s.Do(200, ann, "GET", "manuscripts", "")
	slow := apitest.Must(json.Marshal(auth.Revocation{Subject: "ann", Time: time.Now().Add(-10 * time.Minute)}))
	apitest.Must(st.Append(s.Ctx, backup.Revocations, store.Pos{}, slow))
	s.Do(401, ann, "GET", "manuscripts", "")

	s.Eventually("the store says so", func() bool { return len(apitest.Must(st.Read(s.Ctx, backup.Revocations, 0))) == 2 })
	s.Stop()
	s.Start(cfg).Do(401, ann, "GET", "manuscripts", "")
	s.Do(200, tokenAhead(s, 0), "GET", "manuscripts", "")
}

// tokenAhead mints one for Ann, by a clock that is fast. Like many providers' tokens, it has no id.
func tokenAhead(s *apitest.Site, lead time.Duration) string {
	now := time.Now()
	return s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: now.Add(lead), Expires: now.Add(time.Hour), Grants: grants{"novel": auth.Write}})
}

func TestATokenFromASlightlyFastClockIsRevokedWithItsSubject(t *testing.T) {
	s := start(t, 1)
	ann := tokenAhead(s, 2*time.Second)
	s.Do(200, ann, "GET", "manuscripts", "")
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
	s.Do(401, ann, "GET", "manuscripts", "")
}

func TestATokenFromAFastClockIsRevokedThoughItLiesUnusedUntilItsDate(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "AX1", "200 OK, not 401")
	expectUnusedEarlyTokenRevoked(t, "revocations")
}

func TestARevocationThatReachesAheadCoversAnUnusedTokenFromAFastClock(t *testing.T) {
	t.Parallel()
	expectUnusedEarlyTokenRevoked(t, "revocations?ahead=true")
}

func expectUnusedEarlyTokenRevoked(t *testing.T, path string) {
	s := apitest.New(t, 1).Start(server.Config{})
	const lead = 20 * time.Second
	ann := tokenAhead(s, lead)
	s.Do(201, s.Admin, "POST", path, `{"subject":"ann"}`)
	time.Sleep(lead)
	s.Do(401, ann, "GET", "manuscripts", "")
}

// A stallingStore holds up one revocation, that of the subject "root".
type stallingStore struct {
	store.Store
	stalled, resume chan struct{}
	once            sync.Once
}

func (s *stallingStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log == backup.Revocations && strings.Contains(string(data), `"root"`) {
		s.once.Do(func() { close(s.stalled); <-s.resume })
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestARevokedOperatorCannotFinishRevokingAnother(t *testing.T) {
	st := &stallingStore{Store: new(store.Memory), stalled: make(chan struct{}), resume: make(chan struct{})}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 4})
	const body = `{"subject":"root"}`
	held := beginRequest(t, s, s.Token("thief", grants{"*": auth.Admin}), "POST", "revocations", len(body))
	io.WriteString(held, body)
	<-st.stalled
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"thief"}`)
	close(st.resume)
	if answer, err := bufio.NewReader(held).ReadString('\n'); !strings.Contains(answer, "401") {
		t.Errorf("%q, %v", answer, err)
	}
	s.Do(200, s.Admin, "GET", "revocations", "")
}

// A forgetfulStore can lose its revocations, as old disks do.
type forgetfulStore struct {
	store.Store
	revocations atomic.Pointer[store.Memory]
	closed      atomic.Bool // to new revocations
}

func (s *forgetfulStore) holding(log store.Log) store.Store {
	if log == backup.Revocations {
		return s.revocations.Load()
	}
	return s.Store
}

func (s *forgetfulStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	return s.holding(log).Read(ctx, log, from)
}

func (s *forgetfulStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log == backup.Revocations && s.closed.Load() {
		return store.Pos{}, io.ErrClosedPipe
	}
	return s.holding(log).Append(ctx, log, after, data)
}

func TestARunningServerGivesBackTheRevocationsThatTheStoreHasLost(t *testing.T) {
	forgetful := &forgetfulStore{Store: new(store.Memory)}
	forgetful.revocations.Store(new(store.Memory))
	cfg := server.Config{Store: forgetful, Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	mint := func(subject, id string, issued time.Time) string {
		return s.Secret.Mint(auth.Claims{Subject: subject, ID: id, IssuedAt: issued, Expires: issued.Add(time.Hour), Grants: grants{"novel": auth.Write}})
	}
	stolen, former := mint("ann", "stolen", time.Now()), mint("ben", "former", time.Now())
	s.Do(201, s.Admin, "POST", "revocations", `{"id":"stolen"}`)
	revoked := apitest.JSON[auth.Revocation](s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ben"}`))
	renewed := mint("ben", "renewed", revoked.Time.Add(time.Second))
	s.Do(200, renewed, "GET", "manuscripts", "")

	forgetful.revocations.Store(new(store.Memory))
	s.Eventually("the store has both again", func() bool { return len(apitest.Must(forgetful.Read(s.Ctx, backup.Revocations, 0))) == 2 })
	s.Do(200, renewed, "GET", "manuscripts", "")
	s.Stop()
	s.Start(cfg)
	s.Do(401, stolen, "GET", "manuscripts", "")
	s.Do(401, former, "GET", "manuscripts", "")
	s.Do(200, renewed, "GET", "manuscripts", "")
}

func TestARunningServerGivesBackARevocationThatHadAKey(t *testing.T) {
	forgetful := &forgetfulStore{Store: new(store.Memory)}
	forgetful.revocations.Store(new(store.Memory))
	cfg := server.Config{Store: forgetful, Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	stolen := s.Secret.Mint(auth.Claims{Subject: "ann", ID: "stolen", IssuedAt: time.Now(), Expires: time.Now().Add(time.Hour), Grants: grants{"novel": auth.Write}})
	revoke := func() {
		call, answer := httptest.NewRequest("POST", "/v1/revocations", strings.NewReader(`{"id":"stolen"}`)), httptest.NewRecorder()
		call.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, "Idempotency-Key": {"once"}}
		if s.Handler(0).ServeHTTP(answer, call); answer.Code != 201 {
			t.Fatal(answer.Code, answer.Body)
		}
	}
	stored := func() int { return len(apitest.Must(forgetful.Read(s.Ctx, backup.Revocations, 0))) }
	revoke()
	forgetful.revocations.Store(new(store.Memory))
	s.Eventually("the store has it again", func() bool { return stored() == 1 })
	if revoke(); stored() != 1 {
		t.Errorf("its repeat leaves %d in the store", stored())
	}
	s.Stop()
	s.Start(cfg)
	s.Do(401, stolen, "GET", "manuscripts", "")
}

// The store is emptied under a server that was left running, and a restore then brings its records back as they were.
func TestAnOldRevocationThatComesBackSparesTheTokensIssuedSince(t *testing.T) {
	forgetful, whole := &forgetfulStore{Store: new(store.Memory)}, new(store.Memory)
	old := apitest.Must(json.Marshal(auth.Revocation{Subject: "ben", Time: time.Now().Add(-time.Hour)}))
	first := apitest.Must(whole.Append(t.Context(), backup.Revocations, store.Pos{}, old))
	apitest.Must(whole.Append(t.Context(), backup.Revocations, first, old)) // as a repeated request leaves it
	forgetful.revocations.Store(whole)
	s := apitest.New(t, 1).Start(server.Config{Store: forgetful, Partitions: 1})
	renewed := s.Token("ben", grants{"novel": auth.Write})
	s.Do(200, renewed, "GET", "manuscripts", "")

	forgetful.closed.Store(true)
	forgetful.revocations.Store(new(store.Memory))
	s.Do(200, renewed, "GET", "manuscripts", "")
	forgetful.revocations.Store(whole)
	s.Do(200, renewed, "GET", "manuscripts", "")
}

func TestAnImportWhoseTokenExpiresBeforeItsBodyEndsCreatesNothing(t *testing.T) {
	s := start(t, 1)
	now := time.Now()
	expires := now.Add(2 * time.Second)
	brief := s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: now, Expires: expires, Grants: grants{"novel": auth.Write}})
	held := beginRequest(t, s, brief, "PUT", "manuscripts/novel/content", len("Late."))
	time.Sleep(time.Until(expires))
	io.WriteString(held, "Late.")
	if answer, err := bufio.NewReader(held).ReadString('\n'); !strings.Contains(answer, "401") {
		t.Errorf("%q, %v", answer, err)
	}
	s.Do(404, s.Admin, "GET", "manuscripts/novel", "")
}

// A slowVersions store takes until some time to say how large versions are, which an import asks before it takes a place.
type slowVersions struct {
	store.Store
	until time.Time
}

func (s slowVersions) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if log.Kind == store.Version {
		time.Sleep(time.Until(s.until))
	}
	return s.Store.Last(ctx, log)
}

func TestAnImportWhoseTokenExpiresWhileItWaitsCreatesNothing(t *testing.T) {
	t.Parallel()
	now := time.Now()
	expires := now.Add(3 * time.Second)
	s := apitest.New(t, 1).Start(server.Config{Store: slowVersions{new(store.Memory), expires}, Partitions: 1})
	brief := s.Secret.Mint(auth.Claims{Subject: "ann", IssuedAt: now, Expires: expires, Grants: grants{"novel": auth.Write}})
	s.Do(401, brief, "PUT", "manuscripts/novel/content", "Late.")
	s.Do(404, s.Admin, "GET", "manuscripts/novel", "")
}
