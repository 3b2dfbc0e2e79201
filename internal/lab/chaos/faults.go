//go:build linux

package chaos

import "time"

// The longest that losing a node may stall saving, and that a stall may outlast an outage.
const (
	serverLimit = 2 * time.Second
	leaderLimit = 3 * time.Second
	outageLimit = 4 * time.Second
)

// A fault is one of package storm's, as this test uses it.
type fault struct {
	name  string
	limit time.Duration // on its stall, if it has trials
	short bool          // it is in the short run
}

func (f fault) isOutage() bool { return f.limit == outageLimit }

var faults = []fault{
	{"kill server", serverLimit, true},
	{"pause server", serverLimit, true},
	{"cut off server", serverLimit, false},
	{"cut server from store", serverLimit, false},
	{"deafen server", serverLimit, false},
	{"mute server", serverLimit, true},
	{"drain server", serverLimit, true},
	{"kill leader", leaderLimit, true},
	{"pause leader", leaderLimit, false},
	{"cut off leader", leaderLimit, true},
	{"cut leader from followers", leaderLimit, false},
	{"deafen leader", leaderLimit, false},
	{"mute leader", leaderLimit, false},
	{"drain leader", leaderLimit, false},
	{"kill follower", leaderLimit, false},
	{"pause follower", leaderLimit, false},
	{"cut off follower", leaderLimit, false},

	{"cut server from servers", 0, false},
	{"cut leader from one follower", 0, false},
	{"split off leader and server", 0, false},
	{"no majority", outageLimit, true},
	{"kill leader and server", 0, false},
	{"kill stores", outageLimit, false},
	{"pause cluster", outageLimit, false},
	{"kill cluster", outageLimit, true},
	{"kill laptops", 0, true},
	{"pause laptops", 0, false},
	{"kill everything", 0, true},
	{"old disk", 0, true},
	{"empty disk", 0, true},
	{"flipped bits", 0, true},
}
