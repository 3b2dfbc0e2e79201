package client_test

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/threads"
)

func (s *novelSite) joinAsGuest() *novelLaptop {
	link := apitest.JSON[struct{ Token string }](s.Do(200, s.token("ann", auth.Write), "POST", "manuscripts/novel/share", `{"level":"comment"}`))
	l := s.open(s.t.TempDir(), client.Options{Token: link.Token})
	l.sync()
	return l
}

// remarkOn starts a thread, and returns its highlight.
func (l *novelLaptop) remarkOn(words string) delta.Attribute {
	at, _ := l.find(words)
	id := apitest.Must(apitest.Must(l.Threads(l.site.Ctx)).Start(at, words, "Hm."))
	l.syncThreads()
	return delta.Attribute{Type: threads.MarkType, Name: id, Value: "true"}
}

func (s *novelSite) expectMarked(a delta.Attribute, want string) {
	s.t.Helper()
	if got := markedText(s.read(), a); got != want {
		s.t.Errorf("the mark is on %q, and not on %q", got, want)
	}
}

func TestAGuestBringsBackOthersLostHighlightsAndMovesNone(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	backup := s.backUp()
	hal := s.joinAsGuest()
	his := hal.remarkOn("pears")
	hal.goOffline()
	laptop := s.Laptop(client.Options{}) // it has the threads, and not the book
	comments := novelLaptop{Manuscript: s.Synced(laptop, "novel/comments"), laptop: laptop, site: s}
	gil := s.joinAsGuest()
	gil.goOffline()

	s.restore(backup)
	comments.sync()
	gil.sync()
	s.expectMarked(his, "pears")
	gil.mark("Two ", his)
	gil.sync()
	s.expectMarked(his, "pears")
}

func TestInARecoveryAGuestPutsOthersHighlightsOnNoOtherWords(t *testing.T) {
	for name, c := range map[string]struct{ quote, deleted, marked string }{
		"other words":      {"pears", "pears", "plums"},
		"more words":       {"pears", "", "Two pears"},
		"fewer words":      {"pears", "", "ear"},
		"like words":       {"Two", "", "Two"},
		"its words' place": {"pears", "ear", "ps"},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			check(t, ann.Insert(len(sevenParagraphs), " Two."))
			ann.sync()
			hal := s.joinAsGuest()
			his := hal.remarkOn(c.quote)
			hal.mark(c.quote, delta.Attribute{Type: his.Type, Name: his.Name})
			hal.sync()
			if c.deleted != "" {
				check(t, ann.Delete(ann.find(c.deleted)))
			}
			ann.sync()
			s.restore(s.backUp())
			gil := s.joinAsGuest()
			gil.mark(c.marked, his)
			gil.sync()
			s.expectMarked(his, "")
		})
	}
}

func TestAGuestWhoHasLeftStillChangesTheirOwnHighlight(t *testing.T) {
	s, _ := writtenNovel(t)
	gil := s.joinAsGuest()
	own := gil.remarkOn("pears")
	check(t, gil.Leave(s.Ctx), gil.laptop.Close())
	gil = s.open(gil.dir, client.Options{Token: gil.token})
	gil.sync()
	gil.mark("Two ", own)
	gil.sync()
	s.expectMarked(own, "Two pears")
}

func TestACommenterGoesOnThroughoutARecovery(t *testing.T) { commentInARecovery(t, 6000) }

func TestACommenterIsNeverStoppedByARecovery(t *testing.T) {
	knownbug.Open(t, "KN138", "no more until its recovery ends")
	commentInARecovery(t, 8500)
}

// commentInARecovery has a commenter add so many highlights, and remove each.
func commentInARecovery(t *testing.T, highlights int) {
	s, ann := writtenNovel(t)
	s.restore(s.backUp())
	ann.sync()
	cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
	cat.sync()
	for i := range highlights {
		comment := delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"}
		check(t, cat.Mark(i%80, 1, comment), cat.Mark(i%80, 1, delta.Attribute{Type: comment.Type, Name: comment.Name}))
	}
	s.Eventually("her comments are saved, or must wait", func() bool {
		status := cat.Status()
		if status.Refusal != nil {
			t.Fatal(status.Refusal)
		}
		return status.Unsaved == 0
	})
}

// The editor highlights a column's cells as separate stretches, and quotes only the first.
func TestAGuestBringsBackALostHighlightOfSeveralCells(t *testing.T) {
	knownbug.Open(t, "RA4", `the mark is on "", and not on "pearsfigs"`)
	s, ann := writtenNovel(t)
	ann.goOffline()
	backup := s.backUp()
	hal := s.joinAsGuest()
	his := hal.remarkOn("pears")
	hal.mark("figs", his)
	hal.sync()
	hal.goOffline()
	laptop := s.Laptop(client.Options{}) // it has the threads, and not the book
	comments := novelLaptop{Manuscript: s.Synced(laptop, "novel/comments"), laptop: laptop, site: s}
	gil := s.joinAsGuest()
	gil.goOffline()

	s.restore(backup)
	comments.sync()
	gil.sync()
	s.expectMarked(his, "pearsfigs")
}
