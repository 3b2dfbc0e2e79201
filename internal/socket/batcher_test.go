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
