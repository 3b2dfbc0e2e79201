package overload

import (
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
