package player

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// BenchmarkRestore has two laptops return to a book of 600,000 characters. Neither has a pin in common with the backup,
// and the second has read further than the first.
func BenchmarkRestore(b *testing.B) {
	for _, changes := range []int{1000, 20_000} {
		b.Run(fmt.Sprint("changes=", changes), func(b *testing.B) {
			for b.Loop() {
				restoreBook(b, changes)
			}
		})
	}
}

func restoreBook(b *testing.B, changes int) {
	ok := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	r := rand.New(rand.NewPCG(uint64(changes), 0))
	zipf := rand.NewZipf(r, 1.1, 2, 20_000)
	words := func(n int) string {
		var s strings.Builder
		for s.Len() < n {
			fmt.Fprintf(&s, "w%x ", zipf.Uint64())
		}
		return s.String()
	}
	m, err := newManuscript("book", text.Pinned, r.Uint64)
	ok(err)
	ann, err := m.open("ann")
	ok(err)
	bob, err := m.open("bob")
	ok(err)
	_, err = ann.Insert(0, words(600_000))
	ok(err)
	work := func(by *laptop, changes int, present ...*laptop) {
		for range 2 {
			for range changes / 2 {
				_, err := by.Edit(new(delta.Builder).Retain(r.IntN(by.Doc().Len()-20), nil).Insert(words(8), nil).Delete(10).Delta())
				ok(err)
			}
			ok(m.sync(by))
			ok(m.service.Cut())
			for _, l := range present {
				ok(m.sync(l))
				l.Tidy()
			}
		}
	}
	work(ann, 100, ann, bob)
	backup, err := m.service.Archive()
	ok(err)
	backup, _ = backup.Restored(m.service.Ledger())
	work(ann, changes/2, ann, bob)
	work(ann, 2, ann, bob)
	work(bob, changes/2, bob)
	want := bob.Doc().Text()

	ok(m.serve(text.Pinned, backup))
	timed := func(unit string, f func() error) {
		start := time.Now()
		ok(f())
		b.ReportMetric(float64(time.Since(start).Milliseconds()), unit)
	}
	timed("first-ms", func() error { return m.sync(ann) })
	timed("second-ms", func() error { return m.sync(bob) })
	for range 3 {
		ok(m.sync(ann))
		ok(m.sync(bob))
		timed("cut-ms", m.service.Cut)
	}
	stored, err := m.service.StoredBytes()
	ok(err)
	b.ReportMetric(float64(stored), "stored-bytes")
	b.ReportMetric(float64(len(bob.Doc().Text())-len(want)), "extra-chars")
}
