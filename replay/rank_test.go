package replay

import (
	"fmt"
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
			var lines []string
			move := func(replica, after int, sizes []int) {
				succeeds := ""
				for i, size := range sizes {
					id := fmt.Sprintf("1,1,%d,%d", replica, i+1)
					lines = append(lines, fmt.Sprintf(`r%d %s move "after":%d,"size":%d,"ranges":[%s{"from":0,"before":1}]`, replica, id, after, size, succeeds))
					succeeds = fmt.Sprintf(`{"from":[%s],"before":[%s]},`, id, id)
				}
			}
			move(winner, 1, row.winner)
			move(2, 2, row.loser)
			want := "1a2"
			if row.isTie && winner < 2 {
				want = "12a"
			}
			if got := load(t, history("a12", lines...)).Doc("").Read().Text(); got != want {
				t.Errorf("%v by replica %d against %v reads %q", row.winner, winner, row.loser, got)
			}
		}
	}
}
