//go:build linux

package audit

// What an operator does to the nodes in -operate, while the laptops type.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

func (t troublemaker) nodes() {
	for _, change := range []func(){t.rename, t.trustDisk, t.fullStore, t.rot, t.relayOnly} {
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
	s[1].Command = append(s[1].Command, rig.TrustDisk)
	t.Start(s[1])
	s[1].Command = s[1].Command[:len(s[1].Command)-1]
	t.await(s[1])
	t.progress("entry", 2000)
	t.Start(s[0])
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

// relayOnly leaves a server that may not own anything alone with the stores, and then with one that may.
func (t troublemaker) relayOnly() {
	relay, owner := t.Servers[2], t.Servers[0]
	state := func() string {
		var c struct {
			Healthy    bool
			Partitions []struct{ Owner string }
		}
		_, answer := call("GET", relay.HTTP, "/v1/cluster", t.admin, "")
		json.Unmarshal(answer, &c)
		return fmt.Sprint(c.Healthy, slices.Compact(c.Partitions))
	}
	status := func() string { return t.try(patience, "status", "--server", "http://"+relay.HTTP) }
	t.note("only a server with --relay-only is left")
	rig.Terminate(t.Servers...)
	relay.Command = append(relay.Command, "--relay-only")
	t.Start(relay)
	t.await(relay)
	from := now()
	time.Sleep(4 * time.Second)
	t.probe("the cluster's health and owners with a relay alone", state(), `false \[{}\]`)
	t.probe("its status", status(), "failed: .*")
	t.rec.add(Event{What: "outage", T: from, Until: now()})
	t.Start(owner)
	t.expect("one server to own everything", func() bool { return state() == "true [{"+owner.Link+"}]" })
	t.probe("its status", status(), "ok: .*")
	t.Start(t.Servers[1])
}

// layouts starts servers that disagree with a cluster of two stores and 10 partitions, and one that agrees.
func (g *auditor) layouts(first, second string) {
	for _, c := range [][3]string{{first + "/" + second, "11"}, {first + "/" + second, "32"}, {first, "10"}, {second, "10"}, {second + "/" + first, "10"}} {
		outcome := g.try(20*time.Second, g.NewServer("misfit", c[0], "--partitions", c[1]).Command[1:]...)
		g.probe("a server with "+c[0]+" and "+c[1]+" partitions", outcome, "failed: .*--(stores|partitions).*")
	}
}
