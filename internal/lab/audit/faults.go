//go:build linux

package audit

import (
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A troublemaker draws faults from its own stream of the seed.
type troublemaker struct {
	*auditor
	*rand.Rand
}

func (g *auditor) draw(stream uint64) troublemaker {
	return troublemaker{g, rand.New(rand.NewPCG(g.seed, stream<<32))}
}

func (t troublemaker) note(what string) {
	log.Print(what)
	t.rec.add(Event{What: "fault", Text: what})
}

func (t troublemaker) linger() { time.Sleep(time.Duration(300+t.IntN(3000)) * time.Millisecond) }

// outage lingers while nothing can be saved, and until the laptops have acknowledged edits all the same.
func (t troublemaker) outage() {
	from := now()
	t.linger()
	t.progress("status", 200)
	t.rec.add(Event{What: "outage", T: from, Until: now()})
}

var ways = []string{"kill", "pause", "cut off", "deafen", "mute", "terminate"}

func (t troublemaker) hit(way string, p *process) {
	t.note(way + " " + p.Name)
	switch way {
	case "kill":
		rig.Kill(p)
		defer t.Start(p)
	case "terminate":
		rig.Terminate(p)
		defer t.Start(p)
	case "pause":
		rig.Pause(p)
		defer rig.Resume(p)
	case "cut off":
		defer t.Isolate(p.Name, offline)()
	case "deafen":
		defer t.Isolate(p.Name, rig.Deaf)()
	case "mute":
		defer t.Isolate(p.Name, rig.Mute)()
	}
	t.linger()
}

// leaderFirst returns the stores in a random order, but for one that leads.
func (t troublemaker) leaderFirst() []*process {
	s := slices.Clone(t.Stores)
	t.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	for i, p := range s {
		if p.Leads() {
			s[0], s[i] = s[i], s[0]
		}
	}
	return s
}

// badDisk has edits saved on a bare majority, kills all of that, and brings back first one that has forgotten them.
// With the nodes that are behind it would make a majority again.
func (t troublemaker) badDisk(kind string) {
	s := slices.Clone(t.Stores)
	t.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	majority, behind := s[:len(s)/2+1], s[len(s)/2+1:]
	t.note(kind + " disk in " + s[0].Name + ", while " + names(behind) + " is behind")
	var heals []func()
	for _, p := range behind {
		heals = append(heals, t.Isolate(p.Name, offline))
	}
	disk := ""
	if kind == "old" {
		disk = s[0].Dir + ".old"
		image(s[0], disk)
	}
	t.progress("entry", 500)
	rig.Kill(majority...)
	sure(s[0].SwapDisk(disk))
	for _, heal := range heals {
		heal()
	}
	t.Start(s[0])
	t.outage()
	t.Start(majority...)
}

func names(ps []*process) string {
	var all []string
	for _, p := range ps {
		all = append(all, p.Name)
	}
	return strings.Join(all, " and ")
}

// damage kills a store node and flips a bit in each of its larger files.
func (t troublemaker) damage() {
	p, bits := t.Stores[t.IntN(3)], rand.New(rand.NewPCG(t.Uint64(), 0))
	t.note("damaged disk in " + p.Name)
	rig.Kill(p)
	sure(p.Damage(func(file []byte) {
		if len(file) > 4096 {
			file[bits.IntN(len(file))] ^= 1 << bits.IntN(8)
		}
	}))
	t.Start(p)
}

func (t troublemaker) cluster() {
	faults := []func(){
		t.damage,
		func() { t.badDisk("old") },
		func() { t.badDisk("empty") },
		func() {
			s := t.leaderFirst()
			t.note("pause the store's followers")
			rig.Pause(s[1:]...)
			t.outage()
			rig.Resume(s[1:]...)
		},
		func() {
			t.note("kill every node")
			all := t.Nodes()
			rig.Kill(all...)
			t.outage()
			t.Start(all...)
		},
	}
	for _, way := range ways {
		faults = append(faults, func() { t.hit(way, t.Servers[t.IntN(3)]) }, func() { t.hit(way, t.leaderFirst()[0]) })
	}
	for _, i := range slices.Concat(t.Perm(len(faults)), t.Perm(len(faults))) {
		faults[i]()
		t.ready()
		t.progress("entry", 500)
	}
}

// laptops troubles one laptop after another.
func (t troublemaker) laptops(ps []*process, done func() bool) {
	for !done() {
		way := ways[t.IntN(len(ways)-1)]
		if t.runs.Load() > 100 { // there are marked characters for 140 runs
			way = "pause"
		}
		t.hit(way, ps[t.IntN(len(ps))])
	}
}

// amidFaults calls f while some laptops, the servers and the store's leaders meet one fault after another.
func (t troublemaker) amidFaults(ps []*process, f func()) {
	var done atomic.Bool
	var others sync.WaitGroup
	laptops, nodes := t.draw(2+t.Uint64N(1<<30)), t.draw(2+t.Uint64N(1<<30))
	others.Go(func() { laptops.laptops(ps, done.Load) })
	others.Go(func() {
		for !done.Load() {
			nodes.hit(ways[nodes.IntN(len(ways))], []*process{t.Servers[nodes.IntN(3)], nodes.leaderFirst()[0]}[nodes.IntN(2)])
			t.ready()
		}
	})
	f()
	done.Store(true)
	others.Wait()
}

// disks restores one laptop from a backup that holds unsent edits, and clones another likewise.
func (t troublemaker) disks(restored, original, clone *process) {
	backUp := func(p *process, to string) {
		t.progress("entry", 2000)
		defer t.Isolate(p.Name, offline)()
		t.linger()
		image(p, to)
	}
	for range 4 {
		backUp(restored, restored.Dir+".old")
		t.progress("entry", 500+t.IntN(6000))
		t.note("restore " + restored.Name)
		rig.Kill(restored)
		t.rec.add(Event{What: "wiped", Run: t.job(restored).Run})
		sure(restored.SwapDisk(restored.Dir + ".old"))
		t.Start(restored)
	}
	backUp(original, clone.Dir)
	t.linger()
	t.note("clone " + original.Name)
	t.Start(clone)
}

// unpinned retires a laptop while it is away, and has another write in a manuscript before it has ever synced it.
func (t troublemaker) unpinned(retired, stranger *process) {
	for i := range 3 {
		t.progress("entry", 5000)
		heal := t.Isolate(retired.Name, offline)
		if i == 0 {
			defer t.Isolate(stranger.Name, offline)()
			t.Start(stranger)
		}
		t.linger()
		t.note("retire " + retired.Name)
		t.api("DELETE", "/v1/laptops/writers%2F"+retired.Name, "")
		t.progress("entry", 3000)
		heal()
	}
}
