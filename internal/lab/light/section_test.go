package light

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A laptop that no server has answered holds NoCut, which is the highest number that a cut can have.
func TestABookTakesNoMemoryForWindowsThatItHasNotSeen(t *testing.T) {
	var b Book
	b.add(0, 10)
	if b.add(1<<20, 5); len(b.growth) != 2 {
		t.Fatalf("it has %d windows", len(b.growth))
	}
	b.add(manuscriptlog.NoCut, -3)
	if first, last := b.length(1), b.length(1<<20+1); first != 10 || last != 15 {
		t.Errorf("its lengths are %d and %d", first, last)
	}
}
