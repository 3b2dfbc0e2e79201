package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// The simulator found these.

func TestALaptopThatLeavesDuringACutIsToldThatItHasLeft(t *testing.T) {
	for _, seesTheCutFirst := range []bool{false, true} {
		s := newScene(t)
		s.ok(s.service.Cut())
		if s.ann.Leave(); seesTheCutFirst {
			s.ann.deliver()
		}
		for range 8 {
			s.ann.save()
			s.ann.link.Send(s.ann.Poll()...)
			s.ann.deliver()
		}
		if !s.ann.Status().Left {
			t.Errorf("ann is stuck with %+v", s.ann.Status())
		}
	}
}

func TestATwinsEchoIsNotTakenForTheLaptopsOwn(t *testing.T) {
	s := newScene(t)
	insert := func(a *actor, word string) {
		_, err := a.Insert(0, word)
		s.ok(err)
		a.save()
	}
	insert(s.ann, "both ")
	twin := s.open(3, s.ann.disk)
	insert(s.ann, "ann ")
	insert(twin, "twin ")
	twin.link.Send(twin.Ask()...)
	twin.deliver()
	s.ann.link.Send(s.ann.Poll()...) // one entry with two edits, of which only the first is the twin's
	twin.deliver()
	s.sync(twin)
	s.sync(s.ann)
	if got := s.ann.Doc().Text(); strings.Count(got, "twin ") != 1 {
		t.Errorf("the twin's edit is lost: %q", got)
	}
}

// The ledger remembers only the last few writers of a laptop, and each start makes a new one.
func TestManyRestartsAwayCauseNoFallback(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		s := newScene(t)
		for i := range 2 * manuscriptlog.KeptWriters {
			s.bob = s.open(uint64(10+i), s.bob.disk)
			_, err := s.bob.Insert(0, "x")
			s.ok(err)
			s.bob.save()
		}
		s.bob.link.Send(s.bob.Push(1000)...) // all is logged, but the answers are lost
		s.bob = s.open(9, s.bob.disk)
		s.bob.options.OnNotice = func(n Notice) { t.Errorf("bob is told: %s", n.Reason) }
		if leaves {
			s.bob.Leave()
		}
		for range 8 {
			s.bob.save()
			s.bob.link.Send(s.bob.Poll()...)
			s.bob.deliver()
		}
		if status := s.bob.Status(); status.Unsaved > 0 || status.Left != leaves {
			t.Errorf("bob ends with %+v", status)
		}
	}
}

func TestARepeatedHelloOrAskLeavesALaptopFollowing(t *testing.T) {
	for _, repeat := range []string{"hello", "ask", "ask under an earlier key"} {
		s := newScene(t)
		reader := &actor{link: s.service.Connect(true)}
		var err error
		reader.Manuscript, err = Open(nil, Options{Random: s.bob.options.Random, ReadOnly: true})
		s.ok(err)
		s.up = nil
		s.sync(reader)
		switch hello, ask := s.up[0], s.up[1]; repeat {
		case "hello":
			reader.link.Send(hello)
		case "ask":
			if reader.link.Send(hello, ask); len(reader.link.Inbox) > 0 {
				t.Error("a repeated ask is answered, though the laptop would take no part of that")
			}
		default:
			s.bob.hello()
			reader.link.Send(append(s.bob.takeMessages(), ask)...)
		}
		s.edit(s.ann)
		s.sync(s.ann)
		if s.sync(reader); reader.Doc().Text() != s.ann.Doc().Text() {
			t.Errorf("after a repeated %s it hears nothing more", repeat)
		}
	}
}

// A stale hello gives a session another key, so that its pushes leave a gap in somebody else's stream.
func TestAGapMakesALaptopIntroduceItselfAgain(t *testing.T) {
	s := newScene(t)
	s.bob.hello()
	s.ann.link.Send(s.bob.takeMessages()...)
	s.edit(s.ann)
	s.down = nil
	s.sync(s.ann)
	gap := func(msg []byte) bool { e := protocol.DecodeRefusal(msg); return e != nil && e.Code == protocol.Gap }
	if !slices.ContainsFunc(s.down, gap) || !s.ann.Status().Settled {
		t.Errorf("ann ends with %+v; was there a gap? %v", s.ann.Status(), slices.ContainsFunc(s.down, gap))
	}
}

func TestNoAskOutlivesALeave(t *testing.T) {
	for _, then := range []string{"reads the answer", "restarts", "restarts with the ask on its way"} {
		s := newScene(t)
		cat := s.open(3, nil)
		cat.save()
		cat.link.Send(cat.Poll()...) // it is granted a pin, and never takes it
		cat.Leave()
		cat.Reset()
		cat.save()
		cat.link.Send(cat.Poll()...)
		cat.link.Inbox = nil
		cat.Reset()
		old, ask := cat.link, cat.Poll()
		if then != "restarts with the ask on its way" {
			old.Send(ask...)
		}
		if then != "reads the answer" {
			cat = s.open(4, cat.disk)
		}
		s.ok(s.sync(cat))
		old.Send(ask...)
		if m := s.service.Ledger().Member(cat.ID()); !cat.Status().Left || !m.Gone() {
			t.Errorf("a laptop that %s ends with %+v, and the ledger with %+v", then, cat.Status(), m)
		}
	}
}

func TestAnAskThatALeaveOvertakesGetsNoPin(t *testing.T) {
	s := newScene(t)
	ask := s.ann.Ask()
	s.ann.Leave()
	s.ann.Reset()
	s.ok(s.sync(s.ann))
	s.service.Connect(true).Send(ask...)
	if m := s.service.Ledger().Member(s.ann.ID()); !s.ann.Status().Left || !m.Gone() {
		t.Errorf("ann ends with %+v, and the ledger with %+v", s.ann.Status(), m)
	}
}

func (a *actor) deliver() {
	for _, msg := range a.link.Inbox {
		_ = a.Receive(msg)
	}
	a.link.Inbox = nil
}

// The audit found this one.
func TestACutNamesALaptopWithTwoConnectionsOnce(t *testing.T) {
	s := newScene(t)
	twin := s.open(3, s.ann.disk)
	s.sync(twin)
	var granted []int
	twin.options.OnEntry = func(_ uint64, e *manuscriptlog.Entry) { granted = append(granted, e.Granted...) }
	s.ok(s.service.Cut())
	if twin.deliver(); len(granted) != 1 {
		t.Errorf("the cut is granted to members %v, not to ann once", granted)
	}
}

// The same for a laptop that only pushes, and so has no ask to carry its hello.
func TestAGapMakesAConfirmingLaptopIntroduceItselfAgain(t *testing.T) {
	s := newScene(t)
	s.ok(s.service.Cut())
	s.ann.deliver() // she takes the cut, and does not get to confirm it before the next
	s.ok(s.service.Cut())
	s.ann.Reset()
	s.ann.save()
	s.ann.link.Send(s.ann.Poll()...)
	if s.ann.deliver(); s.ann.phase != confirming {
		t.Fatalf("ann is in phase %d", s.ann.phase)
	}
	s.bob.hello()
	s.ann.link.Send(s.bob.takeMessages()...)
	s.down = nil
	s.sync(s.ann)
	gap := func(msg []byte) bool { e := protocol.DecodeRefusal(msg); return e != nil && e.Code == protocol.Gap }
	if !slices.ContainsFunc(s.down, gap) || !s.ann.Status().Settled {
		t.Errorf("ann ends with %+v; was there a gap? %v", s.ann.Status(), slices.ContainsFunc(s.down, gap))
	}
}

func TestALaptopThatAsksAfterLeavingLeavesAgain(t *testing.T) {
	s := newScene(t)
	s.ann.Leave()
	s.ann.Poll()
	s.ann.save()
	s.ann.link.Send(s.ann.Poll()...) // her Leave is logged, but a stale refusal comes before the echo
	if !s.service.Ledger().Member(s.ann.ID()).Gone() {
		t.Fatal("the Leave is not logged")
	}
	s.ok(s.ann.Receive(protocol.Refuse(protocol.CannotFollow, "stale").Encode()))
	ask := s.ann.Poll()
	s.ann.deliver()
	s.ann.link.Send(ask...)
	if s.ann.Status().Left {
		t.Error("ann has left, but is granted a new pin")
	}
	s.sync(s.ann)
	if m := s.service.Ledger().Member(s.ann.ID()); !s.ann.Status().Left || !m.Gone() {
		t.Errorf("ann ends with %+v, and the ledger with %+v", s.ann.Status(), m)
	}
}

func TestALaptopSendsNothingThatAnEarlierRunLeftUnsynced(t *testing.T) {
	s := newScene(t)
	s.edit(s.ann)
	s.ann.save()
	s.ann = s.open(3, s.ann.disk)
	if out := append(s.ann.Poll(), s.ann.Push(100)...); len(out) > 0 {
		t.Errorf("ann sends %d messages before anything is synced", len(out))
	}
	if s.ok(s.sync(s.ann)); !s.ann.Status().Settled {
		t.Errorf("ann ends with %+v", s.ann.Status())
	}
}
