//go:build linux

package audit

// The faults of --members, which take the place of the usual ones of the nodes. The log keeps one history.

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/stetsync/stet/internal/lab/rig"
)

func (t troublemaker) members() {
	if len(t.Stores) == 5 {
		t.twoOfFive()
	}
	t.replaceFounders()
	for _, fault := range badDisks { // the guard must hold among nodes that have all joined later
		t.inject(fault)
		t.recovered()
	}
}

func (t troublemaker) recovered() {
	t.ready()
	t.progress("entry", 500)
}

// twoOfFive tries what five replicas ride out and three do not.
func (t troublemaker) twoOfFive() {
	for i, way := range ways {
		s := t.leaderFirst()
		var both sync.WaitGroup
		both.Go(func() { t.draw(40+uint64(i)).hit(ways[(i+1)%len(ways)], s[1]) })
		t.hit(way, s[0])
		both.Wait()
		t.recovered()
	}

	s := t.leaderFirst()
	t.note("kill " + s[0].Name + ", and meanwhile restart each of the others")
	rig.Kill(s[0])
	for _, p := range s[1:] {
		rig.Kill(p)
		t.progress("entry", 1000) // with two down
		t.Start(p)
		t.await(p)
	}
	t.Start(s[0])
	t.recovered()

	s = t.leaderFirst()
	t.note("pause three of five")
	rig.Pause(s[2:]...)
	t.outage()
	rig.Resume(s[2:]...)
	t.recovered()
	for _, fault := range badDisks {
		t.inject(fault)
		t.recovered()
	}
}

// replaceFounders adds a node and removes a founder until none is left. A fault strikes during each change, and every
// other founder is dead when it is removed.
func (t troublemaker) replaceFounders() {
	founders := slices.Clone(t.Stores)
	for range founders {
		t.AddStoreNode()
	}
	joiners := t.Stores[len(founders):]
	t.Stores = slices.Clone(founders)
	for i, joiner := range joiners {
		t.note("add " + joiner.Name)
		t.Repoint(joiner)
		t.Start(joiner)
		t.Stores = append(t.Stores, joiner)
		t.changeUnderFault("add", joiner, joiner, killAll)

		founder := founders[i]
		t.note("remove " + founder.Name)
		t.Stores = slices.DeleteFunc(t.Stores, func(p *process) bool { return p == founder })
		t.Repoint(t.Nodes()...)
		t.peers = rig.List(t.Stores)
		worst := killAll
		if i%2 == 1 {
			rig.Kill(founder)
			worst = map[int]int{3: pauseOrCut, 5: emptyNewest}[len(founders)] // a worse one is an outage, as documented
		}
		t.changeUnderFault("remove", founder, joiner, worst)
		rig.Kill(founder)
		sure(founder.SwapDisk(""))
		t.recovered()
	}
}

// The faults during a change, from the mildest.
const (
	pauseOrCut = iota
	killLeader
	killNewest
	emptyNewest
	killAll
)

// changeUnderFault begins a change of the nodes, breaks something at once, and waits until the change is complete.
func (t troublemaker) changeUnderFault(verb string, node, newest *process, worst int) {
	nodes := func(args ...string) string {
		return t.try(2*patience, t.Direct(t.peers, append([]string{"nodes"}, args...)...)...)
	}
	t.probe("the command to "+verb+" a node", nodes(verb, node.Link), "ok: .*")
	switch t.IntN(worst + 1) {
	case pauseOrCut:
		t.hit([]string{"pause", "cut off", "deafen", "mute"}[t.IntN(4)], t.leaderFirst()[0])
	case killLeader:
		t.hit("kill", t.leaderFirst()[0])
	case killNewest:
		t.hit("kill", newest)
	case emptyNewest:
		t.note("empty the disk of " + newest.Name)
		rig.Kill(newest)
		sure(newest.SwapDisk(""))
		t.Start(newest)
	case killAll:
		t.note("kill every node")
		rig.Kill(t.Nodes()...)
		t.linger()
		t.Start(t.Nodes()...)
	}
	var outcome string
	eventually(func() bool {
		outcome = nodes("--wait")
		return strings.HasPrefix(outcome, "ok: ")
	})
	t.probe("the nodes after the change", outcome, readyNodes(len(t.Stores), `\d+`))
}

// readyNodes matches what `stet nodes` prints for so many ready nodes, each with a number of replicas that matches share.
func readyNodes(count int, share string) string {
	return fmt.Sprintf(`ok: .*STATE( \S+ %s of %s [\d. kMGB]+ ready(; it [^,]*, so others lead for it)?){%d}`, share, share, count)
}
