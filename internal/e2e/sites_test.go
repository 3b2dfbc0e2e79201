//go:build linux

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/store"
)

// These tests time real processes at a distance from each other, so they need a quiet machine. See "make sites".

var timeSites = flag.Bool("sites", false, "run the tests that time zones, slow nodes and refills")

const gate = 50 * time.Millisecond

func newTimedCluster(t *testing.T, stores, partitions int) *storeService {
	return newStoreCluster(t, stores, "--partitions", fmt.Sprint(partitions), "--erase-within", manuscript.DefaultEraseWithin.String(),
		"--settle", manuscript.DefaultSettle.String(), "--cut-min", fmt.Sprint(manuscript.DefaultCutMin))
}

// A typingPool is laptops that each type ten keys a second into a manuscript of their own, and time how long each takes to be saved.
type typingPool struct {
	mu     sync.Mutex
	keys   []timedKey
	finish func() // stops them, and checks that nothing is lost
}

type timedKey struct {
	typed time.Time
	took  time.Duration
}

func startTyping(s *storeService, laptops int) *typingPool {
	ctx, stop := context.WithCancel(s.t.Context())
	var typing sync.WaitGroup
	p := &typingPool{finish: func() { stop(); typing.Wait() }}
	for i := range laptops {
		name := fmt.Sprint("novel", i)
		w := s.writer(name)
		w.add("x")
		typing.Go(func() {
			for rig.Sleep(ctx, rand.N(200*time.Millisecond)) {
				typed := time.Now()
				w.add("x")
				p.mu.Lock()
				p.keys = append(p.keys, timedKey{typed, time.Since(typed)})
				p.mu.Unlock()
			}
			s.expect(name, w.Text())
		})
	}
	return p
}

// since returns the p99 and the longest of the waits that have ended since some time.
func (p *typingPool) since(start time.Time) (p99, longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var waits []time.Duration
	for _, k := range p.keys {
		if k.typed.Add(k.took).After(start) {
			waits = append(waits, k.took.Round(time.Millisecond))
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return time.Since(start), time.Since(start)
	}
	return waits[len(waits)*99/100], waits[len(waits)-1]
}

// endure lets a fault last a while longer than the cluster has to get over it.
func (p *typingPool) endure(t *testing.T, what string, recovery time.Duration, fault func() (mend func())) {
	began, mend := time.Now(), fault()
	time.Sleep(recovery + 5*time.Second)
	p99, _ := p.since(began.Add(recovery))
	mend()
	_, longest := p.since(began)
	if t.Logf("%s: the longest wait was %v, and p99 after %v was %v", what, longest, recovery, p99); longest > 3*time.Second || p99 > gate {
		t.Errorf("the limits are 3s and %v", gate)
	}
}

func TestSitesLoseEachZone(t *testing.T) {
	if !*timeSites {
		t.Skip("needs -sites")
	}
	s := newTimedCluster(t, 9, 18)
	s.Servers = append(s.Servers, s.NewServer("server1", rig.List(s.Stores)), s.NewServer("server2", rig.List(s.Stores)))
	var zones sync.Map
	zoneOf := func(name string) any { zone, _ := zones.Load(name); return zone }
	place := func(p *rig.Process, zone any) {
		zones.Store(p.Name, zone)
		p.Command = append(p.Command, "--zone", fmt.Sprint(zone))
	}
	for i, p := range s.Stores {
		place(p, i/3)
	}
	for i, p := range s.Servers {
		place(p, i)
	}
	s.Distance = func(from, to string) time.Duration {
		if from == rig.Outside || to == rig.Outside || zoneOf(from) == zoneOf(to) {
			return 0
		}
		return time.Millisecond
	}
	settle := func() {
		s.up(s.Nodes()...)
		s.nodes(s.Stores, "--wait")
		s.awaitStatus(true, "ZONE")
		eventually(t, "every node leads", func() bool { return !slices.ContainsFunc(s.Stores, func(p *rig.Process) bool { return !p.Leads() }) })
	}
	settle()
	typing := startTyping(s, 60)
	defer typing.finish()

	for round := range 2 {
		for zone := range 3 {
			isOutside := func(p *rig.Process) bool { return zoneOf(p.Name) != zone }
			lost, fault := slices.DeleteFunc(s.Nodes(), isOutside), []string{"killed", "paused", "cut off"}[(zone+round)%3]
			typing.endure(t, fmt.Sprint("zone ", zone, " ", fault), 15*time.Second, func() func() {
				switch fault {
				case "killed":
					rig.Kill(lost...)
				case "paused":
					rig.Pause(lost...)
				default: // laptops can still reach its server
					s.Separate(lost, slices.DeleteFunc(s.Nodes(), func(p *rig.Process) bool { return !isOutside(p) }))
				}
				return func() {
					rig.Resume(lost...)
					s.HealAll()
					settle()
				}
			})
		}
		for i := 0; i < 3 && round == 0; i++ {
			old, added := s.Stores[3*i+rand.N(3)], s.AddStoreNode()
			place(added, zoneOf(old.Name))
			s.Start(added)
			s.nodes(s.Stores[:9], "add", added.Link, "--wait")
			s.nodes(s.Stores, "remove", old.Link, "--wait")
			rig.Kill(old)
		}
		s.Stores = slices.DeleteFunc(s.Stores, func(p *rig.Process) bool { return !p.Running() })
		s.Repoint(s.Nodes()...)
		settle()
	}
}

// startThreeApart starts three store nodes, of which the last is as far away as the result is set to, each way.
func startThreeApart(t *testing.T) (*storeService, *atomic.Int64) {
	if !*timeSites {
		t.Skip("needs -sites")
	}
	s, distance := newTimedCluster(t, 3, 12), new(atomic.Int64)
	far := s.Stores[2].Name
	s.Distance = func(from, to string) time.Duration {
		if from != far && to != far {
			return 0
		}
		return time.Duration(distance.Load())
	}
	s.up(s.Nodes()...)
	return s, distance
}

func TestSitesWithASlowNode(t *testing.T) {
	s, distance := startThreeApart(t)
	typing, slow := startTyping(s, 60), s.Stores[2]
	defer typing.finish()
	eventually(t, "it leads", slow.Leads)
	typing.endure(t, "250 ms further away", 10*time.Second, func() func() {
		distance.Store(int64(125 * time.Millisecond))
		return func() {
			s.awaitStatus(true, "it is slow")
			distance.Store(0)
		}
	})
	repeat := func(step func()) func() func() {
		return func() func() {
			ctx, stop := context.WithCancel(t.Context())
			var repeating sync.WaitGroup
			repeating.Go(func() {
				for ctx.Err() == nil {
					step()
				}
			})
			return func() { stop(); repeating.Wait() }
		}
	}
	eventually(t, "it leads again", slow.Leads)
	typing.endure(t, "stopped for 300 ms of each 330", 10*time.Second, repeat(func() {
		rig.Pause(slow)
		time.Sleep(300 * time.Millisecond)
		rig.Resume(slow)
		time.Sleep(30 * time.Millisecond)
	}))
	eventually(t, "it leads again", slow.Leads)
	typing.endure(t, "cut off for 1 s of each 4", 10*time.Second, repeat(func() {
		heal := s.Isolate(slow.Name, rig.Deaf|rig.Mute)
		time.Sleep(time.Second)
		heal()
		time.Sleep(3 * time.Second)
	}))
	s.awaitStatus(true, "it keeps falling silent")
}

func TestSitesRefillANode(t *testing.T) {
	const stored, record, rate = 1e9, 250_000, 125_000_000
	s, distance := startThreeApart(t)
	st, refilled := s.dial(s.Stores...), s.Stores[2]
	var filling sync.WaitGroup
	for first := range 16 {
		filling.Go(func() {
			for i := first; i < stored/record; i += 16 {
				must(st.Append(t.Context(), store.Log{Kind: store.Setting, Name: fmt.Sprint("ballast ", i)}, store.Pos{}, storeNoise(record)))
			}
		})
	}
	filling.Wait()
	s.LimitLinks(rate)
	typing := startTyping(s, 60)
	defer typing.finish()
	for _, trip := range []time.Duration{0, 50 * time.Millisecond} {
		rig.Terminate(refilled)
		s.wipe(refilled)
		distance.Store(int64(trip / 2))
		time.Sleep(2 * time.Second)
		began := time.Now()
		s.up(refilled)
		achieved := stored / time.Since(began).Seconds()
		p99, longest := typing.since(began)
		t.Logf("at a round trip of %v: %.0f MB/s over links of %d; p99 was %v, and the longest wait %v", trip, achieved/1e6, rate/1_000_000, p99, longest)
		if achieved < rate/2 || trip == 0 && p99 > gate {
			t.Errorf("the limits are half of a link's rate, and on a local network %v", gate)
		}
	}
}
