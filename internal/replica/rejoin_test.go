package replica

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Nothing is logged when a recovery's time runs out, so only an ask can find that out.
func TestAWatchingLaptopAsksAgainNowAndThen(t *testing.T) {
	laptop := NewLaptop(0, "", rand.New(rand.NewPCG(1, 2)).Uint64)
	m, err := laptop.Open("novel", nil, Options{})
	if err != nil {
		t.Fatal(err)
	}
	m.enter(watching)
	wake := laptop.Poll(time.Second).Wake
	if wake != time.Second+recheckAfter || m.phase != watching {
		t.Fatalf("it wakes at %v, in phase %d", wake, m.phase)
	}
	if laptop.Poll(wake); m.phase != mustAsk {
		t.Errorf("it is in phase %d", m.phase)
	}
}
