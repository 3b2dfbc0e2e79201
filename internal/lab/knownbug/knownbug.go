// Package knownbug marks the tests that are expected to fail, because they show one of testdata/known-bugs.md.
//
// Such a test still runs, in a process of its own, since some bugs end the process. To see it fail, set STET_BUGS=1.
package knownbug

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
)

const unmarked = "STET_BUGS"

// Open is the first line of a test that always fails, and whose output then contains symptom. Any other failure is an
// error, since a broken setup shows nothing about the bug. So are three passes in a row: the mark must come off.
func Open(t *testing.T, bug, symptom string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	for range 3 {
		if shows(t, bug, symptom) {
			t.Skipf("known bug %s: failed, as expected", bug)
		}
	}
	t.Fatalf("%s no longer shows. If it is fixed, take off this mark and its line in testdata/known-bugs.md.", bug)
}

// Sometimes is Open for a bug that shows only by chance, or only on some machines.
func Sometimes(t *testing.T, bug, symptom string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	if !shows(t, bug, symptom) {
		t.Skipf("known bug %s: did not show this time", bug)
	}
	t.Skipf("known bug %s: failed, as expected", bug)
}

// shows runs the test without its mark.
func shows(t *testing.T, bug, symptom string) bool {
	t.Helper()
	if testing.Short() {
		t.Skipf("known bug %s", bug)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=8m")
	child.Env = append(os.Environ(), unmarked+"=1")
	out, err := child.CombinedOutput()
	if bytes.Contains(out, []byte("\n--- SKIP: "+t.Name()+" ")) {
		t.Skipf("known bug %s: its test skipped itself\n%s", bug, out)
	}
	if wrong := judge(t.Name(), symptom, out, err != nil); wrong != nil {
		t.Fatalf("the test of %s %v:\n%s", bug, wrong, out)
	}
	return err != nil
}

// judge returns an error unless a test's output is that of a pass, or of the expected failure.
func judge(test, symptom string, out []byte, failed bool) error {
	switch {
	case symptom == "":
		return fmt.Errorf("names no symptom")
	case !bytes.Contains(out, []byte("=== RUN   "+test)):
		return fmt.Errorf("did not start")
	case failed && !bytes.Contains(out, []byte(symptom)):
		return fmt.Errorf("failed, but not with %q", symptom)
	}
	return nil
}
