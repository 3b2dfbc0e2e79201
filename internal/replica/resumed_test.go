package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A machine that is resumed from a snapshot with its memory goes on in its term, so it uses Ann's position again.
func TestALaptopNoticesThatItsPositionWasUsedAgain(t *testing.T) {
	for i := range 4 {
		isCut, authorReturns := i%2 == 1, i < 2
		t.Run(fmt.Sprint("cut ", isCut, ", author returns ", authorReturns), func(t *testing.T) {
			s := newScene(t)
			s.ok(s.sync(s.bob))
			s.ok(s.sync(s.ann))
			snapshot, err := s.service.StoredLog()
			s.ok(err)
			s.bob.link.Close()
			if s.save(s.ann, "lost "); !authorReturns {
				s.ann = s.open(3, nil) // who has only read it
				s.ok(s.sync(s.ann))
			}
			s.service, err = service.New(text.Pinned, snapshot, 1)
			s.ok(err)
			for _, a := range []*actor{s.ann, s.bob} {
				a.link = s.service.Connect(true)
				a.Reset()
			}
			for range 6 {
				s.save(s.bob, "later ")
			}
			if !s.service.Ledger().Has(s.ann.Ledger().Position()) {
				t.Fatal("the position has not been used again")
			}
			if isCut {
				s.ok(s.service.Cut())
			}
			for _, a := range []*actor{s.ann, s.ann, s.bob} {
				_ = s.sync(a) // Ann's laptop raises an alarm
			}
			for _, a := range []*actor{s.ann, s.bob} {
				if got := a.Doc().Text(); !strings.Contains(got, "lost ") || !strings.Contains(got, "later later later ") {
					t.Errorf("a laptop reads %.40q", got)
				}
			}
		})
	}
}

func TestADeletionOutlastsASnapshotThoughItsAuthorIsGone(t *testing.T) {
	knownbug.Open(t, "KN133", "the word is back")
	s := newScene(t)
	s.save(s.ann, "libel ")
	s.ok(s.sync(s.bob))
	snapshot, err := s.service.StoredLog()
	s.ok(err)
	s.bob.link.Close()
	s.ok(s.sync(s.ann))
	before, _, _ := strings.Cut(s.ann.Doc().Text(), "libel ")
	_, err = s.ann.Delete(len([]rune(before)), len("libel "))
	s.ok(err)
	s.ok(s.sync(s.ann))
	cyd := s.open(3, nil)
	s.ok(s.sync(cyd))
	s.service, err = service.New(text.Pinned, snapshot, 1)
	s.ok(err)
	for _, a := range []*actor{cyd, s.bob} {
		a.link = s.service.Connect(true)
		a.Reset()
	}
	for range 6 {
		s.save(s.bob, "later ")
	}
	for _, a := range []*actor{cyd, cyd, s.bob} {
		_ = s.sync(a) // Cyd's laptop raises an alarm
	}
	if strings.Contains(s.bob.Doc().Text(), "libel") {
		t.Error("the word is back")
	}
}

// Bob's Leave waits for the archive. He restarts twice, each time after a cut or none, and gets so many answers in each run.
func TestALaptopThatRestartsWhileLeavingOffersItsState(t *testing.T) {
	for n := range 2 * 5 * 5 {
		isCut, first, second := n%2 == 1, n/2%5, n/10
		s := &restored{scene: newScene(t)}
		talk := func(answers int) {
			s.bob.link.HoldLeave()
			for ; ; answers-- {
				s.bob.save()
				if s.bob.link.Send(s.bob.Poll()...); answers == 0 {
					break
				}
				for _, msg := range s.bob.link.Inbox {
					s.ok(s.bob.Receive(msg))
				}
				s.bob.link.Inbox = nil
			}
			if s.bob.link.Close(); isCut {
				s.ok(s.service.Cut())
			}
			s.bob = s.open(s.service.Ledger().Index, s.bob.disk)
		}
		s.ok(s.sync(s.bob))
		s.service.BackUp()
		backup, err := s.service.StoredLog()
		s.ok(err)
		s.save(s.bob, "lost ")
		s.ok(s.service.Cut())
		s.ok(s.sync(s.bob))
		s.bob.Leave()
		talk(first)
		talk(second)
		s.restart(backup, 2)
		if s.ok(s.sync(s.bob)); s.service.Ledger().Recovery.Adoptions != 1 {
			t.Errorf("cut %v, %d and %d answers: its state is not adopted: %+v", isCut, first, second, s.bob.Status())
		}
	}
}

func TestAFollowerWritesWhatItVouchesFor(t *testing.T) {
	s := newScene(t)
	s.ok(s.sync(s.bob))
	s.save(s.ann, "red ")
	for _, msg := range append(s.bob.link.Inbox, protocol.Vouch()) {
		s.ok(s.bob.Receive(msg))
	}
	hasVouched := func() bool {
		return slices.ContainsFunc(s.bob.Poll(), func(msg []byte) bool { return protocol.IsVouch(msg) })
	}
	w, _ := s.bob.Flush()
	if hasVouched() || !w.Sync {
		t.Fatal("he has vouched for words that are not on his disk, or is in no hurry to write them")
	}
	if s.bob.Durable(w.Number); !hasVouched() {
		t.Error("he does not vouch for what he has written")
	}
}
