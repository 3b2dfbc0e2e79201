// Command away plays a book against a real cluster with an archive, which cuts as it sees fit. bench/away.sh starts the two:
//
//	bench/away.sh DIR -away 30 write visit first others
//
// The steps may be run one at a time, since DIR keeps the cluster and the laptops.
//
//	write    Ann writes and revises the book, while laptops leave it
//	visit    a newcomer opens it
//	browse   so does the editor in Chromium, and types; run "make browser-tools" first, and this from the repository's root
//	first    the first to leave returns with a long backlog, while two co-editors type
//	others   so do all the others at once, with a few edits each; with -within 1m -backlog 20000 it is a Monday morning
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"iter"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/replica"
)

var (
	dir        = flag.String("dir", "", "the cluster's --data")
	kind       = flag.String("book", "hard", "hard, revised or copy-edit")
	away       = flag.Int("away", 1, "laptops that leave")
	scale      = flag.Float64("scale", 1, "of the book")
	keystrokes = flag.Int("keystrokes", 100_000, "that the first to leave brings back")
	backlog    = flag.Int("backlog", 0, "more keystrokes that each of the others brings back")
	within     = flag.Duration("within", 0, "the others set out one after another over this time")
	nice       = flag.Int("nice", 19, "how far the returning laptops yield the cores; see nice(1)")
	paced      = flag.Bool("paced", true, "slow down after a laptop has left, until the next cut")
)

const name = "book"

var books = map[string]func(seed uint64, scale float64, away int) (iter.Seq[script.Step], error){
	"hard": book.Hard, "revised": book.Revised, "copy-edit": book.CopyEdit,
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

type run struct{ cluster.Info }

type laptop struct {
	*client.Manuscript
	host     *client.Laptop
	received *atomic.Int64 // bytes
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}

func (r run) dirOf(who string) string { return filepath.Join(*dir, "laptops", who) }

func (r run) open(who string, offline bool) laptop {
	received := new(atomic.Int64)
	host := must(client.Open(r.dirOf(who), client.Options{
		Servers: r.Servers, Token: r.Token, Name: who, Offline: offline,
		Hooks: func(string) client.Hooks {
			return client.Hooks{Notice: func(n client.Notice) { log.Panicf("%s: %s", who, n.Reason) }}
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return countingConn{conn, received}, err
		},
	}))
	l := laptop{must(host.Manuscript(name)), host, received}
	if !offline {
		l.sync()
	}
	return l
}

func look[T any](l laptop, at func(*replica.Manuscript) T) (v T) {
	check(inside.Do(l.Manuscript, func(m *replica.Manuscript) error { v = at(m); return nil }))
	return v
}

// cut returns the newest that the laptop has.
func (l laptop) cut() uint32 {
	return look(l, func(m *replica.Manuscript) uint32 { return m.Doc().Cut() })
}

// isThin reports whether the laptop holds no cold pin, and the service has finished the cut that has taken those away.
func (l laptop) isThin() bool {
	return look(l, func(m *replica.Manuscript) bool {
		return m.Doc().Pins()[0] >= m.Ledger().Shelving.HotFrom && m.Ledger().Sealed == m.Ledger().Checkpoint
	})
}

func (l laptop) close() { check(l.host.Close()) }

func (l laptop) leave() {
	check(l.Leave(context.Background()))
	l.close()
}

func (l laptop) sync() { check(l.WaitSynced(context.Background())) }

func (l laptop) take(s script.Step) {
	switch s.Op {
	case script.Sync:
		l.sync()
	case script.Insert:
		check(l.Insert(s.At, s.Text))
	case script.Delete:
		check(l.Delete(s.At, s.Len))
	default:
		name, value := s.MarkValue()
		check(l.Mark(s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
	}
}

func editor(n int) string { return fmt.Sprint("editor", n) }

// call makes a request about the manuscript, and returns how many bytes the answer says are stored.
func (r run) call(method, path string) int {
	request := must(http.NewRequest(method, "http://"+r.Servers[0]+"/v1/manuscripts/"+name+path, nil))
	request.Header.Set("Authorization", "Bearer "+r.Token)
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		log.Panicf("%s %s: %s", method, path, response.Status)
	}
	var stats struct {
		Stored int `json:"stored_bytes"`
	}
	check(json.NewDecoder(response.Body).Decode(&stats))
	return stats.Stored
}

// settle takes the cuts that the service would in a quiet quarter of an hour, and returns what it then stores.
func (r run) settle(ann laptop) int {
	for range 3 {
		ann.sync()
		time.Sleep(2 * time.Second) // for the archive's pin to move on
		r.call("POST", "/cut")
	}
	ann.sync()
	return r.call("GET", "")
}

// write plays the book until the laptops are about to return.
//
// Ann types years' work in minutes, so a window has far more edits than it really would. That matters only for the window in which
// a laptop leaves, whose stamps its pin keeps. So that one is made true to life: it starts with a cut, as would have come within the last
// ten minutes, and she then slows down until the service sees fit to take the next.
func (r run) write() {
	const slowEdits, slowPause = 50, 50 * time.Millisecond
	ann, began := r.open("ann", false), time.Now()
	defer ann.close()
	var leaving *laptop
	var slowUntil uint32 // this cut
	var floor, edits int
	for s := range must(books[*kind](1, *scale, *away)) {
		if leaving != nil && s.By == "ann" {
			check(leaving.WaitAcknowledged(context.Background()))
			slowUntil = leaving.cut() + 1
			leaving.close()
			leaving = nil
		}
		switch {
		case s.Op == script.Cut:
		case s.Op == script.Stats && floor == 0:
			floor = book.Floor(ann.Delta())
			fmt.Printf("as written: %d bytes stored, and a floor of %d\n", r.settle(ann), floor)
		case s.Op == script.Stats:
			stored, floor := r.settle(ann), book.Floor(ann.Delta())
			fmt.Printf("%d away: %d bytes stored, %.2f times the floor, after %d cuts in %.0f s\n",
				*away, stored, float64(stored)/float64(floor), ann.cut(), time.Since(began).Seconds())
			return
		case s.By == "ann":
			ann.take(s)
			if edits++; edits%slowEdits == 0 && *paced && ann.cut() < slowUntil {
				time.Sleep(slowPause)
			}
		case leaving == nil:
			r.call("POST", "/cut")
			leaving = new(r.open(s.By, false))
			leaving.host.SetOffline(true)
		default:
			leaving.take(s)
		}
	}
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// visit has a new laptop open the book, type a letter and take it back.
func (r run) visit() {
	before, began := heap(), time.Now()
	l := r.open("visitor", false)
	took, downloaded := time.Since(began), l.received.Load()
	check(errors.Join(l.Insert(0, "v"), l.Delete(0, 1)))
	l.sync()
	held := heap() - before
	l.close()
	var stored int64
	for _, file := range must(os.ReadDir(r.dirOf("visitor"))) {
		stored += must(file.Info()).Size()
	}
	fmt.Printf("a newcomer opens it in %.1f s, downloads %d kB, stores %d kB and holds %.1f MiB\n", took.Seconds(), downloaded/1000, stored/1000, float64(held)/(1<<20))
	r.open("visitor", false).leave()
}

// browse first gives the book paragraphs. It is written as one, which no editor could lay out.
func (r run) browse() {
	ann := r.open("ann", false)
	for at := ann.Len(); at > 0; at -= 600 {
		check(ann.Insert(at, "\n"))
	}
	ann.sync()
	ann.close()
	browser := exec.Command("node", "--import", "tsx", "test/visit.ts", r.Servers[0], r.Token, name)
	browser.Dir, browser.Stdout, browser.Stderr = "web", os.Stdout, os.Stderr
	check(browser.Run())
}

// peakMiB returns the most memory that any node has had since the last call. It needs Linux.
func (r run) peakMiB() (most int) {
	for _, node := range r.Nodes {
		proc, kB := fmt.Sprint("/proc/", node.PID), 0
		_, peak, _ := strings.Cut(string(must(os.ReadFile(proc+"/status"))), "VmHWM:")
		must(fmt.Sscan(peak, &kB))
		most = max(most, kB>>10)
		_ = os.WriteFile(proc+"/clear_refs", []byte("5"), 0) // if the kernel cannot, the next peak includes this one
	}
	return most
}

func main() {
	flag.Parse()
	r := run{must(cluster.ReadInfo(context.Background(), filepath.Join(*dir, cluster.InfoFile)))}
	if flag.Arg(0) == returnersStep {
		r.returners()
		return
	}
	steps := map[string]func(){
		"write": r.write, "visit": r.visit, "browse": r.browse,
		"first":  func() { r.beside(r.returnFirst) },
		"others": func() { r.beside(r.returnOthers) },
	}
	for _, step := range flag.Args() {
		if steps[step] == nil || books[*kind] == nil {
			log.Fatalf("there is no step %q for a book %q", step, *kind)
		}
		steps[step]()
		fmt.Printf("the largest node took %d MiB\n", r.peakMiB())
	}
}
