package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/text"
)

func (l *novelLaptop) anchorWords(words string) string {
	at, _ := l.find(words)
	anchor, err := l.AddAnchor(at, words)
	check(l.site.t, err)
	return anchor
}

func (l *novelLaptop) expectAnchors(want map[string]text.AnchorState) {
	l.site.t.Helper()
	for anchor, state := range want {
		found, err := l.FindAnchors(anchor)
		if check(l.site.t, err); found[0].State != state {
			l.site.t.Errorf("an anchor is %v, not %s", found[0], state)
		}
	}
}

func TestAnAnchorFromBeforeTheFirstSyncLasts(t *testing.T) {
	s, ben := writtenNovel(t)
	s.cut(ben)
	ann := s.open(t.TempDir(), client.Options{Token: s.token("ann", auth.Write)})
	check(t, ann.Insert(0, "\nFour figs."))
	anchor := ann.anchorWords("figs")
	ann.sync()
	ben.sync()
	found, err := ben.FindAnchors(anchor)
	if check(t, err); found[0].State != text.Intact || found[0].Ranges[0].At != ben.Len()-len("figs.") {
		t.Errorf("it is %v in %q", found[0], ben.Text())
	}
}

func TestTheFallbackMakesOrListsEachChangeOfAnAnchor(t *testing.T) {
	s, ann := writtenNovel(t)
	dropped, typedIn := ann.anchorWords("Two"), ann.anchorWords("plums")
	ann.sync()
	ben := s.join("ben")
	ann.goOffline()
	added, beside, orphan := ann.anchorWords("Six"), ann.anchorWords("Seven"), ann.anchorWords("figs")
	check(t, ann.DropAnchors(dropped))
	ann.typeAfter("Three pl", "u")
	ann.remove("pluums")
	ann.typeAfter("Seven", " ripe")
	ben.typeAfter("Three", " dried")
	ben.typeAfter("Seven", " sour")
	ben.remove("\nFour figs.")
	ben.sync()
	s.retire(ann)
	s.cut(ben)

	ann.sync()
	ben.sync()
	ben.expectAnchors(map[string]text.AnchorState{
		added: text.Intact, beside: text.Intact, typedIn: text.Intact, dropped: text.Gone, orphan: text.Gone,
	})
	if told := strings.Join(ann.told(client.FellBack), ""); strings.Count(told, "anchoring") != 1 || !strings.Contains(told, "anchoring “figs”") {
		t.Errorf("Ann is told %q", told)
	}
}

func TestNothingGoesIntoTheNextBookOfAName(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	check(t, ann.Mark(0, ann.Len(), delta.Attribute{Type: "italic", Value: "true"}))
	at, n := ann.find("\nFour figs.")
	check(t, ann.Move(at, n, ann.Len()))
	ann.typeAfter("Three ", "ripe ")
	check(t, ann.SetTitle("Fruit"))
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	ben := s.join("ben")
	check(t, ben.Insert(0, "\nA cookery book."))
	check(t, ben.SetTitle("Soups"))
	ben.sync()

	ann.sync()
	s.expectText("\nA cookery book.")
	ann.expectOnlyInACopy("Three ripe plums")
	if ann.Title() != "Soups" {
		t.Errorf("the title is %q", ann.Title())
	}
}

func TestALaptopKeepsACopyOfABookWhoseNameIsUsedAgain(t *testing.T) {
	s, ann := writtenNovel(t)
	reader := s.Laptop(client.Options{Token: s.Token("ben", map[string]auth.Level{"novel": auth.Read}), ReadOnly: func(string) bool { return true }})
	ann.typeAfter("Three ", "ripe ")
	ann.sync()
	s.Synced(reader, "novel")
	ann.goOffline()
	reader.SetOffline(true)
	s.replaceNovel("\nLast night's text.")

	ann.sync()
	s.expectText("\nLast night's text.")
	ann.expectOnlyInACopy("Three ripe plums")
	reader.SetOffline(false)
	s.Synced(reader, "novel")
	s.Eventually("the reader has a copy too", func() bool {
		copies := apitest.Must(reader.Copies())
		return len(copies) == 1 && strings.Contains(copies[0].Delta.Text(), "Three ripe plums")
	})
}

func TestUnsentEditsSurviveADiscardAfterARestore(t *testing.T) {
	s, ann := writtenNovel(t)
	version := apitest.JSON[struct{ ID any }](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "good"}`))
	backup := s.backUp()
	ann.typeAfter("One", " red")
	ann.sync()
	ann.goOffline()
	ann.typeAfter("Six", " dried")
	check(t, ann.SetTitle("Fruit"))
	s.restore(backup)
	s.Do(200, s.Admin, "POST", fmt.Sprint("manuscripts/novel/versions/", version.ID, "/restore"), `{"discard": true}`)

	ann.sync()
	if s.expectText(paragraphsWith("Six", "Six dried")); ann.Title() != "Fruit" {
		t.Errorf("the title is %q", ann.Title())
	}
}
