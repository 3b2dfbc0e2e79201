package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/recovery"
)

func TestARepeatedUploadBringsBackNoImageThatWasRemoved(t *testing.T) {
	s := startWith(t, "One.")
	callWithKey(t, s, 204, "key", "PUT", smallestImagePath, smallestImage)
	s.Do(204, s.Admin, "DELETE", imagePath("book", smallestImage), "")
	callWithKey(t, s, 204, "key", "PUT", smallestImagePath, smallestImage)
	s.Do(404, s.Admin, "GET", imagePath("book", smallestImage), "")
}

func TestABrokenUploadAndItsRepeatCountAsOneImage(t *testing.T) {
	t.Parallel()
	upload := "PUT " + smallestImagePath + " " + smallestImage
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		first = s.cutOff(writes, upload)
		s.send(0, "key", upload)
		if usage := apitest.Must(images.Of(s.store, "book").Usage(s.Ctx)); usage.Count != 1 {
			t.Errorf("after %d writes, the repeat leaves %+v", writes, usage)
		}
		s.Stop()
	}
}

func TestARepeatEndsNoLaterRecovery(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v1/recovery", "/recovery"} {
		s := startMortal(t, 1)
		isOpen := func(answer string) bool { return strings.HasPrefix(answer, `200 {"open":true`) }
		for _, loss := range []uint32{3, 5} {
			apitest.Must(recovery.Change(s.Ctx, s.store, func(r *recovery.Setting) { r.BeginAfterLoss(loss, time.Now()) }))
			s.Stop()
			s.start(s.store.Store)
			if answer := s.send(0, "key", "DELETE "+path); isOpen(answer) != (loss == 5) {
				t.Errorf("after loss %d, DELETE %s gets %s", loss, path, answer)
			}
		}
		if answer := s.send(0, "another", "DELETE "+path); isOpen(answer) {
			t.Errorf("a new call gets %s", answer)
		}
	}
}

// annsLaptop returns a function that has it sync the book and go offline again.
func (s *mortalSite) annsLaptop(t *testing.T) (visit func()) {
	laptop := s.Laptop(client.Options{Token: s.Token("ann", grants{"book": auth.Write})})
	book := s.Synced(laptop, "book")
	laptop.SetOffline(true)
	return func() {
		laptop.SetOffline(false)
		check(t, book.Insert(1, "Oh. "), book.WaitSaved(s.Ctx))
		laptop.SetOffline(true)
	}
}

func (s *mortalSite) annHoldsAPin() bool {
	for _, m := range ledgerOf(s.Site, "book").Members {
		if m.Subject() == "ann" && !m.Gone() {
			return true
		}
	}
	return false
}

func TestARepeatRetiresNoLaptopThatHasComeBack(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	visit := s.annsLaptop(t)
	if s.send(0, "key", "DELETE /v1/pins?subject=ann"); s.annHoldsAPin() {
		t.Fatal("the first call has not retired her")
	}
	visit()
	if s.send(0, "key", "DELETE /v1/pins?subject=ann"); !s.annHoldsAPin() {
		t.Error("she is retired again")
	}
}

func TestARetirementThatIsCutOffIsNotMadeAgain(t *testing.T) {
	for writes, first := int64(1), ""; first == ""; writes++ {
		s := startMortal(t, 1)
		visit := s.annsLaptop(t)
		first = s.cutOff(writes, "DELETE /v1/pins?subject=ann")
		if strings.Contains(first, `"error"`) { // its status is sent before it has failed
			first = ""
		}
		if !s.annHoldsAPin() {
			visit()
			if s.send(0, "key", "DELETE /v1/pins?subject=ann"); !s.annHoldsAPin() {
				t.Fatalf("after %d writes, she is retired again", writes)
			}
		}
		s.Stop()
	}
}

func TestABooksFirstImportGetsItsAnswerAgainThoughSomebodyHasTyped(t *testing.T) {
	s := start(t, 1)
	send := func(key string) (int, api.Imported) {
		req, w := requestOf("PUT /content It rained."), httptest.NewRecorder()
		req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, api.KeyHeader: {key}}
		s.Handler(0).ServeHTTP(w, req)
		if w.Code != 200 {
			return w.Code, api.Imported{}
		}
		return w.Code, apitest.JSON[api.Imported](w.Body.String())
	}
	_, first := send("one")
	typeAtTheEnd(s, " Bob's.")
	if status, again := send("one"); status != 200 || !again.Repeated || again.Inserted != first.Inserted || again.Version != first.Version {
		t.Errorf("it is answered %+v, and then %d %+v", first, status, again)
	}
	if status, _ := send("two"); status != 428 {
		t.Errorf("another call gets %d", status)
	}
	expectBook(t, s, "It rained. Bob's.")
}
