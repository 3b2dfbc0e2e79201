package catalog

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

func TestStartsAreThoseOfTheEntriesInTheTail(t *testing.T) {
	var m Recent
	var tail wire.Writer
	var want []int
	for _, section := range []struct{ after, last uint64 }{{2, 4}, {7, 8}, {8, 11}, {11, 11}, {11, 12}} {
		if section.after == 7 { // a gap begins another tail
			tail, want = nil, nil
		}
		from := len(tail)
		for index := section.after; index < section.last; index++ {
			want = append(want, len(tail))
			(&manuscriptlog.Entry{Kind: manuscriptlog.Term, Number: 1 << (4 * index)}).Write(&tail)
		}
		if err := m.add(Section{Entries: manuscriptlog.Segment{After: section.after, Last: section.last, Data: tail[from:]}}); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(m.Starts, want) {
		t.Errorf("they are %v, not %v", m.Starts, want)
	}
}
