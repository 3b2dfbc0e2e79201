//go:build linux

package storm

import (
	"slices"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A Fault is a blow to a target. None loses more than a store of three replicas is built to survive.
type Fault struct {
	Name string
	Target
	Blow
	Outage bool // nothing can be saved from when it has struck until it is mended
}

// All is every fault.
var All = []Fault{
	{"kill server", aServer, Kill, false},
	{"drain server", aServer, Drain, false},
	{"pause server", aServer, Pause, false},
	{"cut off server", aServer, CutOff, false},
	{"deafen server", aServer, Deafen, false},
	{"mute server", aServer, Mute, false},
	{"cut server from servers", aServer, cutFrom(servers), false},
	{"cut server from store", aServer, cutFrom(stores), false},
	{"cut server from store's first port", aServer, cutFrom(stores, rig.StorePorts[0]), false},
	{"cut server from store's second port", aServer, cutFrom(stores, rig.StorePorts[1]), false},
	{"deafen server to store", aServer, deafenTo(stores), false},
	{"mute server to store", aServer, muteTo(stores), false},
	{"cut server from leader", aServer, cutFrom(Leader), false},
	{"cut server from followers", aServer, cutFrom(followers), false},

	{"kill leader", Leader, Kill, false},
	{"drain leader", Leader, Drain, false},
	{"pause leader", Leader, Pause, false},
	{"cut off leader", Leader, CutOff, false},
	{"deafen leader", Leader, Deafen, false},
	{"mute leader", Leader, Mute, false},
	{"cut leader from servers", Leader, cutFrom(servers), false},
	{"mute leader to servers, then kill it", Leader, inTurn(muteTo(servers), wait(300, 1500), Kill), false},
	{"cut leader from followers", Leader, cutFrom(stores), false},
	{"deafen leader to followers", Leader, deafenTo(stores), false},
	{"mute leader to followers", Leader, muteTo(stores), false},
	{"cut leader from one follower", Leader, cutFromOnePeer, false},
	{"kill follower", aFollower, Kill, false},
	{"pause follower", aFollower, Pause, false},
	{"cut off follower", aFollower, CutOff, false},

	{"kill leader and server", leaderAndServer, Kill, false},
	{"pause leader and server", leaderAndServer, Pause, false},
	{"split off leader and server", leaderAndServer, splitOff, false},
	{"pause leader and server, wake them split off", leaderAndServer, inTurn(Pause, splitOff, wait(2500, 4000), resume), false},
	{"hail", nodes, Hail, false},

	{"no majority", stores, cutFrom(stores), true},
	{"pause followers", followers, Pause, true},
	{"stall followers' syncs", followers, stallSyncs, true}, // a kill keeps what was never synced, so only this shows a hasty answer
	{"kill stores", stores, Kill, true},
	{"pause stores", stores, Pause, true},
	{"kill cluster", nodes, Kill, true},
	{"pause cluster", nodes, Pause, true},
	{"kill everything", everything, Kill, true},
	{"kill laptops", aLaptop, Kill, false},
	{"pause laptops", aLaptop, Pause, false},

	{"old disk", aFollower, leaveBehind(CopyDisk, OldDisk), true},
	{"empty disk", aFollower, leaveBehind(nothing, EmptyDisk), true},
	{"flipped bits", aFollower, leaveBehind(nothing, flipBits(2, 0)), true},
	{"old disk, any minority behind", aMinority, leaveBehind(CopyDisk, OldDisk), true},
	{"empty disk, any minority behind", aMinority, leaveBehind(nothing, EmptyDisk), true},
	{"restart on an empty disk", aStore, EmptyDisk, false},
	{"restart on an empty disk, kill a peer as it copies", aStore, inTurn(EmptyDisk, start, wait(200, 1100), killOnePeer), false},
	{"damage some files", aStore, flipBits(3, 0), false},
	{"damage each large file", aStore, flipBits(1, 4096), false},
	{"stall leader's syncs", Leader, stallSyncs, false},
	{"full disk", Leader, fillDisk, false},

	// These need CopyDisk to have struck every store node once.
	{"copy a disk", aStore, CopyDisk, false},
	{"stale disk", aStore, OldDisk, false},
	{"stale disk, any minority behind", aMinority, leaveBehind(nothing, OldDisk), true},
	{"stale disk, kill cluster", aStore, inTurn(also(nodes, Kill), OldDisk), true},
	{"stale disk, hail", aStore, inTurn(OldDisk, start, also(nodes, Hail)), false},
}

// Named returns one of All. It panics if there is none.
func Named(name string) Fault {
	i := slices.IndexFunc(All, func(f Fault) bool { return f.Name == name })
	if i < 0 {
		panic("no fault is named " + name)
	}
	return All[i]
}
