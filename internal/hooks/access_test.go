package hooks

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
)

func TestTheAccessHookIsSignedAndFollowsNoRedirect(t *testing.T) {
	secrets := filepath.Join(t.TempDir(), "secrets")
	must(0, os.WriteFile(secrets, []byte("whsec_"+strings.Repeat("a", 32)), 0o600))
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/elsewhere" {
			t.Error("the redirect was followed")
		} else if err := must(LoadSecrets(secrets))[0].Verify(must(io.ReadAll(r.Body)), r.Header); err != nil {
			t.Error(err)
		}
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	}))
	defer web.Close()
	access := NewAccess(must(NewEndpoint(web.URL, secrets)), time.Minute, slog.New(slog.DiscardHandler))
	if level, _, err := access.Level("ann", "book"); level != auth.None || !errors.Is(err, ErrNoAnswer) {
		t.Errorf("it gives %v, %v", level, err)
	}
}
