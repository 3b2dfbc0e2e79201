package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

// These tests put moves, labels, receipts, restores and the upgrade together.

func positionOf(m *client.Manuscript, words string) int { return strings.Index(m.Text(), words) }

// swapParagraphs exchanges two paragraphs of an exported page, with their labels.
func swapParagraphs(t *testing.T, file string, i, j int) {
	page, n := string(must(os.ReadFile(file))), -1
	paragraph := regexp.MustCompile(`(?s)<p[ >].*?</p>`)
	all := paragraph.FindAllString(page, -1)
	all[i], all[j] = all[j], all[i]
	check(t, os.WriteFile(file, []byte(paragraph.ReplaceAllStringFunc(page, func(string) string { n++; return all[n] })), 0o600))
}

// Only its labels show that the file has exchanged the two refrains. The restore loses that import, and only Ann has it.
func TestALabelledImportAndAMoveComeBackAfterARestore(t *testing.T) {
	t.Parallel()
	s := install(t, "cluster")
	s.start()
	annsLaptop, ann := s.open(t.TempDir(), "ann", client.Options{})
	bensLaptop, ben := s.open(t.TempDir(), "ben", client.Options{})
	check(t, ann.WaitSynced(patient(t)), ann.Insert(0, "\nOne.\nRefrain.\nTwo.\nRefrain.\nThree.\nEnd."), ann.WaitSaved(patient(t)))
	eventually(t, "Ben has the song", func() bool { return ben.Text() == ann.Text() })
	bensLaptop.SetOffline(true)
	check(t, ben.Insert(positionOf(ben, ".\nTwo"), ", softly"))
	file, repeat := s.Path("song.html"), s.Path("repeat.html")
	s.stet("export", sampleName, file)
	s.stet("backup", s.Path("backup.stet"))

	swapParagraphs(t, file, 1, 3)
	check(t, os.WriteFile(repeat, []byte(strings.Replace(string(must(os.ReadFile(file))), "End.", "The end.", 1)), 0o600))
	check(t, os.WriteFile(file, must(os.ReadFile(repeat)), 0o600))
	s.stet("import", sampleName, file)
	s.stet("cut", sampleName)
	eventually(t, "Ann has the import", func() bool { return strings.HasSuffix(ann.Text(), "The end.") })
	annsLaptop.SetOffline(true)
	s.restoreStores(s.Path("backup.stet"))

	_, cleo := s.open(t.TempDir(), "cleo", client.Options{})
	check(t, cleo.WaitSynced(patient(t)), cleo.Move(positionOf(cleo, "\nThree."), len("\nThree."), 0), cleo.WaitSaved(patient(t)))
	bensLaptop.SetOffline(false)
	check(t, ben.WaitSynced(patient(t)))
	annsLaptop.SetOffline(false)
	const want = "\nThree.\nOne.\nRefrain.\nTwo.\nRefrain, softly.\nThe end."
	check(t, ann.WaitSynced(patient(t)))
	s.checkFreshLaptop(delta.Delta{{Insert: want}})
	eventually(t, "the laptops agree", func() bool { return ann.Text() == want && ben.Text() == want && cleo.Text() == want })

	s.try("import", sampleName, repeat) // it may be refused, as the text has changed since
	s.endRecovery()
	s.checkFreshLaptop(delta.Delta{{Insert: want}})
}

// Ann's edits were made by an earlier release, which knows of no move and no Hide.
func TestUnsentEditsOfEarlierReleasesFollowAMoveAndAnUndo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for version, commit := range releaseCommits {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			s, ann, ben := buildRelease(t, commit).writeUnder(t)
			rig.Terminate(s.Nodes()...)
			s.use(stet)
			s.start()
			const sentence = "Rain and sleet fell. "
			dansLaptop, dan := s.open(t.TempDir(), "dan", client.Options{})
			check(t, dan.WaitSynced(patient(t)), dan.Move(0, len(sentence), positionOf(dan, "The very")), dan.WaitSaved(patient(t)), dansLaptop.Close())
			_, cleo := s.open(t.TempDir(), "cleo", client.Options{})
			check(t, cleo.WaitSynced(patient(t)), cleo.Delete(positionOf(cleo, sentence), len(sentence)), cleo.WaitSaved(patient(t)))
			s.stet("cut", sampleName)
			must(cleo.Undo())
			check(t, cleo.WaitSaved(patient(t)))
			s.stet("cut", sampleName)
			s.upgradeLaptops(withBold("She left. Rain and sleet ", "fell hard", ". The very end."), map[string]*oldLaptop{"ann": ann, "ben": ben})
		})
	}
}
