package client_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

func (s *novelSite) expectBack(words string) {
	if !strings.Contains(s.read().Text(), words) {
		s.t.Errorf("the service lacks %q", words)
	}
}

func TestALeaversEditsOutlastTheRestoreOfABackup(t *testing.T) {
	knownbug.Open(t, "X7", `the service lacks "One red"`)
	s, ann := writtenNovel(t)
	backup := s.backUp()
	ann.typeAfter("One", " red")
	check(t, ann.Leave(s.Ctx))
	s.restore(backup)
	s.expectBack("One red")
}

func TestTheLaterBookOfANameComesBackThoughTheEarlierIsWrittenIn(t *testing.T) {
	knownbug.Open(t, "WC5", `the service lacks "The next book."`)
	s, ann := writtenNovel(t)
	backup := s.backUp()
	ann.goOffline()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	s.writeAfterRestore(backup, ann)
	ben.sync()
	s.expectBack("The next book.")
}

func TestWhatWasSavedSinceADiscardOutlastsItsRepeatAfterARestore(t *testing.T) {
	knownbug.Open(t, "QC2", `the service lacks "A saved chapter."`)
	s, ben := writtenNovel(t)
	ben.goOffline()
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "good"}`)
	discard := func() { s.Do(200, s.Admin, "POST", "manuscripts/novel/versions/1/restore", `{"discard": true}`) }
	backup := s.backUp()
	discard()
	ann := s.join("ann")
	ann.typeAfter("nuts.", "\nA saved chapter.")
	ann.sync()
	ann.goOffline()
	s.restore(backup)
	discard()
	ann.sync()
	s.expectBack("A saved chapter.")
}

func TestARecoveredBookListsNoVersionOfTheOneBefore(t *testing.T) {
	knownbug.Open(t, "WC6", "it has the earlier book's version")
	s, ann := writtenNovel(t)
	ann.goOffline()
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "Of the first"}`)
	backup := s.backUp()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	s.restore(backup)
	ben.sync()
	if got := s.read().Text(); got != "\nThe next book." {
		t.Fatalf("the service has %q", got)
	}
	if strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/novel/versions", ""), "Of the first") {
		t.Error("it has the earlier book's version")
	}
}
