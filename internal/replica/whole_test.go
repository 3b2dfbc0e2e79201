package replica

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// newWholeScene returns one in which both laptops have caught up, and the number of edits in each entry that is logged later.
func newWholeScene(t *testing.T) (s *scene, logged *[]int) {
	s, logged = newScene(t), new([]int)
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	s.service.OnEntry = func(_ uint64, e *manuscriptlog.Entry) {
		if e.Kind == manuscriptlog.Edits {
			*logged = append(*logged, len(e.Edits))
		}
	}
	return s, logged
}

// typeLines makes so many edits, of 1,000 characters each.
func (a *actor) typeLines(n int) (err error) {
	for i := 0; i < n && err == nil; i++ {
		_, err = a.Insert(0, strings.Repeat("word ", 200))
	}
	return err
}

// typeTogether is typeLines for edits that are joined, as those of a move are.
func (a *actor) typeTogether(n int) error {
	defer a.joinLast(n)
	return a.typeLines(n)
}

func (s *scene) settle(actors ...*actor) {
	s.Helper()
	for _, a := range actors {
		for tries := 0; s.sync(a) == nil && !a.Status().Settled; tries++ {
			if tries == 20 {
				s.Fatalf("the laptop is stuck: %+v", a.Status())
			}
		}
	}
	if !s.ann.Doc().Delta().Equal(s.bob.Doc().Delta()) {
		s.Fatal("the laptops read differently")
	}
}

func TestEditsThatAreMadeTogetherAreOneEntryAfterARestartToo(t *testing.T) {
	t.Parallel()
	for _, lines := range []int{2, 50, 700} {
		for _, restart := range []bool{false, true} {
			s, logged := newWholeScene(t)
			s.ok(s.bob.typeLines(3))
			s.ok(s.bob.typeTogether(lines))
			s.ok(s.bob.typeTogether(4))
			s.ok(s.bob.typeLines(5))
			if s.bob.save(); restart {
				s.bob.link.Close()
				s.bob = s.open(3, s.bob.disk)
			}
			s.settle(s.bob, s.ann)
			if want := []int{3, lines, 4, 5}; !slices.Equal(*logged, want) {
				t.Errorf("with a restart %v, the entries have %v edits, and not %v", restart, *logged, want)
			}
		}
	}
}

func TestEditsBeyondTheBoundOfAWholePushAreStillSaved(t *testing.T) {
	t.Parallel()
	s, logged := newWholeScene(t)
	s.ok(s.bob.typeTogether(2000))
	s.settle(s.bob, s.ann)
	if len(*logged) != 2 {
		t.Errorf("the entries have %v edits", *logged)
	}
	for _, msg := range s.up {
		if part, err := protocol.DecodePushPart(msg); len(msg) > protocol.LongPush || err == nil && part.Total > protocol.MaxWhole {
			t.Fatalf("a message has %d bytes, of %d", len(msg), part.Total)
		}
	}
}

func TestALongPushIsLoggedOnceThoughItsPartsAreLostOrDoubled(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s, logged := newWholeScene(t)
		random, bob := rand.New(rand.NewPCG(seed, 0)), s.bob
		s.ok(bob.typeTogether(600))
		var sent [][]byte
		for range 30 {
			bob.save()
			for _, msg := range bob.Poll() {
				sent = append(sent, msg)
				switch random.IntN(40) {
				case 0:
				case 1:
					bob.link.Send(sent[random.IntN(len(sent))], msg)
				default:
					bob.link.Send(msg)
				}
			}
			for _, msg := range bob.link.Inbox {
				s.ok(bob.Receive(msg))
			}
			bob.link.Inbox = nil
		}
		s.reconnect(bob)
		s.settle(bob, s.ann)
		if !slices.Equal(*logged, []int{600}) {
			t.Errorf("with seed %d, the entries have %v edits", seed, *logged)
		}
	}
}

func TestAnImportIsRefusedIfAnotherIsLoggedAfterItHasRead(t *testing.T) {
	t.Parallel()
	s, logged := newWholeScene(t)
	s.ok(s.ann.typeLines(2))
	s.ok(s.ann.EndImport(manuscriptlog.Receipt{File: 1}))
	s.ok(s.bob.typeLines(3))
	s.ok(s.bob.EndImport(manuscriptlog.Receipt{File: 2}))
	s.ok(s.sync(s.ann))
	s.ok(s.sync(s.bob))
	if refusal := s.bob.Status().Refusal; refusal == nil || refusal.Code != protocol.Overtaken || !slices.Equal(*logged, []int{2}) {
		t.Errorf("the second import gets %v, and the entries have %v edits", refusal, *logged)
	}

	s.ok(s.ann.EndImport(manuscriptlog.Receipt{File: 3})) // with no edits
	s.ok(s.sync(s.ann))
	want := []manuscriptlog.Receipt{{Laptop: s.ann.ID(), File: 1}}
	if l := s.service.Ledger(); !s.ann.Status().Settled || !slices.Equal(l.Receipts, want) || l.Hash() != s.ann.Ledger().Hash() {
		t.Errorf("one laptop has left the receipts %v", l.Receipts)
	}
}

// The Keeps of a long passage take several pushes' worth of bytes.
func TestAMoveIsLoggedWithItsKeeps(t *testing.T) {
	t.Parallel()
	s, logged := newWholeScene(t)
	s.ok(s.bob.typeLines(200))
	s.settle(s.bob, s.ann)
	*logged = nil
	edits, err := s.bob.Act(false, func(by text.Author) ([]text.Edit, error) { return s.bob.Doc().Move(by, 0, 150_000, s.bob.Doc().Len()) })
	s.ok(err)
	if s.settle(s.bob, s.ann); len(edits) < 5 || !slices.Equal(*logged, []int{len(edits)}) {
		t.Errorf("its %d edits are in entries of %v", len(edits), *logged)
	}
}
