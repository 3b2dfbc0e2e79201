package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestASnapshotIsInspected(t *testing.T) {
	script, snapshot := filepath.Join(t.TempDir(), "script"), filepath.Join(t.TempDir(), "snapshot")
	must(exec.Command(stetlab, "book", "--scale", "0.001", "--cuts", "10", "-o", script).Output())
	must(exec.Command(stetlab, "replay", script, "--snapshot", snapshot).Output())

	out, err := exec.Command(stet, "inspect", snapshot).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "0 tombstones") {
		t.Errorf("a snapshot: %v\n%s", err, out)
	}
	out, err = exec.Command(stet, "inspect", script).CombinedOutput()
	if err == nil || !strings.Contains(string(out), script+": not a sound") {
		t.Errorf("not a snapshot: %v\n%s", err, out)
	}
}
