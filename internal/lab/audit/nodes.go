//go:build linux

package audit

// What an operator does to the nodes in -operate, while the laptops type.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

func (t troublemaker) nodes() {
	for _, change := range []func(){t.rename, t.trustDisk, t.fullStore, t.rot, t.health} {
		change()
		t.ready()
		t.progress("entry", 1000)
	}
}

// rename replaces a store node by an empty one under another name. Nothing answers to the old one.
func (t troublemaker) rename() {
	i := t.IntN(3)
	p, all := t.Stores[i], t.Nodes()
	t.note("replace " + p.Name + " under another name")
	rig.Kill(p)
	t.progress("entry", 1000)
	sure(p.SwapDisk(""))
	rig.Kill(all...)
	t.Move(p)
	t.peers = rig.List(t.Stores)
	t.Start(all...)
}

// trustDisk restarts a node while another is down. It must stay out, unless it is told to trust its disk.
func (t troublemaker) trustDisk() {
	s := t.leaderFirst()
	t.note("restart " + s[1].Name + " while " + s[0].Name + " is down, and then with --trust-disk")
	rig.Kill(s[:2]...)
	t.Start(s[1])
	from := now()
	time.Sleep(4 * time.Second)
	t.rec.add(Event{What: "outage", T: from, Until: now()})
	rig.Kill(s[1])
	t.startTrusting(s[1])
	t.progress("entry", 2000)
	t.Start(s[0])
	t.probe("the recovery that --trust-disk has begun", t.try(patience, "recovery"), "ok: .*Recovery until.*")
	t.expect("that recovery to end", func() bool { return strings.HasPrefix(t.try(patience, "recovery", "--end"), "ok: ") })
}

// startTrusting starts a store node once with --trust-disk, and waits until it is ready.
func (g *auditor) startTrusting(p *process) {
	p.Command = append(p.Command, rig.TrustDisk)
	g.Start(p)
	p.Command = p.Command[:len(p.Command)-1]
	g.await(p)
}

// fullStore makes the leader's writes fail, and then a follower's too. Both must rejoin by themselves.
func (t troublemaker) fullStore() {
	s := t.leaderFirst()
	t.note("fill the disks of " + s[0].Name + ", and then of " + s[1].Name)
	sure(s[0].LimitFiles(t.Uint64N(100_000)))
	t.linger()
	sure(s[0].LimitFiles(0))
	t.progress("entry", 2000)
	sure(s[1].LimitFiles(0))
	t.outage()
	sure(s[0].LimitFiles(rig.NoLimit))
	sure(s[1].LimitFiles(rig.NoLimit))
}

// flip changes one bit in every 2 kB of a file, unless it is small.
func flip(file []byte) {
	for at := 1000; len(file) > 4096 && at < len(file); at += 2000 {
		file[at] ^= 4
	}
}

// rot damages the leader's files while it runs. It must serve none of that, and repair itself.
func (t troublemaker) rot() {
	p := t.leaderFirst()[0]
	t.note("damaged disk in " + p.Name + ", which is running")
	before := p.Repairs()
	sure(p.Damage(flip))
	for i := range stocked {
		doc, text := stockOf(i)
		t.probe(doc+" is intact beside a damaged disk", textOf(t.export(doc)) == text, "true")
	}
	t.expect("a repair", func() bool { return p.Repairs() > before })
}

// health takes the store's quorum away, and gives it back a node at a time. The cluster's state must follow.
func (t troublemaker) health() {
	relay, s := t.Servers[2], t.leaderFirst()
	state := func() string {
		var c struct {
			Healthy    bool
			Partitions []struct{ Owner string }
		}
		_, answer := call("GET", relay.HTTP, "/v1/cluster", t.admin, "")
		json.Unmarshal(answer, &c)
		owners := map[string]bool{}
		for _, p := range c.Partitions {
			owners[p.Owner] = true
		}
		unowned := owners[""]
		delete(owners, "")
		return fmt.Sprintf("healthy %v, %d owners, unowned %v", c.Healthy, len(owners), unowned)
	}
	status := func() string { return t.try(patience, "status", "--server", "http://"+relay.HTTP) }
	t.note("pause " + s[0].Name + " and " + s[1].Name)
	rig.Pause(s[:2]...)
	from := now()
	time.Sleep(4 * time.Second)
	t.probe("the cluster's state without a quorum", state(), "healthy false, 0 owners, unowned true")
	t.probe("its status", status(), "failed: .*")
	t.rec.add(Event{What: "outage", T: from, Until: now()})
	rig.Resume(s[1])
	t.expect("two nodes to own everything", func() bool { return state() == "healthy false, 2 owners, unowned false" })
	t.probe("its status with a node down", status(), "failed: .*")
	rig.Resume(s[0])
	t.expect("all three to own a share", func() bool { return state() == "healthy true, 3 owners, unowned false" })
	t.probe("its status", status(), "ok: .*")
}

// misfits restarts a store node with settings that disagree with its disk's. It must refuse, and rejoin with the right ones.
func (t troublemaker) misfits() {
	p := t.Stores[0]
	rig.Kill(p)
	for _, flags := range [][]string{{"--partitions", "11"}, {"--replicas", "1"}, {"--index", "1"}, {"--peers", "a:1,b:1"}} {
		outcome := t.try(20*time.Second, slices.Concat(p.Command[1:], flags)...)
		t.probe(fmt.Sprint("a store node with ", flags), outcome, "failed: .*10 partitions.*")
	}
	t.Start(p)
	t.ready()
}

// changeNodes grows the store from three nodes to six while the laptops type, and then shrinks it by two: one that is
// running, and one that is dead.
func (t troublemaker) changeNodes() {
	t.note("add three store nodes")
	added := []*process{t.AddStoreNode(), t.AddStoreNode(), t.AddStoreNode()}
	t.Start(added...)
	nodes := func(args ...string) string {
		return t.try(2*patience, t.Direct(t.peers, append([]string{"nodes"}, args...)...)...)
	}
	t.probe("adding nodes", nodes("add", "--wait", added[0].Link, added[1].Link, added[2].Link), readyNodes(6, "10"))
	t.expect("the new nodes to lead", func() bool { return added[0].Leads() && added[1].Leads() && added[2].Leads() })
	t.progress("entry", 2000)

	living, dead := added[2], added[1]
	t.note("remove " + living.Name + ", and " + dead.Name + " after it has died")
	rig.Kill(dead)
	t.probe("removing nodes", nodes("remove", "--wait", living.Link, dead.Link), readyNodes(4, `\d+`))
	rig.Kill(living)
	t.Stores = t.Stores[:4]
	t.progress("entry", 2000)
}
