package server

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/wire"
)

func (o *orphanage) Random() uint64                     { return uint64(o.now / tick) }
func (o *orphanage) After(time.Duration, func()) func() { return func() {} }

// After an outage the first server to start gets most laptops, and then hears the others join.
func TestLaptopsAreSharedOutOnlyOnceTheyAreServed(t *testing.T) {
	o := &orphanage{now: time.Hour}
	s := &Server{env: o}
	s.metrics, s.relays = newMetrics(s), map[uint64]otherRelay{}
	r := &route{server: s, channels: map[uint64]*channel{}}
	r.link = &uplink{route: r, conn: new(wiretap)}
	s.routes, s.accounts = []*route{r}, newAccounts(s)
	var answers wire.Writer
	served := map[*laptop]bool{}
	for i := range 50 {
		l := s.AcceptLaptop(new(wiretap)).(*laptop)
		l.claims.Grants = map[string]auth.Level{"*": auth.Write}
		l.setAccount(s.Account(l.claims))
		if l.open(1, "book"); i%2 == 0 {
			putFrame(&answers, linkData, l.channels[1].session, []byte("an answer"))
			served[l] = true
		}
	}
	sentAway := func(during time.Duration) (all []*laptop) {
		for end := o.now + during; o.now < end; o.now += tick {
			s.hearRelay([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0}) // a server without laptops
			all = append(all, s.surplus(o.now)...)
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
