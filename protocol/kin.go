package protocol

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Two writers often type the same word at about the same place. So before texts are compared, what the laptop cannot
// have had is veiled in the next one: all that was logged after the two parted, unless it is an edit that both logs got,
// or a salvage's copy of something that the laptop had.

// reach returns all that a past's text may hold, as it was written or as a copy.
func (p *past) reach() reach {
	r := p.logged.Ledger.reach()
	r.include(p.unsent())
	for i := range p.outbox {
		r.include(p.outbox[i].lost)
	}
	return r
}

// newAfter returns, for those writers of the next log where it is known, the stamp after which a past has nothing.
func (p *past) newAfter(next *Ledger, has reach) clock {
	c, mine, read := clock{}, p.logged.Ledger, p.logged.Ledger.written()
	for _, theirs := range next.Members {
		m := mine.member(theirs.ID)
		for _, w := range theirs.writers {
			forgotten := len(m.writers) > 0 && w.first < m.writers[0].first || m.Count == 0 && len(mine.Members) > keptGone
			switch {
			case forgotten || has[w.replica] > read[w.replica]:
			case read[w.replica] > 0:
				c[w.replica] = m.Last
			default:
				c[w.replica] = text.Stamp{}
			}
		}
	}
	// The notes on a copy come after it, and may not be logged yet.
	for _, s := range next.restored {
		if c.lacks(s.Stamp) {
			c[s.Stamp.Replica] = s.Stamp
		}
	}
	return c
}

// kinship says, for each character of the next text, whether the past under review can have had it.
func (r *review) kinship() []delta.Kinship {
	next, has := r.next.Ledger, r.past.reach()
	after, newer, stamps := r.past.newAfter(next, has), r.next.newer(next.shared(has)), slices.Collect(r.next.Doc.Stamps())
	// The next log may have got edits that the laptop has only in its outbox, or as copies.
	read := r.past.logged.Ledger.written()
	got := slices.ContainsFunc(next.writers(), func(s Stretch) bool { return min(s.Last, has[s.Of]) > read[s.Of] })
	kin := make([]delta.Kinship, len(stamps))
	for i, s := range stamps {
		if after.lacks(s) {
			kin[i] = delta.Never
		} else if s.Tick == 0 && newer[i] && !got {
			kin[i] = delta.Unlikely // nothing says any more that it was not somebody's edit that both logs got
		}
	}

	// Text that is typed within a copy is under its note too. Stamps tell them apart, if those of the copy are still known.
	notes, stamped := r.next.Doc.Notes(), map[layerNote]bool{}
	eachLayered(notes, func(i int, n layerNote) {
		if n.made(stamps[i]) {
			stamped[n] = true
		}
	})
	eachLayered(notes, func(i int, n layerNote) {
		if has[n.writer] >= n.item && (n.made(stamps[i]) || stamps[i].Tick == 0 && !stamped[n]) {
			kin[i] = delta.Possible
		}
	})
	return kin
}

// eachLayered calls f with the position of each character under the note of a layer.
func eachLayered(notes delta.Delta, f func(int, layerNote)) {
	at := 0
	for _, o := range notes {
		for _, a := range o.Attributes {
			n, ok := readLayerNote(a.Name)
			for i := 0; ok && i < o.Retain; i++ {
				f(at+i, n)
			}
		}
		at += o.Retain
	}
}
