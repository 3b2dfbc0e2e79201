//go:build linux

package calls

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stetBinary is the program under test. Command sets it.
var stetBinary string

// A proc is a node or a laptop. Its id is its group id, by which the packet filter knows its connections, and the end of its address.
type proc struct {
	name, dir string
	id        int
	command   []string

	mu     sync.Mutex
	cmd    *exec.Cmd
	exited chan struct{}
	wanted bool // it is restarted if it exits by itself
}

func (p *proc) ip() string   { return fmt.Sprint("127.1.0.", p.id) }
func (p *proc) link() string { return p.ip() + ":7400" }
func (p *proc) http() string { return p.ip() + ":7380" }

type rig struct {
	recorder
	dir, secret, token string
	stores, servers    []*proc
	storeFlags         []string
	nextStore          int
}

const webhookAddress = "127.1.0.250:9000"

func newRig(dir string, stores, servers int, storeFlags ...string) *rig {
	check(os.MkdirAll(dir+"/laptops", 0o700))
	check(os.MkdirAll(dir+"/backups", 0o700))
	r := &rig{recorder: openRecord(dir + "/api.record"), dir: dir, secret: dir + "/secret", storeFlags: storeFlags, nextStore: 1}
	must(r.stet("secret", r.secret))
	r.token = r.mint("ops", "--admin", "*")
	rules := "table inet t {\n chain cuts { type filter hook input priority 0; }\n chain who { type filter hook output priority 0;\n"
	for id := 1; id < 150; id++ {
		rules += fmt.Sprintf("ct state new meta skgid %d ct mark set %d\n", id, id)
	}
	nft(rules + "}\n}\n")
	for i := range servers {
		r.servers = append(r.servers, &proc{name: fmt.Sprint("server", i), id: 91 + i})
	}
	r.found(stores)
	return r
}

// found makes the nodes of a new store, and starts none.
func (r *rig) found(n int) {
	r.stores = nil
	for range n {
		r.stores = append(r.stores, r.newStore())
	}
	for i, s := range r.stores {
		s.command = append(s.command, "--peers", r.links(), "--index", fmt.Sprint(i))
	}
	r.pointServers()
}

func (r *rig) newStore() *proc {
	s := &proc{name: fmt.Sprint("store", r.nextStore), id: r.nextStore}
	r.nextStore++
	s.dir = r.dir + "/" + s.name
	s.command = append([]string{stetBinary, "store", "--secret-file", r.secret, "--data", s.dir, "--http", s.http()}, r.storeFlags...)
	return s
}

func (r *rig) pointServers() {
	for _, s := range r.servers {
		s.mu.Lock()
		s.command = []string{stetBinary, "server", "--secret-file", r.secret, "--stores", r.links(), "--listen", s.http()}
		s.mu.Unlock()
	}
}

func (r *rig) links() string       { return joined(r.stores, (*proc).link) }
func (r *rig) addresses() []string { return strings.Split(joined(r.servers, (*proc).http), ",") }
func (r *rig) nodes() []*proc      { return slices.Concat(r.stores, r.servers) }

func joined(ps []*proc, f func(*proc) string) string {
	var all []string
	for _, p := range ps {
		all = append(all, f(p))
	}
	return strings.Join(all, ",")
}

// spawner starts every child from one thread that never ends, as they die with the thread that started them.
var spawner = func() chan func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
}()

func (r *rig) start(ps ...*proc) {
	for _, p := range ps {
		p.mu.Lock()
		if p.wanted = true; p.cmd == nil {
			r.spawn(p)
		}
		p.mu.Unlock()
	}
}

func (r *rig) spawn(p *proc) {
	cmd, exited := exec.Command(p.command[0], p.command[1:]...), make(chan struct{})
	out := must(os.OpenFile(r.dir+"/"+p.name+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer out.Close()
	cmd.Stdout, cmd.Stderr, cmd.Env = out, out, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Credential: &syscall.Credential{Gid: uint32(p.id), NoSetGroups: true}}
	started := make(chan error)
	spawner <- func() { started <- cmd.Start() }
	check(<-started)
	p.cmd, p.exited = cmd, exited
	go func() {
		err := cmd.Wait()
		p.mu.Lock()
		p.cmd = nil
		again := p.wanted
		p.mu.Unlock()
		close(exited)
		if again {
			tail, _ := os.ReadFile(r.dir + "/" + p.name + ".log")
			r.write(event{Kind: "exit", Who: p.name, Note: fmt.Sprint(err), Text: string(tail[max(0, len(tail)-300):])})
			time.Sleep(500 * time.Millisecond)
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.wanted && p.cmd == nil {
				r.spawn(p)
			}
		}
	}()
}

func signalAll(sig syscall.Signal, ps ...*proc) {
	for _, p := range ps {
		p.mu.Lock()
		if p.cmd != nil {
			p.cmd.Process.Signal(sig)
		}
		p.mu.Unlock()
	}
}

func pause(ps ...*proc)  { signalAll(syscall.SIGSTOP, ps...) }
func resume(ps ...*proc) { signalAll(syscall.SIGCONT, ps...) }
func kill(ps ...*proc)   { end(syscall.SIGKILL, ps...) }

// end signals processes, and waits until they have gone. It reports whether they did so within a minute.
func end(sig syscall.Signal, ps ...*proc) (inTime bool) {
	var waits []chan struct{}
	for _, p := range ps {
		p.mu.Lock()
		if p.wanted = false; p.cmd != nil {
			p.cmd.Process.Signal(sig)
			waits = append(waits, p.exited)
		}
		p.mu.Unlock()
	}
	late := time.AfterFunc(time.Minute, func() { signalAll(syscall.SIGKILL, ps...) })
	for _, w := range waits {
		<-w
	}
	return late.Stop()
}

// limitFiles makes a process's writes fail beyond a size.
func limitFiles(p *proc, size uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
	}
}

func copyDir(from, to string) {
	check(os.RemoveAll(to))
	exec.Command("cp", "-a", from, to).Run()
}

func keepCopy(p *proc) {
	pause(p)
	time.Sleep(100 * time.Millisecond)
	copyDir(p.dir, p.dir+".old")
	resume(p)
}

func emptyDisk(p *proc) { check(os.RemoveAll(p.dir)) }
func oldDisk(p *proc)   { copyDir(p.dir+".old", p.dir) }

func nft(rules string) {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(rules)
	if out, err := cmd.CombinedOutput(); err != nil {
		log.Panicf("nft: %s", out)
	}
}

// cut drops the packets that go from some processes to others, whichever of them dialled. If a port is given, it does so
// only on connections to that port.
func cut(from, to []*proc, port ...int) {
	var b strings.Builder
	for _, f := range from {
		for _, t := range to {
			var dport, sport string
			if len(port) > 0 {
				dport, sport = fmt.Sprint("tcp dport ", port[0]), fmt.Sprint("tcp sport ", port[0])
			}
			if f != t {
				fmt.Fprintf(&b, "add rule inet t cuts ct mark %d ct direction original ip daddr %s %s drop\n", f.id, t.ip(), dport)
				fmt.Fprintf(&b, "add rule inet t cuts ct mark %d ct direction reply ip saddr %s %s drop\n", t.id, f.ip(), sport)
			}
		}
	}
	nft(b.String())
}

func sever(a, b []*proc, port ...int) { cut(a, b, port...); cut(b, a, port...) }
func heal()                           { nft("flush chain inet t cuts\n") }
func only(ps ...*proc) []*proc        { return ps }
func except(ps []*proc, out ...*proc) []*proc {
	return slices.DeleteFunc(slices.Clone(ps), func(p *proc) bool { return slices.Contains(out, p) })
}

func (r *rig) stet(args ...string) (string, error) {
	out, err := exec.CommandContext(timeout(2*time.Minute), stetBinary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %.400s", err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func (r *rig) direct(args ...string) (string, error) {
	return r.stet(append(args, "--stores", r.links(), "--secret-file", r.secret)...)
}

func (r *rig) mint(subject string, grants ...string) string {
	return must(r.stet(append([]string{"token", "--secret-file", r.secret, "--subject", subject}, grants...)...))
}

// Every call has a connection of its own, so that nothing repeats it unseen.
var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

type answer struct {
	event
	body, etag string
	reached    bool // false if no connection was made, so that the call certainly had no effect
}

func call(server *proc, token, method, path, body string, patience time.Duration, header ...string) (a answer) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, method, "http://"+server.http()+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	a.Who, a.Start, a.reached = server.name, now(), true
	resp, err := web.Do(req)
	if err == nil {
		var data []byte
		if data, err = io.ReadAll(resp.Body); err == nil {
			a.Status, a.body, a.etag = resp.StatusCode, string(data), resp.Header.Get("ETag")
		}
		resp.Body.Close()
	}
	if a.End = now(); err != nil {
		a.Note, a.reached = err.Error(), !strings.Contains(err.Error(), "connection refused")
	} else if !a.ok() {
		a.Note = fmt.Sprintf("%.200s", a.body)
	}
	return a
}

// healthy is the documents' test: every node is ready, and `stet status` would succeed on every server.
func (r *rig) healthy() bool {
	for _, n := range r.nodes() {
		if a := call(n, "", "GET", "/readyz", "", time.Second); !a.ok() {
			return false
		}
	}
	answers := make(chan bool, len(r.servers))
	for _, s := range r.servers {
		go func() {
			answers <- strings.Contains(strings.ReplaceAll(call(s, r.token, "GET", "/v1/cluster", "", 5*time.Second).body, " ", ""), `"healthy":true`)
		}()
	}
	for range r.servers {
		if !<-answers {
			return false
		}
	}
	return true
}

func (r *rig) complaints() (all string) {
	for _, n := range r.nodes() {
		a := call(n, "", "GET", "/readyz", "", time.Second)
		all += fmt.Sprintf("%s %d %s; ", n.name, a.Status, a.Note)
	}
	return all + call(r.servers[0], r.token, "GET", "/v1/cluster", "", 5*time.Second).body
}

func timeout(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	context.AfterFunc(ctx, cancel)
	return ctx
}

func within(d time.Duration, done func() bool) bool {
	for end := time.Now().Add(d); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
