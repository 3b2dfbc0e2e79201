package replica

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// sceneWith has Ann and Bob following a text.
func sceneWith(t *testing.T, words string) *scene {
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	s.ann, s.bob = s.open(1, nil), s.open(2, nil)
	s.save(s.ann, words)
	s.ok(s.sync(s.bob))
	return s
}

func TestAFallbackHidesAndKeepsAsTheLaptopDid(t *testing.T) {
	type step func(*text.Doc, text.Author) ([]text.Edit, error)
	hide := func(at, n int, claim text.Claim) step {
		return func(d *text.Doc, by text.Author) ([]text.Edit, error) { return d.Hide(by, at, n, claim) }
	}
	keep := func(at, n int) step {
		return func(d *text.Doc, by text.Author) ([]text.Edit, error) { return d.Keep(by, at, n, asVerdict) }
	}
	move := func(at, n, to int) step {
		return func(d *text.Doc, by text.Author) ([]text.Edit, error) { return d.Move(by, at, n, to) }
	}
	final := func(d *text.Doc, by text.Author) ([]text.Edit, error) { return d.Delete(by, 1, 3) }
	for _, c := range []struct {
		name     string
		ann, bob []step
		reads    string
	}{
		{"opposite verdicts", []step{keep(10, 4), hide(4, 6, asVerdict)}, []step{keep(4, 6), hide(10, 4, asVerdict)}, "\nIt rainedblew hard.\nEnd."},
		{"equal verdicts", []step{keep(10, 4), hide(4, 6, asVerdict)}, []step{keep(10, 4), hide(4, 6, asVerdict)}, "\nIt blew hard.\nEnd."},
		{"a selection and a verdict", []step{hide(4, 6, text.Claim{})}, []step{keep(4, 6)}, "\nIt blew hard.\nEnd."},
		{"a selection and a move", []step{hide(1, 19, text.Claim{})}, []step{move(14, 6, 25)}, "\n\nEnd. hard."},
		{"a deletion beside a verdict", []step{hide(4, 6, asVerdict), final}, []step{keep(1, 9)}, "\nrainedblew hard.\nEnd."},
		{"a verdict after a move", []step{move(20, 5, 0), hide(9, 6, asVerdict)}, []step{keep(4, 6)}, "\nEnd.\nIt rainedblew hard."},
	} {
		for _, retired := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, ", retired ", retired), func(t *testing.T) {
				s := sceneWith(t, "\nIt rainedblew hard.\nEnd.")
				for a, steps := range map[*actor][]step{s.ann: c.ann, s.bob: c.bob} {
					a.link.Close()
					for _, do := range steps {
						_, err := a.Act(false, func(by text.Author) ([]text.Edit, error) { return do(a.Doc(), by) })
						s.ok(err)
					}
				}
				if retired {
					s.service.Retire(s.ann.ID())
				}
				s.ok(s.service.Cut())
				for _, a := range []*actor{s.ann, s.bob} {
					a.link = s.service.Connect(true)
					a.Reset()
					s.ok(s.sync(a))
				}
				if got := s.bob.Doc().Text(); got != c.reads {
					t.Errorf("it reads %q, not %q", got, c.reads)
				}
			})
		}
	}
}
