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
	var nested, apart delta.Builder
	var open delta.Attributes
	for i := range 1500 {
		open = append(open[:len(open):len(open)], comment(100_000+i))
		nested.Insert("x", open)
		apart.Insert("x", delta.Attributes{comment(i)})
	}
	for name, c := range map[string]struct {
		text  delta.Delta
		stuck string
	}{
		"a long text":           {delta.Delta{{Insert: strings.Repeat("x", 1<<20)}}, "it needs about"},
		"nested comments":       {nested.Delta(), "so many marks overlap"},
		"comments side by side": {apart.Delta(), ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := apitest.New(t, 1).Start(server.Config{CutMemory: 2 << 20})
			node, laptop := s.Servers[0], s.Laptop(client.Options{})
			book, letter := s.Synced(laptop, "book"), s.Synced(laptop, "letter")
			allSucceed(t, book.Edit(c.text))
			allSucceed(t, book.WaitSaved(s.Ctx))
			if c.stuck == "" {
				s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
				return
			}
			briefly, cancel := context.WithTimeout(s.Ctx, time.Second)
			defer cancel()
			node.Call(briefly, "book", server.Cut, 0)
			s.Eventually("the book is reported", func() bool { return len(node.Stuck()) == 1 })
			if why := node.Stuck()[0].Reason; !strings.Contains(why, c.stuck) || !strings.Contains(why, "--cut-memory-mib is 2") {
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
