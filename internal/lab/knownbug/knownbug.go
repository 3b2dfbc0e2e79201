// Package knownbug marks the tests that are expected to fail, because they show one of the README's known issues.
//
// Such a test still runs, in a process of its own, since some bugs end the process. To see it fail, set STET_BUGS=1.
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

const unmarked = "STET_BUGS"

// Open is the first line of a test that always fails. If the test passes, that is an error: the mark must come off.
func Open(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	if passes(t, bug) {
		t.Fatalf("%s no longer shows. If it is fixed, take off this mark and its line in the README.", bug)
	}
	t.Skipf("known bug %s: failed, as expected", bug)
}

// Sometimes is Open for a bug that shows only by chance, or only on some machines.
func Sometimes(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	if passes(t, bug) {
		t.Skipf("known bug %s: did not show this time", bug)
	}
	t.Skipf("known bug %s: failed, as expected", bug)
}

func passes(t *testing.T, bug string) bool {
	t.Helper()
	if testing.Short() {
		t.Skipf("known bug %s", bug)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=8m")
	child.Env = append(os.Environ(), unmarked+"=1")
	out, err := child.CombinedOutput()
	if !bytes.Contains(out, []byte("=== RUN   "+t.Name())) {
		t.Fatalf("the test of %s did not start: %v\n%s", bug, err, out)
	}
	if bytes.Contains(out, []byte("\n--- SKIP: "+t.Name()+" ")) {
		t.Skipf("known bug %s: its test skipped itself\n%s", bug, out)
	}
	return err == nil
}
