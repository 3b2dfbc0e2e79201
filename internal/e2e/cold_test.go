//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A coldScene is a service with an archive and the default settings, and a book that is just heavy enough to be shelved.
// Ben is away with an unsent word. Ann has deleted its neighbour, and no longer holds his pin.
type coldScene struct {
	*witnessed
	ann, ben *storeWriter
}

func startColdScene(t *testing.T, stores int) *coldScene {
	s := &coldScene{witnessed: startWitnessed(t, stores)}
	s.ann = s.writer("novel")
	s.ann.add("\nA red fox ran.\nThe dog slept.")
	for i := range 40 {
		s.ann.add(fmt.Sprintf("\n%d%s", i, strings.Repeat(" and so on", 1400)))
	}
	s.ben = s.writer("novel")
	s.ben.laptop.SetOffline(true)
	check(t, s.ben.Insert(len("\nA red "), "sly "))
	s.ann.remove("red ")
	s.chill()
	return s
}

// chill has Ann write and delete drafts until she is thin.
func (s *coldScene) chill() {
	eventually(s.t, "Ann is thin", func() bool {
		draft := strings.Repeat("A draft. ", 12_000)
		s.ann.add(draft)
		s.ann.remove(draft)
		s.cut()
		return isThin(s.t, s.ann.Manuscript)
	})
}

func (s *coldScene) cut() {
	before := ledgerIn(s.t, s.ann.Manuscript).Checkpoint
	s.run("cut", "novel")
	eventually(s.t, "Ann has read the Seal", func() bool { return ledgerIn(s.t, s.ann.Manuscript).Sealed > before })
	check(s.t, s.ann.WaitSynced(patient(s.t)))
}

// allRead brings Ann and Ben online, and waits until they and a newcomer have one text, which begins as given.
func (s *coldScene) allRead(start string) {
	s.t.Helper()
	for _, w := range []*storeWriter{s.ann, s.ben} {
		w.laptop.SetOffline(false)
		check(s.t, w.WaitSynced(patient(s.t)))
	}
	want := s.writer("novel").Delta()
	if got := want.Text(); !strings.HasPrefix(got, start) {
		s.t.Fatalf("the book begins %q; Ann is told %q", got[:len(start)+20], s.ann.fellBack())
	}
	eventually(s.t, "all read the same", func() bool { return s.ann.Delta().Equal(want) && s.ben.Delta().Equal(want) })
}

func (s *coldScene) allReadExactly(start string) {
	s.t.Helper()
	s.allRead(start)
	if told := slices.Concat(s.ann.fellBack(), s.ben.fellBack()); len(told) > 0 {
		s.t.Errorf("laptops have fallen back: %q", told)
	}
}

func (s *coldScene) expectSaid(said string, wanted ...string) {
	s.t.Helper()
	for _, want := range wanted {
		if !strings.Contains(said, want) {
			s.t.Errorf("%q is not in:\n%.1000s", want, said)
		}
	}
}

func TestAShelvedBookIsExportedImportedRestoredAndBackedUp(t *testing.T) {
	s := startColdScene(t, 0)
	image := append([]byte("GIF89a"), storeNoise(1000)...)
	src := must(s.ann.AddImage(image))
	marks := delta.Attributes{{Type: "atom", Value: `"image"`}, {Type: "atom.src", Value: delta.Quote(src)}}
	check(t, s.ann.Edit(delta.Delta{{Retain: s.ann.Len()}, {Insert: blocks.Placeholder, Attributes: marks}}), s.ann.WaitSaved(patient(t)))
	var asleep struct{ ID json.Number }
	check(t, json.Unmarshal([]byte(s.run("versions", "save", "novel", "Asleep", "--json")), &asleep))
	s.run("export", "novel", s.Path("novel.md"))
	s.cut()

	check(t, os.WriteFile(s.Path("novel.md"), bytes.Replace(must(os.ReadFile(s.Path("novel.md"))), []byte("slept"), []byte("woke"), 1), 0o600))
	s.run("import", "novel", s.Path("novel.md"))
	s.cut()
	s.run("backup", s.Path("backup"))
	s.run("restore", s.Path("backup"), "--check")
	s.expectSaid(s.run("extract", s.Path("backup"), "novel"), "A fox ran.", "The dog woke.")
	s.expectSaid(s.run("pins"), "novel")
	s.expectSaid(s.run("stat", "novel", "--json"), `"cold"`)
	s.run("versions", "restore", "novel", asleep.ID.String())
	if s.cut(); !isThin(s.t, s.ann.Manuscript) {
		t.Error("Ann is no longer thin")
	}
	s.allReadExactly("\nA sly fox ran.\nThe dog slept.")
	if got, err := s.ben.Image(patient(t), src); !bytes.Equal(got, image) {
		t.Errorf("Ben does not get the image: %v", err)
	}
}

func TestAnEditUnderAColdPinSurvivesACrashOnceItIsSaved(t *testing.T) {
	s := startColdScene(t, 0)
	s.ann.laptop.SetOffline(true)
	s.ben.laptop.SetOffline(false)
	check(t, s.ben.WaitSaved(patient(t)))
	rig.Kill(s.server)
	check(t, s.ben.laptop.Close())
	s.up(s.server)
	s.ben = s.ann
	s.allReadExactly("\nA sly fox ran.")
}

// Only thin laptops have what happened after the archive went away, and Cho needs it to have reached her layer.
func TestThinLaptopsBringBackAFoldThatTheArchiveMissed(t *testing.T) {
	s := startColdScene(t, 3)
	cho := s.writer("novel")
	cho.laptop.SetOffline(true)
	check(t, cho.Insert(len("\nA fox ran.\nThe d"), "O"))
	eventually(t, "Cho's pin is cold", func() bool {
		s.chill()
		return ledgerIn(t, s.ann.Manuscript).Shelving.HotFrom > ledgerIn(t, cho.Manuscript).Newest().Cut
	})
	s.awaitArchive()
	s.linkTo(filepath.Join(os.DevNull, "gone"))

	link := delta.Attribute{Type: "link", Value: `"https://example.org/dog"`}
	check(t, s.ann.Mark(len("\nA fox ran.\nThe "), 3, link))
	s.ann.remove("dog")
	s.cut()
	s.ben.laptop.SetOffline(false)
	eventually(t, "Ann has Ben's word", func() bool { return strings.Contains(s.ann.Text(), "sly") })
	s.cut()
	rig.Kill(s.Stores...)
	s.linkTo(s.archive)
	s.restore()
	s.allReadExactly("\nA sly fox ran.\nThe  slept.")

	s.ben = cho
	s.allReadExactly("\nA sly fox ran.\nThe O slept.")
	if marks := s.ann.Marks(); len(marks) != 1 || marks[0].Attribute != link {
		t.Errorf("the marks are %+v", marks)
	}
}

func (s *coldScene) restoreFile(path string, flags ...string) (said string) {
	rig.Kill(s.server)
	check(s.t, os.RemoveAll(filepath.Join(s.server.Dir, "store")))
	said = s.run(append([]string{"restore", path, "--no-revocations", "--data", s.server.Dir}, flags...)...)
	s.up(s.server)
	return said
}

func TestThinLaptopsAreMergedAfterABackupFileIsRestored(t *testing.T) {
	s := startColdScene(t, 0)
	s.run("backup", s.Path("backup"))
	check(t, s.ann.Insert(len("\nA fox ran.\nThe "), "old "))
	eventually(t, "the backup's pin is released", func() bool {
		s.chill()
		return ledgerIn(t, s.ann.Manuscript).Member(manuscriptlog.BackupID).Gone()
	})
	s.expectSaid(s.restoreFile(s.Path("backup"), "--take-over", "--replace-archive"), "merged by paragraphs")
	s.allRead("\nA sly fox ran.\nThe old dog slept.\n0 and")
}

func TestLaptopsAreWholeAgainOnceTheArchiveIsGivenUp(t *testing.T) {
	s := startColdScene(t, 0)
	rig.Terminate(s.server)
	s.server.Command = append(s.server.Command, "--archive", "none")
	s.up(s.server)
	s.run("backup", s.Path("backup"))
	check(t, s.ann.Insert(len("\nA fox ran.\nThe "), "old "))
	draft := strings.Repeat("A draft. ", 24_000)
	s.ann.add(draft)
	s.ann.remove(draft)
	if s.cut(); isThin(s.t, s.ann.Manuscript) {
		t.Error("Ann is still thin")
	}
	for _, m := range ledgerIn(t, s.ann.Manuscript).Members {
		if m.IsArchive() && !m.Gone() {
			t.Errorf("the archive still pins cut %d", m.Oldest())
		}
	}
	eventually(t, "the status says that an archive would help", func() bool {
		said, _ := s.try("status")
		return strings.Contains(said, "An archive would spare")
	})
	s.restoreFile(s.Path("backup"))
	s.allReadExactly("\nA sly fox ran.\nThe old dog slept.")
}
