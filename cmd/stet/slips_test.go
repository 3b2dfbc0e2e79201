package main

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/auth"
)

func TestAPartOfATokenIsNotTakenForAnID(t *testing.T) {
	d := newDesk(t)
	for _, part := range []string{d.Admin[:20], d.Admin[:strings.LastIndex(d.Admin, ".")], d.Admin[5:], "https://stet.example.org/#as=ann&doc=book"} {
		d.expect("revoke --id "+part, "error: nothing was revoked")
	}
	d.expect("revoke --id AT.eyes", "AT.eyes")
}

func TestAnEmptyNameDoesNotRetireEverybody(t *testing.T) {
	d := newDesk(t)
	d.expect("retire --subject= --silent-days 0", "error: must not be empty")
	d.expect("retire --everywhere= --silent-days 0", "error: must not be empty")
	d.Do(400, d.Admin, "DELETE", "pins?subject=&silent_days=0", "")
	d.expect("retire --silent-days 9", "Retired laptops in 0")
}

func TestNegativeLimitsAreRefused(t *testing.T) {
	var o serverOptions
	f := new(pflag.FlagSet)
	o.registerOwner(f)
	o.registerShared(f)
	for _, name := range []string{"pin-limit", "keep-versions", "erase-within"} {
		if f.Set(name, "-1h") == nil || f.Set(name, "1h") != nil {
			t.Errorf("--%s takes -1h, or refuses 1h", name)
		}
	}
}

func TestALogThatIsNotReadKeepsRevocations(t *testing.T) {
	r, w := io.Pipe()
	q := &logQueue{out: w}
	log := slog.New(slog.NewTextHandler(q, nil))
	for range 3 * logBacklog {
		log.Info("line")
	}
	auth.Revocation{ID: "stolen"}.Log(log)
	go func() {
		q.flush(time.Hour)
		w.Close()
	}()
	if found, err := auth.ReadRevocations(r); len(found) != 1 {
		t.Errorf("the log has %v (%v)", found, err)
	}
}

func TestMetricsAreNotPublic(t *testing.T) {
	var m monitors
	f := new(pflag.FlagSet)
	m.register(f)
	expect := func(want int, from string, header http.Header) {
		t.Helper()
		w := httptest.NewRecorder()
		if m.only(func(http.ResponseWriter, *http.Request) {})(w, &http.Request{RemoteAddr: from, Header: header}); w.Code != want {
			t.Errorf("%s with %v gets %d", from, header, w.Code)
		}
	}
	expect(200, "10.1.2.3:9", nil)
	expect(200, "[::1]:9", nil)
	expect(403, "203.0.113.7:9", nil)
	expect(403, "10.1.2.3:9", http.Header{"X-Forwarded-For": {"10.0.0.1"}})
	f.Set("metrics-from", "203.0.113.0/24")
	expect(200, "203.0.113.7:9", nil)
	expect(403, "10.1.2.3:9", nil)
}
