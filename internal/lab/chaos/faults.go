//go:build linux

package chaos

import (
	"math/rand/v2"
	"os"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// The longest that losing a node may stall saving, and that a stall may outlast an outage.
const (
	serverLimit = 2 * time.Second
	leaderLimit = 3 * time.Second
	outageLimit = 4 * time.Second
)

// A fault strikes some nodes, and returns them. It lasts until the cluster is mended.
type fault struct {
	name   string
	limit  time.Duration // on its stall, if it has trials
	short  bool          // it is in the short run
	strike func(*cluster, *rand.Rand) []*node
}

func (f fault) isOutage() bool { return f.limit == outageLimit }

type (
	target func(*cluster, *rand.Rand) []*node
	blow   func(*cluster, []*node)
)

func hit(pick target, with blow) target {
	return func(c *cluster, r *rand.Rand) []*node {
		nodes := pick(c, r)
		with(c, nodes)
		return nodes
	}
}

var faults = []fault{
	{"kill server", serverLimit, true, hit(aServer, kill)},
	{"pause server", serverLimit, true, hit(aServer, pause)},
	{"cut off server", serverLimit, false, hit(aServer, cutOff)},
	{"cut server from store", serverLimit, false, hit(aServer, func(c *cluster, n []*node) { c.Separate(n, c.Stores) })},
	{"deafen server", serverLimit, false, hit(aServer, deafen)},
	{"mute server", serverLimit, true, hit(aServer, mute)},
	{"drain server", serverLimit, true, hit(aServer, drain)},
	{"kill leader", leaderLimit, true, hit(theLeader, kill)},
	{"pause leader", leaderLimit, false, hit(theLeader, pause)},
	{"cut off leader", leaderLimit, true, hit(theLeader, cutOff)},
	{"cut leader from followers", leaderLimit, false, hit(theLeader, func(c *cluster, n []*node) { c.Separate(n, c.Stores) })},
	{"deafen leader", leaderLimit, false, hit(theLeader, deafen)},
	{"mute leader", leaderLimit, false, hit(theLeader, mute)},
	{"drain leader", leaderLimit, false, hit(theLeader, drain)},
	{"kill follower", leaderLimit, false, hit(aFollower, kill)},
	{"pause follower", leaderLimit, false, hit(aFollower, pause)},
	{"cut off follower", leaderLimit, false, hit(aFollower, cutOff)},

	{"cut server from servers", 0, false, hit(aServer, func(c *cluster, n []*node) { c.Separate(n, c.Servers) })},
	{"cut leader from one follower", 0, false, hit(theLeader, func(c *cluster, n []*node) { c.Separate(n, without(c.Stores, n...)[:1]) })},
	{"split off leader and server", 0, false, hit(both(theLeader, aServer), func(c *cluster, n []*node) { c.Separate(n, without(c.Nodes(), n...)) })},
	{"no majority", outageLimit, true, hit(allStores, func(c *cluster, n []*node) { c.Separate(n, n) })},
	{"kill leader and server", 0, false, hit(both(theLeader, aServer), kill)},
	{"kill stores", outageLimit, false, hit(allStores, kill)},
	{"pause cluster", outageLimit, false, hit(wholeService, pause)},
	{"kill cluster", outageLimit, true, hit(wholeService, kill)},
	{"kill laptops", 0, true, hit(someLaptops, kill)},
	{"pause laptops", 0, false, hit(someLaptops, pause)},
	{"kill everything", 0, true, hit(func(c *cluster, _ *rand.Rand) []*node { return c.all() }, kill)},
	{"old disk", 0, true, swapDisk(oldDisk)},
	{"empty disk", 0, true, swapDisk(emptyDisk)},
	{"flipped bits", 0, true, swapDisk(flipBits)},
}

func oneOf(nodes []*node, r *rand.Rand) []*node { return []*node{nodes[r.IntN(len(nodes))]} }

func aServer(c *cluster, r *rand.Rand) []*node      { return oneOf(c.Servers, r) }
func someLaptops(c *cluster, r *rand.Rand) []*node  { return oneOf(c.laptops, r) }
func allStores(c *cluster, _ *rand.Rand) []*node    { return c.Stores }
func wholeService(c *cluster, _ *rand.Rand) []*node { return c.Nodes() }

func theLeader(c *cluster, _ *rand.Rand) []*node {
	leader, _ := c.leader()
	return []*node{leader}
}

func aFollower(c *cluster, r *rand.Rand) []*node {
	_, followers := c.leader()
	return oneOf(followers, r)
}

func both(a, b target) target {
	return func(c *cluster, r *rand.Rand) []*node { return append(a(c, r), b(c, r)...) }
}

func kill(_ *cluster, nodes []*node)   { rig.Kill(nodes...) }
func drain(_ *cluster, nodes []*node)  { rig.Terminate(nodes...) }
func pause(_ *cluster, nodes []*node)  { rig.Pause(nodes...) }
func cutOff(c *cluster, nodes []*node) { c.Isolate(nodes[0].Name, rig.Deaf|rig.Mute) }
func deafen(c *cluster, nodes []*node) { c.Isolate(nodes[0].Name, rig.Deaf) }
func mute(c *cluster, nodes []*node)   { c.Isolate(nodes[0].Name, rig.Mute) }

// swapDisk spoils a disk at the worst time. With the third node cut off, edits are saved on two disks alone. Both of
// those nodes die, and the one with the spoiled disk comes back first, to meet the node that never had the edits.
func swapDisk(spoil func(victim *node, old string, r *rand.Rand) error) target {
	return func(c *cluster, r *rand.Rand) []*node {
		c.Must(c.Ready(c.Stores...)) // one bad disk at a time
		leader, followers := c.leader()
		r.Shuffle(2, func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		holders, third := []*node{leader, followers[0]}, followers[1]
		victim, old := oneOf(holders, r)[0], c.Path("old-disk")

		c.Must(os.RemoveAll(old))
		c.Must(victim.CopyDisk(old))
		cutOff(c, []*node{third})
		rig.Resume(victim)
		rig.Sleep(c.ctx, time.Second+time.Duration(r.Int64N(int64(time.Second))))

		kill(c, holders)
		c.Must(spoil(victim, old, r))
		c.HealAll()
		c.Start(victim)
		return []*node{victim}
	}
}

func emptyDisk(victim *node, _ string, _ *rand.Rand) error { return victim.SwapDisk("") }
func oldDisk(victim *node, old string, _ *rand.Rand) error { return victim.SwapDisk(old) }

// flipBits flips one bit in about half of the files.
func flipBits(victim *node, _ string, r *rand.Rand) error {
	return victim.Damage(func(file []byte) {
		if r.IntN(2) != 0 && len(file) > 0 {
			file[r.IntN(len(file))] ^= 1 << r.IntN(8)
		}
	})
}
