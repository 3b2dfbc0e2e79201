package manuscriptlog

import (
	"math"
	"slices"
	"sort"

	"github.com/stetsync/stet/internal/wire"
)

// A Date says that the changes up to an index were saved at a time, in Unix seconds. It is the time of their commit. Entries have no
// times of their own, so that keystrokes need not pay for them.
type Date struct {
	Index, Time uint64
	IsLate      bool // they were saved at some unknown time before that, by a release whose commits had none
}

// These times are not known.
const (
	Undated = 0             // and never will be
	Pending = math.MaxInt64 // since the commit is of format 6 or earlier; see Dates.By
)

// Hour returns the number of the clock's hour.
func (d Date) Hour() uint64 { return d.Time / 3600 }

// Dates are those of a stored log's changes, in the log's order. Each hour's first and last are always there. The first covers
// the snapshot too.
type Dates []Date

// Add is append, but keeps only the first and the last of an hour. It may change d.
func (d Dates) Add(more ...Date) Dates {
	for _, next := range more {
		if n := len(d); n > 1 && d[n-2].Hour() == next.Hour() && d[n-1].Hour() == next.Hour() {
			d = d[:n-1]
		}
		d = append(d, next)
	}
	return d
}

// After returns those of the changes after an index. They share d.
func (d Dates) After(index uint64) Dates {
	return d[sort.Search(len(d), func(i int) bool { return d[i].Index > index }):]
}

// By gives those that are Pending a time by which they had been saved. It changes d.
func (d Dates) By(time uint64) Dates {
	for i := len(d) - 1; i >= 0 && d[i].Time == Pending; i-- {
		d[i].Time, d[i].IsLate = time, true
	}
	return d
}

// FromCut returns those that a stored log needs once its snapshot is at a cut, which was taken at the given time.
func (d Dates) FromCut(index, time uint64) Dates {
	if later := d.After(index); len(later) > 0 {
		return slices.Clone(later)
	} else if last := d.Last(); last != Undated {
		time = last
	}
	return Dates{{Index: index, Time: time}}
}

// Of returns a time in the hour of an entry that is a change.
func (d Dates) Of(index uint64) uint64 {
	if i := sort.Search(len(d), func(i int) bool { return d[i].Index >= index }); i < len(d) {
		return d[i].Time
	}
	return Undated
}

// Last returns the time of the last change.
func (d Dates) Last() uint64 {
	if len(d) == 0 {
		return Undated
	}
	return d[len(d)-1].Time
}

const flagLate = 1 << 50 // is added to a stored time

// Write appends the dates to w. None may be Pending.
func (d Dates) Write(w *wire.Writer) {
	w.Int(len(d))
	for _, date := range d {
		if date.IsLate {
			date.Time |= flagLate
		}
		w.Uint(date.Index)
		w.Uint(date.Time)
	}
}

// ReadDates is the inverse of Write.
func ReadDates(r *wire.Reader) Dates {
	var last uint64
	return wire.List(r, func() Date {
		index, time := r.Upto(MaxNumber), r.Upto(2*flagLate-1)
		r.Require(index >= last)
		last = index
		return Date{index, time &^ flagLate, time&flagLate != 0}
	})
}

// HasChange reports whether a segment in rows makes, edits, trashes or erases its manuscript. It decodes no edit.
func (s Segment) HasChange() bool {
	var e Entry
	for r := (wire.Reader{Rest: s.Data}); r.More(); {
		e.readHead(&r)
		if s.After == 0 || r.Err != nil || e.Kind == Edits || e.Kind == Erase || e.Kind == Revive || e.Kind == Trash || e.Kind == Adopt {
			return true
		}
	}
	return false
}
