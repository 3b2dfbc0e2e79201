package hooks

import (
	"encoding/json"
	"log/slog"
	"maps"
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
	"github.com/stetsync/stet/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func by(subject string) manuscriptlog.Editors {
	return manuscriptlog.Editors{Subjects: []string{subject}}
}

var outboxLog = store.Log{Kind: store.Setting, Name: "outbox"}

func startOutbox(t *testing.T, s store.Store, e *Endpoint, every time.Duration) *Outbox {
	o := NewWebhooks(e, every, slog.New(slog.DiscardHandler)).Outbox(s, outboxLog)
	t.Cleanup(o.Stop)
	o.Start()
	return o
}

func TestRetriesKeepTheirIDAndChangesMeanwhileAreGathered(t *testing.T) {
	type call struct {
		id, signatures string
		Message
	}
	calls, statuses := make(chan call), make(chan int)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := call{id: r.Header.Get("Webhook-Id"), signatures: r.Header.Get("Webhook-Signature")}
		json.NewDecoder(r.Body).Decode(&c.Message)
		calls <- c
		w.Header().Set("Location", "http://127.0.0.1:1/")
		w.WriteHeader(<-statuses)
	}))
	defer web.Close()
	secrets := filepath.Join(t.TempDir(), "secrets")
	must(0, os.WriteFile(secrets, []byte("whsec_"+strings.Repeat("a", 32)+"\nwhsec_"+strings.Repeat("b", 32)), 0o600))
	o := startOutbox(t, new(store.Memory), must(NewEndpoint(web.URL, secrets)), time.Millisecond)

	o.Changed("book", 1, false, by("ann"))
	first := <-calls
	statuses <- http.StatusTemporaryRedirect
	retry := <-calls
	for revision := range uint64(100) {
		o.Changed("book", revision+2, false, by([]string{"cat", "ben"}[revision%2]))
	}
	statuses <- http.StatusOK
	next := <-calls
	statuses <- http.StatusOK
	if retry.id != first.id || next.id == first.id || next.Data.Revision != 101 || len(strings.Fields(next.signatures)) != 2 {
		t.Errorf("got %+v, %+v and %+v", first, retry, next)
	}
	if !slices.Equal(retry.Data.Subjects, []string{"ann"}) || !slices.Equal(next.Data.Subjects, []string{"ben", "cat"}) {
		t.Errorf("they name %v, and then %v", retry.Data.Subjects, next.Data.Subjects)
	}
}

func TestAStaleOwnerDoesNotSaveOverTheNewOnesChanges(t *testing.T) {
	const never = 1000 * time.Hour
	s := new(store.Memory)
	must(s.Append(t.Context(), outboxLog, store.Pos{}, append([]byte{wire.Version}, "\x03old\x07\x01"...))) // the stored format
	stale, current := startOutbox(t, s, nil, never), startOutbox(t, s, nil, never)
	stale.Changed("stale", 1, false, by("ann"))
	current.Changed("current", 1, false, by("ann"))
	stale.Changed("current", 1, false, by("ben"))
	must(0, current.Save(t.Context()))
	if stale.Save(t.Context()) == nil {
		t.Error("the stale owner may trim")
	}
	must(0, stale.Save(t.Context()))
	changes := startOutbox(t, s, nil, never).changes
	if got := strings.Join(slices.Sorted(maps.Keys(changes)), " "); got != "current old stale" || changes["old"].deletion != changes["old"].revision {
		t.Errorf("the next owner finds %s", got)
	}
	if both := changes["current"].editors; !slices.Equal(both.Subjects, []string{"ann", "ben"}) || both.Others || !changes["old"].editors.Others {
		t.Errorf("it finds the editors %+v and %+v", both, changes["old"].editors)
	}
}
