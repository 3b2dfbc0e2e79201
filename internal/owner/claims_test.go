package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A leaving laptop of release 1.0 hangs up when it is asked for its state. It must get an answer in the end, while one
// whose connections merely break is still asked.
func TestALaptopThatDeclinesToProveALossIsAskedOnlyTwice(t *testing.T) {
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	o.Claims = Claims{}
	ahead := protocol.Ask{Write: true, CanOffer: true, Holds: manuscriptlog.NoCut}
	ahead.At.Index = 100
	timesAsked := func(laptop uint64, declines bool) (n int) {
		for range 5 {
			s := &Session{Write: true, id: laptop, name: "laptop"}
			ahead.Number++
			if refusal := o.handleAsk(s, ahead, 0); refusal != nil && refusal.Code == protocol.OfferFirst {
				n++
			}
			if declines {
				o.Decline(s)
			}
			o.Close(s)
		}
		return n
	}
	if n := timesAsked(1<<40, true); n != 2 {
		t.Errorf("a laptop that declines is asked %d times", n)
	}
	if n := timesAsked(1<<41, false); n != 5 {
		t.Errorf("a laptop whose connections break is asked %d times of 5", n)
	}
}
