package api_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/versions"
)

const threadsOfBook = "manuscripts/book/threads"

func TestCallsOnOneThreadAtOnceEndAsInSomeOrder(t *testing.T) {
	s := startWith(t, "Sea and coat.")
	for i := range 10 {
		start := func(at int, quote string) <-chan int {
			return inBackground(s, "POST", threadsOfBook, fmt.Sprintf(`{"id":"%d","at":%d,"quote":%q,"text":%[3]q}`, i, at, quote))
		}
		listed := func() string {
			return describeThreads(apitest.JSON[api.Threads](s.Do(200, s.Admin, "GET", threadsOfBook, "")).Threads)
		}
		if a, b := start(1, "Sea"), start(9, "coat"); <-a+<-b != 201+409 || strings.Count(listed(), "|") != 1 {
			t.Fatalf("two starts give %s", listed())
		}
		thread := fmt.Sprint(threadsOfBook, "/", i)
		deleting, replying := inBackground(s, "DELETE", thread, ""), inBackground(s, "POST", thread+"/remarks", `{"text":"Yes."}`)
		if <-replying; <-deleting != 204 || listed() != "" {
			t.Fatalf("a deletion and a reply give %s", listed())
		}
	}
}

func TestACallOnAThreadWithAKeyIsMadeOnce(t *testing.T) {
	r := startReview(t, "US?")
	for range 2 {
		callWithKey(t, r.Site, 204, "one", "PATCH", "/threads/a", `{"resolved":true}`)
		callWithKey(t, r.Site, 201, "two", "POST", "/threads/a/remarks", `{"text":"No."}`)
	}
	r.expect("book", "a@5 US? No.", "b@21 US?")
}

func TestANewThreadDoesNotReviveCommentsThatAreBeingDeleted(t *testing.T) {
	r := startReview(t, "US?")
	check(t, r.Servers[0].Versions("book/comments").Update(r.Ctx, func(set *versions.Set) error { // a deletion's first two steps
		set.Note("deleting", ledgerOf(r.Site, "book").Incarnation())
		return nil
	}))
	apitest.Must(r.Servers[0].Call(r.Ctx, "book/comments", link.Erase, ledgerOf(r.Site, "book/comments").Incarnation()))
	r.call(409, "POST", "", `{"at":1,"quote":"The","text":"Late."}`)
	if !ledgerOf(r.Site, "book/comments").Erased {
		t.Error("the comments are back")
	}
}

func TestACallThatMeetsALimitChangesNothing(t *testing.T) {
	t.Parallel()
	config := limits.Defaults
	config.Laptops, config.Manuscripts, config.StoredMiB = 1, 1, 1
	s := apitest.New(t, 1).Start(server.Config{Limits: config})
	ann := s.Token("ann", grants{"book*": auth.Admin})
	s.Do(200, s.Admin, "PUT", content+"markdown", "First.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
	s.Do(201, ann, "PUT", "manuscripts/book2", "")
	const thread = `{"id":"a","at":1,"quote":"First","text":"Why?"}`
	s.Do(429, ann, "POST", threadsOfBook, thread)
	if marked := textUnder(readBook(s), "comment", ""); marked != "" {
		t.Errorf("%q is highlighted", marked)
	}

	s.Do(201, s.Admin, "POST", threadsOfBook, thread)
	s.Synced(s.Laptop(client.Options{Token: ann}), "book")
	s.Do(429, ann, "DELETE", threadsOfBook+"/a", "")
	reviewed{s, t}.expect("book", "a@1 Why?")

	s.Eventually("Ann has stored all that she may", func() bool {
		var words strings.Builder
		for range 20_000 {
			words.WriteString(rand.Text() + " ")
		}
		status, _ := tryCall(s, time.Minute, ann, "PUT", "manuscripts/book2/content?force=true", words.String())
		return status == 429
	})
	s.Do(429, ann, "POST", "manuscripts/book/versions/1/restore", `{"discard":true}`)
	expectBook(t, s, "First.")
}

func TestARestoreLeavesOutTheHighlightOfADeletedThread(t *testing.T) {
	r := startReview(t, "US?")
	id := apitest.JSON[api.Version](r.Do(201, r.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)).ID
	r.call(204, "DELETE", "/a", "")
	removeWords(r.Site, "colour ran.\nThe colour")
	r.Do(200, r.Admin, "POST", fmt.Sprint("manuscripts/book/versions/", id, "/restore"), "{}")
	if book := readBook(r.Site); textUnder(book, "comment", "a") != "" || textUnder(book, "comment", "b") != "colour" {
		t.Errorf("the book is %v", book)
	}
}
