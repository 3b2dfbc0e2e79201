package manuscript

import (
	"testing"
	"time"
)

func TestTurnsAreShortenedToBoundTheWait(t *testing.T) {
	const length = 40 * time.Millisecond
	for _, n := range []int{1, 10, 10_000} {
		l := line{within: pushWithin}
		l.add(turn{new(Session), longestTurn}, 0) // it has gone
		for range n {
			l.add(turn{&Session{held: [][]byte{nil}}, length}, 0)
		}
		var last time.Duration
		for range n {
			if l.next > last && l.due(l.next-1) != nil {
				t.Fatal("a turn began early")
			}
			if last = l.next; l.due(last) == nil {
				t.Fatal("a turn did not begin")
			}
		}
		if want := min(time.Duration(n-1)*length, pushWithin); last > want || last < want*99/100 {
			t.Errorf("the last of %d waited %v, not %v", n, last, want)
		}
	}
}
