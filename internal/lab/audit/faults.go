//go:build linux

package audit

import (
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// A troublemaker draws faults from its own stream of the seed.
type troublemaker struct {
	*rig
	*rand.Rand
}

func (g *rig) draw(stream uint64) troublemaker {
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
	t.note(way + " " + p.name)
	switch way {
	case "kill", "terminate":
		end(map[string]syscall.Signal{"kill": syscall.SIGKILL, "terminate": syscall.SIGTERM}[way], p)
		defer t.start(p)
	case "pause":
		pause(p)
		defer resume(p)
	default:
		defer t.isolate(p, way != "mute", way != "deafen")()
	}
	t.linger()
}

func (g *rig) isolate(p *process, deaf, mute bool) (heal func()) {
	if deaf {
		g.deaf.Store(p.name, true)
	}
	if mute {
		g.mute.Store(p.name, true)
	}
	return func() { g.deaf.Delete(p.name); g.mute.Delete(p.name) }
}

// leaderFirst returns the stores in a random order, but for one that leads.
func (t troublemaker) leaderFirst() []*process {
	s := slices.Clone(t.stores)
	t.Shuffle(3, func(i, j int) { s[i], s[j] = s[j], s[i] })
	for i, p := range s {
		if _, metrics := call("GET", p.http, "/metrics", "", ""); regexp.MustCompile(`(?m)^stet_store_leader\S* 1`).Match(metrics) {
			s[0], s[i] = s[i], s[0]
		}
	}
	return s
}

// badDisk has edits saved on two nodes only, kills both, and brings back first the one that has forgotten them.
func (t troublemaker) badDisk(kind string) {
	s := slices.Clone(t.stores)
	t.Shuffle(3, func(i, j int) { s[i], s[j] = s[j], s[i] })
	t.note(kind + " disk in " + s[0].name + ", while " + s[2].name + " is behind")
	heal, disk := t.isolate(s[2], true, true), ""
	if kind == "old" {
		disk = s[0].dir + ".old"
		image(s[0], disk)
	}
	t.progress("entry", 500)
	kill(s[0], s[1])
	swap(s[0], disk)
	heal()
	t.start(s[0])
	t.outage()
	t.start(s[1])
}

// damage kills a store node and flips a bit in each of its larger files.
func (t troublemaker) damage() {
	p, bits := t.stores[t.IntN(3)], rand.New(rand.NewPCG(t.Uint64(), 0))
	t.note("damaged disk in " + p.name)
	kill(p)
	sure(filepath.WalkDir(p.dir, func(path string, _ fs.DirEntry, err error) error {
		if b, _ := os.ReadFile(path); len(b) > 4096 {
			b[bits.IntN(len(b))] ^= 1 << bits.IntN(8)
			return os.WriteFile(path, b, 0o600)
		}
		return err
	}))
	t.start(p)
}

func (t troublemaker) cluster() {
	faults := []func(){
		t.damage,
		func() { t.badDisk("old") },
		func() { t.badDisk("empty") },
		func() {
			s := t.leaderFirst()
			t.note("pause the store's followers")
			pause(s[1:]...)
			t.outage()
			resume(s[1:]...)
		},
		func() {
			t.note("kill every node")
			all := slices.Concat(t.stores, t.servers)
			kill(all...)
			t.outage()
			t.start(all...)
		},
	}
	for _, way := range ways {
		faults = append(faults, func() { t.hit(way, t.servers[t.IntN(3)]) }, func() { t.hit(way, t.leaderFirst()[0]) })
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

// disks restores one laptop from a backup that holds unsent edits, and clones another likewise.
func (t troublemaker) disks(restored, original, clone *process) {
	backUp := func(p *process, to string) {
		t.progress("entry", 2000)
		defer t.isolate(p, true, true)()
		t.linger()
		image(p, to)
	}
	for range 4 {
		backUp(restored, restored.dir+".old")
		t.progress("entry", 500+t.IntN(6000))
		t.note("restore " + restored.name)
		kill(restored)
		t.rec.add(Event{What: "wiped", Run: restored.job.Run})
		swap(restored, restored.dir+".old")
		t.start(restored)
	}
	backUp(original, clone.dir)
	t.linger()
	t.note("clone " + original.name)
	t.start(clone)
}

// unpinned retires a laptop while it is away, and has another write in a manuscript before it has ever synced it.
func (t troublemaker) unpinned(retired, stranger *process) {
	for i := range 3 {
		t.progress("entry", 5000)
		heal := t.isolate(retired, true, true)
		if i == 0 {
			defer t.isolate(stranger, true, true)()
			t.start(stranger)
		}
		t.linger()
		t.note("retire " + retired.name)
		t.api("DELETE", "/v1/laptops/writers%2F"+retired.name, "")
		t.progress("entry", 3000)
		heal()
	}
}
