package client_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

func (l *novelLaptop) stats() (s text.Stats) {
	check(l.site.t, inside.Do(l.Manuscript, func(c *replica.Manuscript) error { s = c.Doc().Stats(); return nil }))
	return s
}

func TestEveryMoveIsUndoneAndRedoneThoughSpentOnesAreDropped(t *testing.T) {
	const rounds, moves = 4, 150
	s := startNovelSite(t)
	s.importText(sevenParagraphs)
	ann, ben, r := s.join("ann"), s.join("ben"), rand.New(rand.NewPCG(1, 2))
	s.cut(ann, ben)
	ben.goOffline()
	s.cut(ann)
	for range rounds {
		for range moves {
			ann.moveAParagraph(r)
		}
		ann.sync()
		s.cut(ann)
		s.cut(ann)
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
