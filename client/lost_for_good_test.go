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
