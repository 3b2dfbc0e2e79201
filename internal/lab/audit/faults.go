//go:build linux

package audit

import (
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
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

func (t troublemaker) storm() *storm.Storm {
	return &storm.Storm{Rig: t.Rig, Rand: t.Rand, Work: func() { t.progress("entry", 500) }}
}

// inject has the cluster meet one of package storm's faults.
func (t troublemaker) inject(name string) {
	f := storm.Named(name)
	t.storm().Inject(f, func(struck []*process) {
		if t.note(name + ": " + storm.Names(struck)); f.Outage {
			t.outage()
		} else {
			t.linger()
		}
	})
}

var (
	ways  = []string{"kill", "pause", "cut off", "deafen", "mute", "drain"}
	blows = []storm.Blow{storm.Kill, storm.Pause, storm.CutOff, storm.Deafen, storm.Mute, storm.Drain}
)

// hit breaks one process for a while, in one of the ways. It mends no other, so it can run beside other faults.
func (t troublemaker) hit(way string, p *process) {
	t.note(way + " " + p.Name)
	s := t.storm()
	blows[slices.Index(ways, way)](s, []*process{p})
	t.linger()
	s.Mend(p)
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

var badDisks = []string{"old disk, any minority behind", "empty disk, any minority behind"}

// cluster injects each of the usual faults twice; or if an expression is given, each fault that matches it once.
func (t troublemaker) cluster(only string) {
	faults, rounds := append([]string{"damage each large file", "pause followers", "kill cluster"}, badDisks...), 2
	for _, way := range ways {
		faults = append(faults, way+" server", way+" leader")
	}
	if only != "" {
		faults, rounds = nil, 1
		for _, f := range storm.All {
			if must(regexp.MatchString(only, f.Name)) {
				faults = append(faults, f.Name)
			}
		}
		storm.CopyDisk(t.storm(), t.Stores)
	}
	for range rounds {
		for _, i := range t.Perm(len(faults)) {
			t.inject(faults[i])
			t.recovered()
		}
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
