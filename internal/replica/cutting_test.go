package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/text"
)

// passCut has Ann type past a cut and its Seal, and returns the work that she has left.
func (s *scene) passCut() (work func()) {
	s.ann.options.Cutting = func(c *text.Cut) { work = c.Work }
	s.ok(s.service.Cut())
	s.ok(s.sync(s.ann))
	s.edit(s.ann)
	s.ok(s.sync(s.ann))
	if c := s.ann.cutting; c == nil || c.Ready() || c.seal == nil || !s.ann.Status().Settled {
		s.Fatal("Ann has waited for the work of the cut")
	}
	return work
}

func TestEditsDoNotWaitForACut(t *testing.T) {
	s := newScene(t)
	work := s.passCut()
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	work()
	if s.ann.FinishCut(); s.ann.cutting != nil || s.ann.condition != sound || !s.ann.Doc().Delta().Equal(s.bob.Doc().Delta()) {
		t.Error("Ann and Bob disagree after the cut")
	}
}

func TestAWrongDigestIsNoticedHoweverTheCutEnds(t *testing.T) {
	for name, end := range map[string]func(*scene, func()){
		"its work": func(s *scene, work func()) { work(); s.ann.FinishCut() },
		"tidying":  func(s *scene, _ func()) { s.ann.Resnapshot() },
		"the next": func(s *scene, _ func()) { s.ok(s.service.Cut()); _ = s.sync(s.ann) },
		"a cut that is missed": func(s *scene, _ func()) {
			s.ann.link.Close()
			s.ok(s.service.Cut())
			s.ann.link = s.service.Connect(true)
			s.ann.Reset()
			_ = s.sync(s.ann)
		},
		"a restart": func(s *scene, _ func()) {
			s.ann.save()
			s.ann.link.Close()
			l, err := Open(s.ann.disk, s.ann.options)
			s.ok(err)
			s.ann = &actor{l, s.service.Connect(true), s.ann.disk}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.ok(s.ann.Doc().Apply(text.Edit{Stamp: text.Stamp{Era: 1, Tick: 1, Replica: 7}, Kind: text.Insert, Text: "wrong"}))
			s.ann.Resnapshot()
			work := s.passCut()
			_, err := s.ann.Insert(0, "unsent")
			s.ok(err)
			var notices []NoticeKind
			s.ann.options.OnNotice = func(n Notice) { notices = append(notices, n.Kind) }
			end(s, work)
			s.ok(s.sync(s.ann))
			if !slices.Contains(notices, Alarm) {
				t.Errorf("Ann has reloaded without an alarm: %v", notices)
			}
			if got := s.ann.Doc().Text(); strings.Contains(got, "wrong") || !strings.Contains(got, "unsent") || !s.ann.Status().Settled {
				t.Errorf("Ann reads %q", got)
			}
		})
	}
}
