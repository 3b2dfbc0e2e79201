package protocol

import (
	"math"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// When a log has gone back and both branches have been cut since, nobody has the text at which they parted. But each
// branch still knows, for its pins, how old its characters are. One that both have had and one lacks was deleted there.

// A clock holds, for some writers, a stamp up to which a log has had all their edits.
type clock map[uint64]text.Stamp

var endOfTime = text.Stamp{Cut: math.MaxUint32}

func (c clock) has(s text.Stamp) bool {
	last, ok := c[s.Replica]
	return ok && s.Tick != 0 && !later(s, last)
}

func (c clock) lacks(s text.Stamp) bool {
	last, ok := c[s.Replica]
	return ok && s.Tick != 0 && later(s, last)
}

func later(a, b text.Stamp) bool { return a.Cut > b.Cut || a.Cut == b.Cut && a.Tick > b.Tick }

// clock returns how much of this log's writers is within some stretches.
func (l *Ledger) clock(list []Stretch) clock {
	c, written := clock{}, reach{}
	written.include(l.writers())
	for _, s := range list {
		if last, ok := written[s.Of]; ok && last <= s.Last {
			s.Stamp = endOfTime
		}
		if later(s.Stamp, c[s.Of]) {
			c[s.Of] = s.Stamp
		}
	}
	return c
}

// older returns, for each character of a text, whether it is known to have been logged by the given index.
func (s State) older(index uint64) []bool {
	cut := uint32(0)
	for _, p := range s.Ledger.Pins {
		if p.Index <= index {
			cut = p.Cut
		}
	}
	return s.Doc.Numbered(cut)
}

// newer returns, for each character of a text, whether it is known to have been logged after the given index. Of the
// window with that index in it, it says nothing.
func (s State) newer(index uint64) []bool {
	pins := s.Ledger.Pins
	first := pins[max(0, slices.IndexFunc(pins, func(p Pin) bool { return p.End == 0 || p.End > index }))]
	list, i := s.Doc.Numbered(first.Cut), 0
	for stamp := range s.Doc.Stamps() {
		list[i] = !list[i] && (stamp.Tick == 0 || stamp.Cut > first.Cut || first.Index > index)
		i++
	}
	return list
}

// sign notes, in the claim to the end of a log, which edits are the copy of that log.
func (part remake) sign(end Position) {
	for i, s := range part.lost {
		if s.Of == end.Term && s.Last == end.Index {
			part.lost[i].Stamp = lastStamp(part.edits)
		}
	}
}

func lastStamp(edits []text.Edit) text.Stamp {
	last := &edits[len(edits)-1]
	s := last.Stamp
	s.Tick += last.Ticks() - 1
	return s
}

// keptCopies bounds the cuts that are kept only for the stamps of such copies.
const keptCopies = 4

// needed returns the cuts that the text must keep: those that are held, and those under which a lost log was copied,
// while some laptop has not been back since. It may have read further in that log, and seen some of the copy deleted.
func (l *Ledger) needed() []uint32 {
	held := l.Held()
	cuts := held
	for _, s := range slices.Backward(l.restored) {
		cut := s.Stamp.Cut
		if s.Stamp.Replica != 0 && len(held) > 0 && held[0] < cut && len(cuts) < len(held)+keptCopies && !slices.Contains(cuts, cut) {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// A comparison is what is known when the laptop's own history does not reach back to where the logs part.
type comparison struct {
	base     delta.Delta // the text there, if the service still has it
	names    delta.Names // of its characters
	baseline clock       // and how far it goes
	newer    []bool      // for each character of the laptop's text: it was logged after that
	until    clock       // for those writers where it is known, the stamp after which all was
	had      clock       // of the laptop's text, by the next log
	old      []bool      // likewise, for each character whose stamp may be forgotten
	seen     []bool      // for each character of the next text: the laptop has had it
}

// compare prepares for a comparison, given the ledger from which the laptop's own history goes on, and the state
// that its replay has reached.
func (r *review) compare(p *past, from *Ledger, now State, shared uint64) *comparison {
	mine, next := p.logged.Ledger, r.next.Ledger
	held := next.writers()
	for of, last := range r.sure {
		held = append(held, Stretch{Of: of, Last: last})
	}
	own := mine.member(p.id).writers
	for _, s := range next.restored { // a claim without a proof may speak only for the edits of others
		if r.proven == nil && !slices.ContainsFunc(own, func(w writer) bool { return w.replica == s.Of }) {
			held = append(held, s)
		}
	}
	c := &comparison{had: mine.clock(held), newer: now.newer(shared)}
	// The service's history may reach further back.
	if then, err := r.recent.At(shared); err == nil && mine.Has(then.Ledger.Position()) {
		c.base, c.names, c.baseline = then.Doc.Delta(), namesIn(r.name(then.Doc)), clock{}
		for _, m := range mine.Members {
			for _, w := range m.writers {
				c.baseline[w.replica] = then.Ledger.member(m.ID).Last
			}
		}
		c.until = c.baseline
		return c
	}
	c.old = now.older(min(shared, r.vouched(mine)))
	c.until = mine.clock(append(held, next.restored...))
	for _, s := range mine.writers() {
		if r.held[s.Of] == 0 {
			c.until[s.Of] = text.Stamp{}
		}
	}

	// What the laptop has only heard to be salvaged, it may not have seen.
	read, saw := from.written(), next.clock(from.writers())
	c.seen = r.next.older(next.shared(read))
	for _, s := range next.restored {
		if s.Stamp.Replica != 0 && read[s.Of] >= s.Last && !saw.has(s.Stamp) {
			saw[s.Stamp.Replica] = s.Stamp
		}
	}
	i := 0
	for s := range r.next.Doc.Stamps() {
		c.seen[i] = c.seen[i] || saw.has(s)
		i++
	}
	return c
}

// origins says, for each character of the text that is to be compared, whether the next log has had it, and whether it
// came after the logs parted. The text remembers who typed it while some laptop holds the pin, as one does that has
// stopped reading there.
func (r *review) origins(c *comparison) delta.Origins {
	follow := func(has func(int, text.Stamp) bool) []bool {
		var b delta.Builder
		i := 0
		for s := range r.doc.Stamps() {
			var label delta.Attributes
			if has(i, s) {
				label = labelled
			}
			b.Insert(" ", label)
			i++
		}
		return labels(delta.Compose(b.Delta(), relabel(r.undo[present], nil)))
	}
	parted := r.next.Ledger.shared(r.past.reach())
	return delta.Origins{
		Delivered: follow(func(i int, s text.Stamp) bool { return c.had.has(s) && !c.baseline.has(s) || c.old != nil && c.old[i] }),
		Newer:     follow(func(i int, s text.Stamp) bool { return c.newer[i] || c.until.lacks(s) }),
		Seen:      c.seen,
		Ageless:   !slices.ContainsFunc(r.next.Ledger.Pins, func(p Pin) bool { return p.Index <= parted && (p.End == 0 || p.End > parted) }),
	}
}

// A label is a format that follows some characters through patches.
var labelled = delta.Attributes{{Type: "label", Value: "true"}}

// relabel returns a patch that changes no formats, and gives what it inserts the label.
func relabel(patch delta.Delta, label delta.Attributes) delta.Delta {
	var b delta.Builder
	for _, o := range patch {
		b.Retain(o.Retain, nil).Insert(o.Insert, label).Delete(o.Delete)
	}
	return b.Delta()
}

func labels(doc delta.Delta) (has []bool) {
	for _, o := range doc {
		has = append(has, slices.Repeat([]bool{len(o.Attributes) > 0}, o.Len())...)
	}
	return has
}
