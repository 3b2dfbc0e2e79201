package manuscriptlog

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/text"
)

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
		h.log(Entry{Kind: Term, Number: c.clock})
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

func TestNoLogCountsAnEditThatOnlyItsForkHas(t *testing.T) {
	defer func(kept int) { keptGone = kept }(keptGone)
	counted := 0
	for seed := range uint64(3000) {
		c := &household{Rand: rand.New(rand.NewPCG(seed, 0))}
		keptGone = 1 + c.IntN(3)
		a := tally{story{NewLedger(), t}, map[text.Stamp]bool{}}
		for range c.IntN(200) {
			c.step(a)
		}
		for i := range c.laptops {
			c.laptops[i].home = nil
		}
		logs := []tally{a, a.fork()}
		busy := c.IntN(10)
		for range 80 {
			c.step(logs[min(c.IntN(10)/(busy+1), 1)])
			for i, l := range logs {
				if other := logs[1-i]; l.Erasures == other.Erasures && l.CountsEditsOf(other.Ledger) {
					if counted++; !l.hasEditsOf(other) {
						t.Fatalf("seed %d: a log counts an edit that it lacks", seed)
					}
				}
			}
		}
	}
	if counted == 0 {
		t.Error("no log ever counts the edits of its fork")
	}
}
