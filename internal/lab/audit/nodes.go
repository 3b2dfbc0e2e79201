//go:build linux

package audit

// What an operator does to the nodes in -operate, while the laptops type.

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
	p, all := t.stores[i], slices.Concat(t.stores, t.servers)
	t.note("replace " + p.name + " under another name")
	kill(p)
	t.progress("entry", 1000)
	swap(p, "")
	t.forward(t.at(27, 0), t.at(17, 0), p.name)
	t.forward(t.at(27, 1), t.at(17, 1), p.name)
	renaming := strings.NewReplacer(t.at(20+i, 0), t.at(27, 0), t.at(10+i, 0), t.at(17, 0))
	kill(all...)
	for _, p := range all {
		for j := range p.args {
			p.args[j] = renaming.Replace(p.args[j])
		}
	}
	t.peers = renaming.Replace(t.peers)
	t.start(all...)
}

// trustDisk restarts a node while another is down. It must stay out, unless it is told to trust its disk.
func (t troublemaker) trustDisk() {
	s := t.leaderFirst()
	t.note("restart " + s[1].name + " while " + s[0].name + " is down, and then with --trust-disk")
	kill(s[:2]...)
	t.start(s[1])
	from := now()
	time.Sleep(4 * time.Second)
	t.rec.add(Event{What: "outage", T: from, Until: now()})
	kill(s[1])
	s[1].args = append(s[1].args, "--trust-disk")
	t.start(s[1])
	s[1].args = s[1].args[:len(s[1].args)-1]
	t.await(s[1])
	t.progress("entry", 2000)
	t.start(s[0])
}

// limitFiles makes a process's writes fail beyond a size, which tears one that crosses it.
func limitFiles(p *process, size uint64) {
	sure(unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

// fullStore makes the leader's writes fail, and then a follower's too. Both must rejoin by themselves.
func (t troublemaker) fullStore() {
	s := t.leaderFirst()
	t.note("fill the disks of " + s[0].name + ", and then of " + s[1].name)
	limitFiles(s[0], t.Uint64N(100_000))
	t.linger()
	limitFiles(s[0], 0)
	t.progress("entry", 2000)
	limitFiles(s[1], 0)
	t.outage()
	limitFiles(s[0], unix.RLIM_INFINITY)
	limitFiles(s[1], unix.RLIM_INFINITY)
}

// flip changes one bit in every 2 kB of a directory's larger files, in place.
func (t troublemaker) flip(dir string) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path) // a running node may have removed it
		if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			for at := 1000; len(b) > 4096 && at < len(b); at += 2000 {
				f.WriteAt([]byte{b[at] ^ 4}, int64(at))
			}
			f.Close()
		}
		return nil
	})
}

// rot damages the leader's files while it runs. It must serve none of that, and repair itself.
func (t troublemaker) rot() {
	p := t.leaderFirst()[0]
	repairs := func() string {
		_, metrics := call("GET", p.http, "/metrics", "", "")
		return string(regexp.MustCompile(`(?m)^stet_store_repairs_total.*`).Find(metrics))
	}
	t.note("damaged disk in " + p.name + ", which is running")
	before := repairs()
	t.flip(p.dir)
	for i := range stocked {
		doc, text := stockOf(i)
		t.probe(doc+" is intact beside a damaged disk", textOf(t.export(doc)) == text, "true")
	}
	t.expect("a repair", func() bool { return repairs() != before })
}

// relayOnly leaves a server that may not own anything alone with the stores, and then with one that may.
func (t troublemaker) relayOnly() {
	relay, owner := t.servers[2], t.servers[0]
	state := func() string {
		var c struct {
			Healthy    bool
			Partitions []struct{ Owner string }
		}
		_, answer := call("GET", relay.http, "/v1/cluster", t.admin, "")
		json.Unmarshal(answer, &c)
		return fmt.Sprint(c.Healthy, slices.Compact(c.Partitions))
	}
	status := func() string { return t.try(patience, "status", "--server", "http://"+relay.http) }
	t.note("only a server with --relay-only is left")
	end(syscall.SIGTERM, t.servers...)
	relay.args = append(relay.args, "--relay-only")
	t.start(relay)
	t.await(relay)
	from := now()
	time.Sleep(4 * time.Second)
	t.probe("the cluster's health and owners with a relay alone", state(), `false \[{}\]`)
	t.probe("its status", status(), "failed: .*")
	t.rec.add(Event{What: "outage", T: from, Until: now()})
	t.start(owner)
	t.expect("one server to own everything", func() bool { return state() == "true [{"+t.at(20, 4)+"}]" })
	t.probe("its status", status(), "ok: .*")
	t.start(t.servers[1])
}

// layouts starts servers that disagree with a cluster of two stores and 10 partitions, and one that agrees.
func (g *rig) layouts(first, second string) {
	for _, c := range [][3]string{{first + "/" + second, "11"}, {first + "/" + second, "32"}, {first, "10"}, {second, "10"}, {second + "/" + first, "10"}} {
		outcome := g.try(20*time.Second, g.direct(c[0], "server", "--partitions", c[1], "--listen", g.at(18, 3), "--link", g.at(18, 4))...)
		g.probe("a server with "+c[0]+" and "+c[1]+" partitions", outcome, "failed: .*--(stores|partitions).*")
	}
}
