package replica

import (
	"slices"
	"testing"
	"time"
)

func TestALostZonesLaptopsDialTheOtherZonesEvenly(t *testing.T) {
	for _, servers := range []int{3, 6, 12, 48} {
		for name, zoneOf := range map[string]func(int) int{
			"zone by zone": func(s int) int { return 3 * s / servers },
			"in turn":      func(s int) int { return s % 3 },
		} {
			got, all := map[int]int{}, 0
			for seed := range 600 * servers {
				order := dialOrder(servers, seed%servers, uint64(seed))
				if len(slices.Compact(slices.Sorted(slices.Values(order)))) != servers {
					t.Fatalf("%v leaves a server out", order)
				}
				if zoneOf(order[0]) == 0 {
					got[order[1]]++
					all++
				}
			}
			for s, n := range got {
				if share := all / (servers * 2 / 3); zoneOf(s) == 0 || n > share*3/2 {
					t.Errorf("of %d servers listed %s, number %d gets %d, where the share is %d", servers, name, s, n, share)
				}
			}
		}
	}
}

func TestOnlyALaptopWithNoConnectionWaitsOutTheDoorAtItsSecondDial(t *testing.T) {
	p := patience{pongTimeout: baseTimeout}
	for dials, want := range [][2]time.Duration{{baseTimeout, baseTimeout}, {2 * baseTimeout, maxDialTimeout}} {
		p.unansweredDials = dials
		if got := [2]time.Duration{p.dialWithin(0, true), p.dialWithin(0, false)}; got != want {
			t.Errorf("after %d silent dials it waits %v with and without a connection, not %v", dials, got, want)
		}
	}
}
