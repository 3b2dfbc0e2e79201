package text

import (
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// A siege logs forged edits, in Batches as a laptop gets them, on a document that is watched.
type siege struct {
	*testing.T
	*Doc
	mirror delta.Delta
	tick   uint32
}

func newSiege(t *testing.T, length int) *siege {
	s := &siege{T: t, Doc: New()}
	edits, _ := s.Insert(Author{Replica: 1}, 0, strings.Repeat("abcdefgh", length/8))
	for _, e := range edits {
		s.ok(s.Apply(e))
	}
	s.takeCut(0)
	s.mirror = s.Delta()
	s.Watch(func(patch delta.Delta) { s.mirror = delta.Compose(s.mirror, patch) })
	return s
}

func (s *siege) ok(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *siege) takeCut(keep ...uint32) {
	_, err := s.Compact(keep)
	s.ok(err)
}

// log applies n edits, which are under cut 1 and by replica 2 unless they say otherwise.
func (s *siege) log(n int, edit func(i uint32) Edit) {
	for from := 0; from < n; from += 2000 {
		s.ok(s.Batch(func() error {
			for i := from; i < min(n, from+2000); i++ {
				e := edit(uint32(i))
				s.tick++
				e.Stamp = Stamp{max(1, e.Stamp.Cut), 1, max(2, e.Stamp.Replica), s.tick}
				s.ok(s.Apply(e))
			}
			return nil
		}))
	}
}

// end checks that an honest writer can still move text, and that all is sound after a cut and a reload.
func (s *siege) end(length int) {
	if !s.mirror.Equal(s.Delta()) || s.Len() != length {
		s.Fatalf("%d characters show, and the patches add up to %d; there should be %d", s.Len(), s.mirror.Len(), length)
	}
	_, err := s.Move(Author{Replica: 1 << 40}, 0, length/2, length)
	s.ok(err)
	s.takeCut(s.Pins()...)
	loaded, err := Load(s.Snapshot())
	s.ok(err)
	s.ok(loaded.Verify())
	if loaded.Text() != s.Logged().Text() || !s.mirror.Equal(s.Delta()) {
		s.Fatal("it reads otherwise")
	}
}

func number(n uint32) Name { return Name{Number: n} }

func moveOf(at Name, size uint32, ranges ...Range) Edit {
	return Edit{Kind: Move, At: at, Claim: Claim{Size: size}, Ranges: ranges}
}

var hostileMoves = map[string]func(s *siege, n uint32){
	// Each character is moved to just after the one before, so each slot is within the last.
	"nested slots": func(s *siege, n uint32) {
		s.log(int(n)-2, func(i uint32) Edit { return moveOf(number(i+1), 1, Range{At: number(i + 2), End: number(i + 3)}) })
		s.end(int(n))
	},
	// Each slot is held by the one before, and the first by the last.
	"one long cycle": func(s *siege, n uint32) {
		s.log(int(n)-1, func(i uint32) Edit {
			next := (i + 1) % (n - 1)
			return moveOf(number(i+1), 1, Range{At: number(next + 1), End: number(next + 2)})
		})
		s.end(int(n))
	},
	"slots that hold themselves": func(s *siege, n uint32) {
		s.log(int(n)-1, func(i uint32) Edit { return moveOf(number(i+1), 1, Range{At: number(i + 1), End: number(i + 2)}) })
		s.end(int(n))
	},
	"moves that all overlap": func(s *siege, n uint32) {
		s.log(int(n)/4, func(i uint32) Edit { return moveOf(Name{}, n-i, Range{At: number(i + 1), End: number(n - i)}) })
		s.end(int(n))
	},
	"releases from what is no slot": func(s *siege, n uint32) {
		s.log(int(n), func(i uint32) Edit { return moveOf(Name{}, 1, Range{At: number(1), From: number(i + 1)}) })
		s.end(int(n))
	},
	"Hides by ever new replicas": func(s *siege, n uint32) {
		s.log(int(n), func(i uint32) Edit {
			return Edit{Kind: Hide, Stamp: Stamp{Replica: uint64(i + 3)}, Claim: Claim{Size: i + 1}, Spans: []Span{{number(1), 8}}}
		})
		s.end(int(n) - 8)
	},
	"Keeps of one closed character": func(s *siege, n uint32) {
		first := []Span{{number(1), 1}}
		s.log(1, func(uint32) Edit { return Edit{Kind: Hide, Claim: Claim{Size: n}, Spans: first} })
		for range Grace + 1 {
			s.takeCut(1)
		}
		s.log(int(n), func(i uint32) Edit { return Edit{Kind: Keep, Claim: Claim{Size: i + 1}, Spans: first, Text: "a"} })
		s.end(int(n))
	},
}

// Eight times as many edits, on a text eight times as long, may take far longer on a busy machine. But they allocate
// nothing like 64 times as much.
func TestHostileMovesCostInProportion(t *testing.T) {
	for name, attack := range hostileMoves {
		t.Run(name, func(t *testing.T) {
			var bytes [2]uint64
			for i, n := range []int{1000, 8000} {
				bytes[i] = allocated(func() { attack(newSiege(t, n), uint32(n)) })
			}
			if bytes[1] > 24*bytes[0] {
				t.Errorf("it allocates %d bytes, and then %d", bytes[0], bytes[1])
			}
		})
	}
}

func TestSlotsMayBeNestedToAnyDepth(t *testing.T) {
	const depth = 100_000
	s := newSiege(t, depth)
	s.Watch(nil)
	want := s.Text()
	s.log(depth-2, func(i uint32) Edit { return moveOf(number(i+1), 1, Range{At: number(i + 2), End: number(i + 3)}) })
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	if s.Text() != want {
		t.Error("it reads otherwise")
	}
}

func TestOnlyEightReplicasCanUndoTheirHidesOfOneCharacter(t *testing.T) {
	for hiders, want := range map[uint32]int{maxHiders: 8, maxHiders + 1: 7} {
		s, first := newSiege(t, 8), []Span{{number(1), 1}}
		s.log(int(hiders), func(i uint32) Edit {
			return Edit{Kind: Hide, Stamp: Stamp{Replica: uint64(i + 2)}, Claim: Claim{Size: 1}, Spans: first}
		})
		s.log(int(hiders), func(i uint32) Edit { return Edit{Kind: Keep, Undoes: uint64(i + 2), Spans: first, Text: "a"} })
		undone := s.Len()
		s.log(1, func(uint32) Edit { return Edit{Kind: Keep, Claim: Claim{Size: 1}, Spans: first, Text: "a"} })
		if undone != want || s.Len() != 8 {
			t.Errorf("with %d hiders, %d characters show after their undos, and %d after a move", hiders, undone, s.Len())
		}
	}
}

// A passage that has more pieces than one edit can list, and more text than one Keep can carry, moves whole.
func TestAVeryScatteredPassageMoves(t *testing.T) {
	const length = 3 * MaxText
	s := newSiege(t, length)
	s.log(3*MaxSpans, func(i uint32) Edit { return moveOf(number(8*i+5), 2, Range{At: number(8*i + 1), End: number(8*i + 3)}) })
	for _, to := range []int{length, 0} {
		before, at := s.Text(), (length-to)/4
		edits, err := s.Move(Author{Replica: 9}, at, length*3/4, to)
		s.ok(err)
		for _, e := range edits {
			s.ok(e.Check())
		}
		split := max(at, to*3/4)
		if s.Text() != before[split:]+before[:split] || !s.mirror.Equal(s.Delta()) {
			t.Errorf("moved to %d, it reads otherwise", to)
		}
	}
}

func TestMovingAParagraphToAndFroTakesNoMoreEachTime(t *testing.T) {
	for _, places := range [][][2]int{{{0, 600}, {300, 0}}, {{0, 600}}, {{300, 900}, {600, 0}, {0, 600}}} {
		s := newSiege(t, 2000)
		for i := range 300 {
			move := places[i%len(places)]
			edits, err := s.Move(Author{Replica: 2}, move[0], 300, move[1])
			s.ok(err)
			for _, e := range edits {
				s.ok(s.Apply(e))
				if len(e.Ranges) > 6 {
					t.Fatalf("move %d of %v has %d ranges", i, places, len(e.Ranges))
				}
			}
			if i%50 == 0 {
				s.takeCut()
			}
		}
	}
}

// A fast reviser must not fill a manuscript with what could still be undone.
func TestHiddenTextIsNoPartOfTheShownWeight(t *testing.T) {
	s := newSiege(t, 8000)
	s.log(4000, func(i uint32) Edit {
		return Edit{Kind: Hide, Claim: Claim{Size: 1}, Spans: []Span{{number(2*i + 1), 1}}}
	})
	s.takeCut()
	if all, shown := s.Weights().Content, s.ShownWeights().Content; all < 4000*RunWeight || shown > 4000+RunWeight {
		t.Errorf("it weighs %d, and what shows %d", all, shown)
	}
}

func TestTextThatAnUnsentKeepShowsHasANameDuringTheCutThatClosesIt(t *testing.T) {
	s := newSiege(t, 8)
	sure(s.Keep(Author{Replica: 9}, 2, 2, Claim{Size: 2}))
	s.log(2, func(i uint32) Edit { // the second ends the grace of the first
		return Edit{Kind: Hide, Spans: []Span{{number(3 + 4*i), 2}}, Claim: Claim{Size: 2}, Generation: 1 + 2*i}
	})
	sure(s.StartCut([]uint32{1}))
	sure(s.Insert(Author{Replica: 9}, 3, "X"))
	if s.FinishCut(); s.Text() != "abcXdef" {
		t.Errorf("it reads %q", s.Text())
	}
}
