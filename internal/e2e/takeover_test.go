//go:build linux

package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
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

func TestOneNodeWithANewArchiveDoesNotVouchForOldDisks(t *testing.T) {
	s := startWitnessed(t, 3)
	s.writer("novel").add(firstDraft)
	rig.Terminate(s.Stores...)
	var old []string
	for _, p := range s.Stores {
		old = append(old, s.snapshot(p))
	}
	s.up(s.Stores...)
	s.run("create", "notes")
	s.awaitArchive()
	rig.Kill(s.Stores...)
	for i, p := range s.Stores {
		check(t, p.SwapDisk(old[i]))
	}
	another, changed, rest := t.TempDir(), s.Stores[0], s.Stores[1:]
	changed.Command = append(slices.Clip(changed.Command), "--archive", another)
	s.Start(s.Stores...)
	s.expectWithheld("behind its archive", rest...)
	if got, err := s.read("novel", 15*time.Second); err == nil {
		t.Errorf("a new laptop reads %q", got)
	}

	rig.Kill(rest...)
	for _, p := range rest {
		p.Command = append(slices.Clip(p.Command), "--archive", another)
	}
	s.up(rest...)
	s.expect("novel", firstDraft)
}

func TestRevocationsCanBeAddedOnceTheArchiveIsTakenOver(t *testing.T) {
	s := startWitnessed(t, 3)
	s.run("revoke", "--subject", "ann")
	check(t, os.WriteFile(s.Path("revoked"), []byte(s.run("revoke", "--list", "--json")), 0o600))
	s.restore()
	s.awaitArchive()
	said, err := s.Run(patience, nil, s.Direct(rig.List(s.Stores), "restore", s.link, "--take-over", "--revocations", s.Path("revoked"))...)
	if err != nil || !strings.Contains(said, "Repeated only the revocations") {
		t.Errorf("%v: %s", err, said)
	}
}
