package player

import (
	"context"
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/authors"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

var pastScale = flag.Float64("past-scale", 0.005, "of the book in TestWhatThePastCosts")

// At full size the book is 2,000 hours of work, at 4,500 characters each. The last 90 days have a quarter of those.
func TestWhatThePastCosts(t *testing.T) {
	t.Parallel()
	const perHour, firstHour = 4500, 500_000
	keptFrom := uint64(firstHour + 1500**pastScale)
	p, log, ctx := New(text.Pinned, io.Discard, nil), versions.Of(new(store.Memory), "book"), t.Context()
	var stored []byte
	var typed uint64
	var folds, cuts, hours []time.Duration
	timed := func(into *[]time.Duration, f func()) {
		began := time.Now()
		f()
		*into = append(*into, time.Since(began))
	}
	service := must(p.manuscript(script.DefaultDoc)).service
	service.BeforeCompacting = func(a manuscriptlog.StoredLog, checkpoint uint64) {
		now := func() uint64 { return 3600 * (firstHour + typed/perHour) }
		dates, index := manuscriptlog.Dates{{Index: a.Base, Time: now()}}, a.Base
		check(a.Each(a.Base, checkpoint, func(e *manuscriptlog.Entry) error {
			if index++; dates.Last() < now() {
				dates = append(dates, manuscriptlog.Date{Time: now()})
			}
			dates[len(dates)-1].Index = index
			for _, edit := range e.Edits {
				if edit.Kind == text.Insert {
					typed += uint64(len(edit.Text))
				}
			}
			return nil
		}))
		timed(&folds, func() { stored = must(must(must(authors.Decode(stored)).Fold(a, dates, checkpoint)).Encode()) })
		timed(&cuts, func() { _, _, _, err := a.Compact(checkpoint); check(err) })
		if dates[0].Time/3600 >= keptFrom && len(dates) > 1 {
			forEver := func() (context.Context, context.CancelFunc) { return context.WithCancel(ctx) }
			timed(&hours, func() { check(log.KeepHours(forEver, time.Hour, a, must(a.LedgerAt(a.Last())), dates, time.Hour)) })
			hours[len(hours)-1] /= time.Duration(len(dates) - 1)
		}
	}
	for step := range must(book.Steps(book.Options{Seed: 1, Scale: *pastScale, Cuts: 100, Rest: true})) {
		check(p.Do(step))
	}

	a := must(service.StoredLog())
	floor, sum, set := book.Floor(must(a.At(a.Last())).Doc.Delta()), must(log.Summary(ctx)), must(log.Load(ctx))
	var reads []time.Duration
	timed(&reads, func() { must(set.Read(sum.Count)) })
	late := func(all []time.Duration) time.Duration { // the median of the last quarter, when the book is whole
		all = all[len(all)*3/4:]
		return slices.Sorted(slices.Values(all))[len(all)/2].Round(time.Millisecond)
	}
	t.Logf("floor %d B; authors %d B, folded in %v beside a cut's %v; %d hours in %d B, each added in %v, the last read in %v",
		floor, len(stored), late(folds), late(cuts), sum.Count, sum.Bytes, late(hours), late(reads))
	if len(stored) > floor/2 || sum.Bytes > floor+sum.Count*perHour*2 {
		t.Error("the past takes more than the typing that it records")
	}
}
