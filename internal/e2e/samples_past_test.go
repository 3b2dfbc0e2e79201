package e2e

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
)

// Since release 1.4 there is a fifth sample. It goes on from the lone node of 1.3, so that some of its hours have passed. Its books are:
//
//	novel    an hourly version, authors, and a small edit with its receipt
//	album    a large image
//	shuffle  moves that were spent and dropped
//	binned   in the trash
//	heavy    a graft, which one thin laptop has stored, and another has yet to hear of
const (
	hourlyText   = "abd Cold Rain fell. She left. " + blocks.Placeholder
	editedText   = "abd 🌧 Cold Rain fell. Eve left at dawn. " + blocks.Placeholder
	shuffledText = "\nOne.\nTwo.\nThree."
	binnedText   = "Not wanted yet."

	graftedOpening   = "\nA sly fox.\nThe dog slept."
	regraftedOpening = "\nA sly fox.\nThe old dog slept well."
)

func largeImage() []byte {
	noise := make([]byte, 70<<10)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	return slices.Concat(savedImage, noise)
}

// openBook is open for another manuscript than the sample's own.
func (s *installation) openBook(dir, subject, name string, o client.Options) (*client.Laptop, *client.Manuscript) {
	laptop, _ := s.open(dir, subject, o)
	return laptop, must(laptop.Manuscript(name))
}

// playPast leaves a lone node, and among the files its archive, a backup and the laptops of Ann and Cho.
func (s *installation) playPast(files string) {
	t, node := s.t, s.Servers[0]
	earlier := unzip(t, releasesDir+"/1.3.0/go/lone.zip")
	check(t, os.Rename(filepath.Join(earlier, "data"), node.Dir))
	plain := node.Command
	node.Command = slices.Concat(plain, []string{"--keep-authors", "--keep-history", "876000h"})
	s.start()
	s.playAuthors()

	albumsLaptop, album := s.openBook(t.TempDir(), "dan", "album", client.Options{})
	check(t, album.WaitSynced(patient(t)))
	addPicture(t, album, largeImage())
	check(t, album.WaitSaved(patient(t)), albumsLaptop.Close())

	rig.Terminate(node)
	node.Command = slices.Concat(plain, []string{"--keep-deleted", "876000h"})
	check(t, os.Mkdir(filepath.Join(files, "archive"), 0o700))
	s.archiveTo(filepath.Join(files, "archive"))
	s.start()
	s.playSpentMoves()
	binsLaptop, binned := s.openBook(t.TempDir(), "dan", "binned", client.Options{})
	check(t, binned.WaitSynced(patient(t)), binned.Insert(0, binnedText), binned.WaitSaved(patient(t)), binsLaptop.Close())
	s.stet("trash", "binned")
	s.playGraft(files)

	s.stet("backup", filepath.Join(files, "backup.stet"))
	s.stet("retire", "--subject", "nobody") // it returns once the archive has all that is saved
}

// playAuthors leaves some authors in the record that a cut writes, and some in the window after it.
func (s *installation) playAuthors() {
	t := s.t
	laptop, dan := s.open(t.TempDir(), "dan", client.Options{})
	check(t, dan.WaitSynced(patient(t)), dan.Insert(dan.Len()-len(". ")-1, " at dawn"), dan.WaitSaved(patient(t)))
	s.stet("cut", sampleName)
	must(laptop.Edit(patient(t), sampleName, []client.Edit{client.Replace("fell. ", "She", " left", "Eve")}, client.EditOptions{}))
	check(t, laptop.Close())
}

func (s *installation) playSpentMoves() {
	t, dir, moves := s.t, s.t.TempDir(), 0
	laptop, dan := s.openBook(dir, "dan", "shuffle", client.Options{})
	check(t, dan.WaitSynced(patient(t)), dan.Insert(0, shuffledText), dan.WaitSynced(patient(t)), laptop.Close())
	eventually(t, "a move has been dropped", func() bool {
		laptop, dan := s.openBook(dir, "dan", "shuffle", client.Options{}) // it can no longer undo its earlier moves
		defer laptop.Close()
		const n = len("\nOne.")
		check(t, dan.WaitSynced(patient(t)))
		s.stet("cut", "shuffle")
		check(t, dan.WaitSynced(patient(t)), dan.Move(0, n, dan.Len()), dan.Move(dan.Len()-n, n, 0), dan.WaitSynced(patient(t)))
		moves += 2
		slots := 0
		check(t, inside.Do(dan, func(m *replica.Manuscript) error { slots = m.Doc().Stats().Slots; return nil }))
		return slots < moves
	})
}

func (s *installation) playGraft(files string) {
	t := s.t
	var hasGraft atomic.Bool
	annsLaptop, ann := s.openBook(filepath.Join(files, "ann"), "ann", "heavy", client.Options{Hooks: func(string) (h client.Hooks) {
		inside.Attach(&h, inside.Hooks{Entry: func(_ uint64, e *manuscriptlog.Entry) {
			if e.Kind == manuscriptlog.Graft {
				hasGraft.Store(true)
			}
		}})
		return h
	}})
	check(t, ann.WaitSynced(patient(t)), ann.Insert(0, "\nA red fox.\nThe dog slept."+ballast()), ann.WaitSaved(patient(t)))
	bensLaptop, ben := s.openBook(t.TempDir(), "ben", "heavy", client.Options{})
	check(t, ben.WaitSynced(patient(t)))
	bensLaptop.SetOffline(true)
	check(t, ben.Insert(positionOf(ben, "fox"), "sly "), ann.Delete(positionOf(ann, "red "), len("red ")))

	chosLaptop, cho := s.openBook(filepath.Join(files, "cho"), "cho", "heavy", client.Options{})
	eventually(t, "Ann and Cho are thin", func() bool {
		redraft(t, ann)
		s.stet("cut", "heavy")
		check(t, ann.WaitSynced(patient(t)), cho.WaitSynced(patient(t)))
		return isThin(t, ann) && isThin(t, cho)
	})
	chosLaptop.SetOffline(true)
	check(t, cho.Insert(positionOf(cho, "slept")+len("slept"), " well"), chosLaptop.Close())

	bensLaptop.SetOffline(false)
	eventually(t, "Ann has Ben's word", func() bool { return strings.HasPrefix(ann.Text(), graftedOpening) })
	annsLaptop.SetOffline(true)
	if !hasGraft.Load() {
		t.Fatal("it did not come as a graft")
	}
	check(t, ann.Insert(positionOf(ann, "dog"), "old "), annsLaptop.Close(), bensLaptop.Close())
}

// The node is given neither --keep-authors nor --keep-history, so it must find those in the store.
func TestSamplesWithAPast(t *testing.T) {
	t.Parallel()
	for _, sample := range must(filepath.Glob(releasesDir + "/*/go/past.zip")) {
		for _, source := range []string{"data", "archive", "backup.stet"} {
			t.Run(filepath.Base(filepath.Dir(filepath.Dir(sample)))+"/"+source, func(t *testing.T) {
				files, s := unzip(t, sample), install(t, "lone")
				from, dir, archive := filepath.Join(files, source), s.Servers[0].Dir, filepath.Join(files, "archive")
				switch source {
				case "data":
					check(t, os.Rename(from, dir))
				case "archive":
					s.stet("restore", from, "--take-over", "--data", dir)
				default:
					archive = t.TempDir()
					s.stet("restore", from, "--no-revocations", "--take-over", "--data", dir)
				}
				check(t, os.Rename(filepath.Join(files, "secret"), s.secretFile()))
				s.archiveTo(archive)
				s.start()
				s.checkPast()
				s.checkOtherBooks()
				s.checkGraft(files)
			})
		}
	}
}

func (s *installation) newcomerTo(name, want string) *client.Manuscript {
	s.t.Helper()
	_, m := s.openBook(s.t.TempDir(), "eve", name, client.Options{})
	check(s.t, m.WaitSynced(patient(s.t)))
	if got := m.Text(); got != want {
		s.t.Fatalf("%s has %d bytes, which begin %.90q and should begin %.90q", name, len(got), got, want)
	}
	return m
}

func (s *installation) checkPast() {
	t := s.t
	if calls := ledgerIn(t, s.newcomerTo(sampleName, editedText)).MinorCalls; calls != 1 {
		t.Errorf("the ledger counts %d small edits", calls)
	}

	var authors api.Authors
	eventually(t, "the node has read the setting", func() bool {
		said, err := s.try("authors", sampleName, "--json")
		return err == nil && json.Unmarshal([]byte(said), &authors) == nil
	})
	for words, via := range map[string]string{" at dawn": "typing", "Ev": "edit"} {
		if !slices.ContainsFunc(authors.Runs, func(r api.AuthorRun) bool {
			return strings.HasPrefix(r.Text, words) && r.Subject == "dan" && r.Via == via && !r.Time.IsZero()
		}) {
			t.Errorf("%q should be Dan's, by %s: %+v", words, via, authors.Runs)
		}
	}

	var list struct {
		Versions []struct {
			ID     json.Number
			Reason string
		}
	}
	check(t, json.Unmarshal([]byte(s.stet("versions", "list", sampleName, "--hourly", "--json")), &list))
	var hours []string
	for _, v := range list.Versions {
		if v.Reason == "hour" {
			hours = append(hours, s.version(v.ID.String()).Text())
		}
	}
	if !slices.Contains(hours, hourlyText) {
		t.Errorf("the hourly versions read %q", hours)
	}
}

func (s *installation) checkOtherBooks() {
	t := s.t
	album := s.newcomerTo("album", blocks.Placeholder)
	if got, err := album.Image(patient(t), blocks.ImageSource(largeImage())); !bytes.Equal(got, largeImage()) {
		t.Errorf("the large image has %d bytes: %v", len(got), err)
	}
	s.newcomerTo("shuffle", shuffledText)

	if said, err := s.try("export", "binned"); err == nil {
		t.Errorf("a book in the trash reads %q", said)
	}
	s.stet("untrash", "binned")
	s.newcomerTo("binned", binnedText)
}

func (s *installation) checkGraft(files string) {
	t := s.t
	s.newcomerTo("heavy", graftedOpening+ballast())
	annsLaptop, ann := s.openBook(filepath.Join(files, "ann"), "ann", "heavy", client.Options{Offline: true})
	if got := ann.Text(); got != "\nA sly fox.\nThe old dog slept."+ballast() {
		t.Fatalf("Ann's laptop, offline, begins %.90q", got)
	}
	annsLaptop.SetOffline(false)
	_, cho := s.openBook(filepath.Join(files, "cho"), "cho", "heavy", client.Options{})
	check(t, ann.WaitSynced(patient(t)), cho.WaitSynced(patient(t)))

	s.stet("recovery", "--end")
	eventually(t, "there is a cut", func() bool { _, err := s.try("cut", "heavy"); return err == nil })
	rig.Kill(s.Nodes()...)
	s.start()
	eve := s.newcomerTo("heavy", regraftedOpening+ballast())
	eventually(t, "all read the same", func() bool { return ann.Delta().Equal(eve.Delta()) && cho.Delta().Equal(eve.Delta()) })
}
