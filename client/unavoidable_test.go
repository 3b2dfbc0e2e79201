package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// These are broken promises that no design could keep. Each bug's page in the journal has the proof.

// Ben types between two equal words, and his pin is released. Ann deletes one of them, and only the pin knew which.
func TestARetiredLaptopsEditBesideADeletionIsMergedExactly(t *testing.T) {
	knownbug.Open(t, "SV2", `"\nvery good.\nvery so very good."`)
	for at, want := range map[int]string{0: "\nso very good.", 5: "\nvery so good."} {
		s := startNovelSite(t)
		ann := s.join("ann")
		check(t, ann.Insert(0, "\nvery very good."))
		ann.sync()
		ben := s.join("ben")
		ben.goOffline()
		ben.typeAfter("very ", "so ")
		check(t, ann.Delete(1+at, len("very ")))
		ann.sync()
		s.retire(ben)
		s.cut(ann)
		ben.sync()
		s.expectText(want)
	}
}

// Ann returns after the recovery, with an edit that the backup lacks. Cy has deleted a paragraph since, and no base is kept.
func TestALateLaptopWithoutABaseBringsNoDeletedTextBack(t *testing.T) {
	knownbug.Open(t, "SV3", `Three plums.\nFour figs.\nFive limes.`)
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Seven nuts.", "\nEight.")
	ann.sync()
	ann.goOffline()

	s.Stop()
	restored := new(store.Memory)
	_, err := backup.Restore(s.Ctx, bytes.NewReader(monday), backup.Target{Store: restored, Partitions: 1}, func(int, int) {})
	check(t, err)
	s.Start(server.Config{Store: restored, Partitions: 1, EraseWithin: 200 * time.Millisecond, KeepVersions: 0})
	cy := s.join("cy")
	cy.remove("\nFour figs.")
	cy.sync()
	s.cut(cy)
	ann.sync()
	s.expectText(paragraphsWith("\nFour figs.", "") + "\nEight.")
}
