package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// A proxy that ends TLS usually answers plain HTTP with "301 Moved Permanently". A command must then work, or fail.
func TestACommandThatIsRedirectedWorksOrFails(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book First", "Version")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, d.URLs[0]+r.URL.RequestURI(), http.StatusMovedPermanently)
	}))
	defer proxy.Close()
	t.Setenv("STET_SERVER", strings.TrimPrefix(proxy.URL, "http://")) // with no scheme, the commands assume http
	status := func(token, path string) int {
		req := apitest.Must(http.NewRequest("GET", d.URLs[0]+"/v1/"+path, nil))
		req.Header.Set("Authorization", "Bearer "+token)
		resp := apitest.Must(http.DefaultClient.Do(req))
		resp.Body.Close()
		return resp.StatusCode
	}
	versions := func() string { return d.Do(200, d.Admin, "GET", "manuscripts/book/versions", "") }

	thief := d.Token("thief", map[string]auth.Level{"book": auth.Write})
	if got := operate("revoke --subject thief"); !hasFailed(got) && status(thief, "manuscripts/book/content") == 200 {
		t.Errorf("stet revoke succeeded, and the token still works. It printed:\n%s", got)
	}
	if got := operate("versions save book Final"); !hasFailed(got) && !strings.Contains(versions(), "Final") {
		t.Errorf("stet versions save succeeded, and there is no such version. It printed: %s", got)
	}
	if got := operate("versions erase book --all"); !hasFailed(got) && strings.Contains(versions(), "First") {
		t.Errorf("stet versions erase succeeded, and the versions are still there. It printed: %s", got)
	}
	if got := operate("delete book"); !hasFailed(got) && status(d.Admin, "manuscripts/book") == 200 {
		t.Errorf("stet delete succeeded, and the manuscript is still there. It printed: %s", got)
	}
}

func TestACommandFailsUnlessItIsTheAPIThatAnswers(t *testing.T) {
	newDesk(t)
	defer func(usual time.Duration) { silenceAllowed = usual }(silenceAllowed)
	silenceAllowed = 200 * time.Millisecond
	for want, serve := range map[string]http.HandlerFunc{
		"is it a Stet server?": func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<p>Please log in.") },
		"has gone silent":      func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		other := httptest.NewServer(serve)
		defer other.Close()
		t.Setenv("STET_SERVER", other.URL)
		for _, command := range []string{"delete book", "export book"} {
			if got := operate(command); !strings.Contains(got, want) {
				t.Errorf("%s: %s", command, got)
			}
		}
	}
}
