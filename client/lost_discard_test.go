package client_test

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
)

// After the backup, Ben writes a paragraph, which is discarded. Ann then writes a chapter.
func TestWhatWasSavedSinceALostDiscardComesBack(t *testing.T) {
	for _, first := range []string{"Cy writes", "another discard", "the recovery ends", "Ben returns"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			s, ben := writtenNovel(t)
			version := apitest.JSON[struct{ ID any }](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "good"}`))
			discard := func() {
				s.Do(200, s.Admin, "POST", fmt.Sprint("manuscripts/novel/versions/", version.ID, "/restore"), `{"discard": true}`)
			}
			backup := s.backUp()
			ben.typeAfter("figs.", "\nDiscarded.")
			ben.sync()
			ben.goOffline()
			discard()
			ann, dan := s.join("ann"), s.join("dan")
			ann.typeAfter("nuts.", "\nA saved chapter.")
			ann.sync()
			dan.sync()
			ann.goOffline()
			dan.goOffline()
			ann.typeAfter("chapter.", "\nUnsent.")

			switch s.restore(backup); first {
			case "another discard":
				discard()
			case "the recovery ends":
				s.endRecovery()
			case "Ben returns":
				ben.sync()
			}
			cy := s.join("cy")
			cy.typeAfter("One", " red")
			for _, l := range []*novelLaptop{cy, ann, dan, ben} {
				l.sync()
			}
			if want := paragraphsWith("One", "One red"); first != "another discard" {
				s.expectText(want + "\nA saved chapter.\nUnsent.")
			} else { // which holds against all that was saved before it
				s.expectText(want + "\nUnsent.")
			}
		})
	}
}
