package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestAThreadThatWasBrokenOffIsMadeOnTheWordsThatItMarked(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1) // whose mark "bare" is as such a try leaves it
	if got := s.send(0, "", `POST /threads {"id":"bare","at":2,"quote":"day","text":"Which?"}`); got[:3] != "201" {
		t.Error(got)
	}
}

func TestClearingUpSparesAThreadThatIsBeingStarted(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for i := range 30 {
		started := make(chan string, 1)
		go func() {
			started <- s.send(0, "", fmt.Sprintf(`POST /threads {"id":"%d","at":1,"quote":"It","text":"So?"}`, i))
		}()
		for len(started) == 0 {
			s.send(1, "", "POST /uncomment")
		}
		if answer := <-started; textUnder(readBook(s.Site), "comment", fmt.Sprint(i)) != "It" {
			t.Fatalf("%s is on no words", answer)
		}
	}
}

func TestARefusedCopyLeavesNoRemarkInAnothersBook(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for i := range 20 {
		copied, _ := s.atOnce("", fmt.Sprintf(`POST /copy {"to":"book%d"}`, i), fmt.Sprintf("PUT %d/content Ben's own.", i))
		if listed := s.send(0, "", fmt.Sprintf("GET %d/threads", i)); strings.Contains(listed, "Why?") != (copied[:3] == "201") {
			t.Fatalf("the copy gets %s, and leaves %s", copied, listed)
		}
	}
}

func TestARepeatUnderABareTagIsRefusedOnceItsReceiptHasGone(t *testing.T) {
	s := startWithAVersion(t, "It rained all day.")
	_, tag := s.Export("book")
	mustImport(t, s, "", "It rained hard all day.", tag)
	removeWords(s, "hard ")
	typeAtTheEnd(s, " More.")
	for i := range manuscriptlog.MaxReceipts {
		callWithKey(t, s, 200, fmt.Sprint(i), "POST", "/uncomment", "")
	}
	if status, answer := s.Import(0, "book", "", "It rained hard all day.", tag); status != 412 {
		t.Error(status, answer)
	}
}

func TestADeletedThreadStaysSoThoughWordHasRewordedIt(t *testing.T) {
	r := startReview(t, "US?")
	file := exportAs(r.Site, "docx")
	r.call(204, "DELETE", "/a", "")
	if _, answer := r.Import(0, "book", "format=docx", editWordPart(t, file, "comments", "US?", "UK?"), ""); !strings.Contains(answer, "has been deleted") {
		t.Error(answer)
	}
	r.expect("book", "b@21 US?")
}

func TestADiscardThatIsCutOffLeavesSomeText(t *testing.T) {
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		if first = s.cutOff(writes, `POST /versions/1/restore {"discard":true}`); readBook(s.Site).Len() == 0 {
			t.Fatalf("after %d writes, the book is empty", writes)
		}
	}
}

func TestARepeatIsAnsweredThoughItsChangeIsGone(t *testing.T) {
	s := startWith(t, "One two.")
	const anchoring = `{"ranges":[{"at":5,"quote":"two"}]}`
	made := callWithKey(t, s, 201, "key", "POST", "/anchors", anchoring)
	s.Do(204, s.Admin, "POST", "manuscripts/book/anchors/drop", made)
	again := callWithKey(t, s, 201, "key", "POST", "/anchors", anchoring)
	if found := s.Do(200, s.Admin, "POST", "manuscripts/book/anchors/find", made); again != made || !strings.Contains(found, "gone") {
		t.Errorf("the repeat gets %s, and leaves %s", again, found)
	}
}

func TestALateRepeatIsNotMadeThoughTheTextIsItsTagsAgain(t *testing.T) {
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
	_, tag = s.Export("book")
	mustImport(t, s, "", "It rained hard all day.", tag)
}

func TestACopyThatIsCutOffLeavesNoRemarksWithoutText(t *testing.T) {
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		first = s.cutOff(writes, `POST /copy {"to":"book2"}`)
		if strings.Contains(s.send(0, "", "GET 2/threads"), "Why?") && !strings.Contains(s.send(0, "", "GET 2/content"), "rained") {
			t.Fatalf("after %d writes, the copy has remarks and no text", writes)
		}
	}
}

func TestARepeatedRemovalSparesAnImageThatWasAddedAgain(t *testing.T) {
	s := startWith(t, "One.")
	const image = "GIF89a\x01\x00\x01\x00\x00\x00\x00;"
	path := imagePath("book", image)
	for range 2 {
		s.Do(204, s.Admin, "PUT", path, image)
		callWithKey(t, s, 204, "key", "DELETE", strings.TrimPrefix(path, "manuscripts/book"), "")
	}
	s.Do(200, s.Admin, "GET", path, "")
}

func TestACopyThatIsCutOffLeavesNoRemarksInTheNextBookOfItsName(t *testing.T) {
	t.Parallel()
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		first = s.cutOff(writes, `POST /copy {"to":"book2"}`)
		if strings.Contains(s.send(0, "", "GET 2/content"), "rained") {
			s.edit([]string{"PUT 3/content Other."})
			if got := s.send(0, "", `POST 3/copy {"to":"book2"}`); got[:3] != "409" {
				t.Fatalf("after %d writes, a copy of another book gets %s", writes, got)
			}
			if s.send(0, "", `POST /copy {"to":"book2"}`); strings.Count(s.send(0, "", "GET 2/threads"), "Why?") != 1 {
				t.Fatalf("after %d writes, a repeat with no key does not finish the copy", writes)
			}
		} else if s.send(0, "", "PUT 2/content Ben's own."); strings.Contains(s.send(0, "", "GET 2/threads"), "Why?") {
			t.Fatalf("after %d writes, Ben's book has the remarks", writes)
		}
		s.Stop()
	}
}

func TestARepeatedErasureSparesAVersionThatWasSavedOnceTheListWasEmpty(t *testing.T) {
	t.Parallel()
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		first = s.cutOff(writes, "DELETE /versions")
		seen := !strings.Contains(s.send(0, "", "GET /versions"), "First")
		s.send(0, "", `POST /versions {"name":"Later"}`)
		s.send(0, "key", "DELETE /versions")
		if list := s.send(0, "", "GET /versions"); strings.Contains(list, "First") || seen && !strings.Contains(list, "Later") {
			t.Fatalf("after %d writes, the repeat leaves %s", writes, list)
		}
		s.Stop()
	}
}

func TestACreationThatMeetsItsRepeatSucceedsTwice(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for i := range 20 {
		if a, b := s.atOnce("key", fmt.Sprint("PUT ", i), fmt.Sprint("PUT ", i)); a[:3]+b[:3] != "201201" {
			t.Fatal(a, b)
		}
	}
}

func TestARepeatedRevocationSparesATokenThatWasMintedSince(t *testing.T) {
	s := startWith(t, "One.")
	revoke := func() string {
		req, w := httptest.NewRequest("POST", "/v1/revocations", strings.NewReader(`{"subject":"ann"}`)), httptest.NewRecorder()
		req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, api.KeyHeader: {"key"}}
		s.Handler(0).ServeHTTP(w, req)
		return fmt.Sprint(w.Code, w.Body)
	}
	old := s.Token("ann", grants{"book": auth.Read})
	first, renewed := revoke(), tokenAhead(s, 0)
	if again := revoke(); again != first {
		t.Errorf("it is answered %s, and then %s", first, again)
	}
	s.Do(401, old, "GET", "manuscripts/book", "")
	s.Do(200, renewed, "GET", "manuscripts", "")
}

func TestAnAutomaticVersionBringsBackNoHighlightOfADeletedThread(t *testing.T) {
	for _, cut := range []string{"", "book", "book%2Fcomments"} {
		t.Run("cut "+cut, func(t *testing.T) {
			r := startReview(t, "US?")
			typeAtTheEnd(r.Site, pageOfText("more"))
			r.Do(200, r.Admin, "POST", "manuscripts/book/cut", "")
			write(r.Site, func(m *client.Manuscript) { check(t, m.Delete(1, m.Len()-1)) })
			if r.call(204, "DELETE", "/a", ""); cut != "" {
				r.Do(200, r.Admin, "POST", "manuscripts/"+cut+"/cut", "")
			}
			r.Do(200, r.Admin, "POST", "manuscripts/book/versions/1/restore", "{}")
			if book := readBook(r.Site); textUnder(book, "comment", "a") != "" || textUnder(book, "comment", "b") == "" {
				t.Errorf("the highlights are wrong: %v", book)
			}
		})
	}
}

func TestALaptopIsToldOfTheTitleThatItsOwnReplacesUnseen(t *testing.T) {
	for _, cuts := range []bool{false, true} {
		t.Run(fmt.Sprint("cut ", cuts), func(t *testing.T) {
			s := startWith(t, "It rained.")
			notices := make(chan client.Notice, 10)
			hooks := client.Hooks{Notice: func(n client.Notice) { notices <- n }}
			laptop := s.Laptop(client.Options{Hooks: func(string) client.Hooks { return hooks }})
			m := s.Synced(laptop, "book")
			laptop.SetOffline(true)
			check(t, m.SetTitle("Monday"))
			for _, title := range []string{"Tuesday", "Wednesday"} {
				s.Do(204, s.Admin, "PATCH", "manuscripts/book", fmt.Sprintf(`{"title":%q,"metadata":{"stage":%[1]q}}`, title))
			}
			if cuts {
				s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
			}
			apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.HoldCuts, 600))
			laptop.SetOffline(false)
			select {
			case n := <-notices:
				if n.Kind != client.Dropped || !strings.Contains(n.Reason, `the title replaces "Wednesday"`) {
					t.Errorf("it is told %+v", n)
				}
			case <-s.Ctx.Done():
				t.Fatal("it is told nothing")
			}
		})
	}
}

func TestACopyOverAnEmptyOneHasTheComments(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	const copying = `POST 2/copy {"to":"book3"}`
	for _, call := range []string{"PUT 2", copying, "PUT 2/content It rained.", `POST 2/threads {"at":1,"quote":"It","text":"What?"}`, copying} {
		s.send(0, "", call)
	}
	if listed := s.send(0, "", "GET 3/threads"); !strings.Contains(listed, "What?") {
		t.Error(listed)
	}
}

func TestARepeatedCopyTakesNothingFromTheNextBookOfItsOriginalsName(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	const copying = `POST /copy {"to":"book2"}`
	first := s.send(0, "key", copying)
	s.edit([]string{"DELETE", "PUT /content Another.", `POST /threads {"at":1,"quote":"An","text":"What?"}`})
	if again, listed := s.send(0, "key", copying), s.send(0, "", "GET 2/threads"); again != first || strings.Contains(listed, "What?") {
		t.Errorf("the repeat gets %s, and leaves %s", again, listed)
	}
}

func TestADiscardBringsBackNoHighlightOfADeletedThread(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	s.send(0, "", "DELETE /threads/t")
	s.send(0, "", `POST /versions/1/restore {"discard":true}`)
	if book := readBook(s.Site); book.Text() != "\nIt rained all day." || textUnder(book, "comment", "t") != "" {
		t.Error(book)
	}
}
