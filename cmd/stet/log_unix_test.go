//go:build unix

package main

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/spf13/cobra"
)

func TestANodeOutlivesItsLogsReader(t *testing.T) {
	const child = "STET_TEST_LOGS"
	if os.Getenv(child) != "" {
		nodeLogger(new(cobra.Command), slog.LevelInfo).Info("to nobody")
		if _, err := os.Stderr.WriteString("and again\n"); err == nil {
			t.Error("the log has a reader")
		}
		return
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	r.Close()
	defer w.Close()
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.Stderr = append(os.Environ(), child+"=1"), w
	if err := node.Run(); err != nil {
		t.Error(err)
	}
}
