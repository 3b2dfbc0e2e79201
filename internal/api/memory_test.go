package api_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
)

func TestACutThatDoesNotFitInMemoryWaitsAndIsReported(t *testing.T) {
	t.Parallel()
	const comments = 2000
	plain := delta.Delta{{Insert: strings.Repeat("x", 2*comments)}}
	for name, c := range map[string]struct {
		text   delta.Delta
		length func(i int) int // of each comment
		stuck  string
	}{
		"a long text":           {delta.Delta{{Insert: strings.Repeat("x", 1<<20)}}, func(int) int { return 0 }, "it needs about"},
		"nested comments":       {plain, func(i int) int { return 2 * (comments - i) }, "so many marks overlap"},
		"comments side by side": {plain, func(int) int { return 1 }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
			node, laptop := s.Servers[0], s.Laptop(client.Options{})
			book, letter := s.Synced(laptop, "book"), s.Synced(laptop, "letter")
			allSucceed(t, book.Edit(c.text))
			for i := range comments {
				allSucceed(t, book.Mark(i, c.length(i), comment(i)))
			}
			allSucceed(t, book.WaitSaved(s.Ctx))
			if c.stuck == "" {
				s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
				return
			}
			briefly, cancel := context.WithTimeout(s.Ctx, time.Second)
			defer cancel()
			node.Call(briefly, "book", link.Cut, 0)
			s.Eventually("the book is reported", func() bool { return len(node.Stuck()) == 1 })
			if why := node.Stuck()[0].Reason; !strings.Contains(why, c.stuck) || !strings.Contains(why, "--cut-memory-mib is 4") {
				t.Errorf("it is stuck because %s", why)
			}

			for _, m := range []*client.Manuscript{book, letter} {
				allSucceed(t, m.Insert(0, "Still saving."))
				allSucceed(t, m.WaitSaved(s.Ctx))
			}
			s.Do(200, s.Admin, "POST", "manuscripts/letter/cut", "")
			s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
		})
	}
}

// The API must not load a text that would take the node's memory. The book's versions are still there, and are the way out.
func TestATextThatDoesNotFitInMemoryIsNotLoadedForTheAPI(t *testing.T) {
	t.Parallel()
	const comments = 8000
	for name, fill := range map[string]func(*client.Manuscript){
		"a long text": func(m *client.Manuscript) { allSucceed(t, m.Insert(0, strings.Repeat("x", 2<<20))) },
		"nested comments": func(m *client.Manuscript) {
			allSucceed(t, m.Insert(0, strings.Repeat("x", 2*comments)))
			for i := range comments {
				allSucceed(t, m.Mark(i, 2*(comments-i), comment(i)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first draft.")
			s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"first"}`)
			book := s.Synced(s.Laptop(client.Options{}), "book")
			fill(book)
			allSucceed(t, book.WaitSaved(s.Ctx))

			for _, request := range [][3]string{
				{"GET", "content", ""}, {"PUT", "content?force=true", "Another."}, {"POST", "versions", `{"name":"second"}`},
				{"POST", "versions/1/restore", "{}"}, {"POST", "uncomment", ""},
			} {
				if why := s.Do(409, s.Admin, request[0], "manuscripts/book/"+request[1], request[2]); !strings.Contains(why, "--cut-memory-mib is 4") {
					t.Errorf("%s is refused with %s", request[:2], why)
				}
			}
			s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")
			s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
			s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", `{"discard":true}`)
			if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); !strings.Contains(got, "The first draft.") {
				t.Errorf("it reads %.100q", got)
			}
		})
	}
}

// A book that is too heavy to cut can still be exported, by several at once, as long as one copy of it fits.
func TestAHeavyTextThatFitsInMemoryIsExported(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
	book := s.Synced(s.Laptop(client.Options{}), "book")
	allSucceed(t, book.Insert(0, strings.Repeat("x", 600_000)))
	allSucceed(t, book.WaitSaved(s.Ctx))
	var exports sync.WaitGroup
	for range 3 {
		exports.Go(func() { s.Do(200, s.Admin, "GET", "manuscripts/book/content", "") })
	}
	exports.Wait()
}

// A commenter must not be able to stop the exports and imports that do not read the comments.
func TestHeavyCommentsStopOnlyWhatNeedsThem(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
	s.Do(200, s.Admin, "PUT", content+"markdown", "The first draft.")
	comments := s.Synced(s.Laptop(client.Options{}), "book/comments")
	allSucceed(t, comments.Insert(0, strings.Repeat("x", 2<<20)))
	allSucceed(t, comments.WaitSaved(s.Ctx))

	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, exportAs(s, "markdown"), "first", "second"))
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"second"}`)
	if why := s.Do(409, s.Admin, "GET", content+"docx", ""); !strings.Contains(why, "book/comments") {
		t.Errorf("a Word file is refused with %s", why)
	}
}

func TestHeavyLoadsTakeTurns(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
	book := s.Synced(s.Laptop(client.Options{}), "book")
	allSucceed(t, book.Insert(0, strings.Repeat("x", 600_000)))
	allSucceed(t, book.WaitSaved(s.Ctx))
	release := apitest.Must(s.Servers[0].ReserveLoad(s.Ctx, "book"))
	impatient, cancel := context.WithTimeout(s.Ctx, time.Second)
	defer cancel()
	if _, err := s.Servers[0].ReserveLoad(impatient, "book"); err == nil {
		t.Error("there is room for a second copy")
	}
	release()
	s.Do(200, s.Admin, "GET", "manuscripts/book/content", "")
}

// A node has half as much again as cuts may take. That is too little for the heaviest load beside a heavy cut.
func TestOnlyTheHeaviestLoadsKeepACutWaiting(t *testing.T) {
	for length, waits := range map[int]bool{100_000: false, 900_000: true} {
		s := apitest.New(t, 1).Start(server.Config{CutMemory: 4 << 20})
		node, laptop := s.Servers[0], s.Laptop(client.Options{})
		loaded, cut := s.Synced(laptop, "loaded"), s.Synced(laptop, "cut")
		allSucceed(t, loaded.Insert(0, strings.Repeat("x", length)))
		allSucceed(t, loaded.WaitSaved(s.Ctx))
		release := apitest.Must(node.ReserveLoad(s.Ctx, "loaded"))
		allSucceed(t, cut.Insert(0, strings.Repeat("x", 300_000)))
		allSucceed(t, cut.WaitSaved(s.Ctx))
		if waits {
			briefly, cancel := context.WithTimeout(s.Ctx, time.Second)
			defer cancel()
			if _, err := node.Call(briefly, "cut", link.Cut, 0); err == nil {
				t.Error("a cut is made beside the heaviest load")
			}
			release()
		}
		s.Do(200, s.Admin, "POST", "manuscripts/cut/cut", "")
	}
}
