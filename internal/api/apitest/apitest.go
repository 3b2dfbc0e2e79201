// Package apitest runs real servers, with their API, and real laptops inside a test.
package apitest

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// Must returns v, or panics with err.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A Site is a few addresses, behind which a cluster can be started, stopped and replaced.
type Site struct {
	Idle    atomic.Int32 // so many of the first servers lead nothing, and the others share the partitions
	Ctx     context.Context
	Secret  auth.Secret
	URLs    []string
	Admin   string // a token for everything
	Servers []*server.Server
	Stop    func()
	Prepare func(*server.Config, *api.Access) // if set, it is called before each server starts

	t     *testing.T
	muxes []atomic.Pointer[http.ServeMux]
}

// New returns a site with room for so many servers.
func New(t *testing.T, servers int) *Site {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	s := &Site{Ctx: ctx, Secret: auth.NewSecret(), t: t, muxes: make([]atomic.Pointer[http.ServeMux], servers)}
	s.Admin = s.Token("root", map[string]auth.Level{"*": auth.Admin})
	for i := range servers {
		s.muxes[i].Store(http.NewServeMux())
		web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.muxes[i].Load().ServeHTTP(w, r) }))
		web.Listener = socket.Listener(web.Listener)
		web.Config.ConnContext = socket.ConnContext
		web.Start()
		t.Cleanup(web.Close)
		s.URLs = append(s.URLs, web.URL)
	}
	return s
}

// Start starts the servers, and waits until they are ready. With no stores in the config it uses one in memory.
func (s *Site) Start(cfg server.Config) *Site {
	if cfg.Store == nil {
		cfg.Store = new(store.Memory)
		cfg.Partitions = 4
	}
	if err := catalog.CheckLayout(s.Ctx, cfg.Store, cfg.Partitions); err != nil {
		s.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(s.Ctx)
	var servers []*server.Server
	for i := range s.muxes {
		links, access := Must(net.Listen("tcp", "127.0.0.1:0")), Must(api.LoadAccess(ctx, s.Secret, cfg.Store))
		context.AfterFunc(ctx, func() { links.Close() })
		cfg.Addr, cfg.Alone, cfg.Verify, cfg.Logger = links.Addr().String(), len(s.muxes) == 1, access.Verify, slog.New(slog.DiscardHandler)
		cfg.Leads = func(partition int) bool {
			idle := int(s.Idle.Load())
			return idle+partition%(len(s.muxes)-idle) == i
		}
		if s.Prepare != nil {
			s.Prepare(&cfg, access)
		}
		one, mux := server.Start(cfg, links, s.Secret.NodeTLS()), http.NewServeMux()
		mux.HandleFunc("GET /v1/sync", one.ServeSync)
		api.Mount(ctx, mux, one, cfg, access)
		s.muxes[i].Store(mux)
		servers = append(servers, one)
	}
	s.Servers, s.Stop = servers, func() {
		cancel()
		for _, one := range servers {
			one.Stop()
		}
	}
	s.t.Cleanup(s.Stop)
	for _, one := range servers {
		s.Eventually("the servers are ready", one.Ready)
	}
	return s
}

// Handler returns a server's, for a test that must know when it has finished with a request.
func (s *Site) Handler(i int) http.Handler { return s.muxes[i].Load() }

// Token mints one that was issued a minute ago and lasts an hour.
func (s *Site) Token(subject string, grants map[string]auth.Level) string {
	now := time.Now()
	return s.Secret.Mint(auth.Claims{Subject: subject, ID: rand.Text(), IssuedAt: now.Add(-time.Minute), Expires: now.Add(time.Hour), Grants: grants})
}

// Laptop opens a new one, which may use any server unless the options name some.
func (s *Site) Laptop(o client.Options) *client.Laptop {
	if o.Servers == nil {
		o.Servers = s.URLs
	}
	if o.Token == "" {
		o.Token = s.Admin
	}
	l := Must(client.Open(s.t.TempDir(), o))
	s.t.Cleanup(func() { l.Close() })
	return l
}

// Synced opens a manuscript on a laptop, and waits until neither has news for the other.
func (s *Site) Synced(l *client.Laptop, name string) *client.Manuscript {
	s.t.Helper()
	m := Must(l.Manuscript(name))
	if err := m.WaitSynced(s.Ctx); err != nil {
		s.t.Fatal(err)
	}
	return m
}

// RepeatPath gives a deletion the header without which some are refused. Other calls stay as a bare program would send them.
func RepeatPath(req *http.Request) {
	if req.Method == http.MethodDelete {
		req.Header.Set(apicall.PathHeader, strings.TrimPrefix(req.URL.EscapedPath(), "/v1/"))
	}
}

// Do calls the API of the last server, and fails the test unless the status is as wanted.
func (s *Site) Do(want int, token, method, path, body string) string {
	s.t.Helper()
	req := Must(http.NewRequestWithContext(s.Ctx, method, s.URLs[len(s.URLs)-1]+"/v1/"+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	RepeatPath(req)
	resp := Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	answer := string(Must(io.ReadAll(resp.Body)))
	if resp.StatusCode != want {
		s.t.Fatalf("%s %s: %s, not %d: %.500s", method, path, resp.Status, want, answer)
	}
	return answer
}

// Export returns a manuscript as Markdown that names no version, and its ETag.
func (s *Site) Export(name string) (body, etag string) {
	req := Must(http.NewRequestWithContext(s.Ctx, "GET", s.URLs[0]+"/v1/manuscripts/"+name+"/content", nil))
	req.Header.Set("Authorization", "Bearer "+s.Admin)
	resp := Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return string(Must(io.ReadAll(resp.Body))), resp.Header.Get("ETag")
}

// Import sends a file to one of the servers, with a query and an If-Match that may be empty.
func (s *Site) Import(server int, name, query, body, ifMatch string) (status int, answer string) {
	req := Must(http.NewRequestWithContext(s.Ctx, "PUT", s.URLs[server]+"/v1/manuscripts/"+name+"/content?"+query, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+s.Admin)
	req.Header.Set("If-Match", ifMatch)
	resp := Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, string(Must(io.ReadAll(resp.Body)))
}

// JSON decodes an answer.
func JSON[T any](answer string) (v T) {
	err := json.Unmarshal([]byte(answer), &v)
	return Must(v, err)
}

// Eventually waits for something.
func (s *Site) Eventually(what string, ok func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Closing any httptest.Server closes the idle connections of http.DefaultTransport, which can break a parallel test's request.
func init() { http.DefaultClient.Transport = http.DefaultTransport.(*http.Transport).Clone() }
