package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// newTie has Bob, offline, type "BOB" where Ann types "ANN", among other edits. He has then caught up, and pushed nothing.
func newTie(t *testing.T, seed uint64, beforeCatchingUp func(*scene)) (s *scene, at int, bobIsFirst bool) {
	s = newScene(t)
	s.sync(s.bob)
	s.save(s.ann, "[<>]")
	s.sync(s.bob)
	s.bob.link.Close()
	s.bob.Reset()
	r := rand.New(rand.NewPCG(seed, 0))
	must := func(_ any, err error) { t.Helper(); s.ok(err) }
	place := func(a *actor, of string) int { return len([]rune(strings.Split(a.Doc().Text(), of)[0])) }
	for _, key := range []string{"B", "xy", "O", "B"} {
		if r.IntN(2) == 0 {
			s.edit(s.bob) // at the start of the text
		}
		must(s.bob.Insert(place(s.bob, ">"), key))
		if key == "xy" {
			must(s.bob.Delete(place(s.bob, ">")-2, 2))
		}
	}
	must(s.bob.Mark(place(s.bob, "BOB"), 2, delta.Attribute{Type: "comment", Name: "bob's", Value: "true"}))
	s.edit(s.bob)
	s.bob.save()
	if r.IntN(2) == 0 {
		s.ok(s.service.Cut())
		s.sync(s.ann)
	}
	must(s.ann.Insert(place(s.ann, ">"), "ANN"))
	s.sync(s.ann)
	beforeCatchingUp(s)
	s.bob.save()
	s.bob.link = s.service.Connect(true)
	s.bob.Reset()
	s.bob.link.Send(s.bob.Poll()...)
	s.bob.deliver()
	return s, place(s.bob, "<") + 1, strings.Contains(s.bob.Doc().Text(), "BOBANN")
}

func TestSwappedTextIsLoggedOnceAndNothingElseChanges(t *testing.T) {
	for seed := range uint64(40) {
		s, at, bobIsFirst := newTie(t, seed, func(s *scene) {
			for run := range seed % 3 {
				private := s.bob.Private()
				s.bob = s.open(20+run, s.bob.disk)
				s.bob.RestorePrivate(private)
				s.bob.save()
			}
		})
		doc := s.bob.Doc()
		want := doc.Slice(0, at)
		for _, part := range []delta.Delta{doc.Slice(at+3, at+6), doc.Slice(at, at+3), doc.Slice(at+6, doc.Len())} {
			want = delta.Compose(want, append(delta.Delta{{Retain: len([]rune(want.Text()))}}, part...))
		}
		if s.bob.Swap(at, at+3, at+6, !bobIsFirst) || !s.bob.Swap(at, at+3, at+6, bobIsFirst) {
			t.Fatalf("seed %d: Bob must be able to move his own text, and only that", seed)
		}
		if len(s.bob.Poll()) > 0 {
			t.Fatalf("seed %d: the changed edits are pushed before they are on the disk", seed)
		}
		typed := ""
		for _, e := range s.bob.Unsent() {
			typed += e.Text
		}
		if s.bob.save(); seed%2 == 0 {
			s.bob = s.open(7, s.bob.disk)
		}
		s.bob.options.OnNotice = func(n Notice) { t.Errorf("seed %d: Bob is told: %s", seed, n.Reason) }
		s.sync(s.bob)
		s.sync(s.ann)
		if got := s.ann.Doc().Delta(); !got.Equal(want) || !s.bob.Doc().Delta().Equal(want) || strings.Count(typed, "B") != 2 {
			t.Fatalf("seed %d: Bob has sent %q, and Ann reads\n%v, not\n%v", seed, typed, got, want)
		}
	}
}

func TestTextThatMayHaveBeenPushedIsNeverSwapped(t *testing.T) {
	for name, do := range map[string]func(*scene){
		"a push that has not arrived": func(s *scene) { s.bob.Push(1000) },
		"a restart":                   func(s *scene) { s.bob = s.open(7, s.bob.disk) },
		"a push and a restart": func(s *scene) {
			private := s.bob.Private()
			for range 2 { // it must write before it may push
				disk, pushed := s.bob.disk, len(s.bob.Push(1000)) > 0
				if s.open(7, disk).RestorePrivate(private) == pushed {
					t.Errorf("Bob has pushed: %v; his disk says otherwise", pushed)
				}
				s.bob.save()
			}
			s.bob = s.open(7, s.bob.disk)
			s.bob.RestorePrivate(private)
		},
		"a run that has not said what it pushed": func(s *scene) {
			private := s.bob.Private()
			s.bob = s.open(7, s.bob.disk)
			s.bob.save()
			s.bob = s.open(8, s.bob.disk)
			s.bob.RestorePrivate(private)
		},
	} {
		if s, at, bobIsFirst := newTie(t, 1, do); !s.bob.Status().Following || s.bob.Swap(at, at+3, at+6, bobIsFirst) {
			t.Errorf("after %s, Bob has not caught up, or has changed his edits", name)
		}
	}
}

func TestTextIsNotSwappedIfAMarkOnOtherTextNamesIt(t *testing.T) {
	s, at, bobIsFirst := newTie(t, 1, func(s *scene) {
		from := len([]rune(strings.Split(s.bob.Doc().Text(), "<")[0]))
		_, err := s.bob.Mark(from, 2, delta.Attribute{Type: "comment", Name: "across", Value: "true"})
		s.ok(err)
	})
	before := s.bob.Doc().Delta()
	if s.bob.Swap(at, at+3, at+6, bobIsFirst) || !s.bob.Doc().Delta().Equal(before) {
		t.Error("the text has changed")
	}
}

func TestAnySwapAmongRandomEditsChangesNothingAroundIt(t *testing.T) {
	swaps := 0
	for seed := range uint64(60) {
		s, r := newScene(t), rand.New(rand.NewPCG(seed, 1))
		s.sync(s.bob)
		s.bob.options.OnNotice = func(n Notice) { t.Fatalf("seed %d: Bob is told: %s", seed, n.Reason) }
		s.bob.MendsTies = true
		for range 60 {
			a := []*actor{s.ann, s.bob, s.bob}[r.IntN(3)]
			at, n := r.IntN(12), 1+r.IntN(3)
			var err error
			switch r.IntN(12) {
			case 0:
				_, err = a.Delete(at, n)
			case 1:
				_, err = a.Mark(at, n, delta.Attribute{Type: []string{"bold", "link"}[r.IntN(2)], Value: []string{"", "true"}[r.IntN(2)]})
			case 2:
				s.sync(a)
			case 3: // Bob hears of it all, and pushes nothing
				s.sync(s.ann)
				_ = s.service.Cut() // it may have to wait for the last
				s.bob.deliver()
			default:
				_, err = a.Insert(at, []string{"x", "é😀", "\n", "\nyz"}[r.IntN(4)])
			}
			s.ok(err)
			for range 4 {
				doc, from := s.bob.Doc(), r.IntN(12)
				middle := from + 1 + r.IntN(3)
				to := middle + 1 + r.IntN(3)
				before, first, second, after := doc.Slice(0, from), doc.Slice(from, middle), doc.Slice(middle, to), doc.Slice(to, doc.Len())
				if s.bob.Swap(from, middle, to, r.IntN(2) == 0) {
					swaps++
					first, second = second, first
				}
				if !doc.Slice(0, from).Equal(before) || doc.Slice(from, to).Text() != first.Text()+second.Text() || !doc.Slice(to, doc.Len()).Equal(after) {
					t.Fatalf("seed %d: after a swap at %d, %d and %d it reads %v", seed, from, middle, to, doc.Slice(0, 20))
				}
			}
		}
		for _, a := range []*actor{s.ann, s.bob, s.ann} {
			s.sync(a)
		}
		if s.bob.Status().Unsaved > 0 || !s.ann.Doc().Delta().Equal(s.bob.Doc().Delta()) {
			t.Fatalf("seed %d: the laptops differ", seed)
		}
	}
	if swaps < 200 {
		t.Errorf("only %d swaps were made", swaps)
	}
}

func TestABackupOfTheDiskFromBeforeASwapDoublesNothing(t *testing.T) {
	for seed := range uint64(4) {
		var backup [][]byte
		s, at, bobIsFirst := newTie(t, seed, func(s *scene) { backup = append(backup, s.bob.disk...) })
		s.bob.Swap(at, at+3, at+6, bobIsFirst)
		s.sync(s.bob)
		want := s.bob.Doc().Delta()
		s.bob = s.open(9, backup)
		s.sync(s.bob)
		if s.sync(s.ann); !s.ann.Doc().Delta().Equal(want) || !s.bob.Doc().Delta().Equal(want) {
			t.Errorf("seed %d: the text has changed", seed)
		}
	}
}

// newLongerTie is a tie after which Bob has gone on editing, and perhaps restarted. It returns his disk from before that.
func newLongerTie(t *testing.T, seed uint64) (s *scene, backup [][]byte) {
	s, at, bobIsFirst := newTie(t, seed, func(s *scene) {
		backup = slices.Clone(s.bob.disk)
		if seed%2 == 1 {
			s.restartBob(20)
		}
		for range seed % 3 * 4 {
			_, err := s.bob.Insert(0, "-")
			s.ok(err)
		}
	})
	if !s.bob.Swap(at, at+3, at+6, bobIsFirst) {
		t.Fatalf("seed %d: Bob cannot move his text", seed)
	}
	s.bob.save()
	s.bob.save()
	return s, backup
}

// sendItems has the log take so many more of a laptop's items.
func (a *actor) sendItems(n int) {
	a.Push(0)
	a.save()
	for range n {
		a.link.Send(a.Push(1)...)
		a.deliver()
	}
}

func (s *scene) restartBob(seed uint64) {
	s.bob.save()
	private := s.bob.Private()
	s.bob = s.open(seed, s.bob.disk)
	s.bob.RestorePrivate(private)
}

func TestABackupFromBeforeARestartAndASwapDoublesNothing(t *testing.T) {
	for seed := range uint64(12) {
		s, backup := newLongerTie(t, seed)
		s.sync(s.bob)
		want := s.bob.Doc().Delta()
		s.bob = s.open(9, backup)
		s.sync(s.bob)
		if s.sync(s.ann); !s.ann.Doc().Delta().Equal(want) || !s.bob.Doc().Delta().Equal(want) {
			t.Errorf("seed %d: the text has changed", seed)
		}
	}
}

// eachRestoredBackup lets Bob's disk die after each item that he sends after a swap, and restores its backup. It yields the
// text and the copies that he then has.
func eachRestoredBackup(t *testing.T, check func(when, text, kept string)) {
	for seed := range uint64(6) {
		for sent, all := 0, 1; sent <= all; sent++ {
			s, backup := newLongerTie(t, seed)
			all = len(s.bob.outbox.items)
			s.bob.sendItems(sent)

			kept := ""
			s.bob = s.open(9, backup)
			s.bob.options.OnNotice = func(n Notice) { kept += n.Copy.Text() }
			s.sync(s.bob)
			s.sync(s.ann)
			check(fmt.Sprintf("seed %d, if the disk dies after %d of %d items", seed, sent, all), s.ann.Doc().Text(), kept)
		}
	}
}

func TestABackupKeepsAPassageThatWasSwappedAndNeverSent(t *testing.T) {
	eachRestoredBackup(t, func(when, text, kept string) {
		if !strings.Contains(text+kept, "BOB") {
			t.Errorf("%s: the passage is gone", when)
		}
	})
}

func TestABackupSendsAPassageThatWasSwappedAndNeverSent(t *testing.T) {
	knownbug.Open(t, "BG2", "the passage is there 0 times")
	eachRestoredBackup(t, func(when, text, _ string) {
		if n := strings.Count(text, "BOB"); n != 1 {
			t.Errorf("%s: the passage is there %d times", when, n)
		}
	})
}

func TestABackupFromBeforeSeveralSwapsBringsNoDeletedTextBack(t *testing.T) {
	s, backup := newLongerTie(t, 0)
	for range 3 {
		s.sync(s.bob)
		s.sync(s.ann)
		s.save(s.ann, "a")
		s.sync(s.bob)
		_, err := s.bob.Insert(0, "b")
		if s.ok(err); !s.bob.Swap(0, 1, 2, true) {
			t.Fatal("Bob cannot move his text")
		}
	}
	_, err := s.bob.Delete(6, 200)
	s.ok(err)
	s.sync(s.bob)
	want := s.bob.Doc().Delta()
	s.bob = s.open(9, backup)
	s.sync(s.bob)
	if s.sync(s.ann); !s.ann.Doc().Delta().Equal(want) {
		t.Error("the text has changed")
	}
}

// eachRaceOfTwins has Bob, who has swapped, and a copy of his disk from before that send in turns. It yields how often the
// passage is then in the text, and whether either was given a notice.
func eachRaceOfTwins(t *testing.T, check func(when string, times int, told bool)) {
	for seed := range uint64(6) {
		for sent := range 20 {
			for _, swapperFirst := range []bool{false, true} {
				s, backup := newLongerTie(t, seed)
				twin := s.open(9, backup)
				if sent%2 == 1 {
					s.restartBob(30)
				}
				for _, a := range []*actor{twin, s.bob} {
					if a.save(); !a.Status().Following {
						a.link.Send(a.Poll()...)
						a.deliver()
					}
				}
				first, second := twin, s.bob
				if swapperFirst {
					first, second = second, first
				}
				kept := ""
				for _, a := range []*actor{first, second} {
					a.options.OnNotice = func(n Notice) { kept += n.Copy.Text() }
					a.sendItems(0)
				}
				first.sendItems(sent)
				for _, a := range []*actor{second, first, second, first, second, s.ann} {
					s.sync(a)
				}
				got, when := s.ann.Doc().Text(), fmt.Sprintf("seed %d, %d items, swapper first: %v", seed, sent, swapperFirst)
				if got != first.Doc().Text() || got != second.Doc().Text() {
					t.Errorf("%s: the laptops differ", when)
				}
				check(when, strings.Count(got, "BOB"), kept != "")
			}
		}
	}
}

func TestTwinsOfWhichOneHasSwappedKeepThePassage(t *testing.T) {
	eachRaceOfTwins(t, func(when string, times int, told bool) {
		if times == 0 || times > 1 && !told {
			t.Errorf("%s: the passage is there %d times; a notice: %v", when, times, told)
		}
	})
}

func TestTwinsOfWhichOneHasSwappedSendThePassageOnce(t *testing.T) {
	knownbug.Open(t, "BG5", "the passage is there 2 times")
	eachRaceOfTwins(t, func(when string, times int, _ bool) {
		if times != 1 {
			t.Errorf("%s: the passage is there %d times", when, times)
		}
	})
}

func TestASwapNeverLeavesAnEraOut(t *testing.T) {
	for seed := range uint64(20) {
		s := newScene(t)
		s.sync(s.bob)
		s.save(s.ann, "<\n")
		s.sync(s.bob)
		above, start := s.ann.replica, 1000*(seed+1)
		for run, at := range []int{1, 0, 0} {
			for run < 2 && s.bob.replica >= above || run == 2 && s.bob.replica == above { // a lower id starts an era
				start++
				s.restartBob(start)
			}
			above = s.bob.replica
			_, err := s.bob.Insert(at, []string{"BOB", "-", "-"}[run])
			s.ok(err)
		}
		s.ok(s.service.Cut())
		s.sync(s.ann)
		_, err := s.ann.Insert(1, "ANN")
		s.ok(err)
		s.sync(s.ann)
		s.bob.save()
		s.bob.link.Send(s.bob.Poll()...)
		s.bob.deliver()
		s.bob.options.OnNotice = func(n Notice) { t.Errorf("seed %d: Bob is told: %s", seed, n.Reason) }
		want := "--<ANNBOB\n"
		if s.bob.Swap(3, 6, 9, false) {
			want = "--<BOBANN\n"
		}
		s.sync(s.bob)
		if s.sync(s.ann); !strings.HasPrefix(s.ann.Doc().Text(), want) {
			t.Errorf("seed %d: it reads %.20q", seed, s.ann.Doc().Text())
		}
	}
}

// assertPassagesStayWhole has Ann, online, type "2" at the start, then words at a block's end, and then "1" before the
// "2". Bob types at the start meanwhile, and she hears nothing of him.
func assertPassagesStayWhole(t *testing.T, begin func(*scene)) {
	for seed := range uint64(8) {
		s := &scene{TB: t}
		var err error
		s.service, err = service.New(text.Pinned, manuscriptlog.Archive{}, 1)
		s.ok(err)
		s.ann, s.bob = s.open(2*seed+1, nil), s.open(2*seed+2, nil)
		s.ann.MendsTies = true
		s.sync(s.ann)
		s.sync(s.bob)
		begin(s)
		_, err = s.bob.Insert(0, "BOB")
		s.ok(err)
		s.save(s.ann, "2\n")
		_, err = s.ann.Insert(1, " words")
		s.ok(err)
		s.sync(s.ann)
		s.save(s.ann, "1")
		if s.sync(s.bob); !strings.Contains(s.bob.Doc().Text(), "12 words") {
			t.Fatalf("seed %d: it reads %q", seed, s.bob.Doc().Text())
		}
	}
}

func TestWordsAtABlocksEndDoNotSplitTheirWritersPassage(t *testing.T) {
	assertPassagesStayWhole(t, func(s *scene) {
		s.save(s.ann, "One")
		s.sync(s.bob)
	})
}

func TestWordsAtABlocksEndDoNotSplitAManuscriptsFirstPassage(t *testing.T) {
	assertPassagesStayWhole(t, func(*scene) {})
}
