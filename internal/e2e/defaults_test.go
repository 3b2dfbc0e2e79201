//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/versions"
)

func TestEachKindOfAutomaticVersionLastsThirtyDays(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	ann, page, file := s.writer("novel"), strings.Repeat("A long page. ", 200), s.Path("novel.md")
	ann.add("\nOne.\n" + page)
	ann.remove(page)
	s.run("export", "novel", file)
	ann.add("Two.")
	check(t, os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte("One."), []byte("First."), 1), 0o600))
	s.run("import", "novel", file)
	s.run("versions", "restore", "novel", "1")

	var list api.Versions
	check(t, json.Unmarshal([]byte(s.run("versions", "list", "novel", "--json")), &list))
	lasts := map[versions.Reason]time.Duration{}
	for _, v := range list.Versions {
		lasts[v.Reason] = v.Expires.Sub(v.Time)
	}
	for _, reason := range []versions.Reason{versions.Deletion, versions.Export, versions.Import, versions.Restore} {
		if lasts[reason] < 30*24*time.Hour {
			t.Errorf("no version of the %s lasts 30 days: %+v", reason, list)
		}
	}
}

func TestAClusterThatIsRestoredWithoutTheSecretHonoursNoOldToken(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	s.writer("novel").add(firstDraft)
	s.run("backup", s.Path("monday.stet"))
	secret := bytes.TrimSpace(must(os.ReadFile(filepath.Join(s.server.Dir, "secret"))))
	if bytes.Contains(must(os.ReadFile(s.Path("monday.stet"))), secret) {
		t.Error("the backup has the secret")
	}

	thief := &storeService{Rig: newRig(t), t: t, token: s.token}
	thief.server = thief.NewLone("serve", "")
	s.run("restore", s.Path("monday.stet"), "--no-revocations", "--data", thief.server.Dir)
	thief.up(thief.server)
	if said, err := thief.try("export", "novel"); err == nil || !strings.Contains(said, "token") {
		t.Errorf("a token of the old secret got %q, %v", said, err)
	}
}

func TestNoCookieIsSetOrTaken(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	for _, path := range []string{"/", "/operator/", "/v1/sign-in", "/v1/manuscripts"} {
		for _, bearer := range []string{s.token, ""} {
			r := must(http.NewRequestWithContext(patient(t), "GET", "http://"+s.server.HTTP+path, nil))
			r.Header.Set("Authorization", "Bearer "+bearer)
			r.Header.Set("Cookie", "token="+s.token+"; Authorization="+s.token)
			answer := must(http.DefaultClient.Do(r))
			answer.Body.Close()
			if len(answer.Cookies()) > 0 || path == "/v1/manuscripts" && (answer.StatusCode == 200) != (bearer != "") {
				t.Errorf("%s answers %s, with the cookies %v", path, answer.Status, answer.Cookies())
			}
		}
	}
}
