package protocol

import (
	"slices"
	"strings"
	"testing"
)

// The simulator found these.

func TestALaptopThatLeavesDuringACutIsToldThatItHasLeft(t *testing.T) {
	for _, seesTheCutFirst := range []bool{false, true} {
		s := newScene(t)
		s.ok(s.service.Cut()) // Ann will not pass it, and so will see no more echoes
		if s.ann.Leave(); seesTheCutFirst {
			s.ann.deliver()
		}
		for range 4 {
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
func TestManyRestartsAwayCauseNoSalvage(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		s := newScene(t)
		for i := range 2 * keptWriters {
			s.bob = s.open(uint64(10+i), s.bob.disk)
			_, err := s.bob.Insert(0, "x")
			s.ok(err)
			s.bob.save()
		}
		s.bob.link.Send(s.bob.Push(1000)...) // all is logged, but the answers are lost
		s.bob = s.open(9, s.bob.disk)
		s.bob.options.OnNotice = func(n Notice) { t.Errorf("bob is told: %s", n.Reason) }
		if leaves {
			s.bob.Leave() // so it pushes everything again without asking
		}
		for range 4 {
			s.bob.save()
			s.bob.link.Send(s.bob.Poll()...)
			s.bob.deliver()
		}
		if status := s.bob.Status(); s.bob.adrift || status.Unsaved > 0 || status.Left != leaves {
			t.Errorf("bob ends with %+v", status)
		}
	}
}

func TestASalvageCanStillCheckClaimsAfterARestart(t *testing.T) {
	s := newScene(t)
	s.service.Retire(s.bob.ID())
	for s.bob.salvages == 0 {
		s.bob.save()
		s.bob.link.Send(s.bob.Ask()...)
		s.bob.deliver()
	}
	s.bob.save()
	before := s.bob.pending
	if s.bob = s.open(3, s.bob.disk); len(before) == 0 || !slices.Equal(s.bob.pending, before) {
		t.Fatalf("the milestones were %v, and are %v", before, s.bob.pending)
	}
	if s.ok(s.sync(s.bob)); s.bob.pending != nil || s.open(4, s.bob.disk).pending != nil {
		t.Error("they outlive the salvage")
	}
}

func TestARepeatedHelloOrAskLeavesALaptopFollowing(t *testing.T) {
	for _, repeat := range []string{"hello", "ask", "ask under an earlier key"} {
		s := newScene(t)
		reader := &actor{link: s.service.Connect(true)}
		var err error
		reader.Laptop, err = OpenLaptop(nil, Options{Random: s.bob.options.Random, ReadOnly: true})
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
			reader.link.Send(append(s.bob.take(), ask)...)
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
	s.ann.link.Send(s.bob.take()...)
	s.edit(s.ann)
	s.down = nil
	s.sync(s.ann)
	gap := func(msg []byte) bool { e := DecodeRefusal(msg); return e != nil && e.Code == Gap }
	if !slices.ContainsFunc(s.down, gap) || !s.ann.Status().Settled {
		t.Errorf("ann ends with %+v; was there a gap? %v", s.ann.Status(), slices.ContainsFunc(s.down, gap))
	}
}

// The same for a laptop that only pushes, and so has no ask to carry its hello.
func TestAGapMakesALeavingLaptopIntroduceItselfAgain(t *testing.T) {
	s := newScene(t)
	s.ann.Reset()
	s.edit(s.ann)
	s.ann.Leave()
	s.ann.save()
	out := s.ann.Poll()
	s.bob.hello()
	s.ann.link.Send(slices.Concat(out[:1], s.bob.take(), out[1:])...)
	s.down = nil
	s.sync(s.ann)
	gap := func(msg []byte) bool { e := DecodeRefusal(msg); return e != nil && e.Code == Gap }
	if !slices.ContainsFunc(s.down, gap) || !s.ann.Status().Left {
		t.Errorf("ann ends with %+v; was there a gap? %v", s.ann.Status(), slices.ContainsFunc(s.down, gap))
	}
}

func TestALaptopThatAsksAfterLeavingLeavesAgain(t *testing.T) {
	s := newScene(t)
	s.bob.Leave()
	s.bob.save()
	s.bob.link.Send(s.bob.Poll()...) // all is logged, but a stale refusal comes before the answers
	s.ok(s.bob.Receive(Refuse(Adrift, "stale").Encode()))
	ask := s.bob.Poll()
	s.bob.deliver()
	s.bob.link.Send(ask...)
	if s.bob.Status().Left {
		t.Error("bob has left, but is granted a new pin")
	}
	s.sync(s.bob)
	if m := s.service.Ledger().member(s.bob.ID()); !s.bob.Status().Left || !m.Gone() {
		t.Errorf("bob ends with %+v, and the ledger with %+v", s.bob.Status(), m)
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
		s.ok(cat.Receive(Refuse(Adrift, "stale").Encode()))
		old, ask := cat.link, cat.Poll()
		if then != "restarts with the ask on its way" {
			old.Send(ask...)
		}
		if then != "reads the answer" {
			cat = s.open(4, cat.disk)
		}
		s.ok(s.sync(cat))
		old.Send(ask...)
		if m := s.service.Ledger().member(cat.ID()); !cat.Status().Left || !m.Gone() {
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
	if m := s.service.Ledger().member(s.ann.ID()); !s.ann.Status().Left || !m.Gone() {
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
	twin.options.OnEntry = func(_ uint64, e *Entry) { granted = append(granted, e.Granted...) }
	s.ok(s.service.Cut())
	if twin.deliver(); len(granted) != 1 {
		t.Errorf("the cut is granted to members %v, not to ann once", granted)
	}
}

func TestALaptopSendsNothingThatAnEarlierRunLeftUnsynced(t *testing.T) {
	s := newScene(t)
	s.edit(s.ann)
	s.ann.Leave() // so it pushes without asking
	s.ann.save()
	s.ann = s.open(3, s.ann.disk)
	if out := s.ann.Poll(); len(out) > 0 {
		t.Errorf("ann sends %d messages before anything is synced", len(out))
	}
	if s.ok(s.sync(s.ann)); !s.ann.Status().Left {
		t.Errorf("ann ends with %+v", s.ann.Status())
	}
}

// The audit found this. Bob's oldest writer was claimed in an earlier restore, and the ledger forgets it when Bob's
// salvage starts a new one. Bob then took Ann's honest claim for a false one, and brought back again what she had.
func TestAForgottenWriterBeliesNoClaim(t *testing.T) {
	for restarts := range 2 * keptWriters {
		s := newRestore(t, false)
		write := func(a *actor, word string) {
			_, err := a.Insert(0, word)
			s.ok(err)
			s.sync(a)
		}
		s.sync(s.bob)
		for i := range restarts {
			s.bob = s.open(uint64(10+i), s.bob.disk)
			write(s.bob, "again ")
		}
		backup, err := s.service.Archive()
		s.ok(err)
		s.sync(s.ann)
		write(s.ann, "regretted ")
		s.sync(s.bob)
		write(s.ann, "unread ")
		s.goBack(backup, 3)

		s.bob.link.Send(s.bob.Poll()...) // Bob salvages first, but Ann is quicker to send
		for _, msg := range s.bob.link.Inbox {
			s.ok(s.bob.Receive(msg))
		}
		s.bob.link.Inbox = nil
		s.sync(s.ann)
		_, err = s.ann.Delete(len("unread "), len("regretted "))
		s.ok(err)
		s.sync(s.ann)
		want := s.ann.Doc().Text()
		s.sync(s.bob)
		if s.sync(s.ann); s.ann.Doc().Text() != want || s.bob.Doc().Text() != want {
			t.Errorf("after %d restarts the text is %.30q, not %.30q", restarts, s.ann.Doc().Text(), want)
		}
	}
}
