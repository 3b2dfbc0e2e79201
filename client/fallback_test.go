package client_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// Ann deletes a paragraph offline, and her pin expires. Ben has only changed the paragraph next to it.
func TestTheFallbackKeepsADeletionNextToACoEditorsChange(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ann.goOffline()
	ann.remove("\nThree plums.")
	ben.typeAfter("Four", " dried")
	ben.sync()
	s.retire(ann)
	s.cut(ben)

	ann.sync()
	check(t, ann.WaitSaved(s.Ctx))
	s.expectText(paragraphsWith("\nThree plums.", "", "Four", "Four dried"))
}

// Ann changes one word offline, and her pin expires. She has not touched any of the other 999 paragraphs.
func TestTheFallbackAddsOnlyParagraphsThatTheLaptopChanged(t *testing.T) {
	for name, benEdits := range map[string]func(ben *novelLaptop){
		"a co-editor deletes the rest of the book": func(ben *novelLaptop) {
			at, _ := ben.find("\nParagraph 1 ")
			check(ben.site.t, ben.Delete(at, ben.Len()-at))
		},
		"a co-editor formats the whole book": func(ben *novelLaptop) {
			check(ben.site.t, ben.Mark(0, ben.Len(), delta.Attribute{Type: "italic", Value: "true"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startNovelSite(t)
			ann := s.join("ann")
			var book strings.Builder
			for i := range 1000 {
				fmt.Fprintf(&book, "\nParagraph %d of the book.", i)
			}
			check(t, ann.Insert(0, book.String()))
			ann.sync()
			ben := s.join("ben")
			ann.goOffline()
			ann.typeAfter("Paragraph 0 of the", " long")
			benEdits(ben)
			ben.sync()
			before := ben.Text()
			s.retire(ann)
			s.cut(ben)

			ann.sync()
			after := s.read().Text()
			if added := strings.Count(after, "\n") - strings.Count(before, "\n"); added > 1 || !strings.Contains(after, " long") {
				t.Errorf("one word of Ann's added %d paragraphs: the text went from %d to %d characters", added, len(before), len(after))
			}
		})
	}
}

// A copy of Ann's disk is made while she works offline. All that it holds is saved later. The copy is then put back,
// and she makes no edit on it. So it has nothing to add, and the novel must not change.
func TestAnOldDiskDoesNotMakeItsSavedEditsAgain(t *testing.T) {
	for name, c := range map[string]struct{ annEdits, benTakesItBack func(*novelLaptop) }{
		"a deletion": {
			func(ann *novelLaptop) { ann.remove("\nThree plums.") },
			func(ben *novelLaptop) { ben.typeAfter("Two pears.", "\nThree plums.") },
		},
		"an insertion": {
			func(ann *novelLaptop) { ann.typeAfter("Three", " LIBELLOUS") },
			func(ben *novelLaptop) { ben.remove(" LIBELLOUS") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben := s.join("ben")
			ann.goOffline()
			c.annEdits(ann)
			old, unsaved := t.TempDir(), ann.Status().Unsaved
			check(t, os.CopyFS(old, os.DirFS(ann.dir))) // the laptop is idle, so this is a sound copy
			ann.typeAfter("Seven", " salted")
			ann.sync()
			check(t, ann.laptop.Close())
			ben.sync()
			c.benTakesItBack(ben)
			ben.sync()
			want := ben.Text()

			ann = s.open(old, client.Options{Token: s.token("ann", auth.Write)})
			if ann.Status().Unsaved != unsaved || unsaved == 0 {
				t.Fatalf("the copy has %+v", ann.Status())
			}
			ann.sync()
			s.expectText(want)
		})
	}
}

// An operator puts a stuck manuscript right with "stet versions restore --discard", while Ann has unsent edits.
func TestUnsentEditsSurviveADiscard(t *testing.T) {
	for name, c := range map[string]struct {
		annEdits func(*novelLaptop)
		words    string
		want     int
	}{
		"a paragraph like one that the book has": {func(ann *novelLaptop) { ann.typeAfter("Six dates.", "\n“Yes.”") }, "“Yes.”", 2},
		"a deletion":                             {func(ann *novelLaptop) { ann.remove("\nThree plums.") }, "Three plums.", 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ann.typeAfter("One apple.", "\n“Yes.”")
			ann.sync()
			version := apitest.JSON[struct{ ID any }](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "good"}`))
			ann.goOffline()
			c.annEdits(ann)
			s.Do(200, s.Admin, "POST", fmt.Sprint("manuscripts/novel/versions/", version.ID, "/restore"), `{"discard": true}`)

			ann.sync()
			if got := s.read().Text(); strings.Count(got, c.words) != c.want {
				t.Errorf("%s should be there %d times, but the novel reads %q", c.words, c.want, got)
			}
		})
	}
}

// Ben uses one type of mark both with a name and without, as any undeclared type allows. Ann's pin then expires.
func TestTheFallbackTakesAnyMarksThatTheTextHas(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ben.mark("Three", delta.Attribute{Type: "highlight", Value: "true"})
	ben.mark("plums", delta.Attribute{Type: "highlight", Name: "h1", Value: "true"})
	ben.sync()
	ann.sync()
	ann.goOffline()
	ann.typeAfter("Three plums.", " A week's work.")
	ben.typeAfter("Three plums.", " Ben's.")
	ben.sync()
	s.retire(ann)
	s.cut(ben)

	if err := ann.trySync(); err != nil {
		alarms := ann.told(client.Alarm)
		t.Fatalf("Ann cannot sync (%v), after %d alarms such as %q", err, len(alarms), alarms[:min(1, len(alarms))])
	}
	if got := s.read().Text(); !strings.Contains(got, "A week's work.") {
		t.Errorf("the novel reads %q", got)
	}
}

// Ann and Ben are both offline. Each deletes the same paragraph, and Ann writes a new one in its place. Only her pin expires.
func TestANewParagraphSurvivesTheDeletionOfTheOldOne(t *testing.T) {
	const old, fresh = "\nThe cat sat on the mat, and was not glad.", "\nThe storm broke on the coast, and no boat was safe."
	for _, retired := range []bool{false, true} { // the first is a control, which passes
		t.Run(fmt.Sprint("retired: ", retired), func(t *testing.T) {
			s, ann := writtenNovel(t)
			ann.typeAfter("Three plums.", old)
			ann.sync()
			ben := s.join("ben")
			ann.goOffline()
			ben.goOffline()
			ann.remove(old)
			ann.typeAfter("Three plums.", fresh)
			ben.remove(old)
			if retired {
				s.retire(ann)
			}
			s.cut()

			ann.sync()
			ben.sync()
			s.expectText(paragraphsWith("Three plums.", "Three plums."+fresh))
		})
	}
}

// Ben has changed the paragraph that Ann deletes, so it stays. She must be told that it does.
func TestTheFallbackListsADeletionThatItCannotMake(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ann.goOffline()
	ann.remove("\nThree plums.")
	ben.typeAfter("Three", " sweet")
	ben.sync()
	s.retire(ann)
	s.cut(ben)

	ann.sync()
	s.expectText(paragraphsWith("Three", "Three sweet"))
	if why := ann.told(client.FellBack); len(why) != 1 || !strings.Contains(why[0], "deleting “¶Three plums.”") {
		t.Errorf("Ann is told %q", why)
	}
}
