//go:build linux

package calls

import (
	"fmt"
	"log"
	"regexp"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

// A fault is one of package storm's, or one like them, and how long it lasts once it has struck.
type fault struct {
	storm.Fault
	from, to int // milliseconds
}

func lasting(from, to int, names ...string) (faults []fault) {
	for _, name := range names {
		faults = append(faults, fault{storm.Named(name), from, to})
	}
	return faults
}

// own returns a fault that only this audit has, so many times.
func own(times int, name string, do func()) []fault {
	f := storm.Fault{Name: name, Target: func(*storm.Storm) []*proc { return nil }, Blow: func(*storm.Storm, []*proc) { do() }}
	return slices.Repeat([]fault{{Fault: f}}, times)
}

func (s *trial) faults() []fault {
	all := slices.Concat(
		lasting(0, 0, "drain server", "drain leader", "hail", "damage some files", "restart on an empty disk",
			"restart on an empty disk, kill a peer as it copies", "copy a disk", "stale disk", "stale disk, kill cluster", "stale disk, hail"),
		lasting(300, 1500, "kill server", "kill leader", "mute leader to servers, then kill it", "kill stores", "kill cluster", "kill everything"),
		lasting(2000, 3000, "pause leader and server, wake them split off", "stale disk, any minority behind", "empty disk, any minority behind"),
		lasting(3000, 8000, "cut server from store", "cut server from store's second port", "deafen server to store", "mute server to store",
			"cut leader from servers", "pause leader", "cut off leader", "cut leader from followers", "split off leader and server",
			"deafen leader to followers", "mute leader to followers", "cut leader from one follower", "no majority", "full disk", "pause cluster"),
		lasting(3000, 14_000, "pause server"),
		lasting(6000, 12_000, "cut server from leader"),
		lasting(8000, 14_000, "cut server from followers"),
		lasting(18_000, 22_000, "cut server from store's first port"),
		lasting(33_000, 37_000, "cut server from store"),
	)
	if s.o.long { // longer than the nodes' own time limits
		long := slices.Concat(
			lasting(35_000, 45_000, "pause leader"),
			lasting(32_000, 40_000, "pause leader and server", "cut leader from followers"),
			lasting(32_000, 36_000, "pause stores", "no majority"),
			own(1, "hail", func() {
				for range 5 {
					storm.Hail(s.storm, s.Nodes())
				}
			}))
		for _, f := range long {
			f.Name = "long: " + f.Name
			all = append(all, f)
		}
	}
	if s.o.members {
		all = slices.Concat(all, own(5, "add a node and remove another, under faults", s.exchangeNode), own(3, "replace a dead node", s.replaceDeadNode))
	}
	if s.o.twoOld {
		all = append(all, own(8, "two old disks", func() {
			rig.Kill(s.Nodes()...)
			storm.OldDisk(s.storm, storm.Without(s.Stores, s.storm.OneOf(s.Stores)...))
		})...)
	}
	return slices.DeleteFunc(all, func(f fault) bool { return !must(regexp.MatchString(s.o.only, f.Name)) })
}

// changeNodes adds or removes a store node, and waits until that is done.
func (s *trial) changeNodes(what string, p *proc, meanwhile func()) {
	e := event{Kind: "nodes", Key: what, Who: p.Name, Start: now()}
	var err error
	if !within(time.Minute, func() bool { _, err = s.direct("nodes", what, p.Link); return err == nil }) {
		s.write(event{Kind: "stuck", Note: fmt.Sprint("nodes ", what, ": ", err)})
	}
	meanwhile()
	s.storm.Mend(s.Nodes()...)
	if _, err := s.direct("nodes", "--wait"); err != nil {
		s.write(event{Kind: "stuck", Note: fmt.Sprint("nodes --wait after ", what, ": ", err)})
	}
	e.End = now()
	s.write(e)
}

func (s *trial) addNode(meanwhile func()) {
	p := s.AddStoreNode()
	s.Start(p)
	s.changeNodes("add", p, meanwhile)
	storm.CopyDisk(s.storm, []*proc{p})
	s.Repoint(s.Nodes()...) // as operating.md says
}

func (s *trial) exchangeNode() {
	trouble := func() {
		s.storm.Wait(0, 800)
		name := []string{"kill leader", "pause leader", "cut off leader", "hail"}[s.storm.IntN(4)]
		s.inject(fault{storm.Named(name), 500, 2500})
	}
	s.addNode(trouble)
	p := s.storm.OneOf(s.Stores)[0]
	s.changeNodes("remove", p, trouble)
	rig.Kill(p)
	s.Stores = storm.Without(s.Stores, p)
	s.Repoint(s.Nodes()...)
}

func (s *trial) replaceDeadNode() {
	dead := s.storm.OneOf(s.Stores)[0]
	rig.Kill(dead)
	s.Stores = storm.Without(s.Stores, dead)
	s.addNode(func() { s.changeNodes("remove", dead, func() {}) })
}

func (s *trial) inject(f fault) {
	s.storm.Inject(f.Fault, func([]*proc) { s.storm.Wait(f.from, f.to) })
}

// troubleLaptop kills, pauses or cuts off one laptop. A pause or a cut lasts until the nodes' fault is over.
func (s *trial) troubleLaptop() {
	if len(s.storm.Laptops) == 0 { // the run of fields has them within this process
		return
	}
	p, kind := s.storm.OneOf(s.storm.Laptops[2:]), s.storm.IntN(6)
	s.write(event{Kind: "fault", Who: p[0].Name, Key: []string{"kill", "kill", "pause", "cut off", "deafen", "mute"}[kind] + " laptop"})
	[]storm.Blow{storm.Kill, storm.Kill, storm.Pause, storm.CutOff, storm.Deafen, storm.Mute}[kind](s.storm, p)
	s.Start(p...)
}

// mend undoes every fault, and reports whether the cluster is then healthy in time.
func (s *trial) mend(after string) bool {
	s.storm.Mend(append(s.Nodes(), s.storm.Laptops...)...)
	began := time.Now()
	if !within(90*time.Second, s.healthy) {
		s.write(event{Kind: "stuck", Note: "not healthy 90 s after: " + after + ": " + s.complaints()})
		log.Println("NOT HEALTHY after", after, s.complaints())
		return false
	}
	log.Printf("%s: healthy %.1f s after mending", after, time.Since(began).Seconds())
	return true
}

func (s *trial) rage(length time.Duration) bool {
	var deck []fault
	for end := time.Now().Add(length); time.Now().Before(end); deck = deck[1:] {
		if len(deck) == 0 {
			deck = s.faults()
			s.storm.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		e := event{Kind: "fault", Key: deck[0].Name, Start: now()}
		s.troubleLaptop()
		s.troubleLaptop()
		s.inject(deck[0])
		e.End = now()
		s.write(e)
		if !s.mend(e.Key) {
			return false
		}
		s.storm.Wait(500, 2000)
	}
	return true
}
