package client_test

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

// Ann returns after the recovery, and is merged by paragraphs. Ben has edited the same paragraph offline.
func TestALateMergeLeavesAnOfflineCoEditorsEditsInPlace(t *testing.T) {
	knownbug.Open(t, "WG2", "Two pears today.ripe")
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ben.goOffline()
	monday := s.backUp()
	ann.typeAfter("Two pears", " today")
	ann.sync()
	ann.goOffline()
	ben.typeAfter("Two ", "ripe ")
	ben.remove("Two ")

	s.restore(monday)
	s.endRecovery()
	ann.sync()
	ben.sync()
	s.expectText(paragraphsWith("Two pears", "ripe pears today"))
}
