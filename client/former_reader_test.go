package client_test

import (
	"errors"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

// formerReader has only read the novel, and is opened again, offline, without Options.ReadOnly.
func (s *novelSite) formerReader(level auth.Level) *novelLaptop {
	rea := s.open(s.t.TempDir(), client.Options{Token: s.token("rea", auth.Read), ReadOnly: func(string) bool { return true }})
	rea.sync()
	check(s.t, rea.laptop.Close())
	return s.open(rea.dir, client.Options{Token: s.token("rea", level)})
}

func TestAFormerReaderTakesNoEditThatItsTokenRulesOut(t *testing.T) {
	s, ann := writtenNovel(t)
	for _, level := range []auth.Level{auth.Read, auth.Comment, auth.Suggest} {
		rea := s.formerReader(level)
		if err := rea.Insert(1, "Mine. "); !errors.Is(err, client.ErrNotSynced) || rea.Text() != ann.Text() {
			t.Errorf("with a token to %v, an edit gives %v, and leaves %q", level, err, rea.Text())
		}
	}
}

func TestAFormerReaderWhoMayWriteTypesOffline(t *testing.T) {
	knownbug.Open(t, "X17", client.ErrNotSynced.Error())
	s, _ := writtenNovel(t)
	rea := s.formerReader(auth.Write)
	check(t, rea.Insert(1, "Mine. "))
	rea.sync()
	s.expectBack("Mine. ")
}
