package client_test

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

func TestADeletedImagesDescriptionIsErasedAndComesBackWithIt(t *testing.T) {
	described := delta.Attribute{Type: "atom.alt", Value: `"a secret"`}
	for _, by := range []string{"an undo", "an offline move"} {
		t.Run(by, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ann.typeAfter("Two", "\uFFFC")
			ann.mark("\uFFFC", described)
			ann.sync()
			s.cut()
			s.settle(ann)
			ann, ben := s.join("ann"), s.join("ben")
			ben.goOffline()
			s.Eventually("Ben is offline", func() bool { return !ben.Status().Online })
			if at, n := ben.find("\nTwo\uFFFC pears."); by == "an offline move" {
				check(t, ben.Move(at, n, 0))
			}
			ann.remove("\nTwo\uFFFC pears.\nThree plums.")
			ann.sync()
			s.cut()
			s.settle(ann)
			check(t, inside.Do(s.join("cyd").Manuscript, func(c *replica.Manuscript) error {
				if apitest.Must(text.Mentions(c.Doc().Snapshot(), "secret")) {
					t.Error("a newcomer is sent the description")
				}
				return nil
			}))
			if by == "an undo" {
				apitest.Must(ann.Undo())
			}
			s.settle(ann, ben)
			if read := s.read(); !slices.ContainsFunc(read, func(op delta.Op) bool { return slices.Contains(op.Attributes, described) }) {
				t.Errorf("the novel reads %v", read)
			}
		})
	}
}

func TestADeletedImagesDescriptionIsErasedThoughAnotherImageHasChanged(t *testing.T) {
	knownbug.Open(t, "GR15", "a newcomer is sent the description")
	s, ann := writtenNovel(t)
	ann.typeAfter("One", "\uFFFC")
	ann.typeAfter("Two", "\uFFFC")
	at, _ := ann.find("\uFFFC pears")
	check(t, ann.Mark(at, 1, delta.Attribute{Type: "atom.alt", Value: `"a secret"`}))
	ann.sync()
	s.cut()
	s.settle(ann)
	ann, ben := s.join("ann"), s.join("ben")
	ben.goOffline()
	s.Eventually("Ben is offline", func() bool { return !ben.Status().Online })
	at, _ = ann.find("\uFFFC apple")
	check(t, ann.Mark(at, 1, delta.Attribute{Type: "atom.alt", Value: `"an apple"`}))
	ann.remove("\nTwo\uFFFC pears.\nThree plums.")
	ann.sync()
	s.cut()
	s.settle(ann)
	check(t, inside.Do(s.join("cyd").Manuscript, func(c *replica.Manuscript) error {
		if apitest.Must(text.Mentions(c.Doc().Snapshot(), "secret")) {
			t.Error("a newcomer is sent the description")
		}
		return nil
	}))
}

func TestACutTakesBackNoChangeOfADeletedImage(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.typeAfter("Two", "\uFFFC")
	ann.mark("\uFFFC", delta.Attribute{Type: "atom.alt", Value: `"a draft"`})
	ann.sync()
	ben := s.join("ben")
	for range 2 {
		s.cut()
		s.settle(ann, ben)
	}
	ben.goOffline()
	s.Eventually("Ben is offline", func() bool { return !ben.Status().Online })
	at, n := ben.find("\nTwo\uFFFC pears.")
	check(t, ben.Move(at, n, 0))

	final := delta.Attribute{Type: "atom.alt", Value: `"the final description"`}
	ann.mark("\uFFFC", final)
	ann.remove("\nTwo\uFFFC pears.\nThree plums.")
	for range 2 {
		s.settle(ann)
		s.cut()
	}
	if s.settle(ann, ben); markedText(s.read(), final) != "\uFFFC" {
		t.Errorf("the novel reads %v", s.read())
	}
}
