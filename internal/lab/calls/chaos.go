//go:build linux

package calls

import (
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const laptops, exactDocs, wordDocs = 12, 4, 2

type options struct {
	members, restore, leavers, retire, race, twoOld, long bool
	disaster                                              string
	stores                                                int
	only                                                  string
}

type storm struct {
	*rig
	o       options
	rand    *rand.Rand // for the faults
	docs    []string
	laptops []*proc

	clients         sync.WaitGroup
	windingDown     atomic.Bool
	counter, images atomic.Int64
	backingUp       sync.Mutex
	living          sync.Map // the names that are being deleted and made again
	newestBackup    event
}

func (s *storm) newLaptop(i int) *proc {
	p := &proc{name: fmt.Sprint("laptop", i), id: 100 + i}
	p.dir = s.dir + "/laptops/" + p.name
	docs := fmt.Sprintf("doc%d,doc%d,words%d", i%exactDocs, (i+1)%exactDocs, i%wordDocs)
	p.command = []string{must(os.Executable()), "calls", "laptop", "-dir", p.dir, "-servers", strings.Join(s.addresses(), ","), "-docs", docs, "-seat", fmt.Sprint(i),
		"-token", s.mint(p.name, "--write", "*"), "-away", []string{"0s", "0s", "0s", "0s", "0s", "0s", "3s", "3s", "20s", "20s", "90s", "90s"}[i]}
	if s.o.leavers && i >= 4 && i < 8 {
		p.command = append(p.command, "-leave", "8s")
	}
	return p
}

func (s *storm) sleep(from, to int) {
	time.Sleep(time.Duration(from+s.rand.IntN(to-from+1)) * time.Millisecond)
}
func (s *storm) any(ps []*proc) *proc { return ps[s.rand.IntN(len(ps))] }

// leader returns a store node that leads some partition.
func (s *storm) leader() *proc {
	for _, i := range s.rand.Perm(len(s.stores)) {
		if regexp.MustCompile(`stet_store_leader\{[^}]*\} [1-9]`).MatchString(call(s.stores[i], "", "GET", "/metrics", "", time.Second).body) {
			return s.stores[i]
		}
	}
	return s.any(s.stores)
}

// damage flips a bit in some of a node's files.
func (s *storm) damage(p *proc) {
	filepath.WalkDir(p.dir, func(file string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(file); len(data) > 0 && rand.IntN(3) == 0 {
			data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
			check(os.WriteFile(file, data, 0o600))
		}
		return nil
	})
}

type fault struct {
	name string
	do   func()
}

// After each fault the network is healed, and every node is resumed and started.
func (s *storm) faults() []fault {
	server, leader := func() *proc { return s.any(s.servers) }, s.leader
	brief, long := func() { s.sleep(300, 1500) }, func() { s.sleep(3000, 8000) }
	drain := func(p *proc) {
		if !end(syscall.SIGTERM, p) {
			s.write(event{Kind: "stuck", Who: p.name, Note: "it did not exit within a minute of SIGTERM"})
		}
	}
	// Edits are saved on a bare majority only; all of those nodes die; one returns with a bad disk.
	worst := func(spoil func(*proc)) {
		order := s.rand.Perm(len(s.stores))
		var out []*proc
		for _, i := range order[:len(order)/2] {
			out = append(out, s.stores[i])
		}
		rest := except(s.stores, out...)
		sever(out, s.nodes())
		s.sleep(2500, 3500)
		kill(rest...)
		bad := s.any(rest)
		spoil(bad)
		heal()
		s.start(bad)
		s.sleep(2000, 3000)
	}
	hail := func() {
		for range 14 {
			switch p := s.any(s.nodes()); s.rand.IntN(5) {
			case 0, 1:
				kill(p)
				s.start(p)
			case 2:
				pause(p)
				time.AfterFunc(time.Duration(s.rand.IntN(2500))*time.Millisecond, func() { resume(p) })
			case 3:
				cut(only(p), only(s.any(s.nodes()), s.any(s.stores)))
			case 4:
				heal()
			}
			s.sleep(0, 700)
		}
		s.sleep(1000, 2500)
	}
	all := []fault{
		{"server killed", func() { kill(server()); brief() }},
		{"server terminated", func() { drain(server()) }},
		{"server paused", func() { pause(server()); s.sleep(3000, 14000) }},
		{"server cut off from the stores", func() { sever(only(server()), s.stores); long() }},
		{"server cut off from the stores for 35 s", func() { sever(only(server()), s.stores); s.sleep(33000, 37000) }},
		{"server cut off from the stores' first port", func() { sever(only(server()), s.stores, 7400); s.sleep(18000, 22000) }},
		{"server cut off from the stores' second port", func() { sever(only(server()), s.stores, 7401); long() }},
		{"server deaf", func() { cut(s.stores, only(server())); long() }},
		{"server mute", func() { cut(only(server()), s.stores); long() }},
		{"server cut off from one store node", func() { sever(only(server()), only(leader())); s.sleep(6000, 12000) }},
		{"server cut off from all store nodes but one", func() { sever(only(server()), except(s.stores, leader())); s.sleep(8000, 14000) }},
		{"servers cut off from one store node", func() { sever(s.servers, only(leader())); long() }},
		{"servers deaf, then their store node killed", func() { l := leader(); cut(only(l), s.servers); brief(); kill(l); brief() }},
		{"store node killed", func() { kill(leader()); brief() }},
		{"store node terminated", func() { drain(leader()) }},
		{"store node paused", func() { pause(leader()); long() }},
		{"store node cut off", func() { sever(only(leader()), s.nodes()); long() }},
		{"store node cut off from its peers", func() { sever(only(leader()), s.stores); long() }},
		{"store node and a server cut off together", func() { side := only(leader(), server()); sever(side, except(s.nodes(), side...)); long() }},
		{"store node deaf to its peers", func() { cut(s.stores, only(leader())); long() }},
		{"store node mute to its peers", func() { cut(only(leader()), s.stores); long() }},
		{"store node and a server paused, and woken cut off", func() {
			side := only(leader(), server())
			pause(side...)
			sever(side, except(s.nodes(), side...))
			s.sleep(2500, 4000)
			resume(side...)
			s.sleep(2000, 3000)
		}},
		{"two store nodes cut off from each other", func() { a := leader(); sever(only(a), only(s.any(except(s.stores, a)))); long() }},
		{"no majority", func() { sever(s.stores, s.stores); long() }},
		{"old disk", func() { p := s.any(s.stores); kill(p); oldDisk(p) }},
		{"damaged disk", func() { p := s.any(s.stores); kill(p); s.damage(p) }},
		{"disk that takes no writes", func() {
			p := leader()
			limitFiles(p, 1)
			long()
			limitFiles(p, unix.RLIM_INFINITY)
		}},
		{"empty disk", func() { p := s.any(s.stores); kill(p); emptyDisk(p) }},
		{"empty disk, and a peer killed as it copies", func() {
			p := s.any(s.stores)
			kill(p)
			emptyDisk(p)
			s.start(p)
			s.sleep(200, 1100)
			kill(s.any(except(s.stores, p)))
		}},
		{"bare majority, then an old disk", func() { worst(oldDisk) }},
		{"bare majority, then an empty disk", func() { worst(emptyDisk) }},
		{"every node killed", func() { kill(s.nodes()...); brief() }},
		{"every node and laptop killed", func() { kill(append(s.nodes(), s.laptops...)...); brief(); s.start(s.laptops...) }},
		{"every node killed, one disk old", func() { kill(s.nodes()...); oldDisk(s.any(s.stores)) }},
		{"every store node killed", func() { kill(s.stores...); brief() }},
		{"every node paused", func() { pause(s.nodes()...); long() }},
		{"hail of kills, pauses and cuts", hail},
		{"old disk, and hail", func() { p := s.any(s.stores); kill(p); oldDisk(p); s.start(p); hail() }},
		{"a disk is copied", func() { keepCopy(s.any(s.stores)) }},
	}
	if s.o.long { // longer than the nodes' own time limits
		all = append(all,
			fault{"long: store node paused", func() { pause(leader()); s.sleep(35000, 45000) }},
			fault{"long: store node and a server paused", func() { pause(leader(), server()); s.sleep(32000, 40000) }},
			fault{"long: every store node paused", func() { pause(s.stores...); s.sleep(32000, 36000) }},
			fault{"long: no majority", func() { sever(s.stores, s.stores); s.sleep(32000, 36000) }},
			fault{"long: store node cut off from its peers", func() { sever(only(leader()), s.stores); s.sleep(32000, 40000) }},
			fault{"long: hail", func() { hail(); hail(); hail(); hail(); hail() }})
	}
	if s.o.members {
		change := func(what string, p *proc, meanwhile func()) {
			e := event{Kind: "nodes", Key: what, Who: p.name, Start: now()}
			var err error
			if !within(time.Minute, func() bool { _, err = s.direct("nodes", what, p.link()); return err == nil }) {
				s.write(event{Kind: "stuck", Note: fmt.Sprint("nodes ", what, ": ", err)})
			}
			meanwhile()
			heal()
			resume(s.nodes()...)
			s.start(s.nodes()...)
			if _, err := s.direct("nodes", "--wait"); err != nil {
				s.write(event{Kind: "stuck", Note: fmt.Sprint("nodes --wait after ", what, ": ", err)})
			}
			e.End = now()
			s.write(e)
		}
		trouble := func() {
			s.sleep(0, 800)
			[]func(){func() { kill(leader()) }, func() { pause(leader()) }, func() { sever(only(leader()), s.nodes()) }, hail}[s.rand.IntN(4)]()
			s.sleep(500, 2500)
		}
		add := func(meanwhile func()) {
			p := s.newStore()
			p.command = append(p.command, "--join", s.links(), "--advertise", p.link())
			s.start(p)
			s.stores = append(s.stores, p)
			change("add", p, meanwhile)
			keepCopy(p)
		}
		retell := func() { // as operating.md says, for their next start
			s.pointServers()
			for _, p := range s.stores {
				if at := slices.Index(p.command, "--join"); at > 0 {
					p.mu.Lock()
					p.command[at+1] = joined(except(s.stores, p), (*proc).link)
					p.mu.Unlock()
				}
			}
		}
		grow := fault{"node added, another removed, under faults", func() {
			add(trouble)
			retell()
			p := s.any(s.stores)
			change("remove", p, trouble)
			kill(p)
			s.stores = except(s.stores, p)
			retell()
		}}
		replace := fault{"dead node replaced", func() {
			dead := s.any(s.stores)
			kill(dead)
			s.stores = except(s.stores, dead)
			add(func() { change("remove", dead, func() {}) })
			retell()
		}}
		all = append(all, grow, grow, grow, grow, grow, replace, replace, replace)
	}
	if s.o.twoOld {
		two := fault{"two old disks", func() {
			good := s.any(s.stores)
			kill(s.nodes()...)
			for _, p := range except(s.stores, good) {
				oldDisk(p)
			}
		}}
		all = append(all, two, two, two, two, two, two, two, two)
	}
	return slices.DeleteFunc(all, func(f fault) bool { return !regexp.MustCompile(s.o.only).MatchString(f.name) })
}

// troubleLaptop kills, pauses or cuts off one laptop. A pause or a cut lasts until the nodes' fault is over.
func (s *storm) troubleLaptop() {
	p, kind := s.any(s.laptops[2:]), s.rand.IntN(6)
	s.write(event{Kind: "fault", Who: p.name, Key: "laptop " + []string{"killed", "killed", "paused", "cut off", "deaf", "mute"}[kind]})
	switch kind {
	case 0, 1:
		kill(p)
		s.start(p)
	case 2:
		pause(p)
	case 3:
		sever(only(p), s.servers)
	case 4:
		cut(s.servers, only(p))
	case 5:
		cut(only(p), s.servers)
	}
}

func (s *storm) mend(after string) bool {
	heal()
	resume(append(s.nodes(), s.laptops...)...)
	s.start(s.nodes()...)
	began := time.Now()
	if !within(90*time.Second, s.healthy) {
		s.write(event{Kind: "stuck", Note: "not healthy 90 s after: " + after + ": " + s.complaints()})
		log.Println("NOT HEALTHY after", after, s.complaints())
		return false
	}
	log.Printf("%s: healthy %.1f s after mending", after, time.Since(began).Seconds())
	return true
}

func (s *storm) rage(length time.Duration) bool {
	var deck []fault
	for end := time.Now().Add(length); time.Now().Before(end); deck = deck[1:] {
		if len(deck) == 0 {
			deck = s.faults()
			s.rand.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		e := event{Kind: "fault", Key: deck[0].name, Start: now()}
		s.troubleLaptop()
		s.troubleLaptop()
		deck[0].do()
		e.End = now()
		s.write(e)
		if !s.mend(e.Key) {
			return false
		}
		s.sleep(500, 2000)
	}
	return true
}

// disaster loses more than the store is built for, and does what operating.md says. The laptops type on.
// Its event's Run is the time up to which what was saved is still in the store, and it ends before the store answers again.
func (s *storm) disaster() {
	s.sleep(0, 4000)
	e := event{Kind: "disaster", Text: s.o.disaster, Run: now() - second}
	lagging := s.any(s.stores)
	rest := except(s.stores, lagging)
	if s.o.disaster != "backup" {
		sever(only(lagging), s.nodes())
		s.sleep(4000, 6000)
	}
	var deaf []*proc
	if leavers := s.laptops[4:6]; s.o.leavers { // they alone hear that their last edits are saved, and nobody hears that they have left
		deaf = except(s.laptops, leavers...)
		cut(s.servers, deaf)
		time.Sleep(200 * time.Millisecond)
		signalAll(syscall.SIGHUP, leavers...)
		time.Sleep(700 * time.Millisecond)
		cut(s.servers, leavers)
		time.Sleep(700 * time.Millisecond)
	} else if s.rand.IntN(2) == 0 { // some laptops have not heard of the last things that were saved
		deaf = s.laptops[2:]
		cut(s.servers, deaf)
		s.sleep(100, 1000)
	}
	if s.o.disaster == "backup" || s.o.disaster != "trust-disk" && s.rand.IntN(2) == 0 {
		kill(s.nodes()...)
		e.Note = "every node was killed"
	}
	kill(rest...)
	e.Start = now()
	kill(deaf...) // or the kernel would still bring them a dead server's last words
	s.start(deaf...)
	time.Sleep(500 * time.Millisecond)
	heal()
	switch s.o.disaster {
	case "backup":
		s.backingUp.Lock()
		defer s.backingUp.Unlock()
		s.found(s.o.stores)
		s.start(s.stores...)
		var err error
		if !within(time.Minute, func() bool { _, err = s.direct("restore", s.newestBackup.Key); return err == nil }) {
			log.Panic("cannot restore: ", err)
		}
		e.Key, e.Run = s.newestBackup.Key, s.newestBackup.Start
	case "two-empty":
		emptyDisk(rest[0])
		emptyDisk(rest[1])
	case "two-old":
		oldDisk(rest[0])
		oldDisk(rest[1])
	case "trust-disk":
		oldDisk(rest[0])
		emptyDisk(rest[1])
	}
	e.End = now()
	s.write(e)
	if p := rest[0]; s.o.disaster == "trust-disk" {
		p.command = append(p.command, "--trust-disk")
		s.start(p)
		s.sleep(8000, 10000)
		p.command = p.command[:len(p.command)-1]
	}
	s.mend("the disaster")
	for _, p := range s.stores {
		keepCopy(p)
	}
}

func (s *storm) finish() {
	s.windingDown.Store(true)
	check(os.WriteFile(s.dir+"/laptops/come-back", nil, 0o600))
	time.Sleep(time.Second)
	signalAll(syscall.SIGUSR1, s.laptops...)
	s.clients.Wait()
	unsynced := func(patience time.Duration) (late []*proc) {
		within(patience, func() bool {
			late = slices.DeleteFunc(slices.Clone(s.laptops), func(p *proc) bool { _, err := os.Stat(p.dir + ".synced"); return err == nil })
			return len(late) == 0
		})
		return late
	}
	if s.o.restore {
		for _, p := range unsynced(40 * time.Second) {
			s.write(event{Kind: "stuck", Who: p.name, Note: "it did not sync during the recovery"})
		}
		time.Sleep(5 * time.Second)
		s.write(event{Kind: "recovery", Text: s.ask("GET", "/v1/recovery", "").body})
		s.note("recovered", "", s.ask("DELETE", "/v1/recovery", ""))
		time.Sleep(5 * time.Second)
		for _, doc := range s.docs {
			s.note("cut", doc, s.ask("POST", path(doc, "cut"), ""))
		}
	}
	for _, p := range unsynced(2 * time.Minute) {
		s.write(event{Kind: "stuck", Who: p.name, Note: "it did not sync"})
	}
	time.Sleep(12 * time.Second)
	end(syscall.SIGUSR2, s.laptops...)
	if !s.o.restore {
		time.Sleep(30 * time.Second) // with the wait above, twice --erase-within
		s.searchDisks()
	}
	// The last readings are of what is on the stores' disks, and not in anybody's memory.
	kill(s.nodes()...)
	if s.mend("the last kill") {
		s.readAll()
		for _, doc := range s.docs {
			s.reading("final", doc, "", s.ask("GET", path(doc, "content?format=delta"), ""))
		}
		time.Sleep(3 * time.Second)
	}
	s.write(event{Kind: "end"})
}

// runOnce makes one run, and exits with its verdict.
func runOnce(args []string) {
	enterPrivateNetwork()
	var o options
	f := flag.NewFlagSet("run", flag.ExitOnError)
	dir, seed, length := f.String("dir", "", "a new directory"), f.Uint64("seed", 1, "decides the faults"), f.Duration("for", 3*time.Minute, "")
	f.BoolVar(&o.members, "members", false, "add, remove and replace store nodes")
	f.StringVar(&o.disaster, "disaster", "", "what happens two thirds of the way through: backup (all is lost, and restored), two-empty, two-old or trust-disk")
	f.BoolVar(&o.leavers, "leavers", false, "four laptops keep leaving and coming back")
	f.BoolVar(&o.retire, "retire", false, "retire laptops of the manuscripts of words, so that they take the fallback")
	f.BoolVar(&o.race, "race", false, "several clients delete and make one manuscript at once")
	f.BoolVar(&o.twoOld, "two-old", false, "all store nodes but one come back with old disks")
	f.BoolVar(&o.long, "long", false, "add faults that last over 30 s")
	f.IntVar(&o.stores, "stores", 3, "founding store nodes")
	f.StringVar(&o.only, "only", "", "a regular expression for the names of the faults")
	f.Parse(args)
	o.restore = o.disaster != ""
	check(os.Mkdir(*dir, 0o700))
	check(os.WriteFile(*dir+"/hook-secret", []byte("whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE=\n"), 0o600))
	r := newRig(*dir, o.stores, 3, "--cut-min", "1500", "--cut-share", "0.05", "--settle", "2s", "--erase-within", "20s", "--sweep", "10s", "--partitions", "6",
		"--webhook", "http://"+webhookAddress+"/", "--webhook-every", "1s", "--hook-secret-file", *dir+"/hook-secret")
	s := &storm{rig: r, o: o, rand: rand.New(rand.NewPCG(*seed, 0)), docs: []string{"doc0", "doc1", "doc2", "doc3", "words0", "words1"}}
	s.takeWebhooks()
	if !s.mend("the start") {
		os.Exit(2)
	}
	for _, doc := range s.docs {
		s.note("create", doc, s.ask("PUT", path(doc), ""))
	}
	for i := range laptops {
		s.laptops = append(s.laptops, s.newLaptop(i))
	}
	s.start(s.laptops...)
	time.Sleep(3 * time.Second)
	s.backup()
	s.startClients()
	time.Sleep(3 * time.Second)
	for _, p := range s.stores {
		keepCopy(p)
	}
	if !o.restore {
		s.rage(*length)
	} else if s.rage(*length * 2 / 3) {
		s.disaster()
		s.rage(*length / 3)
	}
	s.finish()
	kill(append(s.nodes(), s.laptops...)...)
	os.Exit(judgeRun(*dir))
}
