package api_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func typingAfter(words, more string) func(*client.Manuscript) error {
	return func(m *client.Manuscript) error { return m.Insert(strings.Index(m.Text(), words)+len(words), more) }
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

func TestALateRepeatIsNotMadeThoughTheTextIsItsTagsAgain(t *testing.T) {
	knownbug.Open(t, "KN120", "it was made again")
	s := startWithAVersion(t, "It rained all day.")
	_, tag := s.Export("book")
	mustImport(t, s, "", "It rained hard all day.", tag)
	removeWords(s, "hard ")
	for i := range manuscriptlog.MaxReceipts {
		callWithKey(t, s, 200, fmt.Sprint(i), "POST", "/uncomment", "")
	}
	if s.Import(0, "book", "", "It rained hard all day.", tag); strings.Contains(readBook(s).Text(), "hard") {
		t.Error("it was made again")
	}
}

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

func TestACopyThatIsCutOffLeavesNoRemarksWithoutText(t *testing.T) {
	knownbug.Open(t, "KN128", "the copy has remarks and no text")
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		first = s.cutOff(writes, `POST /copy {"to":"book2"}`)
		if strings.Contains(s.send(0, "", "GET 2/threads"), "Why?") && !strings.Contains(s.send(0, "", "GET 2/content"), "rained") {
			t.Fatalf("after %d writes, the copy has remarks and no text", writes)
		}
	}
}

func TestARepeatedRemovalSparesAnImageThatWasAddedAgain(t *testing.T) {
	knownbug.Open(t, "HP5", "404 Not Found, not 200")
	s := startWith(t, "One.")
	const image = "GIF89a\x01\x00\x01\x00\x00\x00\x00;"
	path := imagePath("book", image)
	for range 2 {
		s.Do(204, s.Admin, "PUT", path, image)
		callWithKey(t, s, 204, "key", "DELETE", strings.TrimPrefix(path, "manuscripts/book"), "")
	}
	s.Do(200, s.Admin, "GET", path, "")
}

func TestACommenterCannotTypeInAChapterThatIsCalledComments(t *testing.T) {
	knownbug.Open(t, "GR6", "the commenter has typed in it")
	s := startWith(t, "A handbook.")
	const chapter = "manuscripts/book%2Fcomments/content"
	s.Do(200, s.Admin, "PUT", chapter, "How to comment.")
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

func TestAGuestCanWithdrawEveryLinkThatItHasMade(t *testing.T) {
	knownbug.Open(t, "GR12", "429 Too Many Requests, not 204")
	s := startWith(t, "A poem.")
	guest := shareLink(s, s.Token("ann", grants{"book": auth.Write}), "book", "read").Token
	for range 201 {
		s.Do(204, guest, "POST", "unshare", marshal(api.Link{Token: shareLink(s, guest, "book", "read").Token}))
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

func TestAnEditOutlastsTheMoveThatWordHasRejected(t *testing.T) {
	knownbug.Open(t, "KN112", "the edit has gone with the move")
	const words = " Two blue owls sat."
	s := startWith(t, "Alpha."+words+"\n\nBeta.\n\nGamma."+words+" End.")
	write(s, func(m *client.Manuscript) {
		to := strings.LastIndex(m.Text(), words)
		for kind, at := range map[string]int{"deletion": strings.Index(m.Text(), words), "insertion": to} {
			check(t, m.Mark(at, len(words), delta.Attribute{Type: kind, Name: `{"author":"Ann","time":"2027-01-01T00:00:00Z","move":"1.a"}`, Value: "true"}))
		}
		check(t, m.Insert(to+len(" Two "), "old "))
	})
	file := exportAs(s, "docx")
	body := wordPart(file, "document")
	rejected := regexp.MustCompile(`<w:ins .*?</w:ins>|<w:del [^>]*>|</w:del>`).ReplaceAllString(body, "")
	mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, strings.ReplaceAll(rejected, "w:delText", "w:t")), "")
	if got := readBook(s).Text(); !strings.Contains(got, "Alpha. Two old blue") {
		t.Errorf("the edit has gone with the move: %q", got)
	}
}

func TestAnAutomaticVersionBringsBackNoHighlightOfADeletedThread(t *testing.T) {
	knownbug.Open(t, "ER22", "the highlight is back")
	r := startReview(t, "US?")
	typeAtTheEnd(r.Site, pageOfText("more"))
	r.Do(200, r.Admin, "POST", "manuscripts/book/cut", "")
	write(r.Site, func(m *client.Manuscript) { check(t, m.Delete(1, m.Len()-1)) })
	r.call(204, "DELETE", "/a", "")
	r.Do(200, r.Admin, "POST", "manuscripts/book/cut", "")
	r.Do(200, r.Admin, "POST", "manuscripts/book/versions/1/restore", "{}")
	if textUnder(readBook(r.Site), "comment", "a") != "" {
		t.Error("the highlight is back")
	}
}

func TestAWordCommentOnReplacedWordsIsOnNoStrayLetter(t *testing.T) {
	knownbug.Open(t, "ER15", `it is on "s"`)
	s := startWith(t, "Two blue owls sat.")
	file := commentInWord(t, exportAs(s, "docx"), "blue owls", "Fay", "Sure?")
	write(s, func(m *client.Manuscript) { // as the editor does, which spares the common "s"
		check(t, m.Delete(5, len("blue owl")), m.Insert(5, "red hen"))
	})
	mustImport(t, s, "format=docx", file, "")
	if under := textUnder(readBook(s), "comment", bookThreads(s)[0].ID); under != "red hens" && under != "" {
		t.Errorf("it is on %q", under)
	}
}
