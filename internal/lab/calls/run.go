//go:build linux

package calls

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

const laptops, exactDocs, wordDocs = 12, 4, 2

type options struct {
	members, restore, leavers, retire, race, twoOld, long, cold bool
	disaster                                                    string
	stores                                                      int
	only                                                        string
}

// A trial is a cluster, its clients and its faults.
type trial struct {
	*cluster
	o     options
	storm *storm.Storm
	docs  []string

	clients         sync.WaitGroup
	windingDown     atomic.Bool
	counter, images atomic.Int64
	backingUp       sync.Mutex
	living          sync.Map // the names that are being deleted and made again
	newestBackup    event
}

func (s *trial) newLaptop(i int) *proc {
	p := &proc{Name: fmt.Sprint("laptop", i)}
	p.Dir = s.Dir + "/laptops/" + p.Name
	docs := fmt.Sprintf("doc%d,doc%d,words%d", i%exactDocs, (i+1)%exactDocs, i%wordDocs)
	p.Command = []string{must(os.Executable()), "calls", "laptop", "-dir", p.Dir, "-servers", strings.Join(s.addresses(), ","), "-docs", docs, "-seat", fmt.Sprint(i),
		"-token", s.mint(p.Name, "--write", "*"), "-away", []string{"0s", "0s", "0s", "0s", "0s", "0s", "3s", "3s", "20s", "20s", "90s", "90s"}[i]}
	if s.o.leavers && i >= 4 && i < 8 {
		p.Command = append(p.Command, "-leave", "8s")
	}
	return p
}

// disaster loses more than the store is built for, and does what operating.md says. The laptops type on.
// Its event's Run is the time up to which what was saved is still in the store, and it ends before the store answers again.
func (s *trial) disaster() {
	s.storm.Wait(0, 4000)
	e := event{Kind: "disaster", Text: s.o.disaster, Run: now() - second}
	lagging := s.storm.OneOf(s.Stores)
	rest := storm.Without(s.Stores, lagging...)
	if s.o.disaster != "backup" {
		storm.CutOff(s.storm, lagging)
		s.storm.Wait(4000, 6000)
	}
	var deaf []*proc
	if leavers := s.storm.Laptops[4:6]; s.o.leavers { // they alone hear that their last edits are saved, and nobody hears that they have left
		deaf = storm.Without(s.storm.Laptops, leavers...)
		s.Cut(s.Servers, deaf)
		time.Sleep(200 * time.Millisecond)
		rig.Signal(syscall.SIGHUP, leavers...)
		time.Sleep(700 * time.Millisecond)
		s.Cut(s.Servers, leavers)
		time.Sleep(700 * time.Millisecond)
	} else if s.storm.IntN(2) == 0 { // some laptops have not heard of the last things that were saved
		deaf = s.storm.Laptops[2:]
		s.Cut(s.Servers, deaf)
		s.storm.Wait(100, 1000)
	}
	if s.o.disaster == "backup" || s.o.disaster != "trust-disk" && s.storm.IntN(2) == 0 {
		rig.Kill(s.Nodes()...)
		e.Note = "every node was killed"
	}
	rig.Kill(rest...)
	e.Start = now()
	rig.Kill(deaf...) // or the kernel would still bring them a dead server's last words
	s.Start(deaf...)
	time.Sleep(500 * time.Millisecond)
	s.HealAll()
	switch s.o.disaster {
	case "backup":
		s.backingUp.Lock()
		defer s.backingUp.Unlock()
		storm.EmptyDisk(s.storm, s.Stores)
		s.Stores = s.NewStore(s.o.stores)
		s.Repoint(s.Servers...)
		s.Start(s.Stores...)
		var err error
		if !within(time.Minute, func() bool { _, err = s.direct("restore", s.newestBackup.Key, "--no-revocations"); return err == nil }) {
			log.Panic("cannot restore: ", err)
		}
		e.Key, e.Run = s.newestBackup.Key, s.newestBackup.Start
	case "two-empty":
		storm.EmptyDisk(s.storm, rest[:2])
	case "two-old":
		storm.OldDisk(s.storm, rest[:2])
	case "trust-disk":
		storm.OldDisk(s.storm, rest[:1])
		storm.EmptyDisk(s.storm, rest[1:2])
	}
	e.End = now()
	s.write(e)
	if p := rest[0]; s.o.disaster == "trust-disk" {
		p.Command = append(p.Command, rig.TrustDisk)
		s.Start(p)
		s.storm.Wait(8000, 10000)
		p.Command = p.Command[:len(p.Command)-1]
	}
	s.mend("the disaster")
	storm.CopyDisk(s.storm, s.Stores)
}

func (s *trial) finish() {
	s.windingDown.Store(true)
	check(os.WriteFile(s.Dir+"/laptops/come-back", nil, 0o600))
	time.Sleep(time.Second)
	rig.Signal(syscall.SIGUSR1, s.storm.Laptops...)
	s.clients.Wait()
	unsynced := func(patience time.Duration) (late []*proc) {
		within(patience, func() bool {
			late = slices.DeleteFunc(slices.Clone(s.storm.Laptops), func(p *proc) bool { _, err := os.Stat(p.Dir + ".synced"); return err == nil })
			return len(late) == 0
		})
		return late
	}
	if s.o.restore {
		for _, p := range unsynced(40 * time.Second) {
			s.write(event{Kind: "stuck", Who: p.Name, Note: "it did not sync during the recovery"})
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
		s.write(event{Kind: "stuck", Who: p.Name, Note: "it did not sync"})
	}
	time.Sleep(12 * time.Second)
	overdue := time.AfterFunc(time.Minute, func() { rig.Kill(s.storm.Laptops...) })
	rig.End(syscall.SIGUSR2, s.storm.Laptops...)
	overdue.Stop()
	s.storm.Laptops = nil // or a mending would start them again
	if !s.o.restore {
		time.Sleep(30 * time.Second) // with the wait above, twice --erase-within
		s.searchDisks()
	}
	// The last readings are of what is on the stores' disks, and not in anybody's memory.
	rig.Kill(s.Nodes()...)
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
	f.BoolVar(&o.cold, "cold", false, "have an archive, and pins that go cold almost at once; not with a disaster")
	f.IntVar(&o.stores, "stores", 3, "founding store nodes")
	f.StringVar(&o.only, "only", "", "a regular expression for the names of the faults")
	f.Parse(args)
	o.restore = o.disaster != ""
	*dir = must(filepath.Abs(*dir))
	check(os.Mkdir(*dir, 0o700))
	check(os.WriteFile(*dir+"/hook-secret", []byte("whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE=\n"), 0o600))
	var flags []string
	if o.cold {
		check(os.Mkdir(*dir+"/archive", 0o700))
		flags = []string{rig.Archive, *dir + "/archive", rig.ShelveAll}
	}
	r := newCluster(*dir, o.stores, 3, append(flags, "--cut-share", "0.05", "--sweep", "10s", "--partitions", "6",
		"--webhook", "http://"+webhookAddress+"/", "--webhook-every", "1s", "--hook-secret-file", *dir+"/hook-secret")...)
	s := &trial{cluster: r, o: o, docs: []string{"doc0", "doc1", "doc2", "doc3", "words0", "words1"}}
	s.storm = &storm.Storm{Rig: r.Rig, Rand: rand.New(rand.NewPCG(*seed, 0)), Work: func() { s.storm.Wait(2500, 3500) }}
	s.takeWebhooks()
	if !s.mend("the start") {
		os.Exit(2)
	}
	for _, doc := range s.docs {
		s.note("create", doc, s.ask("PUT", path(doc), ""))
	}
	for i := range laptops {
		s.storm.Laptops = append(s.storm.Laptops, s.newLaptop(i))
	}
	s.Start(s.storm.Laptops...)
	time.Sleep(3 * time.Second)
	s.backup()
	s.startClients()
	time.Sleep(3 * time.Second)
	storm.CopyDisk(s.storm, s.Stores)
	if !o.restore {
		s.rage(*length)
	} else if s.rage(*length * 2 / 3) {
		s.disaster()
		s.rage(*length / 3)
	}
	s.finish()
	s.Close()
	os.Exit(judgeRun(*dir))
}
