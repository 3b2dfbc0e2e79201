package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/metadata"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

func (a *actor) listen() *[]Notice {
	var told []Notice
	a.options.OnNotice = func(n Notice) { told = append(told, n) }
	return &told
}

func TestACommentersTextFromBeforeTheFirstSyncHoldsNothingUp(t *testing.T) {
	s := sceneWith(t, "Some text.")
	cat := s.open(3, nil)
	told := cat.listen()
	_, err := cat.Insert(0, "stray")
	s.ok(err)
	s.connectCommenter(cat)
	s.comment(cat, "text")
	s.ok(s.sync(cat))
	s.ok(s.sync(s.ann))
	if anchored(s.ann, "text") != "text" || len(*told) != 1 || (*told)[0].Copy.Text() != "stray" {
		t.Errorf("Ann reads %v, and the commenter is told %v", s.ann.Doc().Delta(), *told)
	}
}

func TestACommentersDeletionHoldsUpNoLaterRemark(t *testing.T) {
	s := sceneWith(t, "First.\n")
	s.restartAsAdder(s.bob)
	s.bob.link.Close()
	s.bob = s.open(7, s.bob.disk)
	told := s.bob.listen()
	s.bob.link.Close()
	_, err := s.bob.Delete(0, 7)
	s.ok(err)
	_, err = s.bob.Insert(0, "Later.\n")
	s.ok(err)
	s.bob.link = s.service.ConnectAdder()
	s.bob.Reset()
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	if got := strings.Fields(s.ann.Doc().Text()); fmt.Sprint(got) != "[First. Later.]" || len(*told) != 1 || (*told)[0].Kind != FellBack {
		t.Errorf("Ann reads %q, and the commenter is told %v", got, *told)
	}
}

// Format 6 does not say which role its laptop had.
func TestADeletionOnAnOlderDiskHoldsUpNoLaterRemark(t *testing.T) {
	s := sceneWith(t, "First.\n")
	_, err := s.bob.Delete(0, 7)
	s.ok(err)
	_, err = s.bob.Insert(0, "Later.\n")
	s.ok(err)
	s.bob.save()
	for i, write := range s.bob.disk {
		s.bob.disk[i] = append(wire.Writer{6}, unsummed(write)[1:]...).Sum()
	}
	s.restartAsAdder(s.bob)
	s.ok(s.sync(s.ann))
	if got := strings.Fields(s.ann.Doc().Text()); fmt.Sprint(got) != "[First. Later.]" {
		t.Errorf("Ann reads %q", got)
	}
}

// restartAsAdder starts a laptop again from its disk, and syncs it with a token that may only add.
func (s *scene) restartAsAdder(a *actor) (told *[]Notice) {
	a.save()
	a.link.Close()
	*a = *s.open(uint64(100+len(s.up)), a.disk)
	a.link.Close()
	a.link, told = s.service.ConnectAdder(), a.listen()
	s.ok(s.sync(a))
	return told
}

func TestAWritersRewordingWaitsWhileHeMayOnlyAdd(t *testing.T) {
	s := sceneWith(t, "Pay 500.\nRude.\n")
	_, err := s.bob.Delete(0, 15)
	s.ok(err)
	_, err = s.bob.Insert(0, "Pay 50.\n")
	s.ok(err)
	for range 2 {
		told := s.restartAsAdder(s.bob)
		s.ok(s.sync(s.ann))
		if s.ann.Doc().Text() != "Pay 500.\nRude.\n" || s.bob.Doc().Text() != "Pay 50.\n" || s.bob.Status().Refusal == nil || len(*told) != 1 {
			t.Fatalf("Ann reads %q and Bob %q, with %+v and the notices %v", s.ann.Doc().Text(), s.bob.Doc().Text(), s.bob.Status(), *told)
		}
	}
	s.bob.link.Close()
	s.ok(s.sync(s.open(7, s.bob.disk)))
	s.ok(s.sync(s.ann))
	if got := s.ann.Doc().Text(); got != "Pay 50.\n" {
		t.Errorf("once he may write again, Ann reads %q", got)
	}
}

func TestKeysThatHaveNoRoomHoldUpNoText(t *testing.T) {
	s := sceneWith(t, ".")
	writers := []*actor{s.ann, s.bob, s.open(3, nil), s.open(4, nil)}
	for _, a := range writers {
		s.ok(s.sync(a))
	}
	last := writers[3]
	told := last.listen()
	for i, a := range writers {
		for k := range text.MaxMetadata {
			s.ok(a.SetDetails(DetailsChange{Metadata: map[string]string{fmt.Sprint(i, "-", k): "value"}}))
		}
		_, err := a.Insert(0, "w")
		s.ok(err)
	}
	for _, a := range writers { // none has heard of the others' keys
		s.ok(s.sync(a))
	}
	if why := last.Status().Refusal; why == nil || s.service.Ledger().Details.Keys() != metadata.MaxKeys {
		t.Fatal("the owner has taken them all")
	}
	s.comeBack(last)
	if last.Doc().Text() != "wwww." || !last.Status().Settled || s.open(5, last.disk).Details().Keys() != metadata.MaxKeys {
		t.Errorf("the last reads %q, with %+v", last.Doc().Text(), last.Status())
	}
	if len(*told) != 2 || !strings.Contains((*told)[1].Reason, `"3-31": "value"`) {
		t.Errorf("it is told %v", *told)
	}
}
