//go:build linux

package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// Each of these stories ends badly with backups alone; see "With no archive" in docs/guarantees.md.

// copyDisk returns a function that puts back the disk of now. That must be refused, so the archive is then restored.
func (s *witnessed) copyDisk() (goBack func()) {
	s.awaitArchive()
	rig.Terminate(s.server)
	old := s.snapshot(s.server)
	s.up(s.server)
	return func() {
		s.expectRefused(old)
		s.restore()
	}
}

func (s *witnessed) expectRefused(disk string) {
	rig.Kill(s.server)
	check(s.t, s.server.SwapDisk(disk), os.Truncate(s.Log(s.server), 0))
	s.Start(s.server)
	awaitLog(s.t, s.Rig, s.server, "`stet restore "+s.link+"`")
}

// saveVersion returns the id of a new one.
func (s *witnessed) saveVersion(manuscript string) string {
	var version struct{ ID json.Number }
	_, result, _ := strings.Cut(s.run("versions", "save", manuscript, "Named", "--json"), "{") // after any warning
	check(s.t, json.Unmarshal([]byte("{"+result), &version))
	return version.ID.String()
}

// Ben's laptop has the words and not their deletion, and returns first. A version is made before Ann's does.
func TestNoVersionGetsErasedWordsWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	ben := s.writer("novel")
	ben.add(firstDraft)
	ben.laptop.SetOffline(true)
	ann := s.writer("novel")
	goBack := s.copyDisk()
	ann.revise()
	ann.laptop.SetOffline(true)
	s.run("versions", "erase", "novel", "--all")
	goBack()

	ben.laptop.SetOffline(false)
	check(t, ben.WaitSynced(patient(t)))
	since := s.saveVersion("novel")
	ann.laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	s.expect("novel", revisedDraft)
	if got := s.run("versions", "export", "novel", since); strings.Contains(got, "libel") || !strings.Contains(got, "Three") || len(ann.fellBack()) > 0 {
		t.Errorf("the version reads %q, and Ann's fallbacks are %q", got, ann.fellBack())
	}
}

// Cy joins after Ben has left, is alone in holding his words, and stays away. The store goes back to before its first use, and
// then to a copy in which Ben has a pin.
func TestALeaverKeepsItsWordsAndNoPinWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	ben := s.writer("novel")
	goBack := s.copyDisk()
	ben.add(firstDraft)
	check(t, ben.Leave(patient(t)))
	s.writer("novel").laptop.Close()
	s.awaitArchive()
	s.expectRefused("")
	goBack()
	if said := s.run("stat", "novel"); strings.Count(said, " ops ") != 1 {
		t.Errorf("only Cy should have a pin:\n%s", said)
	}
	again := must(ben.laptop.Manuscript("novel"))
	if check(t, again.WaitSynced(patient(t))); again.Text() != firstDraft {
		t.Errorf("Ben has synced with %q", again.Text())
	}
}

func TestASecondRestoreTakesNoWordsThatFollowedADeletionWithAnArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	s.run("create", "novel")
	s.run("delete", "novel")
	s.restore()
	s.run("create", "novel")
	ann := s.writer("novel")
	ann.add(firstDraft)
	ann.laptop.Close()
	s.awaitArchive()
	s.restore()
	s.expect("novel", firstDraft)
}
