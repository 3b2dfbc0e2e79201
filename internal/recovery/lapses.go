package recovery

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A Lapse is a time of which the store lacks the log. Laptops may bring its edits back, but not when they were saved.
// Times are in Unix seconds.
type Lapse struct {
	// From is the time up to which the log is whole: one for each partition of the lost store, or one for all. It is empty after a
	// loss, since an old disk does not say how long it was right.
	From  []uint64
	Back  uint64 // after a loss: the store went back at this time or later, and may have gone on unnoticed
	Until uint64 // the restore, or the report of the loss
}

// maxLapses bounds the setting, which owners read every second.
const maxLapses = 64

// AddLapse records one that ends now. If there are too many, the two oldest become one that covers both.
func (r *Setting) AddLapse(from []uint64, now time.Time) {
	until := uint64(max(0, now.Unix()))
	next := Lapse{from, until, until}
	if n := len(r.Lapses); n > 0 && r.Lapses[n-1].Until == next.Until && slices.Equal(r.Lapses[n-1].From, from) {
		return
	}
	if r.Lapses = append(slices.Clone(r.Lapses), next); len(r.Lapses) > maxLapses {
		a, b := r.Lapses[0], r.Lapses[1]
		r.Lapses = r.Lapses[1:]
		r.Lapses[0] = Lapse{[]uint64{min(a.earliest(), b.earliest())}, 0, max(a.Until, b.Until)}
	}
}

// WentUnnoticedFor follows BeginAfterLoss, if the store may have been in use since it went back.
func (r *Setting) WentUnnoticedFor(d time.Duration) {
	l := &r.Lapses[len(r.Lapses)-1]
	l.Back = min(l.Back, l.Until-min(l.Until, uint64(d/time.Second)+1))
}

func (l Lapse) earliest() uint64 {
	if len(l.From) == 0 {
		return 0
	}
	return slices.Min(l.From)
}

// Hides reports whether a manuscript may have read otherwise at a time than the store says. By the store, its next change came
// at the time next. Given a number of partitions, partitionIn returns the manuscript's.
func (l Lapse) Hides(at, next uint64, partitionIn func(partitions int) int) bool {
	if len(l.From) == 0 {
		return at < l.Until && l.Back <= next
	}
	return at < l.Until && at > l.From[partitionIn(len(l.From))]
}

func writeLapses(w *wire.Writer, lapses []Lapse) {
	w.Int(len(lapses))
	for _, l := range lapses {
		w.Int(len(l.From))
		for _, from := range l.From {
			w.Uint(from)
		}
		w.Uint(l.Back)
		w.Uint(l.Until)
	}
}

func readLapses(r *wire.Reader) []Lapse {
	return wire.List(r, func() Lapse { return Lapse{wire.List(r, r.Uint), r.Uint(), r.Uint()} })
}
