package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestARestoreByPositionsSparesWordsThatItsProgramNeverSaw(t *testing.T) {
	knownbug.Open(t, "KN121", "the co-editor's word is gone")
	s := startWithAVersion(t, "It rained all day long.")
	removeWords(s, " long")
	write(s, func(m *client.Manuscript) { check(t, typingAfter("rained", " hard")(m)) })
	s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", `{"from":1,"to":24}`)
	if got := readBook(s).Text(); !strings.Contains(got, "hard") {
		t.Errorf("the co-editor's word is gone: %q", got)
	}
}

func TestACommenterCannotTypeInAChapterThatALaptopHasCalledComments(t *testing.T) {
	knownbug.Open(t, "GR6", "the commenter has typed in it")
	s := startWith(t, "A handbook.")
	const chapter = "manuscripts/book%2Fcomments/content"
	typeAs(s, s.Admin, "book/comments", "How to comment.")
	typeAs(s, s.Token("cy", grants{"book*": auth.Comment}), "book/comments", "Mine.\n")
	if strings.Contains(s.Do(200, s.Admin, "GET", chapter, ""), "Mine.") {
		t.Error("the commenter has typed in it")
	}
}

func TestALinkThatNamesNoBookOpensNoLaterOne(t *testing.T) {
	s := startWith(t, "A poem.")
	claims := apitest.Must(s.Secret.Verify(shareLink(s, s.Admin, "book", "read").Token, time.Now()))
	claims.Book = auth.Book{} // as in release 1.2
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A secret.")
	s.Do(404, s.Secret.Mint(claims), "GET", "manuscripts/book/content", "")
}

// No withdrawal is refused, so the bound is on the links that can be withdrawn.
func TestOneSharerCannotLengthenTheRevocationsWithoutBound(t *testing.T) {
	t.Parallel()
	st := new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	for _, subject := range []string{"ann", auth.GuestOf + "ann", "root"} {
		apitest.Must(st.Append(s.Ctx, catalog.SharedLog(subject), store.Pos{}, fmt.Appendf(nil, `{"since":%s,"count":9998}`, marshal(time.Now()))))
	}
	ann := func() string { return s.Token("ann", grants{"book": auth.Read}) }
	links := []string{shareLink(s, ann(), "book", "read").Token, shareLink(s, ann(), "book", "read").Token}
	s.Do(429, ann(), "POST", "manuscripts/book/share", `{"level":"read"}`)
	for _, link := range links { // she may be her own guest
		shareLink(s, link, "book", "read")
	}
	s.Do(429, links[0], "POST", "manuscripts/book/share", `{"level":"read"}`)
	for _, link := range links {
		s.Do(204, ann(), "POST", "unshare", marshal(api.Link{Token: link}))
	}
	s.Do(429, ann(), "POST", "manuscripts/book/share", `{"level":"read"}`)
	for _, other := range []string{s.Admin, s.Admin, s.Admin, s.Token("ben", grants{"book": auth.Read})} {
		shareLink(s, other, "book", "read")
	}
}

func TestAWriterSuggestsNothingInAnothersName(t *testing.T) {
	knownbug.Open(t, "X26", "Ben's suggestion is saved as Ann's")
	s := startWith(t, "A poem.")
	bens := s.Synced(s.Laptop(client.Options{Token: s.Token("ben", grants{"book": auth.Write})}), "book")
	forged := delta.Attribute{Type: "deletion", Name: `{"author":"ann"}`, Value: "true"}
	check(t, bens.Mark(3, 4, forged))
	s.Eventually("it is saved or refused", func() bool { return bens.Status().Unsaved == 0 || bens.Status().Refusal != nil })
	if textUnder(readBook(s), forged.Type, forged.Name) != "" {
		t.Error("Ben's suggestion is saved as Ann's")
	}
}

func TestAGuestsUnsentRemarksStayVerifiedOnceItSignsIn(t *testing.T) {
	d := startDebate(t)
	laptop := d.Laptop(client.Options{Token: shareLink(d.Site, d.ann, "novel", "comment").Token})
	theirs := apitest.Must(d.Synced(laptop, "novel").Threads(d.Ctx))
	laptop.SetOffline(true)
	apitest.Must(theirs.Start(4, "rained", "Sure?"))
	name := theirs.List()[2].Remarks[0].Claimed()
	laptop.SetToken(d.cy)
	laptop.SetOffline(false)
	check(t, theirs.WaitSaved(d.Ctx))
	d.expect(undisturbed + "[{4 6}] " + name + ": Sure? ")
}

func TestABookUnderManyOverlappingMarksIsExported(t *testing.T) {
	knownbug.Open(t, "X19", "too heavily marked for a server")
	s := start(t, 1)
	var book delta.Delta
	for range 4500 {
		book = append(book, delta.Op{Insert: "x"}, delta.Op{Insert: "y", Attributes: delta.Attributes{{Type: "bold", Value: "true"}}})
	}
	var marks delta.Attributes
	for i := range 20 {
		marks = append(marks, delta.Attribute{Type: fmt.Sprintf("data%02d", i), Value: delta.Quote(strings.Repeat("a", 15_000))})
	}
	write(s, func(m *client.Manuscript) {
		check(t, m.Edit(book), m.Edit(delta.Delta{{Retain: len(book), Attributes: marks}}))
	})
	s.Do(200, s.Admin, "GET", content+"markdown", "")
}

func TestATitleThatWasSetOfflineDoesNotReplaceALaterOne(t *testing.T) {
	knownbug.Open(t, "KN123", "the title is Monday")
	s := startWith(t, "It rained.")
	whileOffline(t, s, func(m *client.Manuscript) error { return m.SetTitle("Monday") }, func() {
		s.Do(204, s.Admin, "PATCH", "manuscripts/book", `{"title":"Wednesday"}`)
	})
	if title := ledgerOf(s, "book").Details.Title(); title != "Wednesday" {
		t.Error("the title is", title)
	}
}

func TestAnOfflineEditFollowsASuggestedImportsMove(t *testing.T) {
	knownbug.Open(t, "KN111", "the edit has stayed behind")
	const moved, rest = "It rained all day long.", "We stayed in by the fire.\n\nNobody came to see us."
	s := startWith(t, moved+"\n\n"+rest)
	whileOffline(t, s, typingAfter("rained", " hard"), func() {
		mustImport(t, s, "format=markdown&suggest=true", rest+"\n\n"+moved, "*")
	})
	if got := readBook(s).Text(); !strings.HasSuffix(got, "It rained hard all day long.") {
		t.Errorf("the edit has stayed behind: %q", got)
	}
}

func TestAnOfflineEditFollowsWordsThatMarkdownMoves(t *testing.T) {
	knownbug.Open(t, "KN119", "the edit has stayed behind")
	s := startWith(t, "It rained on the hills all day.\n\nWe stayed in by the fire.")
	whileOffline(t, s, typingAfter(" all", " that"), func() {
		mustImport(t, s, "format=markdown", "It rained on the hills.\n\nWe stayed in by the fire all day.", "*")
	})
	if got := readBook(s).Text(); !strings.Contains(got, "fire all that day") {
		t.Errorf("the edit has stayed behind: %q", got)
	}
}

func TestAnUnsentRemarkOfRelease12StaysVerifiedUnderAnotherSubjectsToken(t *testing.T) {
	knownbug.Open(t, "QK4", "under eve's token, the remark has lost its signature")
	d := startDebate(t)
	dee := d.Token("dee", grants{"novel*": auth.Comment})
	for _, subject := range []string{"dee", "eve"} {
		line := newSpeaker(d.Site, dee).note("his", subject, "Yes.", "")
		laptop := d.Laptop(client.Options{Token: dee})
		notes := d.Synced(laptop, "novel/comments")
		laptop.SetOffline(true)
		check(t, notes.Insert(len(notes.Text()), line))
		laptop.SetToken(d.Token(subject, grants{"novel*": auth.Comment}))
		laptop.SetOffline(false)
		check(t, notes.WaitSaved(d.Ctx))
		if !strings.Contains(notes.Text(), line) {
			t.Fatalf("under %s's token, the remark has lost its signature", subject)
		}
	}
}
