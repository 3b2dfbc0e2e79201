package main

import (
	"fmt"
	"os"
)

// ticks are the times for which a machine's cores have worked, and for which they wanted to while its host ran something else.
type ticks struct{ worked, stolen float64 }

// readTicks returns zeros where the system does not say.
func readTicks() ticks {
	stat, _ := os.ReadFile("/proc/stat")
	return parseTicks(string(stat))
}

func parseTicks(stat string) ticks {
	var user, nice, system, idle, disk, hard, soft, stolen float64
	_, _ = fmt.Sscanf(stat, "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &disk, &hard, &soft, &stolen)
	return ticks{user + nice + system + hard + soft, stolen}
}

// stolenSince is the part of the time that the cores wanted and did not get.
func (t ticks) stolenSince(earlier ticks) float64 {
	stolen := t.stolen - earlier.stolen
	return stolen / max(stolen+t.worked-earlier.worked, 1)
}
