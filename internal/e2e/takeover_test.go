//go:build linux

package e2e

import (
	"strings"
	"testing"
)

func TestAMistakenTakeOverIsRefusedWhileTheClusterAnswers(t *testing.T) {
	s := startWitnessed(t, 0)
	s.run("create", "notes")
	s.run("backup", s.Path("backup"))
	for name, source := range map[string][]string{"a": {s.link}, "b": {s.Path("backup"), "--no-revocations", "--replace-archive"}} {
		s.awaitArchive()
		s.run(append([]string{"restore", "--take-over", "--data", s.Path(name)}, source...)...)
		said, err := s.Run(patience, nil, "serve", "--data", s.Path(name), "--archive", s.link, "--listen", "127.0.0.1:0")
		if err == nil || !strings.Contains(said, "may not take it over") {
			t.Errorf("restored from %v, it ends with %v: %s", source, err, said)
		}
	}
	s.run("delete", "notes")
}
