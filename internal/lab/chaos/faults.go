//go:build linux

package chaos

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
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
	{"cut server from store", serverLimit, false, hit(aServer, func(c *cluster, n []*node) { c.separate(n, c.stores) })},
	{"deafen server", serverLimit, false, hit(aServer, deafen)},
	{"mute server", serverLimit, true, hit(aServer, mute)},
	{"drain server", serverLimit, true, hit(aServer, drain)},
	{"kill leader", leaderLimit, true, hit(theLeader, kill)},
	{"pause leader", leaderLimit, false, hit(theLeader, pause)},
	{"cut off leader", leaderLimit, true, hit(theLeader, cutOff)},
	{"cut leader from followers", leaderLimit, false, hit(theLeader, func(c *cluster, n []*node) { c.separate(n, c.stores) })},
	{"deafen leader", leaderLimit, false, hit(theLeader, deafen)},
	{"mute leader", leaderLimit, false, hit(theLeader, mute)},
	{"drain leader", leaderLimit, false, hit(theLeader, drain)},
	{"kill follower", leaderLimit, false, hit(aFollower, kill)},
	{"pause follower", leaderLimit, false, hit(aFollower, pause)},
	{"cut off follower", leaderLimit, false, hit(aFollower, cutOff)},

	{"cut server from servers", 0, false, hit(aServer, func(c *cluster, n []*node) { c.separate(n, c.servers) })},
	{"cut leader from one follower", 0, false, hit(theLeader, func(c *cluster, n []*node) { c.separate(n, without(c.stores, n...)[:1]) })},
	{"split off leader and server", 0, false, hit(both(theLeader, aServer), func(c *cluster, n []*node) { c.separate(n, without(c.service(), n...)) })},
	{"no majority", outageLimit, true, hit(allStores, func(c *cluster, n []*node) { c.separate(n, n) })},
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

func aServer(c *cluster, r *rand.Rand) []*node      { return oneOf(c.servers, r) }
func someLaptops(c *cluster, r *rand.Rand) []*node  { return oneOf(c.laptops, r) }
func allStores(c *cluster, _ *rand.Rand) []*node    { return c.stores }
func wholeService(c *cluster, _ *rand.Rand) []*node { return c.service() }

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

func kill(_ *cluster, nodes []*node)   { end(syscall.SIGKILL, nodes...) }
func drain(_ *cluster, nodes []*node)  { end(syscall.SIGTERM, nodes...) }
func pause(_ *cluster, nodes []*node)  { signal(syscall.SIGSTOP, nodes...) }
func cutOff(c *cluster, nodes []*node) { c.separate(nodes, c.everyone()) }
func deafen(c *cluster, nodes []*node) { c.sever(c.everyone(), nodes) }
func mute(c *cluster, nodes []*node)   { c.sever(nodes, c.everyone()) }

// swapDisk spoils a disk at the worst time. With the third node cut off, edits are saved on two disks alone. Both of
// those nodes die, and the one with the spoiled disk comes back first, to meet the node that never had the edits.
func swapDisk(spoil func(dir, old string, r *rand.Rand) error) target {
	return func(c *cluster, r *rand.Rand) []*node {
		c.must(c.ready(c.stores)) // one bad disk at a time
		leader, followers := c.leader()
		r.Shuffle(2, func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		holders, third := []*node{leader, followers[0]}, followers[1]
		victim, old := oneOf(holders, r)[0], c.path("old-disk")

		pause(c, []*node{victim})
		time.Sleep(20 * time.Millisecond)
		c.must(os.RemoveAll(old))
		c.must(os.CopyFS(old, os.DirFS(victim.dir)))
		cutOff(c, []*node{third})
		signal(syscall.SIGCONT, victim)
		sleep(c.ctx, time.Second+time.Duration(r.Int64N(int64(time.Second))))

		kill(c, holders)
		c.must(spoil(victim.dir, old, r))
		c.heal()
		c.start(victim)
		return []*node{victim}
	}
}

func emptyDisk(dir, _ string, _ *rand.Rand) error { return os.RemoveAll(dir) }

func oldDisk(dir, old string, _ *rand.Rand) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Rename(old, dir)
}

// flipBits flips one bit in about half of the files.
func flipBits(dir, _ string, r *rand.Rand) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || r.IntN(2) == 0 {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[r.IntN(len(data))] ^= 1 << r.IntN(8)
		return os.WriteFile(path, data, 0o600)
	})
}
