package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
)

func anchor(name string) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: name, Value: "true"}
}

func (s *scene) connectCommenter(a *actor) {
	a.link.Close()
	a.link = s.service.ConnectCommenter()
	a.Reset()
	s.ok(s.sync(a))
}

func (s *scene) newCommenter() *actor {
	cat := s.open(3, nil)
	s.connectCommenter(cat)
	return cat
}

// comment anchors a comment, named after them, to the first place where some words occur.
func (s *scene) comment(a *actor, words string) {
	before, _, _ := strings.Cut(a.Doc().Text(), words)
	_, err := a.Mark(len([]rune(before)), len(words), anchor(words))
	s.ok(err)
}

// anchored returns the text that has a comment's anchor.
func anchored(a *actor, name string) (words string) {
	for _, op := range a.Doc().Delta() {
		if op.Attributes.Get("comment", name) != "" {
			words += op.Insert
		}
	}
	return words
}

func TestTheOwnerTakesOnlyAnchorsFromACommenter(t *testing.T) {
	for name, patch := range map[string]delta.Delta{
		"typing":                 {{Insert: "x"}},
		"deleting":               {{Delete: 1}},
		"formatting":             {{Retain: 1, Attributes: delta.Attributes{{Type: "italic", Value: "true"}}}},
		"an anchor with a value": {{Retain: 1, Attributes: delta.Attributes{{Type: "comment", Name: "x", Value: `"words"`}}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			cat := s.newCommenter()
			s.comment(cat, "text")
			s.ok(s.sync(cat))
			s.ok(s.sync(s.ann))
			before := s.ann.Doc().Delta()
			if anchored(s.ann, "text") != "text" {
				t.Fatal("the anchor has not arrived")
			}

			restarted := s.open(4, cat.disk)
			if _, err := restarted.Edit(patch); !errors.Is(err, ErrCommentOnly) {
				t.Errorf("offline after a restart, the edit gives %v", err)
			}

			cat.commentOnly = false // a hostile laptop
			_, err := cat.Edit(patch)
			s.ok(err)
			s.ok(s.sync(cat))
			s.ok(s.sync(s.ann))
			if why := cat.Status().Refusal; why == nil || why.Code != protocol.Denied || !s.ann.Doc().Delta().Equal(before) {
				t.Errorf("the refusal is %v, and Ann reads %q", why, s.ann.Doc().Text())
			}
		})
	}
}

func TestACommentersFallbackMovesItsAnchorsAndAddsNoText(t *testing.T) {
	s := newScene(t)
	s.save(s.ann, "one two three ")
	cat := s.newCommenter()
	cat.link.Close()
	s.comment(cat, "two")
	s.service.Retire(cat.ID())
	s.save(s.ann, "zero ") // in the same paragraph, which a writer's fallback would therefore repeat
	s.ok(s.service.Cut())
	s.ok(s.sync(s.ann))
	want := s.ann.Doc().Text()

	s.connectCommenter(cat)
	s.ok(s.sync(s.ann))
	if !cat.Status().Settled || s.ann.Doc().Text() != want || anchored(s.ann, "two") != "two" {
		t.Errorf("the status is %+v, and the anchor is on %q", cat.Status(), anchored(s.ann, "two"))
	}
}

func TestACommentersOfferIsRefused(t *testing.T) {
	s := newRestored(t)
	hello, offer := s.bobsOffer()
	link := s.service.ConnectCommenter()
	link.Send(hello, offer.Encode())
	if len(link.Inbox) != 1 || s.service.Ledger().Adopted != 0 {
		t.Fatalf("there are %d answers, and the ledger is %+v", len(link.Inbox), s.service.Ledger())
	}
	if why := protocol.DecodeRefusal(link.Inbox[0]); why.Code != protocol.Denied {
		t.Errorf("the answer is %v", why)
	}
}

func TestACommenterThatReturnsFirstAfterARestoreGoesOnAndLetsAWritersStateIn(t *testing.T) {
	s := &restored{scene: newScene(t)}
	s.ok(s.sync(s.bob))
	s.save(s.bob, "early unseen unsent ")
	cat := s.newCommenter()
	s.service.BackUp()
	s.service.Commit()
	backup, err := s.service.StoredLog()
	s.ok(err)

	s.comment(cat, "early")
	s.ok(s.sync(cat))
	s.save(s.bob, "lost ")
	s.ok(s.service.Cut())
	s.ok(s.sync(cat))
	s.ok(s.sync(s.bob))
	s.comment(cat, "unseen") // is saved, but Bob does not get it
	s.ok(s.sync(cat))
	s.comment(cat, "unsent")

	s.restart(backup, 2)
	s.connectCommenter(cat)
	if !cat.Status().Settled || strings.Contains(cat.Doc().Text(), "lost") {
		t.Fatalf("the status is %+v, and the text %q", cat.Status(), cat.Doc().Text())
	}

	want := s.bob.Doc().Text()
	s.ok(s.sync(s.bob))
	s.ok(s.sync(cat))
	s.ok(s.sync(s.bob))
	if s.service.Ledger().Adopted == 0 || s.bob.Doc().Text() != want || !cat.Doc().Delta().Equal(s.bob.Doc().Delta()) {
		t.Fatalf("Bob reads %q, and the commenter %q", s.bob.Doc().Text(), cat.Doc().Text())
	}
	for _, words := range []string{"early", "unseen", "unsent"} {
		if got := anchored(s.bob, words); got != words {
			t.Errorf("the comment on %q is on %q", words, got)
		}
	}
}

func TestACommenterWhomAnAdoptionOvertakesIsNotTakenForACopy(t *testing.T) {
	s := &restored{scene: newScene(t)}
	s.ok(s.sync(s.bob))
	s.save(s.bob, "unsent ")
	cat := s.newCommenter()
	s.service.BackUp()
	s.service.Commit()
	backup, err := s.service.StoredLog()
	s.ok(err)
	s.save(s.bob, "lost ")
	s.ok(s.sync(cat))
	s.comment(cat, "unsent")

	s.restart(backup, 2)
	told := cat.listen()
	cat.link = s.service.ConnectCommenter()
	cat.Reset()
	for round := 0; cat.formerID == 0; round++ {
		cat.save()
		cat.link.Send(cat.Poll()...)
		for _, msg := range cat.link.Inbox {
			s.ok(cat.Receive(msg))
		}
		if cat.link.Inbox = nil; round == 8 {
			t.Fatal("the commenter keeps its key")
		}
	}
	s.ok(s.sync(s.bob))
	s.ok(s.sync(cat))
	s.ok(s.sync(s.bob))
	if len(*told) != 1 || (*told)[0].Reason != diverged.String() || anchored(s.bob, "unsent") != "unsent" {
		t.Errorf("the commenter is told %v, and Bob reads %v", *told, s.bob.Doc().Delta())
	}
}
