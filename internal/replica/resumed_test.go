package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/text"
)

// A machine that is resumed from a snapshot with its memory goes on in its term, so it uses Ann's position again.
func TestALaptopNoticesThatItsPositionWasUsedAgain(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut ", isCut), func(t *testing.T) {
			s := newScene(t)
			s.ok(s.sync(s.bob))
			s.ok(s.sync(s.ann))
			snapshot, err := s.service.Archive()
			s.ok(err)
			s.bob.link.Close()
			s.save(s.ann, "lost ")
			s.service, err = service.New(text.Pinned, snapshot, 1)
			s.ok(err)
			for _, a := range []*actor{s.ann, s.bob} {
				a.link = s.service.Connect(true)
				a.Reset()
			}
			for range 3 {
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

func TestALaptopThatRestartsWhileLeavingOffersItsState(t *testing.T) {
	for _, cuts := range []int{0, 2} {
		t.Run(fmt.Sprint(cuts, " cuts"), func(t *testing.T) {
			s := &restored{scene: newScene(t)}
			s.ok(s.sync(s.bob))
			s.service.BackUp()
			backup, err := s.service.Archive()
			s.ok(err)
			s.save(s.bob, "lost ")
			s.ok(s.service.Cut())
			s.ok(s.sync(s.bob))
			s.bob.link.HoldLeave()
			s.bob.Leave()
			s.ok(s.sync(s.bob))
			for seed := range cuts {
				s.ok(s.service.Cut())
				s.bob = s.open(uint64(10+seed), s.bob.disk)
				s.bob.link.HoldLeave()
				s.ok(s.sync(s.bob))
			}
			s.bob = s.open(3, s.bob.disk)
			s.restart(backup, 2)
			s.ok(s.sync(s.bob))
			if s.service.Ledger().Recovery.Adoptions != 1 {
				t.Errorf("its state is not adopted: %+v", s.bob.Status())
			}
		})
	}
}
