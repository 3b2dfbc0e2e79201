//go:build linux

package audit

import (
	"strings"
	"testing"
)

// The answers are worked out by hand from replay/README.md.
func TestMovesRankByTheirListsOfSizes(t *testing.T) {
	upTo16 := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	// Each row has the sizes of two lines of moves of one letter. Each move succeeds the one before it in its line.
	for _, row := range []struct {
		winner, loser []int
		isTie         bool // so the higher stamp wins
	}{
		{winner: []int{13, 40}, loser: []int{13}},
		{winner: []int{13, 28}, loser: []int{13, 40}},
		{winner: []int{13, 40}, loser: []int{14}},
		{winner: []int{12}, loser: []int{13, 28}},
		{winner: []int{6, 8, 6}, loser: []int{6, 7}},
		{winner: append(upTo16[:15:15], 20), loser: append(upTo16[:15:15], 21)},
		{[]int{13, 13}, []int{13}, true},
		{[]int{13, 40, 28}, []int{13, 28}, true},
		{[]int{13, 40, 5}, []int{5}, true},
		{append(upTo16, 17), upTo16, true},
	} {
		for _, winner := range []int{1, 3} { // the loser is replica 2
			p := newReplay()
			p.add(Edit{Stamp: Stamp{0, 1, 9, 1}, Op: opInsert, Text: "a12"}, 1)
			p.cut(2, false)
			move := func(replica, after uint64, sizes []int) {
				var succeeds []Range
				for i, size := range sizes {
					e := Edit{Stamp: Stamp{1, 1, replica, uint64(i + 1)}, Op: opMove, At: Name{Number: after}, Claim: Claim{Size: uint64(size)}}
					if e.Ranges = append(succeeds, Range{At: Name{Number: 1}, End: Name{Number: 2}}); !p.add(e, 3) {
						t.Fatalf("%+v is refused", e)
					}
					succeeds = []Range{{At: Name{Stamp: e.Stamp}, End: Name{Stamp: e.Stamp}}}
				}
			}
			move(uint64(winner), 2, row.winner)
			move(2, 3, row.loser)
			want := "1a2"
			if row.isTie && winner < 2 {
				want = "12a"
			}
			if got := strings.Join(p.glyphs(always), ""); got != want {
				t.Errorf("%v by replica %d against %v reads %q", row.winner, winner, row.loser, got)
			}
		}
	}
}
