package api_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// startBackend returns a site, and a wait until the example's index gives some answer.
func startBackend(t *testing.T) (_ *apitest.Site, finds func(words, want string)) {
	s, index := start(t, 1), filepath.Join(t.TempDir(), "index.db")
	run := func(args ...string) string {
		cmd := exec.CommandContext(s.Ctx, "python3", append([]string{"../../examples/backend/backend.py", index}, args...)...)
		cmd.Env = append(os.Environ(), "no_proxy=*", "STET_SERVER="+s.URLs[0], "STET_TOKEN="+s.Token("proofreader", grants{"*": auth.Suggest}))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	return s, func(words, want string) {
		s.Eventually("the index has "+words, func() bool { run("update"); return run("search", words) == want })
	}
}

func TestTheBackendInPythonIndexesAndProofreads(t *testing.T) {
	s, finds := startBackend(t)
	const name, path = "moby/dick", "manuscripts/moby%2Fdick"
	s.Do(200, s.Admin, "PUT", path+"/content", "Café.\n\n# Loomings\n\nCall me teh sailor.\n\n# The Chase\n\nWe recieve a white whale.")
	s.Do(200, s.Admin, "POST", path+"/cut", "")
	finds("white whale", "moby/dick: The Chase\n")

	ann := s.Laptop(client.Options{})
	open := apitest.Must(ann.Suggestions(s.Ctx, name))
	if len(open) != 2 || open[0].Inserted != "the" || open[1].Inserted != "receive" || open[1].Author != "proofreader" {
		t.Fatalf("it suggests %+v", open)
	}
	apitest.Must(ann.Edit(s.Ctx, name, []client.Edit{client.Reject(open[0].ID), client.Accept(open[1].ID)}, client.EditOptions{}))
	s.Do(200, s.Admin, "POST", path+"/cut", "")
	finds("receive a white", "moby/dick: The Chase\n")
	if open := apitest.Must(ann.Suggestions(s.Ctx, name)); len(open) > 0 {
		t.Errorf("it suggests again %+v", open)
	}
	s.Do(204, s.Admin, "DELETE", path, "")
	finds("white whale", "")
}

func TestTheBackendInPythonIsNotMisledByOpenSuggestions(t *testing.T) {
	s, finds := startBackend(t)
	const name, path = "..", "manuscripts/..%09"
	s.Do(200, s.Admin, "PUT", path+"/content", "# One\n\nThey keep seperate teh inns.\n\n# Two\n\nFirst.")
	s.Do(200, s.Admin, "POST", path+"/cut", "")
	finds("First", "..: Two\n")
	ann := s.Laptop(client.Options{})
	open := apitest.Must(ann.Suggestions(s.Ctx, name))
	if len(open) != 2 {
		t.Fatalf("it suggests %+v", open)
	}
	apitest.Must(ann.Edit(s.Ctx, name, []client.Edit{client.Reject(open[1].ID)}, client.EditOptions{}))
	s.Do(200, s.Admin, "POST", path+"/edits", `{"edits": [{"quote": "First", "replace": "Second"}]}`)
	s.Do(200, s.Admin, "POST", path+"/cut", "")
	finds("Second", "..: Two\n")
	finds("keep seperate teh inns", "..: One\n")
	if open := apitest.Must(ann.Suggestions(s.Ctx, name)); len(open) != 1 || open[0].Inserted != "separate" {
		t.Errorf("it now suggests %+v", open)
	}
}
