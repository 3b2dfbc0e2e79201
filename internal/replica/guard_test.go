package replica

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// newGuardedScene has Ann and Bob online, with the text "<>". Both guard their pushes, and neither may get a notice.
func newGuardedScene(t *testing.T) *scene {
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.Archive{}, 1)
	s.ok(err)
	s.ann, s.bob = s.open(1, nil), s.open(2, nil)
	s.save(s.ann, "<>")
	for _, a := range []*actor{s.bob, s.ann} {
		s.sync(a)
		a.MendsTies = true
		a.options.OnNotice = func(n Notice) { t.Errorf("a laptop is told: %s", n.Reason) }
	}
	return s
}

// press types a key, and returns the messages that the laptop then sends.
func (s *scene) press(a *actor, at int, key string) [][]byte {
	_, err := a.Insert(at, key)
	s.ok(err)
	a.save()
	return a.Poll()
}

// swapKey has a laptop try to exchange the two characters after the "<", of which it has typed the given one.
func (a *actor) swapKey(key string) bool { return a.Swap(1, 2, 3, a.Doc().Text()[1:2] == key) }

// catchUpAnew gives a laptop a new session, in which it has pushed nothing yet.
func (s *scene) catchUpAnew(a *actor) {
	a.link = s.service.Connect(true)
	a.Reset()
	a.link.Send(a.Poll()...)
	a.deliver()
}

// replaceOwner has another owner take the log up.
func (s *scene) replaceOwner(term uint64) {
	archive, err := s.service.Archive()
	s.ok(err)
	s.service, err = service.New(text.Pinned, archive, term)
	s.ok(err)
}

func (s *scene) assertBothRead(want string) {
	s.Helper()
	for _, a := range []*actor{s.bob, s.ann, s.bob} {
		s.sync(a)
	}
	if ann, bob := s.ann.Doc().Text(), s.bob.Doc().Text(); ann != want || bob != want || !s.bob.Status().Settled {
		s.Errorf("they read %q and %q, not %q", ann, bob, want)
	}
}

func TestOfTwoPushesThatCanTieTheLaterMayBeSwapped(t *testing.T) {
	for _, keys := range [][2]string{{"a", "\n"}, {"\n", "b"}, {"\n", "\n"}, {"a", "b"}} {
		s := newGuardedScene(t)
		anns, bobs := s.press(s.ann, 1, keys[0]), s.press(s.bob, 1, keys[1])
		s.ann.link.Send(anns...)
		s.bob.link.Send(bobs...)
		s.bob.deliver()
		want, canTie := s.bob.Doc().Text(), slices.Contains(keys[:], "\n")
		if swapped := s.bob.Swap(1, 2, 3, true) || s.bob.Swap(1, 2, 3, false); swapped != canTie || s.bob.Status().Settled == canTie {
			t.Fatalf("%q: Bob has swapped: %v; his status is %+v", keys, swapped, s.bob.Status())
		} else if swapped {
			want = "<" + want[2:3] + want[1:2] + ">"
		}
		s.bob.link.Send(bobs...)
		s.assertBothRead(want)
	}
}

func TestThePushesBehindAVoidOneAreVoid(t *testing.T) {
	s := newGuardedScene(t)
	s.ann.link.Send(s.press(s.ann, 1, "a")...)
	s.bob.link.Send(s.press(s.bob, 1, "\n")...)
	s.bob.link.Send(s.press(s.bob, 2, "b")...)
	s.bob.deliver()
	want := "<a\nb>"
	if s.bob.Swap(1, 2, 4, false) {
		want = "<\nba>"
	} else if !s.bob.Swap(1, 3, 4, true) {
		t.Fatal("Bob cannot move his text")
	}
	s.assertBothRead(want)
}

func TestAPushThatIsDelayedBeyondTheNextAnswerIsVoid(t *testing.T) {
	s := newGuardedScene(t)
	s.ann.link.Send(s.press(s.ann, 1, "a")...)
	s.bob.deliver()
	delayed, oldLink := s.press(s.bob, 2, "b"), s.bob.link
	s.catchUpAnew(s.bob)
	if !s.bob.swapKey("b") {
		t.Fatal("Bob cannot move his text")
	}
	oldLink.Send(delayed...)
	s.bob.link.Send(delayed...)
	s.replaceOwner(2)
	s.catchUpAnew(s.ann)
	s.catchUpAnew(s.bob)
	s.bob.link.Send(delayed...)
	s.assertBothRead("<ba>")
}

// The adopted state may have typing that ties with the push, and that the owner has never logged by itself.
func TestAGuardedPushThatIsDelayedBeyondAnAdoptionIsLoggedOnlyOnceSentAgain(t *testing.T) {
	s := newRestored(t)
	s.ok(s.sync(s.ann))
	s.ann.MendsTies = true
	delayed := s.press(s.ann, 0, "§")
	s.ok(s.sync(s.bob))
	adopted := s.service.Ledger().Index
	s.ann.link.Send(delayed...)
	if l := s.service.Ledger(); l.Adopted == 0 || l.Index != adopted {
		t.Fatalf("the adoption is at %d, and the log has gone from %d to %d", l.Adopted, adopted, l.Index)
	}
	s.ok(s.sync(s.ann))
	got := s.ann.Doc().Text()
	if s.assertBothRead(got); strings.Count(got, "§") != 1 || !strings.Contains(got, "lost ") || len(s.notices) > 0 {
		t.Errorf("they read %q, with the notices %v", got, s.notices)
	}
}

func TestAGuardedPushThatMayBeLoggedIsNeverSwapped(t *testing.T) {
	for name, do := range map[string]func(s *scene, push [][]byte){
		"its echo is lost": func(s *scene, push [][]byte) { s.bob.link.Send(push...) },
		"the log has lost it, and goes on in another term": func(s *scene, push [][]byte) {
			old := s.bob.link
			s.replaceOwner(2)
			old.Send(push...)
			s.catchUpAnew(s.ann)
		},
		"it was repeated without a guard": func(s *scene, _ [][]byte) {
			s.bob.Reset()
			s.bob.Push(9)
		},
		"the laptop has restarted": func(s *scene, _ [][]byte) {
			s.bob.Reset()
			s.restartBob(7)
			s.bob.save()
		},
	} {
		s := newGuardedScene(t)
		do(s, s.press(s.bob, 1, "b"))
		s.ann.MendsTies = false
		s.ann.link.Send(s.press(s.ann, 1, "\n")...)
		if s.catchUpAnew(s.bob); s.bob.Doc().Len() != 4 || s.bob.swapKey("b") {
			t.Errorf("%s: Bob has not caught up, or has changed his edits", name)
		}
		s.assertBothRead(s.bob.Doc().Text())
	}
}

func TestACoEditorWhoAlwaysGetsInFirstKeepsNobodyOut(t *testing.T) {
	for swaps, limit := range map[bool]int{false: maxSetbacks, true: maxSetbacksAfterSwap} {
		s := newGuardedScene(t)
		s.ann.MendsTies = false
		s.bob.options.Crossing = func() func() {
			return func() {
				at := strings.Index(s.bob.Doc().Text(), "\n")
				_ = swaps && (s.bob.Swap(at, at+1, at+2, true) || s.bob.Swap(at-1, at, at+1, false))
			}
		}
		out := s.press(s.bob, 1, "\n")
		for trips := 0; s.bob.Status().Unsaved > 0; trips++ {
			if trips > 2*(limit+1) { // a swap takes one of its own
				t.Fatalf("Bob's edit is not saved after %d round trips", trips)
			}
			s.ann.link.Send(s.press(s.ann, s.ann.Doc().Len()-1, "a")...)
			s.bob.link.Send(out...)
			s.ann.deliver()
			s.bob.deliver()
			s.bob.save()
			out = s.bob.Poll()
		}
		s.assertBothRead(s.bob.Doc().Text())
	}
}

func TestABreakFollowsACoEditorsWordsUntilTheyPause(t *testing.T) {
	const words = " and so to bed."
	for _, annTypes := range []bool{false, true} {
		s := newGuardedScene(t)
		typist, splitter := s.bob, s.ann
		if annTypes {
			typist, splitter = s.ann, s.bob
		}
		splitter.options.Crossing = func() func() {
			return func() {
				if at, end := strings.Index(splitter.Doc().Text(), "\n"), splitter.Doc().Len()-1; at+1 < end {
					splitter.Swap(at, at+1, end, true)
				}
			}
		}
		out := s.press(splitter, 1, "\n")
		for i, key := range words {
			typist.link.Send(s.press(typist, 1+i, string(key))...)
			splitter.link.Send(out...)
			typist.deliver()
			splitter.deliver()
			splitter.save()
			out = splitter.Poll()
		}
		splitter.link.Send(out...)
		s.sync(splitter)
		s.assertBothRead("<" + words + "\n>")
	}
}

func TestALaptopPushesWithoutGuardsToAnOwnerThatRefusesThem(t *testing.T) {
	s := newGuardedScene(t)
	out := append(s.press(s.bob, 1, "a"), s.press(s.bob, 2, "\n")...)
	for range 3 {
		for _, msg := range out {
			if p, err := protocol.DecodePush(msg); err == nil && p.Guard != protocol.NoText {
				msg[1] |= 64 // a flag that this owner does not know, as 1.0's knows no guard
			}
			s.bob.link.Send(msg)
		}
		for _, msg := range s.bob.link.Inbox {
			s.ok(s.bob.Receive(msg))
		}
		s.bob.link.Inbox, out = nil, s.bob.Poll()
	}
	if !s.bob.Status().Settled {
		t.Errorf("Bob's status is %+v", s.bob.Status())
	}
	s.bob.options.OnNotice = nil
	s.bob.link.Send([]byte{protocol.MsgPush})
	if s.bob.deliver(); s.bob.Status().Refusal == nil {
		t.Error("Bob ignores a refusal that is for no guard")
	}
}

// Both swap whatever they can. Pushes are delayed, and repeated on any session that their laptop has had.
func TestEachKeyIsLoggedOnceWhateverBefallsGuardedPushes(t *testing.T) {
	swaps := 0
	for seed := range uint64(200) {
		s, r := newGuardedScene(t), rand.New(rand.NewPCG(seed, 2))
		actors := []*actor{s.ann, s.bob}
		waiting, pushes, links := map[*actor][][]byte{}, map[*actor][][]byte{}, map[*actor][]*service.Link{}
		reconnect := func(a *actor) {
			links[a], waiting[a] = append(links[a], a.link), nil
			a.link = s.service.Connect(true)
			a.Reset()
		}
		typed := []rune("<>")
		for step := range 150 {
			a := actors[r.IntN(2)]
			switch n := r.IntN(40); {
			case n < 10:
				key := []rune{'\n', rune(0x100 + step), rune(0x100 + step)}[r.IntN(3)]
				_, err := a.Insert(r.IntN(3), string(key))
				s.ok(err)
				typed = append(typed, key)
			case n < 20:
				a.link.Send(waiting[a]...)
				waiting[a] = nil
			case n < 30:
				a.deliver()
			case n < 36 && len(pushes[a]) > 0:
				all := append(links[a], a.link)
				all[r.IntN(len(all))].Send(pushes[a][max(0, len(pushes[a])-1-r.IntN(6))])
			case n < 38:
				reconnect(a)
			case n < 39:
				_ = s.service.Cut() // it may have to wait for the last
			case r.IntN(3) == 0:
				s.replaceOwner(uint64(2 + step))
				reconnect(s.ann)
				reconnect(s.bob)
			}
			if from := r.IntN(3); from+2 <= a.Doc().Len() && a.Swap(from, from+1, from+2, r.IntN(2) == 0) {
				swaps++
			}
			a.save()
			for _, msg := range a.Poll() {
				if waiting[a] = append(waiting[a], msg); protocol.KindOf(msg) == protocol.MsgPush {
					pushes[a] = append(pushes[a], msg)
				}
			}
		}
		for _, a := range slices.Repeat(actors, 6) {
			a.link.Send(waiting[a]...)
			waiting[a] = nil
			s.sync(a)
		}
		s.assertBothRead(s.ann.Doc().Text())
		got := []rune(s.ann.Doc().Text())
		slices.Sort(got)
		if slices.Sort(typed); t.Failed() || !slices.Equal(got, typed) {
			t.Fatalf("seed %d: the text has %q, not %q", seed, string(got), string(typed))
		}
	}
	if swaps < 1000 {
		t.Errorf("only %d swaps were made", swaps)
	}
}

func TestABacklogIsNotSentAgainForEachOfACoEditorsKeys(t *testing.T) {
	s := newGuardedScene(t)
	s.ann.MendsTies = false
	s.ann.link.Send(s.press(s.ann, 1, "a")...)
	s.bob.deliver()
	_, err := s.bob.Insert(0, strings.Repeat("Chapter\n", protocol.PushWindow/8))
	s.ok(err)
	_, err = s.bob.Insert(s.bob.Doc().Len()-2, "b")
	s.ok(err)
	if at := s.bob.Doc().Len() - 3; !s.bob.Swap(at, at+1, at+2, true) {
		t.Fatal("Bob cannot move his text")
	}
	sent := 0
	for s.bob.save(); s.bob.Status().Unsaved > 0; s.bob.deliver() {
		out := s.bob.Poll()
		sent += len(slices.Concat(out...))
		s.ann.link.Send(s.press(s.ann, s.ann.Doc().Len(), "a")...)
		s.bob.link.Send(out...)
		s.ann.deliver()
	}
	if sent > 5*protocol.PushWindow {
		t.Errorf("Bob has sent his backlog %d times", sent/protocol.PushWindow)
	}
}

func TestNoEditCountsAsSavedBeforeItsSwappedPassageIs(t *testing.T) {
	s := newGuardedScene(t)
	s.ann.link.Send(s.press(s.ann, 1, "a")...)
	s.bob.link.Send(s.press(s.bob, 1, "\n")...)
	s.bob.deliver()
	s.press(s.bob, 4, "b")
	if s.catchUpAnew(s.bob); !s.bob.swapKey("\n") {
		t.Fatal("Bob cannot move his text")
	}
	for s.bob.Status().Unsaved > 0 {
		if saved := s.bob.Status().Saved; saved > 0 {
			t.Fatalf("%d of Bob's actions count as saved, though the first is not", saved)
		}
		s.bob.sendItems(1)
	}
	if status := s.bob.Status(); status.Saved != status.Made {
		t.Errorf("Bob's status is %+v", status)
	}
}

func TestARefusalOfAGuardMayFollowOneThatEndsTheSession(t *testing.T) {
	s := newGuardedScene(t)
	s.press(s.bob, 1, "a")
	for _, code := range []protocol.Code{protocol.AskAgain, protocol.Malformed} {
		s.ok(s.bob.Receive(protocol.Refuse(code, "says release 1.0").Encode()))
	}
	s.assertBothRead("<a>")
}
