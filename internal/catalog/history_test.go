package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

func TestEntriesThatAreOnlyInTheLogHaveTheTimesOfTheirCommits(t *testing.T) {
	type commit struct {
		time uint64 // 0, as in format 6
		kind manuscriptlog.Kind
	}
	const copied, change, other = 99_000, manuscriptlog.Trash, manuscriptlog.EndRecovery
	for name, c := range map[string]struct {
		commits []commit
		want    manuscriptlog.Dates
	}{
		"an hour keeps its first and last change": {
			[]commit{{10, change}, {20, change}, {30, change}, {40, other}, {3600, change}, {7200, other}},
			manuscriptlog.Dates{{Index: 1, Time: 10}, {Index: 3, Time: 30}, {Index: 5, Time: 3600}},
		},
		"one with no time was saved by the next that has one": {
			[]commit{{0, change}, {50, other}, {60, change}},
			manuscriptlog.Dates{{Index: 1, Time: 50, IsLate: true}, {Index: 3, Time: 60}},
		},
		"or else by the time of the copy": {[]commit{{0, change}}, manuscriptlog.Dates{{Index: 1, Time: copied, IsLate: true}}},
	} {
		var records []store.Record
		ledger := manuscriptlog.NewLedger()
		for _, commit := range c.commits {
			var rows, sections wire.Writer
			e := manuscriptlog.Entry{Kind: commit.kind}
			if e.Write(&rows); ledger.Apply(&e) != nil {
				t.Fatal(name)
			}
			entries := manuscriptlog.Segment{After: ledger.Index - 1, Last: ledger.Index, Data: rows}
			Section{Name: "a", Entries: entries, Ledger: ledger.Encode(), Repeats: true}.Write(&sections)
			records = append(records, store.Record{Data: Record{Time: commit.time, data: sections}.Encode()})
		}
		recent, err := FoldLog(records)
		if err != nil {
			t.Fatal(err)
		}
		whole, err := Join("a", nil, recent[0], time.Unix(copied, 0))
		restore, err2 := BeginRestore(t.Context(), new(store.Memory), 1, "monday")
		err = errors.Join(err, err2, restore.Put(t.Context(), whole))
		h, _, err2 := FileOf(restore.store, "a").Read(t.Context())
		if err := errors.Join(err, err2); err != nil || !slices.Equal(whole.Dates, c.want) || !slices.Equal(h.Dates, c.want) {
			t.Errorf("%s: the dates are %v, and %v once restored (%v)", name, whole.Dates, h.Dates, err)
		}
	}
}

// The head is then found by reading the whole file, with all of its dates.
func TestAWriteAfterAnUnfinishedOneListsOnlyItsOwnDates(t *testing.T) {
	ctx, f := t.Context(), FileOf(new(store.Memory), "a")
	var want manuscriptlog.Dates
	for index := uint64(1); index < 4; index++ {
		h, err := f.Head(ctx)
		ledger := manuscriptlog.NewLedger()
		ledger.Index, want = index, append(want, manuscriptlog.Date{Index: index, Time: index * 3600})
		h.AddDates(want)
		h, err2 := f.Write(ctx, h, manuscriptlog.StoredLog{}, ledger)
		_, err3 := f.store.Append(ctx, f.log, h.End, []byte{kindChunk})
		if err := errors.Join(err, err2, err3); err != nil {
			t.Fatal(err)
		}
	}
	if h, _, err := f.Read(ctx); err != nil || !slices.Equal(h.Dates, want) {
		t.Errorf("the dates are %v (%v)", h.Dates, err)
	}
}
