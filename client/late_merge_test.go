package client_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
)

// Ann returns after the recovery, so the service merges her state. Ben has edited the same paragraph offline.
func TestALateMergeLeavesAnOfflineCoEditorsEditsInPlace(t *testing.T) {
	t.Parallel()
	addWord := func(_ *novelSite, ann *novelLaptop) { ann.typeAfter("Two pears", " today") }
	for name, c := range map[string]struct {
		lostLog func(s *novelSite, ann *novelLaptop)
		want    string
	}{
		"a word was added": {addWord, "ripe pears today"},
		"the lost log was cut twice": {func(s *novelSite, ann *novelLaptop) {
			addWord(s, ann)
			ann.sync()
			s.cut(ann)
			ann.typeAfter(" today", " at noon")
			ann.remove(" today")
			ann.sync()
			s.cut(ann)
		}, "ripe pears at noon"},
		"the word that Ben deletes was typed again": {func(_ *novelSite, ann *novelLaptop) {
			ann.remove("Two ")
			ann.typeAfter("apple.\n", "Two ")
		}, "Two ripe pears"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann := writtenNovel(t)
			ben := s.join("ben")
			ben.goOffline()
			monday := s.backUp()
			c.lostLog(s, ann)
			ann.sync()
			ann.goOffline()
			ben.typeAfter("Two ", "ripe ")
			ben.remove("Two ")

			s.restore(monday)
			s.endRecovery()
			ann.sync()
			ben.sync()
			s.expectText(paragraphsWith("Two pears", c.want))
		})
	}
}

// Nothing has pinned the restored backup's cut, so Ann's state no longer shows which words that had.
func TestALateMergeIntoAnOlderBackupLeavesOfflineEditsInPlace(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two pears", " today")
	ann.sync()
	s.cut(ann)
	s.backUp()
	s.cut(ann)
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	ben := s.join("ben")
	ben.goOffline()
	ben.typeAfter("Two ", "ripe ")
	ann.sync()
	ben.sync()
	s.expectText(paragraphsWith("Two pears", "Two ripe pears today"))
}

// Ann's move reaches the service by its late merge, or by her own fallback. Ben has corrected that paragraph offline.
func TestAMoveThatIsMadeAgainTakesOfflineEditsAlong(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		s, ann := writtenNovel(t)
		ben := s.join("ben")
		ben.goOffline()
		ben.typeAfter("Two ", "ripe ")
		monday := s.backUp()
		ann.goOffline()
		at, n := ann.find("\nTwo pears.")
		to, _ := ann.find("\nFive")
		check(t, ann.Move(at, n, to))
		if isRetired {
			s.retire(ann)
			s.cut()
		} else {
			ann.sync()
			s.cut(ann)
			ann.goOffline()
			s.restore(monday)
			s.endRecovery()
		}
		ann.sync()
		ben.sync()
		s.expectText(paragraphsWith("\nTwo pears.", "", "\nFive", "\nTwo ripe pears.\nFive"))
	}
}

// The restore's base has gone with a cut, as no versions are kept. So it is Ann's laptop that brings the import's words back.
func TestAnImportThatALaptopBringsBackIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	file := s.exportWith("Two pears.", "\n\nAnd a half.")
	monday := s.backUp()
	s.Do(200, s.Admin, "PUT", novelInMarkdown, file)
	ann := s.join("ann")
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	s.cut()
	s.cut()
	ann.sync()
	if told := ann.told(client.FellBack); len(told) != 1 || !strings.Contains(told[0], "may be back") {
		t.Fatalf("Ann is told %q", told)
	}
	ann.remove("\nAnd a half.")
	ann.sync()
	s.Do(412, s.Admin, "PUT", novelInMarkdown, file)
	s.expectText(sevenParagraphs)
}
