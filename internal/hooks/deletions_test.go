package hooks

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

func TestADeletionIsToldThoughTheNameIsUsedAgainAndTheOwnerChanges(t *testing.T) {
	messages := make(chan Message, 8)
	web := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m Message
		json.NewDecoder(r.Body).Decode(&m)
		messages <- m
	}))
	defer web.Close()
	secrets := filepath.Join(t.TempDir(), "secrets")
	must(0, os.WriteFile(secrets, []byte("whsec_"+strings.Repeat("a", 32)), 0o600))
	s, endpoint := new(store.Memory), must(NewEndpoint(web.URL, secrets))
	first := startOutbox(t, s, endpoint, time.Hour)
	first.Changed("book", 5, true, manuscriptlog.Editors{})
	first.Changed("book", 9, false, by("ann"))
	must(0, first.Save(t.Context()))
	first.Stop()
	startOutbox(t, s, endpoint, time.Millisecond)
	if m := <-messages; m.Type != ManuscriptDeleted || m.Data.Revision != 5 {
		t.Fatalf("the first is %+v", m)
	}
	if m := <-messages; m.Type != ManuscriptChanged || m.Data.Revision != 9 || !slices.Equal(m.Data.Subjects, []string{"ann"}) {
		t.Errorf("the second is %+v", m)
	}
}
