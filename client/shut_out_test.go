package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func (s *novelSite) expectBack(words string) {
	if !strings.Contains(s.read().Text(), words) {
		s.t.Errorf("the service lacks %q", words)
	}
}

// expectVersionsWith checks how many of the versions that a token gets have some words.
func (s *novelSite) expectVersionsWith(token, words string, want int) {
	s.t.Helper()
	got := 0
	for _, v := range apitest.JSON[api.Versions](s.Do(200, token, "GET", "manuscripts/novel/versions", "")).Versions {
		got += strings.Count(s.Do(200, token, "GET", fmt.Sprintf("manuscripts/novel/versions/%d/content", v.ID), ""), words)
	}
	if got != want {
		s.t.Errorf("%d versions have %q, and not %d", got, words, want)
	}
}

func TestTheLaterBookOfANameIsKeptForAdminsIfTheEarlierIsWrittenIn(t *testing.T) {
	s, ann := writtenNovel(t)
	backup := s.backUp()
	ann.goOffline()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	s.writeAfterRestore(backup, ann)
	ben.sync()
	s.expectWords("The next book.", 0)
	s.expectVersionsWith(s.Admin, "The next book.", 1)
	s.expectVersionsWith(ann.token, "The next book.", 0)
	s.Do(404, ann.token, "GET", "manuscripts/novel/versions/1/content", "")
}

func TestWhatWasSavedSinceADiscardOutlastsItsRepeatAfterARestore(t *testing.T) {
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
	cyd, dee := s.join("cyd"), s.join("dee")
	cyd.goOffline()
	dee.typeAfter("chapter.", " More.")
	dee.sync()
	dee.goOffline()
	s.restore(backup)
	discard()
	ann.sync()
	cyd.sync()
	s.expectVersionsWith(ann.token, "A saved chapter.", 1)

	s.Do(204, s.Admin, "DELETE", "manuscripts/novel/versions", "")
	dee.sync()
	s.expectVersionsWith(s.Admin, "A saved chapter.", 0)
}

func TestARecoveredBookListsNoVersionOfTheOneBefore(t *testing.T) {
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
	if strings.Contains(s.Do(200, ben.token, "GET", "manuscripts/novel/versions", ""), "Of the first") {
		t.Error("it has the earlier book's version")
	}
}

func TestARecoveredBookListsNoOldThreadOfTheOneBefore(t *testing.T) {
	knownbug.Open(t, "WC6", "Of the first.")
	s, ann := writtenNovel(t)
	ann.goOffline()
	s.remarkAndGo("cyd", `{"thread":"t","id":"t","by":"cyd","at":1,"quote":"One","text":"Of the first."}`+"\n") // as release 1.1 wrote it
	backup := s.backUp()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	s.restore(backup)
	ben.sync()
	s.expectThreads()
}
