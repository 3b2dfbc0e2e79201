package overload

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// A line is callers at a door, by number.
type line struct {
	Door
	outcomes map[int]Outcome
	admitted []int
}

func (l *line) knock(now time.Duration, n int, hasLeft bool) {
	answer := func(o Outcome) {
		if l.outcomes[n] = o; o == Admitted {
			l.admitted = append(l.admitted, n)
		}
	}
	if l.Knock(now, Caller{HasLeft: func() bool { return hasLeft }, Answer: answer}) {
		answer(Admitted)
	}
}

func shutDoor() *line {
	l := &line{outcomes: map[int]Outcome{}}
	l.Turn(0, 0, 0)
	return l
}

func TestALateNodeGivesFewerPlacesButAlwaysSome(t *testing.T) {
	for delay, want := range map[time.Duration]int{0: 2 * mostPlaces, narrowFrom: 2 * mostPlaces, 2 * narrowFrom: mostPlaces / 2, time.Minute: 2 * leastPlaces} {
		l := shutDoor()
		l.knock(0, -1, false)
		l.Turn(0, delay, 2)
		for n := range 1000 {
			l.knock(0, n, false)
		}
		if len(l.admitted) != want || l.Waiting() != 1001-want {
			t.Errorf("with a delay of %v it admits %d, not %d", delay, len(l.admitted), want)
		}
	}
}

func TestTheNewestGoFirstAndThoseWhoHaveLeftTakeNoPlace(t *testing.T) {
	l := shutDoor()
	for n := range 6 {
		l.knock(time.Duration(n)*time.Second, n, n == 4)
	}
	l.Turn(WaitAtMost, time.Minute, 1)
	if !slices.Equal(l.admitted, []int{5, 3}) || l.outcomes[4] != Left || l.outcomes[0] != Expired || l.Waiting() != 2 {
		t.Errorf("it admitted %v, and the outcomes are %v", l.admitted, l.outcomes)
	}
	l.Unguard()
	if l.knock(WaitAtMost, 6, false); len(l.outcomes) != 7 {
		t.Errorf("a stopped node has answered only %v", l.outcomes)
	}
}

func TestTheLineIsBounded(t *testing.T) {
	l := shutDoor()
	for n := range maxWaiting + 2 {
		l.knock(0, n, false)
	}
	if l.Waiting() != maxWaiting || l.outcomes[0] != Crowded || l.outcomes[1] != Crowded {
		t.Errorf("%d wait, and the outcomes are %v", l.Waiting(), l.outcomes)
	}
}

// flooded plays 100 turns of 24 places. Before each, an honest caller knocks, and then a flood. It returns how many of the honest got in.
func flooded(honest string, perTurn int, flood func(n int) string) (got int) {
	d, n := &shutDoor().Door, 0
	knock := func(addr string, answer func(Outcome)) {
		c := Caller{HasLeft: func() bool { return false }, Answer: answer}
		c.Source, c.Network = PrefixesOf(netip.MustParseAddr(addr))
		d.Knock(0, c)
	}
	for range 100 {
		knock(honest, func(o Outcome) {
			if o == Admitted {
				got++
			}
		})
		for range perTurn {
			n++
			knock(flood(n), func(Outcome) {})
		}
		d.Turn(0, time.Second/4, 8)
	}
	return got
}

func TestAFloodGetsOnlyThePlacesThatNobodyElseWants(t *testing.T) {
	for name, got := range map[string]int{
		"one address":      flooded("192.0.2.1", 200, func(int) string { return "203.0.113.1" }),
		"the next address": flooded("192.0.2.1", 200, func(int) string { return "::ffff:192.0.2.2" }),
		"all of a /64":     flooded("2001:db8:1::1", 200, func(n int) string { return fmt.Sprintf("2001:db8::%x", n) }),
		"all of a /48":     flooded("2001:db8:1::1", 200, func(n int) string { return fmt.Sprintf("2001:db8:0:%x::1", n) }),
	} {
		if got != 100 {
			t.Errorf("%s: %d of 100 others got in", name, got)
		}
	}
}

func TestAFloodPushesOnlyItsOwnOutOfTheLine(t *testing.T) {
	l := shutDoor()
	var outcome Outcome
	c := Caller{HasLeft: func() bool { return false }, Answer: func(o Outcome) { outcome = o }}
	c.Source, c.Network = PrefixesOf(netip.MustParseAddr("192.0.2.1"))
	l.Knock(0, c)
	for n := range 2 * maxWaiting {
		l.knock(0, n, false)
	}
	if l.Turn(0, time.Minute, 1); outcome != Admitted {
		t.Errorf("the oldest caller is %q", outcome)
	}
}
