package recovery

import (
	"slices"
	"testing"
	"time"
)

func (r Setting) hides(t *testing.T, at, next uint64, partition int) bool {
	stored, err := Decode(r.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(stored.Lapses, func(l Lapse) bool { return l.Hides(at, next, func(n int) int { return partition % n }) })
}

func TestEachPartitionOfAnArchiveHasItsOwnLapse(t *testing.T) {
	var r Setting
	if r.AddLapse([]uint64{100, 500}, time.Unix(900, 0)); !r.hides(t, 300, 1000, 0) || r.hides(t, 300, 1000, 1) || r.hides(t, 900, 1000, 0) {
		t.Errorf("%+v", r.Lapses)
	}
}

func TestALossHidesTheTextThatAnOldDiskWentOnFrom(t *testing.T) {
	var r Setting
	r.BeginAfterLoss(1, time.Unix(900, 0))
	if r.WentUnnoticedFor(200 * time.Second); !r.hides(t, 300, 750, 0) || r.hides(t, 300, 600, 0) {
		t.Errorf("%+v", r.Lapses)
	}
}

func TestNoLapseIsForgotten(t *testing.T) {
	var r Setting
	for i := range uint64(2 * maxLapses) {
		r.AddLapse([]uint64{100 * i}, time.Unix(int64(100*i+10), 0))
	}
	for i := range uint64(2 * maxLapses) {
		if !r.hides(t, 100*i+5, 1e6, 0) || len(r.Lapses) > maxLapses {
			t.Fatalf("lapse %d is not among %d", i, len(r.Lapses))
		}
	}
}
