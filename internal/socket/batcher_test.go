package socket

import (
	"testing"
	"time"
)

func TestOnlyWritesThatAreDueGoInARound(t *testing.T) {
	now := realNow()
	quiet, busy := new(laptopConn), new(laptopConn)
	b := &newWriteBatcher(DefaultWriteInterval).ordinary
	b.waiting = []delayedWrite{{busy, now + time.Hour}, {quiet, now - writeBurst}}
	if round := b.takeDue(nil, now); len(round) != 1 || round[0] != quiet {
		t.Fatalf("the first round is %v, want only the quiet socket", round)
	}
	if round := b.takeDue(nil, now); len(round) != 0 || b.running || !b.timer.Stop() {
		t.Fatalf("the batcher should stop, with a timer for the busy socket; its round is %v", round)
	}
	if round := b.takeDue(nil, now+time.Hour); len(round) != 1 || round[0] != busy {
		t.Fatalf("the last round is %v, want the busy socket", round)
	}
}

func TestAPacketThatArrivedTwiceWasNotLost(t *testing.T) {
	for _, c := range [][4]uint32{{5, 5, 0, 0}, {5, 4, 1, 0}, {5, 2, 1, 2}, {1, 3, 0, 0}} {
		if got := really(c[0], c[1], c[2]); got != c[3] {
			t.Errorf("of %d resent, with %d duplicates and %d on their way, %d were lost", c[0], c[1], c[2], got)
		}
	}
}
