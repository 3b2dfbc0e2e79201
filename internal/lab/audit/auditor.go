//go:build linux

package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	patience    = 90 * time.Second // for anything that must happen in the end; no verdict rests on speed
	eraseWithin = 20 * time.Second
)

func eventually(ok func() bool) bool {
	for start := time.Now(); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			return false
		}
	}
	return true
}

// A rig is three stores, three servers and the laptops, each a process of its own.
type rig struct {
	*network
	stet, dir, admin string
	subnet, peers    string
	seed             uint64
	stores, servers  []*process
	runs             atomic.Int32
	claim            net.Listener // its port numbers the subnet, so no other rig has the same
}

type process struct {
	name, dir, http string
	args            []string // a node's
	job             job      // a laptop's
	cmd             *exec.Cmd
	orders          io.Writer
	ended           chan struct{}
	killed          atomic.Bool
}

func newRig(stet, dir string, seed uint64) *rig {
	rec := &recorder{file: must(os.Create(filepath.Join(dir, "record.jsonl"))),
		seen: map[string]bool{}, count: map[string]int{}, head: map[string]uint64{}}
	g := &rig{network: &network{rec: rec}, stet: stet, dir: dir, seed: seed}
	g.command("secret", dir+"/secret")
	g.admin = g.token("auditor", "--admin", "*")
	g.claim = must(net.Listen("tcp", "127.0.0.1:0"))
	own := g.claim.Addr().(*net.TCPAddr).Port
	g.subnet = fmt.Sprintf("127.%d.%d.", own>>8, own&255)
	at := g.at
	g.peers = g.group(20)
	for i := range 3 {
		store := g.store(i, g.peers)
		server := &process{name: fmt.Sprint("server", i), http: at(10+i, 3)}
		server.args = []string{"server", "--stores", g.peers, "--listen", server.http, "--link", at(10+i, 4), "--advertise", at(20+i, 4),
			"--erase-within", eraseWithin.String(), "--cut-min", "2000", "--settle", "2s"}
		g.forward(at(20+i, 0), at(10+i, 0), store.name)
		g.forward(at(20+i, 1), at(10+i, 1), store.name)
		g.forward(at(20+i, 4), at(10+i, 4), server.name)
		g.stores, g.servers = append(g.stores, store), append(g.servers, server)
	}
	g.start(g.stores...)
	g.start(g.servers...)
	g.ready()
	return g
}

func (g *rig) at(host, port int) string { return fmt.Sprint(g.subnet, host, ":", 17400+port) }

func (g *rig) group(host int) string {
	return g.at(host, 0) + "," + g.at(host+1, 0) + "," + g.at(host+2, 0)
}

func (g *rig) store(i int, peers string) *process {
	p := &process{name: fmt.Sprint("store", i), dir: fmt.Sprint(g.dir, "/store", i), http: g.at(10+i, 2)}
	p.args = []string{"store", "--data", p.dir, "--peers", peers, "--index", fmt.Sprint(i % 3),
		"--listen", g.at(10+i, 0), "--http", p.http, "--sweep", (eraseWithin / 4).String()}
	return p
}

// try runs a command that may fail, as the operator, and returns "ok: " or "failed: " and what it said.
func (g *rig) try(limit time.Duration, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, g.stet, args...)
	cmd.Env = append(os.Environ(), "STET_TOKEN="+g.admin, "STET_SERVER=http://"+g.servers[rand.IntN(3)].http)
	dieWithParent(cmd)
	said, err := cmd.CombinedOutput()
	outcome := map[bool]string{true: "ok: ", false: "failed: "}[err == nil]
	if ctx.Err() != nil {
		outcome = "still running: "
	}
	return outcome + strings.Join(strings.Fields(string(said)), " ")
}

func (g *rig) command(args ...string) string {
	return strings.TrimSpace(string(must(exec.Command(g.stet, args...).Output())))
}

func (g *rig) token(subject string, grants ...string) string {
	return g.command(append([]string{"token", "--secret-file", g.dir + "/secret", "--subject", subject}, grants...)...)
}

func call(method, address, path, token, body string) (status int, answer []byte) {
	req := must(http.NewRequest(method, "http://"+address+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	req.Close = true
	res, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return 0, nil
	}
	defer res.Body.Close()
	if answer, err = io.ReadAll(res.Body); err != nil && res.StatusCode/100 == 2 {
		return 0, nil // its server died half-way
	}
	return res.StatusCode, answer
}

// api calls a server as the operator, until it succeeds.
func (g *rig) api(method, path, body string) (answer []byte) {
	g.expect(method+" "+path, func() bool {
		var status int
		status, answer = call(method, g.servers[rand.IntN(3)].http, path, g.admin, body)
		return status/100 == 2
	})
	return answer
}

func contentPath(doc string) string { return pathOf(doc) + "/content?format=delta&force=true" }

func (g *rig) export(doc string) []Piece { return exported(g.api("GET", contentPath(doc), "")) }

func exported(answer []byte) (pieces []Piece) {
	if bytes.HasPrefix(answer, []byte("{")) {
		sure(json.Unmarshal(answer, &struct{ Ops *[]Piece }{&pieces}))
	} else {
		sure(json.Unmarshal(answer, &pieces))
	}
	return pieces
}

func (g *rig) expect(what string, ok func() bool) {
	if !eventually(ok) {
		log.Print("waited in vain for ", what)
		g.rec.add(Event{What: "error", Text: "waited in vain for " + what})
	}
}

// progress waits for more events of a kind.
func (g *rig) progress(what string, more int) {
	goal := g.rec.tally(what) + more
	g.expect("more of: "+what, func() bool { return g.rec.tally(what) >= goal })
}

// tell ends the laptops' typing, and waits until they have read all that anybody has been sent.
func (g *rig) tell(ps []*process, final bool) {
	g.rec.Lock()
	o := order{Reach: maps.Clone(g.rec.head), Final: final}
	g.rec.Unlock()
	g.order(o, ps...)
}

func (g *rig) order(o order, ps ...*process) {
	goal := g.rec.tally("obeyed") + len(ps)
	for _, p := range ps {
		fmt.Fprintln(p.orders, asJSON(o))
	}
	g.expect("the laptops to settle", func() bool { return g.rec.tally("obeyed") == goal })
}

func (g *rig) ready() { g.await(slices.Concat(g.stores, g.servers)...) }

func (g *rig) await(nodes ...*process) {
	for _, p := range nodes {
		g.expect(p.name, func() bool { status, _ := call("GET", p.http, "/readyz", "", ""); return status == 200 })
	}
}

func (g *rig) laptop(name string, j job) *process {
	j.Name, j.Dir, j.Seed = name, filepath.Join(g.dir, name), g.seed
	for _, s := range g.servers {
		j.Servers = append(j.Servers, g.tap(name, s.http))
	}
	return &process{name: name, dir: j.Dir, job: j}
}

func (g *rig) start(ps ...*process) {
	for _, p := range ps {
		cmd := exec.Command(g.stet, append(p.args, "--secret-file", g.dir+"/secret")...)
		if p.args != nil && p.args[0] == "serve" {
			cmd = exec.Command(g.stet, p.args...)
		} else if p.args == nil {
			p.job.Run = int(g.runs.Add(1))
			cmd = exec.Command(must(os.Executable()), "audit", "--laptop", asJSON(p.job))
			g.rec.add(Event{What: "start", Run: p.job.Run, Text: p.name})
		}
		logs := must(os.OpenFile(filepath.Join(g.dir, p.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
		cmd.Stderr, cmd.Env = logs, append(os.Environ(), "GOMAXPROCS=2")
		dieWithParent(cmd)
		out, ended := bufio.NewReader(must(cmd.StdoutPipe())), make(chan struct{})
		p.cmd, p.orders, p.ended = cmd, must(cmd.StdinPipe()), ended
		p.killed.Store(false)
		sure(cmd.Start())
		if p.args != nil {
			g.pids.Store(p.name, cmd.Process.Pid)
		}
		go func() {
			for line, err := out.ReadBytes('\n'); err == nil; line, err = out.ReadBytes('\n') {
				if e := (Event{}); json.Unmarshal(line, &e) == nil {
					g.rec.add(e)
				}
			}
			if err := cmd.Wait(); !p.killed.Load() {
				g.rec.add(Event{What: "error", Text: fmt.Sprint(p.name, " ended by itself: ", err)})
			}
			logs.Close()
			close(ended)
		}()
	}
}

// startSynced starts laptops that type only once they have synced, and waits for that.
func (g *rig) startSynced(ps ...*process) {
	goal := g.rec.tally("synced") + len(ps)
	for _, p := range ps {
		p.job.SyncFirst = true
		g.start(p)
		p.job.SyncFirst = false
	}
	g.expect("new laptops to sync", func() bool { return g.rec.tally("synced") == goal })
}

func signal(s syscall.Signal, ps ...*process) {
	for _, p := range ps {
		p.cmd.Process.Signal(s)
	}
}

func end(s syscall.Signal, ps ...*process) {
	for _, p := range ps {
		p.killed.Store(true)
	}
	signal(s, ps...)
	for _, p := range ps {
		<-p.ended
	}
}

func kill(ps ...*process) { end(syscall.SIGKILL, ps...) }

// pause returns once every thread has stopped.
func pause(ps ...*process) {
	signal(syscall.SIGSTOP, ps...)
	for _, p := range ps {
		eventually(func() bool {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.cmd.Process.Pid))
			for _, thread := range threads {
				if stat, _ := os.ReadFile(thread); !bytes.Contains(stat, []byte(") T ")) {
					return false
				}
			}
			return true
		})
	}
}

func resume(ps ...*process) { signal(syscall.SIGCONT, ps...) }

// image copies a running process's disk, as a snapshot of its volume would.
func image(p *process, to string) {
	pause(p)
	sure(os.CopyFS(to, os.DirFS(p.dir)))
	resume(p)
}

func swap(p *process, disk string) {
	sure(os.RemoveAll(p.dir))
	if disk != "" {
		sure(os.Rename(disk, p.dir))
	}
}

func dieWithParent(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
