package relay

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

func (o *orphanage) Random() uint64                     { return uint64(o.now / host.Tick) }
func (o *orphanage) After(time.Duration, func()) func() { return func() {} }

// After an outage the first server to start gets most laptops, and then hears the others join.
func TestLaptopsAreSharedOutOnlyOnceTheyAreServed(t *testing.T) {
	o := &orphanage{now: time.Hour}
	rl := o.newRelay()
	r := &route{relay: rl, channels: map[uint64]*channel{}}
	r.link = &uplink{route: r, conn: new(wiretap)}
	rl.routes = []*route{r}
	var answers wire.Writer
	served := map[*Laptop]bool{}
	for i := range 50 {
		l := rl.AcceptSocket(new(wiretap))
		l.claims.Grants = map[string]auth.Level{"*": auth.Write}
		l.setAccount(rl.Account(l.claims))
		if l.open(1, "book"); i%2 == 0 {
			transport.PutFrame(&answers, link.FrameData, l.channels[1].session, []byte("an answer"))
			served[l] = true
		}
	}
	sentAway := func(during time.Duration) (all []*Laptop) {
		for end := o.now + during; o.now < end; o.now += host.Tick {
			rl.hearRelay([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}) // a server without laptops
			all = append(all, rl.surplus(o.now)...)
		}
		return all
	}
	if n := len(sentAway(2 * time.Second)); n > 0 {
		t.Fatalf("%d were sent away while the partition had no owner", n)
	}
	r.link.Receive(answers)
	if n := len(sentAway(shareAfter)); n > 0 {
		t.Fatalf("%d were sent away while they caught up", n)
	}
	r.link.Receive(answers) // more news does not put it off
	gone := sentAway(shareAfter)
	if len(gone) == 0 {
		t.Error("none was ever sent away")
	}
	for _, l := range gone {
		if !served[l] {
			t.Error("one was sent away that is still waiting")
		}
	}
}

func TestARelayDoesNotTakeItsOwnPauseForBeingCutOff(t *testing.T) {
	o := &orphanage{now: time.Hour}
	rl := o.newRelay()
	rl.routes, rl.echoed = []*route{{relay: rl}}, o.now
	rl.Meter.Probe(o.now, host.Tick-overload.OnTime)
	o.now += 5 * time.Second
	for deaf := host.Tick; deaf <= deafAfter+host.Tick; deaf += host.Tick {
		o.now += host.Tick
		rl.Meter.Probe(o.now, host.Tick)
		if rl.checkIsolation(); rl.isolated != (deaf > deafAfter) {
			t.Fatalf("having run for %v without an echo, isolated is %v", deaf, rl.isolated)
		}
	}
}
