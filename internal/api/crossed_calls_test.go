package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/knownbug"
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
	knownbug.Open(t, "QH6", "the book is empty")
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		if first = s.cutOff(writes, `POST /versions/1/restore {"discard":true}`); readBook(s.Site).Len() == 0 {
			t.Fatalf("after %d writes, the book is empty", writes)
		}
	}
}

func TestATitleThatWasSetOfflineDoesNotReplaceALaterOne(t *testing.T) {
	knownbug.Open(t, "KN123", "the title is Monday")
	s := startWith(t, "It rained.")
	laptop := s.Laptop(client.Options{})
	m := s.Synced(laptop, "book")
	laptop.SetOffline(true)
	check(t, m.SetTitle("Monday"))
	s.Do(204, s.Admin, "PATCH", "manuscripts/book", `{"title":"Wednesday"}`)
	laptop.SetOffline(false)
	if check(t, m.WaitSynced(s.Ctx)); m.Title() != "Wednesday" {
		t.Error("the title is", m.Title())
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
