package manuscriptlog

import (
	"math"
	"slices"
	"sort"

	"github.com/stetsync/stet/internal/wire"
)

// A Date says that a log's entries up to an index were saved by a time, in Unix seconds. Entries have no times of their own, so
// that keystrokes need not pay for them. But each write to a manuscript's file has one, and those follow the edits within 40 s.
type Date struct{ Index, Time uint64 }

// These times are not known.
const (
	Undated = 0             // and never will be
	Pending = math.MaxInt64 // since the entries have yet to reach the file; see Dates.At
)

// Dates are those of a stored log's changes, in order. The first covers its snapshot too.
type Dates []Date

// At returns the dates, with the present time for one that is Pending.
func (d Dates) At(now uint64) Dates {
	if n := len(d); n > 0 && d[n-1].Time == Pending {
		return append(slices.Clone(d[:n-1]), Date{d[n-1].Index, now})
	}
	return d
}

// Of returns the time of an entry that is a change.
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

// Write appends the dates to w.
func (d Dates) Write(w *wire.Writer) {
	w.Int(len(d))
	for _, date := range d {
		w.Uint(date.Index)
		w.Uint(date.Time)
	}
}

// ReadDates is the inverse of Write.
func ReadDates(r *wire.Reader) Dates {
	var last uint64
	return wire.List(r, func() Date {
		d := Date{r.Upto(MaxNumber), r.Upto(Pending)}
		r.Require(d.Index >= last)
		last = d.Index
		return d
	})
}
