package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestALaptopThatHasOnlyReadTakesEditsOffline(t *testing.T) {
	for _, cuts := range []int{0, 2} {
		s := sceneWith(t, "One two.\nThree.")
		s.ok(s.service.Cut())
		cat := s.open(3, nil)
		cat.SetReadOnly(true)
		s.ok(s.sync(cat))
		cat = s.open(4, cat.disk)
		if cat.CanEdit() {
			t.Fatal("it takes edits before its host has vouched for its token")
		}
		cat.DoubtWriting(false)
		_, err := cat.Insert(3, " and")
		s.ok(err)
		cat.save()
		cat = s.open(5, cat.disk)

		s.ok(s.sync(s.ann))
		_, err = s.ann.Insert(15, " Four.")
		s.ok(err)
		for range cuts {
			s.ok(s.sync(s.ann))
			s.ok(s.service.Cut())
		}
		told := cat.listen()
		s.ok(s.sync(cat))
		s.ok(s.sync(s.ann))
		if got := s.ann.Doc().Text(); got != "One and two.\nThree. Four." || len(*told) != min(cuts, 1) {
			t.Errorf("after %d cuts Ann reads %q, and Cat is told %v", cuts, got, *told)
		}
	}
}

func TestAPasteThatCanNeverFitHoldsNothingUpOnceItIsDeleted(t *testing.T) {
	slow.Test(t)
	const pasted = manuscriptlog.LateWeight + 4<<20
	for _, wasPushed := range []bool{false, true} {
		s := sceneWith(t, "One.")
		retry := func() {
			s.comeBack(s.ann)
			for before := -1; before != s.ann.Status().Unsaved; s.up, s.down = nil, nil {
				before = s.ann.Status().Unsaved
				s.ok(s.sync(s.ann))
			}
		}
		_, err := s.ann.Insert(4, strings.Repeat("\n"+strings.Repeat("a", 1023), pasted/1024))
		if s.ok(err); wasPushed {
			retry()
		}
		_, err = s.ann.Delete(4, pasted)
		s.ok(err)
		_, err = s.ann.Insert(0, "Two. ")
		s.ok(err)
		if retry(); !s.ann.Status().Settled || s.ann.Doc().Text() != "Two. One." {
			t.Errorf("Ann reads %.20q, with %+v", s.ann.Doc().Text(), s.ann.Status())
		}
	}
}

func TestACommenterWhomAnEarlierReleaseHasJammedSyncsAgain(t *testing.T) {
	s := sceneWith(t, "Some text.")
	cat := s.open(3, nil)
	_, err := cat.Insert(0, "stray")
	s.ok(err)
	cat.save()
	cat.link.Send(cat.Poll()...) // it catches up with that in its outbox, as 1.2 did
	for _, msg := range cat.link.Inbox {
		s.ok(cat.Receive(msg))
	}
	cat.setCommentOnly(true)
	s.comment(cat, "text")
	cat.Rewrite()
	cat.save()
	old := unsummed(cat.disk[0])
	old[0] = 4

	cat = s.open(4, [][]byte{summed(old)})
	cat.save()
	cat = s.open(5, cat.disk)
	told := cat.listen()
	s.connectCommenter(cat)
	s.ok(s.sync(s.ann))
	if anchored(s.ann, "text") != "text" || len(*told) != 1 || !strings.Contains((*told)[0].Copy.Text(), "stray") {
		t.Errorf("Ann reads %v, and the commenter is told %v", s.ann.Doc().Delta(), *told)
	}
}

func TestAReaderWhoTypesAndMayThenOnlyCommentIsNotJammed(t *testing.T) {
	s := sceneWith(t, "Some text.")
	cat := s.open(3, nil)
	cat.SetReadOnly(true)
	s.ok(s.sync(cat))
	cat.SetReadOnly(false)
	cat.DoubtWriting(false)
	_, err := cat.Insert(5, "stray ")
	s.ok(err)
	s.comment(cat, "text")
	told := cat.listen()
	s.connectCommenter(cat)
	s.ok(s.sync(s.ann))
	if anchored(s.ann, "text") != "text" || len(*told) != 1 || (*told)[0].Copy.Text() != "Some stray text." {
		t.Errorf("Ann reads %v, and the commenter is told %v", s.ann.Doc().Delta(), *told)
	}
}

// pasteTooMuch has Ann paste more than fits, type a word, and send all that the service takes.
func pasteTooMuch(t *testing.T) *scene {
	s := sceneWith(t, "One.")
	_, err := s.ann.Insert(4, strings.Repeat("\n"+strings.Repeat("a", 1023), (manuscriptlog.LateWeight+4<<20)/1024))
	s.ok(err)
	_, err = s.ann.Insert(0, "Two. ")
	s.ok(err)
	s.comeBack(s.ann)
	for before := -1; before != s.ann.Status().Unsaved; s.up, s.down = nil, nil {
		before = s.ann.Status().Unsaved
		s.ok(s.sync(s.ann))
	}
	return s
}

func (s *scene) catchUpBob() {
	s.comeBack(s.bob)
	for round := 0; !s.bob.Status().Settled; round++ {
		if s.ok(s.sync(s.bob)); round == 1000 {
			s.Fatalf("Bob does not catch up: %+v", s.bob.Status())
		}
		s.up, s.down = nil, nil
	}
}

func TestALaptopWhoseEditWaitsForRoomGoesOnReading(t *testing.T) {
	slow.Test(t)
	knownbug.Open(t, "QA4", "Ann no longer follows")
	s := pasteTooMuch(t)
	for cuts, word := range []string{"O", "n", "e", "."} {
		s.catchUpBob()
		_, err := s.bob.Delete(0, 1)
		s.ok(err)
		s.catchUpBob()
		s.comeBack(s.ann)
		if s.ok(s.sync(s.ann)); strings.HasPrefix(s.ann.Doc().Text(), "Two. "+word) {
			t.Fatalf("after %d cuts, Ann no longer follows: %+v", cuts, s.ann.Status())
		}
		s.ok(s.service.Cut())
	}
}

func TestAPasteThatDoesNotFitHoldsUpNoLaterWord(t *testing.T) {
	slow.Test(t)
	knownbug.Open(t, "X16", "the later word waits")
	s := pasteTooMuch(t)
	if s.catchUpBob(); !strings.HasPrefix(s.bob.Doc().Text(), "Two. ") {
		t.Errorf("the later word waits, with %+v", s.ann.Status())
	}
}
