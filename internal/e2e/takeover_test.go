//go:build linux

package e2e

import (
	"os"
	"path/filepath"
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

func TestARestoreIsRefusedIfTheStoresArchiveHasOtherWork(t *testing.T) {
	s := startWitnessed(t, 3)
	s.writer("novel").add(firstDraft)
	s.awaitArchive()
	other := s.NewLone("other", "")
	s.up(other)
	expectStatus(t, 200, other, string(must(os.ReadFile(filepath.Join(other.Dir, "token")))), "PUT", "manuscripts/essay/content", "Words.")
	rig.Kill(append(s.Nodes(), other)...)
	s.wipe(s.Stores...)
	s.Start(s.Stores...)
	s.wantRefusal("would serve nothing", s.Direct(rig.List(s.Stores), "restore", filepath.Join(other.Dir, "archive"), "--take-over")...)
	s.restore()
	s.expect("novel", firstDraft)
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
	another, changed, rest := s.Path("another"), s.Stores[0], s.Stores[1:]
	check(t, os.Mkdir(another, 0o700))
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
	repeat := func() (string, error) {
		s.awaitArchive()
		return s.Run(patience, nil, s.Direct(rig.List(s.Stores), "restore", s.link, "--take-over", "--revocations", s.Path("revoked"))...)
	}
	if said, err := repeat(); err == nil {
		t.Errorf("stores that were never restored are told %s", said)
	}
	s.restore()
	if said, err := repeat(); err != nil || !strings.Contains(said, "Repeated only the revocations") {
		t.Errorf("%v: %s", err, said)
	}
}

// The nodes never all stop, so each hears from the others that the old place was once the store's.
func TestNodesThatRestartInTurnCanLeaveAnArchiveThatAnotherHasTaken(t *testing.T) {
	s := startWitnessed(t, 3)
	s.writer("novel").add(firstDraft)
	s.awaitArchive()
	check(t, os.WriteFile(s.archive+"/generations/00000009-0000000000000009-4", nil, 0o600))
	another := s.Path("another")
	check(t, os.Mkdir(another, 0o700))
	for _, p := range s.Stores {
		rig.Terminate(p)
		p.Command = append(slices.Clip(p.Command), "--archive", another)
		s.Start(p)
		time.Sleep(4 * time.Second) // it cannot be ready while the others are refused
	}
	eventually(t, "the new archive has the novel", func() bool {
		_, err := s.Run(patience, nil, "extract", another, "novel")
		return err == nil
	})
	s.awaitStatus(true, another)
}
