package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/text"
)

// Since release 1.2 there is a fourth sample. It has an archive, a loose snapshot with cold layers, moves, Hides and Keeps,
// a thin laptop, a title, an anchor, a thread and a labelled export. These are how its book begins, written by hand.
const (
	firstOpening    = "\nA red fox ran.\nThe dog slept.\nAn owl called.\nRain fell."
	archivedOpening = "\nA fox.\nAn owl called.\nThe dog slept.\nRain fell."
	bensOpening     = "\nRain fell.\nA red sly fox ran.\nThe old dog slept.\nAn owl called."
	mergedOpening   = "\nRain fell hard.\nA sly fox.\nAn owl called.\nThe old dog slept."
	importedOpening = "\nRain fell hard.\nA sly fox.\nAn owl hooted.\nThe old dog slept."
)

// ballast makes a book heavy enough to be shelved.
func ballast() (paragraphs string) {
	for i := range 40 {
		paragraphs += fmt.Sprintf("\n%d%s", i, strings.Repeat(" and so on", 1400))
	}
	return paragraphs
}

// redraft writes and deletes enough to age the pins of others.
func redraft(t *testing.T, m *client.Manuscript) {
	draft := strings.Repeat("A draft. ", 12_000)
	check(t, m.Insert(m.Len(), draft), m.WaitSaved(patient(t)))
	check(t, m.Delete(m.Len()-len(draft), len(draft)), m.WaitSynced(patient(t)))
}

func (s *installation) archiveTo(dir string) {
	s.Servers[0].Command = append(s.Servers[0].Command, "--archive", dir, "--keep-versions", "876000h")
}

// playArchived leaves a lone node, and among the files its archive, an export, an anchor, and two laptops with unsent edits.
// Ben's pin is cold, and Ann's laptop lacks it.
func (s *installation) playArchived(files string) {
	t := s.t
	check(t, os.Mkdir(filepath.Join(files, "archive"), 0o700))
	s.archiveTo(filepath.Join(files, "archive"))
	s.start()
	annsLaptop, ann := s.open(filepath.Join(files, "ann"), "ann", client.Options{})
	check(t, ann.WaitSynced(patient(t)), ann.Insert(0, firstOpening+ballast()))
	check(t, ann.SetTitle("Night"), ann.SetMetadata(map[string]string{"isbn": "0"}))
	check(t, os.WriteFile(filepath.Join(files, "anchor"), []byte(must(ann.AddAnchor(positionOf(ann, "slept"), "slept"))), 0o644))
	comments := must(ann.Threads(patient(t)))
	must(comments.Start(positionOf(ann, "Rain"), "Rain", "Or sleet?"))
	check(t, comments.WaitSaved(patient(t)), ann.WaitSaved(patient(t)))
	s.stet("versions", "save", sampleName, "First draft")

	bensLaptop, ben := s.open(filepath.Join(files, "ben"), "ben", client.Options{})
	check(t, ben.WaitSynced(patient(t)))
	bensLaptop.SetOffline(true)
	check(t, ben.Delete(positionOf(ben, "owl"), len("owl")))
	must(ben.Undo())
	check(t, ben.Insert(positionOf(ben, "fox"), "sly "))
	check(t, ben.Insert(positionOf(ben, "dog"), "old "))
	check(t, ben.Move(positionOf(ben, "\nRain"), len("\nRain fell."), 0), bensLaptop.Close())

	check(t, ann.Delete(positionOf(ann, "red "), len("red ")))
	check(t, ann.Move(positionOf(ann, "\nThe dog"), len("\nThe dog slept."), positionOf(ann, "\nRain")))
	eventually(t, "Ann is thin", func() bool {
		redraft(t, ann)
		s.stet("cut", sampleName)
		return isThin(t, ann)
	})
	eventually(t, "the service has cut loosely", func() bool {
		redraft(t, ann)
		return ledgerIn(t, ann).Loose
	})
	check(t, ann.Delete(positionOf(ann, " ran"), len(" ran")), ann.WaitSaved(patient(t)))
	s.stet("export", sampleName, filepath.Join(files, "novel.html"))
	annsLaptop.SetOffline(true)
	check(t, ann.Insert(positionOf(ann, "fell")+len("fell"), " hard"))
	if !isThin(t, ann) || !ledgerIn(t, ann).Loose {
		t.Fatal("Ann is no longer thin, or the snapshot no longer loose")
	}
	check(t, annsLaptop.Close())
	s.stet("retire", "--subject", "nobody") // it returns once the archive has all that is saved
}

func TestSamplesWithAnArchive(t *testing.T) {
	t.Parallel()
	for _, sample := range must(filepath.Glob(releasesDir + "/*/go/archived.zip")) {
		for _, source := range []string{"data", "archive"} {
			t.Run(filepath.Base(filepath.Dir(filepath.Dir(sample)))+"/"+source, func(t *testing.T) {
				files, s := unzip(t, sample), install(t, "lone")
				if source == "data" {
					check(t, os.Rename(filepath.Join(files, source), s.Servers[0].Dir))
				} else {
					s.stet("restore", filepath.Join(files, source), "--take-over", "--data", s.Servers[0].Dir)
				}
				check(t, os.Rename(filepath.Join(files, "secret"), s.secretFile()))
				s.archiveTo(filepath.Join(files, "archive"))
				s.start()
				s.checkArchivedSample(files)
			})
		}
	}
}

func (s *installation) checkArchivedSample(files string) {
	t := s.t
	begins := func(who, got, opening string) {
		t.Helper()
		if got != opening+ballast() {
			t.Fatalf("%s has %d bytes, which begin %.90q and should begin %q", who, len(got), got, opening)
		}
	}
	newcomerReads := func(opening string) *client.Manuscript {
		t.Helper()
		_, m := s.open(t.TempDir(), "cho", client.Options{})
		check(t, m.WaitSynced(patient(t)))
		begins("a new laptop", m.Text(), opening)
		return m
	}
	begins("the named version", s.version("1").Text(), firstOpening)
	newcomerReads(archivedOpening)

	bensLaptop, ben := s.open(filepath.Join(files, "ben"), "ben", client.Options{Offline: true})
	begins("Ben's laptop, offline,", ben.Text(), bensOpening)
	bensLaptop.SetOffline(false)
	_, ann := s.open(filepath.Join(files, "ann"), "ann", client.Options{})
	check(t, ben.WaitSynced(patient(t)), ann.WaitSynced(patient(t)))
	newcomerReads(mergedOpening)

	export := filepath.Join(files, "novel.html")
	check(t, os.WriteFile(export, bytes.Replace(must(os.ReadFile(export)), []byte("called"), []byte("hooted"), 1), 0o644))
	s.stet("import", sampleName, export)
	s.endRecovery()
	rig.Kill(s.Nodes()...)
	s.start()
	cho := newcomerReads(importedOpening)
	eventually(t, "all read the same", func() bool { return ann.Delta().Equal(cho.Delta()) && ben.Delta().Equal(cho.Delta()) })

	covers := func(ranges []text.Stretch, words string) bool {
		return len(ranges) == 1 && ranges[0] == text.Stretch{At: positionOf(cho, words), Len: len(words)}
	}
	if cho.Title() != "Night" || cho.Metadata()["isbn"] != "0" {
		t.Errorf("the title is %q, and the metadata %v", cho.Title(), cho.Metadata())
	}
	if found := must(cho.FindAnchors(string(must(os.ReadFile(filepath.Join(files, "anchor")))))); !covers(found[0].Ranges, "slept") {
		t.Errorf("the anchor is %+v", found)
	}
	all := must(cho.Threads(patient(t))).List()
	if len(all) != 1 || !covers(all[0].Ranges, "Rain") || all[0].Remarks[0].Text != "Or sleet?" || all[0].Remarks[0].Subject != "ann" {
		t.Errorf("the threads are %+v", all)
	}
}
