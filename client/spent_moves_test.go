package client_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

func (l *novelLaptop) stats() (s text.Stats) {
	check(l.site.t, inside.Do(l.Manuscript, func(c *replica.Manuscript) error { s = c.Doc().Stats(); return nil }))
	return s
}

// settle waits until some laptops have sent all that they have to say, and read all of the log.
func (s *novelSite) settle(laptops ...*novelLaptop) {
	for _, l := range laptops {
		l.sync()
	}
	s.Eventually("the laptops have read the log", func() bool {
		end, done := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Index, true
		for _, l := range laptops {
			check(s.t, inside.Do(l.Manuscript, func(c *replica.Manuscript) error {
				done = done && c.Ledger().Index == end && c.Status().Settled
				return nil
			}))
		}
		return done
	})
}

func TestEveryMoveIsUndoneAndRedoneThoughSpentOnesAreDropped(t *testing.T) {
	t.Parallel()
	const rounds, moves = 4, 150
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	ann, ben, r := s.join("ann"), s.join("ben"), rand.New(rand.NewPCG(1, 2))
	s.cut()
	s.settle(ann, ben)
	ben.laptop.Close()
	for range 2 { // Ben may yet be granted the first
		s.cut()
		s.settle(ann)
	}
	for range rounds {
		for range moves {
			ann.moveAParagraph(r)
		}
		ann.sync()
		s.cut()
		s.settle(ann)
		s.cut()
		s.settle(ann)
	}
	if slots := ann.stats().Slots; slots > 2*moves+80 {
		t.Errorf("%d slots are left", slots)
	}
	moved := ann.Text()
	for apitest.Must(ann.Undo()) {
	}
	ann.sync()
	s.expectText(sevenParagraphs)
	for apitest.Must(ann.Redo()) {
	}
	ann.sync()
	s.expectText(moved)
}
