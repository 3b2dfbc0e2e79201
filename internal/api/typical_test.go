package api_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
)

// A typicalShelf is a server that holds the typical manuscript, and Ann, who has written it.
type typicalShelf struct {
	*apitest.Site
	book  book.Marked
	ann   *client.Laptop
	novel *client.Manuscript
}

func newTypicalShelf(t *testing.T, random *rand.Rand) *typicalShelf {
	s := &typicalShelf{Site: apitest.New(t, 1).Start(server.Config{}), book: book.NewMarked(random, 1)}
	s.ann = s.Laptop(client.Options{Name: "ann"})
	s.novel = s.Synced(s.ann, "novel")
	allSucceed(t, s.novel.Edit(s.book.Delta()))
	allSucceed(t, s.save(s.ann))
	t.Log("at first the book weighs", s.cut())
	return s
}

func (s *typicalShelf) cut() (weight string) {
	return fmt.Sprint(apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Cut, 0)).Ledger.Weight>>20, " MiB")
}

// save has a laptop that is refused try again at once, for as long as cuts make room for more of its edits.
func (s *typicalShelf) save(l *client.Laptop) error {
	m := apitest.Must(l.Manuscript("novel"))
	for unsaved := -1; m.WaitSaved(s.Ctx) != nil; time.Sleep(time.Second) {
		status := m.Status()
		if status.Unsaved == unsaved {
			return fmt.Errorf("%d edits are refused, as the book weighs %s: %v", unsaved, s.cut(), status.Refusal)
		}
		unsaved = status.Unsaved
		s.cut()
		l.SetToken(s.Admin)
	}
	return nil
}

// Ann revises the typical manuscript, which neither grows nor gains a mark. Ben and Cy leave at different times, and
// each types a word offline. Ann's edits must go on being saved, and theirs must be saved when they return.
func TestTwoAbsentLaptopsDoNotFillATypicalManuscript(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("under the race detector it takes over five minutes")
	}
	random := rand.New(rand.NewPCG(1, 1))
	s := newTypicalShelf(t, random)
	var absent []*client.Laptop
	for tenths := range 25 {
		if tenths == 0 || tenths == 10 {
			l := s.Laptop(client.Options{Name: []string{"ben", "cy"}[len(absent)]})
			m := s.Synced(l, "novel")
			l.SetOffline(true)
			allSucceed(t, m.Insert(0, "OFFLINE"))
			absent = append(absent, l)
		}
		allSucceed(t, s.novel.Edit(s.book.Revision(random)))
		if err := s.save(s.ann); err != nil {
			t.Errorf("Ann has typed %d tenths of the book again, and %v", tenths+1, err)
			break
		}
	}

	for _, l := range absent {
		l.SetOffline(false)
		if err := s.save(l); err != nil {
			t.Errorf("a laptop is back with one word, and %v", err)
		}
	}
	if !t.Failed() {
		s.Eventually("Ann has both words", func() bool { return strings.Count(s.novel.Text(), "OFFLINE") == 2 })
	}
}
