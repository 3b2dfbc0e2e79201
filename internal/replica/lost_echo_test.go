package replica

import (
	"testing"

	"github.com/stetsync/stet/internal/fallback"
)

func (s *scene) comeBack(a *actor) {
	a.link.Close()
	a.link = s.service.Connect(true)
	a.Reset()
	s.ok(s.sync(a))
}

func (s *scene) retitle(a *actor, title string) { s.ok(a.SetDetails(DetailsChange{Title: &title})) }

// saveUnheard has a laptop's edits saved, and ends its connection before it hears of that.
func (s *scene) saveUnheard(a *actor) {
	a.save()
	a.link.Send(a.Poll()...)
	a.link.Close()
	s.ok(s.sync(s.bob))
}

// forget retires so many laptops after one that the ledger drops its row.
func (s *scene) forget(a *actor) {
	s.service.Retire(a.ID())
	s.ok(s.service.Cut())
	s.crowd()
	s.ok(s.service.Cut())
	if s.service.Ledger().Find(a.ID()) >= 0 {
		s.Fatal("it is remembered")
	}
}

func TestATitleThatWasSavedUnheardAndThenRemovedDoesNotShow(t *testing.T) {
	s := sceneWith(t, "One.")
	s.retitle(s.ann, "Draft")
	before := s.ann.Details().Title()
	s.saveUnheard(s.ann)
	s.retitle(s.bob, "")
	s.ok(s.sync(s.bob))
	s.comeBack(s.ann)
	if after := s.ann.Details().Title(); before != "Draft" || after != "" {
		t.Errorf("Ann's title is %q, and then %q", before, after)
	}
}

func TestAForgottenLaptopOnlyProposesWhatItMayHaveSaved(t *testing.T) {
	for _, pushed := range []bool{true, false} {
		s := sceneWith(t, "\nOne.")
		if !pushed {
			s.ann.link.Close()
			s.ann.Reset()
		}
		s.retitle(s.ann, "Draft")
		_, err := s.ann.Insert(5, " A bonus.")
		s.ok(err)
		if s.ann.save(); pushed {
			s.saveUnheard(s.ann)
			_, err = s.bob.Delete(5, 9)
			s.ok(err)
		}
		s.retitle(s.bob, "Final")
		s.ok(s.sync(s.bob))
		s.forget(s.ann)

		ann := s.open(3, s.ann.disk)
		s.ok(s.sync(ann))
		if got := ann.Doc().Delta(); fallback.Count(got) > 0 != pushed || ann.Details().Title() == "Final" != pushed {
			t.Errorf("pushed %v: %q reads %v", pushed, ann.Details().Title(), got)
		}
	}
}
