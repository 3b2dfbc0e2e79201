// Command away plays the hard book against a running cluster, which cuts as it sees fit, while laptops leave it. Then the first of
// those returns with a long backlog while two co-editors type, and then all the others return at once.
//
//	stet cluster --data DIR --archive ARCHIVE &
//	go run ./bench/away -cluster DIR/cluster.json -away 30
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

var (
	infoFile   = flag.String("cluster", "", "its cluster.json")
	name       = flag.String("doc", "book", "the manuscript, which must be new")
	away       = flag.Int("away", 1, "laptops that leave")
	scale      = flag.Float64("scale", 1, "of the book")
	keystrokes = flag.Int("keystrokes", 100_000, "that the first to leave brings back")
	crowd      = flag.Bool("crowd", true, "have the others return too")
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

type run struct {
	cluster.Info
	dir string
}

type laptop struct {
	*client.Manuscript
	host *client.Laptop
}

func (r run) open(who string, offline bool) laptop {
	host := must(client.Open(filepath.Join(r.dir, who), client.Options{
		Servers: r.Servers, Token: r.Token, Name: who, Offline: offline,
		Hooks: func(string) client.Hooks {
			return client.Hooks{Notice: func(n client.Notice) { log.Panicf("%s: %s", who, n.Reason) }}
		},
	}))
	l := laptop{must(host.Manuscript(*name)), host}
	if !offline {
		l.sync()
	}
	return l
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

// cut has the cluster cut now, and returns what it then stores.
func (r run) cut() int {
	var stats struct {
		Stored int `json:"stored_bytes"`
	}
	for _, call := range [][2]string{{"POST", "/cut"}, {"GET", ""}} {
		request := must(http.NewRequest(call[0], "http://"+r.Servers[0]+"/v1/manuscripts/"+*name+call[1], nil))
		request.Header.Set("Authorization", "Bearer "+r.Token)
		response := must(http.DefaultClient.Do(request))
		if response.StatusCode != http.StatusOK {
			log.Panicf("%v: %s", call, response.Status)
		}
		check(json.NewDecoder(response.Body).Decode(&stats))
		check(response.Body.Close())
	}
	return stats.Stored
}

// write plays the book until the laptops are about to return, and lists those.
func (r run) write(ann laptop) (absent []string) {
	var leaving *laptop
	floor := 0
	for s := range must(book.Hard(1, *scale, *away)) {
		if leaving != nil && s.By != absent[len(absent)-1] {
			check(leaving.WaitAcknowledged(context.Background()))
			check(leaving.host.Close())
			leaving = nil
		}
		switch {
		case s.Op == script.Cut:
		case s.Op == script.Stats && floor == 0:
			for range 3 { // until the archive's pin has moved on
				time.Sleep(2 * time.Second)
				floor = r.cut()
			}
		case s.Op == script.Stats:
			stored := r.cut()
			fmt.Printf("%d away: %d bytes stored, %.2f times the %d of the book as written\n", *away, stored, float64(stored)/float64(floor), floor)
			return absent
		case s.By == "ann":
			ann.take(s)
		case leaving == nil:
			leaving, absent = new(r.open(s.By, false)), append(absent, s.By)
			leaving.host.SetOffline(true)
		default:
			leaving.take(s)
		}
	}
	return absent
}

func heapMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// typeDuring has Ann type ten keys a second at the start of the book, and reports how long each takes to reach Ben.
func typeDuring(what string, ann, ben laptop, work func()) {
	const key, gap = "§", 100 * time.Millisecond
	var waits []time.Duration
	var began time.Time
	seen := make(chan struct{}, 1<<16)
	stop := ben.Watch(func(patch delta.Delta) {
		for n := strings.Count(patch.Text(), key); n > 0 && !began.IsZero(); n-- {
			waits = append(waits, time.Since(began)-time.Duration(len(waits))*gap)
			seen <- struct{}{}
		}
	})
	began = time.Now()
	working, done := context.WithCancel(context.Background())
	var took time.Duration
	go func() {
		work()
		took = time.Since(began)
		done()
	}()
	typed := 0
	for ; working.Err() == nil; typed++ {
		time.Sleep(time.Until(began.Add(time.Duration(typed) * gap)))
		check(ann.Insert(0, key))
	}
	for range typed {
		<-seen
	}
	stop()
	slices.Sort(waits)
	quick, _ := slices.BinarySearch(waits, 100*time.Millisecond)
	fmt.Printf("%s: %.1f s; of %d keystrokes meanwhile, %d took over 100 ms: p50 %d ms, p99 %d ms\n", what, took.Seconds(),
		typed, typed-quick, waits[typed/2].Milliseconds(), waits[typed*99/100].Milliseconds())
}

func until(done func() bool) {
	for !done() {
		time.Sleep(10 * time.Millisecond)
	}
}

// returnFirst brings one laptop back, and checks that Ben keeps a cursor and an undo.
func (r run) returnFirst(who string, ann, ben laptop) {
	const last, kept = "¤", "KEPT"
	first := r.open(who, true)
	for i, at := 0, 0; i < *keystrokes; i, at = i+1, at+1 {
		if i%200 == 0 {
			at = 1000 + i*7919%(first.Len()-1000)
		}
		check(first.Insert(at, "k"))
	}
	check(first.Insert(first.Len(), last))
	check(ben.Insert(500, kept))
	cursor := ben.Cursor(500, text.Right)
	time.Sleep(2 * time.Second) // so that the deletion is a step of its own
	check(ben.Delete(501, 2))
	var arrived sync.WaitGroup
	for _, l := range []laptop{ann, ben} {
		arrived.Add(1)
		defer l.Watch(func(patch delta.Delta) {
			if strings.Contains(patch.Text(), last) {
				arrived.Done()
			}
		})()
	}
	typeDuring("the first is seen by all", ann, ben, func() {
		first.host.SetOffline(false)
		arrived.Wait()
	})
	must(ben.Undo())
	if got := string([]rune(ben.Text())[cursor.Pos():][:len(kept)]); got != kept {
		log.Panicf("Ben's cursor is at %q after his undo", got)
	}
	check(first.Leave(context.Background()))
	check(first.host.Close())
}

func main() {
	flag.Parse()
	r := run{must(cluster.ReadInfo(context.Background(), *infoFile)), must(os.MkdirTemp("", "away"))}
	defer os.RemoveAll(r.dir)
	ann := r.open("ann", false)
	absent := r.write(ann)

	before, began := heapMiB(), time.Now()
	ben := r.open("ben", false)
	fmt.Printf("a newcomer opens it in %.1f s, and holds %d MiB\n", time.Since(began).Seconds(), heapMiB()-before)
	if len(absent) > 0 {
		r.returnFirst(absent[0], ann, ben)
	}
	if len(absent) > 1 && *crowd {
		typeDuring("the others are saved", ann, ben, func() {
			var all sync.WaitGroup
			for _, who := range absent[1:] {
				all.Go(func() { check(r.open(who, false).host.Close()) })
			}
			all.Wait()
		})
	}
	ann.sync()
	ben.sync()
	want := r.open("cho", false).Delta()
	until(func() bool { return ann.Delta().Equal(want) && ben.Delta().Equal(want) })
	fmt.Printf("all read the same, with %d offline passages\n", strings.Count(want.Text(), "OFFLINE"))
}
