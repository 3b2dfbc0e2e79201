package manuscriptlog

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/text"
)

// A story is a ledger, with short ways to add to its log.
type story struct {
	*Ledger
	t *testing.T
}

func (s story) fork() story { return story{s.Clone(), s.t} }

func (s story) log(e Entry) {
	if err := s.Apply(&e); err != nil {
		s.t.Fatal(err)
	}
}

// write has a laptop start for the nth time, and type.
func (s story) write(laptop, start uint64) {
	cut := s.Newest().Cut
	s.log(Entry{Kind: Grant, ID: laptop, Number: start * AsksPerStart, Cut: cut})
	edit := text.Edit{Kind: text.Insert, Text: "a", Stamp: text.Stamp{Cut: cut, Era: 1, Replica: laptop<<8 + start, Tick: 1}}
	s.log(Entry{Kind: Edits, Member: s.Find(laptop), Replica: edit.Stamp.Replica, Edits: []text.Edit{edit}})
}

func (s story) retire(laptop uint64) { s.log(Entry{Kind: Retire, Member: s.Find(laptop)}) }

// The laptop has started so often in the lost log that its writers there are forgotten. It then writes on the old disks.
func TestALongerStreamDoesNotCountForOneThatWasWrittenLater(t *testing.T) {
	old := story{NewLedger(), t}
	old.write(7, 1)
	lost := old.fork()
	for start := range uint64(2 * KeptWriters) {
		lost.write(7, 2+start)
	}
	if !lost.CountsEditsOf(old.Ledger) {
		t.Error("the lost log does not count the edits that it has grown from")
	}
	old.write(7, 100)
	if !lost.LacksEditsOf(old.Ledger) {
		t.Error("the lost log may have the later edit")
	}
}

func TestALedgerThatHasForgottenAnEditorIsNotCountedInFull(t *testing.T) {
	old := story{NewLedger(), t}
	old.write(7, 1)
	for laptop := range uint64(keptGone) {
		old.write(100+laptop, 1)
		old.retire(100 + laptop)
	}
	lost := old.fork()
	old.write(7, 2)
	old.retire(7)
	old.log(Entry{Kind: Cut})
	if old.Find(7) >= 0 || lost.CountsEditsOf(old.Ledger) {
		t.Error("the lost log counts an edit that it lacks, or its writer is not forgotten")
	}
}

// Laptops come, go, are forgotten and come again. Nothing is ever lost, so whoever returns must find no edit missing.
func TestALogLacksNoEditsOfItsOwnPast(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		now, starts := story{NewLedger(), t}, map[uint64]uint64{}
		var past []*Ledger
		for step := range uint64(600) {
			laptop := 1000 + step
			if step < 5 || random.IntN(60) == 0 {
				laptop = 10 + random.Uint64N(5)
			}
			starts[laptop]++
			now.write(laptop, starts[laptop])
			if laptop >= 1000 || random.IntN(8) > 0 {
				now.retire(laptop)
			}
			now.log(Entry{Kind: Cut})
			if step%40 == 10 {
				past = append(past, now.Clone())
			}
			for _, earlier := range past {
				if now.LacksEditsOf(earlier) {
					t.Fatalf("seed %d: the log at %d lacks edits that it had at %d", seed, now.Index, earlier.Index)
				}
			}
		}
	}
}
