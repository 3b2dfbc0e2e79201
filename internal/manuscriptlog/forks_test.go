package manuscriptlog

import (
	"maps"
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

// write has a laptop join, and type.
func (s story) write(laptop uint64) {
	cut := s.Newest().Cut
	s.log(Entry{Kind: Grant, ID: laptop, Number: AsksPerStart, Cut: cut})
	edit := text.Edit{Kind: text.Insert, Text: "a", Stamp: text.Stamp{Cut: cut, Era: 1, Replica: laptop << 8, Tick: 1}}
	s.log(Entry{Kind: Edits, Member: s.Find(laptop), Replica: edit.Stamp.Replica, Edits: []text.Edit{edit}})
}

func (s story) retire(laptop uint64) { s.log(Entry{Kind: Retire, Member: s.Find(laptop)}) }

// A tally is a log that knows which edits it truly has.
type tally struct {
	story
	edits map[text.Stamp]bool
}

func (h tally) fork() tally { return tally{h.story.fork(), maps.Clone(h.edits)} }

func (h tally) hasEditsOf(other tally) bool {
	for stamp := range other.edits {
		if !h.edits[stamp] {
			return false
		}
	}
	return true
}

// A household is a few laptops that do all that an owner allows. Once the log has forked, each keeps to the one that it first meets.
type household struct {
	*rand.Rand
	laptops [6]struct {
		home        *Ledger
		writer, ask uint64
	}
	clock uint64
}

func (c *household) step(h tally) {
	c.clock++
	n := c.IntN(len(c.laptops))
	laptop, id := &c.laptops[n], 1<<33+uint64(n)
	m, at, newest := h.Member(id), h.Find(id), h.Newest().Cut
	push := func(e Entry) {
		e.Member, e.Replica, laptop.home = at, laptop.writer, h.Ledger
		h.log(e)
	}
	switch step := c.IntN(20); {
	case step < 3:
		cut := Entry{Kind: Cut, Time: c.clock}
		for i := range h.Members {
			if m := &h.Members[i]; m.IsLaptop() && m.Held != NoCut && m.Granted == NoCut && c.IntN(2) == 0 {
				cut.Granted = append(cut.Granted, i)
			}
		}
		h.log(Entry{Kind: Term, Number: 2 * c.clock})
		h.log(cut)
	case step < 6 && at >= 0:
		h.retire(id)
	case step == 6 && c.IntN(8) == 0:
		h.log(Entry{Kind: BackupBegin, Cut: newest})
		h.log(Entry{Kind: BackupEnd, Cut: newest})
	case step == 7 && c.IntN(30) == 0:
		h.log(Entry{Kind: Erase})
		h.log(Entry{Kind: Revive})
		clear(h.edits)
	case laptop.home != nil && laptop.home != h.Ledger:
	case m.Gone() || step < 10:
		if m.Gone() || c.IntN(2) == 0 { // it has fallen back, or has started again
			laptop.writer = c.clock
		}
		laptop.ask, laptop.home = c.clock, h.Ledger
		h.log(Entry{Kind: Grant, ID: id, Number: laptop.ask, Cut: newest, Time: c.clock})
	case m.Granted != NoCut && (m.Held == NoCut || step < 15):
		push(Entry{Kind: Confirm, Cut: m.Granted})
	case step == 19:
		push(Entry{Kind: Leave, Number: laptop.ask})
	default:
		stamp := text.Stamp{Cut: m.Held, Era: 1, Replica: laptop.writer, Tick: uint32(c.clock)}
		h.edits[stamp] = true
		push(Entry{Kind: Edits, Edits: []text.Edit{{Kind: text.Insert, Text: "a", Stamp: stamp}}})
	}
}

// However much the two have forgotten of their laptops, and with no help from a clock.
func TestALogContainsItsForkIfAndOnlyIfItHasItsEdits(t *testing.T) {
	defer func(kept int) { keptGone = kept }(keptGone)
	for seed := range uint64(3000) {
		c := &household{Rand: rand.New(rand.NewPCG(seed, 0))}
		keptGone = 1 + c.IntN(3)
		a := tally{story{NewLedger(), t}, map[text.Stamp]bool{}}
		a.log(Entry{Kind: Term, Number: 1 << 20})
		for range c.IntN(200) {
			c.step(a)
		}
		for i := range c.laptops {
			c.laptops[i].home = nil
		}
		logs, erasures := []tally{a, a.fork()}, a.Erasures
		logs[1].log(Entry{Kind: Term, Number: 1 << 21})
		busy := c.IntN(10)
		for range 80 {
			c.step(logs[min(c.IntN(10)/(busy+1), 1)])
			for i, l := range logs {
				other := logs[1-i]
				want := l.Erasures == erasures && other.Erasures == erasures && l.hasEditsOf(other)
				if l.Contains(other.Ledger) != want {
					t.Fatalf("seed %d: Contains should be %v", seed, want)
				}
			}
		}
	}
}

// Logs go back to earlier states, and adopt each other's, again and again. Each is asked about every entry that any has had.
func TestALedgerKnowsEveryPlaceThatItsStateHas(t *testing.T) {
	type history struct {
		story
		has map[Place]bool
	}
	for seed := range uint64(200) {
		random, terms := rand.New(rand.NewPCG(seed, 0)), uint64(0)
		var places []Place
		add := func(h history, e Entry) {
			h.log(e)
			h.has[h.Place()], places = true, append(places, h.Place())
		}
		newTerm := func(h history) {
			terms += 2
			add(h, Entry{Kind: Term, Number: terms})
		}
		now := history{story{NewLedger(), t}, map[Place]bool{}}
		newTerm(now)
		var copies []history
		for step := range uint64(300) {
			copies = append(copies, history{now.fork(), maps.Clone(now.has)})
			switch other := copies[random.IntN(len(copies))]; random.IntN(20) {
			case 0:
				now = history{other.fork(), maps.Clone(other.has)}
				newTerm(now)
			case 1:
				add(now, Entry{Kind: Restore, ID: step + 1, Number: now.Index})
				add(now, adoption(other.Ledger))
				maps.Copy(now.has, other.has)
			case 2, 3, 4, 5, 6, 7:
				newTerm(now)
			default:
				add(now, Entry{Kind: Cut})
			}
		}
		stored, err := DecodeLedger(now.Encode())
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range places {
			if stored.Includes(p) != now.has[p] || stored.Descends(p) != now.has[p] {
				t.Fatalf("seed %d: for %v it should say %v", seed, p, now.has[p])
			}
		}
	}
}

// Release 1.1 has forgotten where Ben's state stands, and whether it was on these disks.
func TestAPlaceThatWasForgottenBeforeTheUpgradeIsJudgedByTheRows(t *testing.T) {
	for name, c := range map[string]struct{ isLost, crowded, mayContain, contains bool }{
		"it was saved":          {false, false, true, true},
		"it was lost":           {true, false, false, false},
		"the rows are gone too": {true, true, true, false},
	} {
		s := story{NewLedger(), t}
		s.log(Entry{Kind: Term, Number: 1})
		bens := s.fork()
		if bens.write(7); !c.isLost {
			s = bens.fork()
			s.retire(7)
		}
		for i := range uint64(2 * keptGone) {
			s.log(Entry{Kind: Term, Number: 3 + 2*i})
			if c.crowded {
				s.write(100 + i)
				s.retire(100 + i)
			}
			s.log(Entry{Kind: Cut})
		}
		s.log(Entry{Kind: Term, Number: 2})
		if !s.Forgets(bens.Place()) || s.MayContain(bens.Ledger) != c.mayContain || s.Contains(bens.Ledger) != c.contains {
			t.Errorf("%s: MayContain is %v, and Contains %v", name, s.MayContain(bens.Ledger), s.Contains(bens.Ledger))
		}
		if s.Descends(Place{Position: Position{Index: 2, Term: 4}}) {
			t.Errorf("%s: a term of format 4 may have been forgotten", name)
		}
	}
}
