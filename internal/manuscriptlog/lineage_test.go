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

// A crowd is a few laptops that return again and again, and many that come once.
type crowd struct {
	*rand.Rand
	starts map[uint64]uint64
	now    uint64
}

// live takes random steps, and reports whether anybody wrote.
func (c *crowd) live(s story, steps int) (wrote bool) {
	for range steps {
		c.now++
		laptop := 10 + c.Uint64N(3)
		switch step := c.IntN(12); {
		case step < 5:
			laptop = 1000 + c.now
			s.write(laptop, 1)
			s.retire(laptop)
			wrote = true
		case step < 7:
			c.starts[laptop]++
			s.write(laptop, c.starts[laptop])
			wrote = true
		case step < 9 && s.Find(laptop) >= 0:
			s.retire(laptop)
		case step < 11:
			s.log(Entry{Kind: Cut, Time: c.now})
		default:
			s.log(Entry{Kind: BackupBegin, Cut: s.Newest().Cut})
			s.log(Entry{Kind: BackupEnd, Cut: s.Newest().Cut})
		}
	}
	return wrote
}

func TestTheLostLogOfAnOldBookCountsNoEditThatWasMadeOnOldDisks(t *testing.T) {
	c := &crowd{Rand: rand.New(rand.NewPCG(1, 0)), starts: map[uint64]uint64{}}
	book, counted := story{NewLedger(), t}, 0
	c.live(book, 4*keptGone)
	for round := range 3000 {
		c.live(book, 1)
		lost, old := book.fork(), book.fork()
		c.live(lost, c.IntN(40))
		wrote := c.live(old, c.IntN(8))
		if lost.CountsEditsOf(old.Ledger) {
			if counted++; wrote {
				t.Fatalf("round %d: the lost log counts an edit that it lacks", round)
			}
		}
	}
	if t.Log(counted); counted == 0 {
		t.Error("it never counts them, even if nobody has written")
	}
}

// Laptop 7 writes in one log, and is then forgotten by both. No clock tells which of the two counts the other's edits.
func TestNoLogCountsTheEditsOfALaptopThatBothHaveForgotten(t *testing.T) {
	with := story{NewLedger(), t}
	with.write(7, 1)
	for laptop := range uint64(keptGone) {
		with.write(100+laptop, 1)
		with.retire(100 + laptop)
	}
	without := with.fork()
	with.write(7, 2)
	for i, s := range []story{with, without} {
		s.retire(7)
		s.log(Entry{Kind: Cut, Time: uint64(i)})
	}
	if without.CountsEditsOf(with.Ledger) {
		t.Error("a log counts an edit that it lacks")
	}
}
