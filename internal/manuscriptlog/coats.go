package manuscriptlog

import (
	"math"
	"slices"
	"sort"

	"github.com/stetsync/stet/text"
)

// Coats lets one writer's short marks share the passes over the text that it pays for. The zero value is ready for use.
//
// Without the text, nobody can tell what one mark costs: any number of tombstones may lie between two neighbours. But marks
// that cover different places cost at most one pass together, wherever the tombstones are. So a pass pays for a coat over the
// whole text, and a mark is free if it fits into the coats that have been paid for:
//
//	places         0  1  2  3  4  5
//	first mark        ----              pays for a coat
//	second mark                ----     free
//	third mark           ----           pays for another, since place 2 has had one
//
// Places come from the newest cut's numbers, so each cut starts afresh. See journal/coats.md.
type Coats struct {
	cut     uint32
	replica uint64
	typed   []typing // its latest inserts whose places are known, by tick

	had    *[places]uint8 // by place; at most one more than paid, until the next Pay
	paid   uint8
	lacked bool // since the last Pay, a short mark has not fitted
}

const (
	placeSize = 32      // numbers
	places    = 4 << 10 // further ones wrap around, which can only overcharge
	maxPlaces = 64      // of a short mark
	maxTyped  = 4 << 10
)

// A typing says that the characters with the ticks from first to last lie between a number and the next.
type typing struct{ first, last, number uint32 }

// Pay notes that the writer has been charged a pass.
func (c *Coats) Pay() {
	if c.paid == math.MaxUint8 {
		c.had, c.paid = nil, 0
	}
	if c.lacked {
		c.paid++
		c.lacked = false
	}
}

// take is given each of the writer's edits under the newest cut. It reports whether that is a mark which has been paid for.
func (c *Coats) take(e *text.Edit) bool {
	if e.Stamp.Cut != c.cut || e.Stamp.Replica != c.replica {
		*c = Coats{cut: e.Stamp.Cut, replica: e.Stamp.Replica}
	}
	if e.Kind == text.Insert {
		c.noteInsert(e)
	}
	return e.Kind == text.Mark && e.At != e.End && c.cover(e)
}

// noteInsert relies on an insert's outranking every numbered character, so that it passes none.
func (c *Coats) noteInsert(e *text.Edit) {
	number, known := c.locate(e.At)
	if !known {
		return
	}
	next := typing{e.Stamp.Tick, e.LastStamp().Tick, number}
	if n := len(c.typed); n > 0 && c.typed[n-1].number == number && c.typed[n-1].last+1 == next.first {
		c.typed[n-1].last = next.last
		return
	} else if n == maxTyped {
		c.typed = slices.Delete(c.typed, 0, n/2)
	}
	c.typed = append(c.typed, next)
}

// locate returns the number of a character, or else of the last one before it that has any.
func (c *Coats) locate(name text.Name) (number uint32, known bool) {
	s := name.Stamp
	if s == (text.Stamp{}) {
		return name.Number, true
	} else if name.Number != 0 || s.Cut != c.cut || s.Replica != c.replica {
		return 0, false
	}
	i := sort.Search(len(c.typed), func(i int) bool { return c.typed[i].last >= s.Tick })
	if i == len(c.typed) || c.typed[i].first > s.Tick {
		return 0, false
	}
	return c.typed[i].number, true
}

// cover counts a mark on its places, and reports whether it has fitted.
func (c *Coats) cover(e *text.Edit) bool {
	from, knowsStart := c.locate(e.At)
	to, knowsEnd := c.locate(e.End)
	if !knowsStart || !knowsEnd || e.End == (text.Name{}) || to < from || to-from > maxPlaces*placeSize {
		return false
	}
	if c.had == nil {
		c.had = new([places]uint8)
	}
	fits := true
	for place := from / placeSize; place <= to/placeSize; place++ {
		had := &c.had[place%places]
		fits = fits && *had < c.paid
		*had = uint8(min(int(min(*had, c.paid))+1, math.MaxUint8))
	}
	c.lacked = c.lacked || !fits
	return fits
}
