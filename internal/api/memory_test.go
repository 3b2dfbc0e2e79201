package api_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

func TestACutThatDoesNotFitInMemoryWaitsAndIsReported(t *testing.T) {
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
			node.Call(briefly, "book", server.Cut, 0)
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
