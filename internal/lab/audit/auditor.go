//go:build linux

package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

const (
	patience    = 90 * time.Second // for anything that must happen in the end; no verdict rests on speed
	eraseWithin = 20 * time.Second
)

const offline = rig.Deaf | rig.Mute

func eventually(ok func() bool) bool {
	for start := time.Now(); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			return false
		}
	}
	return true
}

type process = rig.Process

// An auditor has some stores, three servers and the laptops in a rig, and records what they do.
type auditor struct {
	*rig.Rig
	rec     *recorder
	backend *backend
	admin   string // a token
	peers   string // the first store, for --stores
	archive string // its location, if there is one
	seed    uint64
	runs    atomic.Int32 // of laptops' programs
	jobs    sync.Map     // the *job of each *process that is a laptop

	restored atomic.Bool // in the run of --recovery, once the cluster has been

	intercept sync.Map // a laptop's name, and a func(message []byte) bool that may swallow what it sends
	garbled   sync.Map // names of laptops whose messages are lost, repeated and reordered
}

func newAuditor(o options, dir string) *auditor {
	rec := newRecorder(dir + "/record.jsonl")
	g := &auditor{rec: rec, seed: o.seed, archive: o.archiveOf(dir)}
	var storeFlags []string
	g.backend, storeFlags = startBackend(rec, dir)
	storeFlags = append(storeFlags, o.storeFlags...)
	if g.archive != "" {
		storeFlags = append(storeFlags, rig.Archive, g.archive)
	}
	if files := g.archiveFiles(); files != "" {
		sure(os.Mkdir(files, 0o700))
		g.pointArchive(files)
	}
	if o.cold {
		rec.add(Event{What: "cold"})
		storeFlags = append(storeFlags, rig.ShelveAll)
	}
	g.Rig = must(rig.New(context.Background(), rig.Options{
		Stet: o.stet, Dir: dir, Env: []string{"GOMAXPROCS=2"}, Patience: patience, LoseLastWords: true, StoreFlags: storeFlags,
		Policy: rig.Policy{EraseWithin: eraseWithin, Settle: 2 * time.Second, CutMin: 2000},
		Fail: func(err error) {
			log.Print(err)
			rec.add(Event{What: "error", Text: err.Error()})
		},
	}))
	g.admin = g.token("auditor", "--admin", "*")
	if o.zones {
		g.Stores = g.NewZonedStore(zoneCount, nodesPerZone, healAfter)
	} else {
		g.Stores = g.NewStore(cmp.Or(o.replicas, 3))
	}
	g.peers = rig.List(g.Stores)
	for i := range 3 {
		g.Servers = append(g.Servers, g.NewServer(fmt.Sprint("server", i), g.peers))
	}
	g.Start(g.Nodes()...)
	g.ready()
	return g
}

// try runs a command that may fail, as the operator, and returns "ok: " or "failed: " and what it said.
func (g *auditor) try(limit time.Duration, args ...string) string {
	env := []string{"STET_TOKEN=" + g.admin, "STET_SERVER=http://" + g.Servers[rand.IntN(3)].HTTP}
	said, err := g.Run(limit, env, args...)
	said = strings.Join(strings.Fields(said), " ")
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return "still running: " + said
	case err != nil:
		return "failed: " + said
	}
	return "ok: " + said
}

func (g *auditor) command(args ...string) string {
	return strings.TrimSpace(must(g.Run(patience, nil, args...)))
}

func (g *auditor) token(subject string, grants ...string) string {
	return g.command(append([]string{"token", "--secret-file", g.SecretFile(), "--subject", subject}, grants...)...)
}

func call(method, address, path, token, body string) (status int, answer []byte) {
	status, _, answer = callWithHeader(method, address, path, token, body)
	return status, answer
}

func callWithHeader(method, address, path, token, body string) (status int, _ http.Header, answer []byte) {
	req := must(http.NewRequest(method, "http://"+address+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	req.Close = true
	res, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return 0, nil, nil
	}
	defer res.Body.Close()
	if answer, err = io.ReadAll(res.Body); err != nil && res.StatusCode/100 == 2 {
		return 0, nil, nil // its server died half-way
	}
	return res.StatusCode, res.Header, answer
}

// api calls a server as the operator, until it succeeds.
func (g *auditor) api(method, path, body string) (answer []byte) {
	g.expect(method+" "+path, func() bool {
		var status int
		status, answer = call(method, g.Servers[rand.IntN(3)].HTTP, path, g.admin, body)
		return status/100 == 2
	})
	return answer
}

func exportPath(doc string) string { return pathOf(doc) + "/content?format=delta" }
func importPath(doc string) string { return exportPath(doc) + "&force=true" }

func (g *auditor) export(doc string) []Piece { return exported(g.api("GET", exportPath(doc), "")) }

func exported(answer []byte) (pieces []Piece) {
	if bytes.HasPrefix(answer, []byte("{")) {
		sure(json.Unmarshal(answer, &struct{ Ops *[]Piece }{&pieces}))
	} else {
		sure(json.Unmarshal(answer, &pieces))
	}
	return pieces
}

func (g *auditor) expect(what string, ok func() bool) {
	if !eventually(ok) {
		log.Print("waited in vain for ", what)
		g.rec.add(Event{What: "error", Text: "waited in vain for " + what})
	}
}

// progress waits for more events of a kind.
func (g *auditor) progress(what string, more int) {
	goal := g.rec.tally(what) + more
	g.expect("more of: "+what, func() bool { return g.rec.tally(what) >= goal })
}

// tell ends the laptops' typing, and waits until they have read all that anybody has been sent.
func (g *auditor) tell(ps []*process, final bool) {
	g.rec.Lock()
	o := order{Reach: maps.Clone(g.rec.head), Final: final}
	g.rec.Unlock()
	g.order(o, ps...)
}

func (g *auditor) order(o order, ps ...*process) {
	goal := g.rec.tally("obeyed") + len(ps)
	for _, p := range ps {
		fmt.Fprintln(p.Stdin(), asJSON(o))
	}
	g.expect("the laptops to settle", func() bool { return g.rec.tally("obeyed") == goal })
}

func (g *auditor) ready() { g.await(g.Nodes()...) }

func (g *auditor) await(nodes ...*process) { g.Must(g.Ready(nodes...)) }

// laptop returns a process that does a job, through taps of its own.
func (g *auditor) laptop(name string, j job) *process {
	p := &process{Name: name, Dir: g.Path(name)}
	j.Name, j.Dir, j.Seed = name, p.Dir, g.seed
	for _, s := range g.Servers {
		j.Servers = append(j.Servers, g.tap(name, s.HTTP))
	}
	g.jobs.Store(p, &j)
	p.Prepare = func() {
		j.Run = int(g.runs.Add(1))
		p.Command = []string{must(os.Executable()), "audit", "--laptop", asJSON(j)}
		g.rec.add(Event{What: "start", Run: j.Run, Text: name})
	}
	p.OnLine = func(line []byte) {
		if e := (Event{}); json.Unmarshal(line, &e) == nil {
			g.rec.add(e)
		}
	}
	return p
}

// job returns what a laptop does. A change takes effect at its next start.
func (g *auditor) job(laptop *process) *job {
	j, _ := g.jobs.Load(laptop)
	return j.(*job)
}

// startSynced starts laptops that type only once they have synced, and waits for that.
func (g *auditor) startSynced(ps ...*process) {
	goal := g.rec.tally("synced") + len(ps)
	for _, p := range ps {
		g.job(p).SyncFirst = true
		g.Start(p)
		g.job(p).SyncFirst = false
	}
	g.expect("new laptops to sync", func() bool { return g.rec.tally("synced") == goal })
}

// image copies a running process's disk.
func image(p *process, to string) {
	sure(p.CopyDisk(to))
	rig.Resume(p)
}
