//go:build unix

package rig

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync"
)

// Outside names the end of a connection that is not one of the rig's processes, or that comes to a server's Public address.
const Outside = "outside"

const anyone = "*"

// A route is one direction between two names, on the connections to one port. In a cut, each may be anyone.
type route struct{ from, to, port string }

type cuts map[route]bool

func (c cuts) block(r route) bool {
	return r.from != r.to && (c[r] || c[route{r.from, r.to, anyone}] || c[route{r.from, anyone, anyone}] || c[route{anyone, r.to, anyone}])
}

// A network knows which directions between names are cut. A cut is silent: what is sent waits, and arrives late if the
// connection outlives the cut. A TCP proxy in front of each port does the holding, unless a filter drops the packets.
type network struct {
	mu      sync.Mutex
	cuts    cuts
	changed chan struct{} // closed and replaced at every change
	enforce func(cuts)    // if set, is told of every change
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts == nil {
		n.cuts = cuts{}
	} else {
		close(n.changed)
	}
	n.changed = make(chan struct{})
	if f(); n.enforce != nil {
		n.enforce(n.cuts)
	}
}

// Directions are those in which a name is cut off.
type Directions int

const (
	Deaf Directions = 1 << iota // it receives nothing
	Mute                        // nothing that it sends arrives
)

// Isolate cuts a name off from all others, until heal is called or it is healed.
func (n *network) Isolate(name string, d Directions) (heal func()) {
	in, out := route{anyone, name, anyone}, route{name, anyone, anyone}
	n.change(func() { n.cuts[in], n.cuts[out] = n.cuts[in] || d&Deaf != 0, n.cuts[out] || d&Mute != 0 })
	return func() { n.change(func() { n.cuts[in], n.cuts[out] = false, false }) }
}

// Cut stops what each of some processes sends to each of some others, whichever dialled, until it is healed.
// If any of StorePorts are given, it does so only on the connections to those.
func (n *network) Cut(from, to []*Process, ports ...string) {
	if len(ports) == 0 {
		ports = []string{anyone}
	}
	n.change(func() {
		for _, a := range from {
			for _, b := range to {
				for _, port := range ports {
					n.cuts[route{a.Name, b.Name, port}] = true
				}
			}
		}
	})
}

// Separate is Cut in both directions.
func (n *network) Separate(some, others []*Process, ports ...string) {
	n.Cut(some, others, ports...)
	n.Cut(others, some, ports...)
}

// Heal ends every cut that names one of some processes.
func (n *network) Heal(ps ...*Process) {
	n.change(func() {
		for _, p := range ps {
			maps.DeleteFunc(n.cuts, func(r route, _ bool) bool { return r.from == p.Name || r.to == p.Name })
		}
	})
}

// HealAll ends every cut.
func (n *network) HealAll() { n.change(func() { clear(n.cuts) }) }

// Pass returns once a direction is open. A proxy calls it before it passes anything on.
func (n *network) Pass(from, to string) { n.pass(route{from, to, anyone}) }

func (n *network) pass(r route) (waited bool) {
	for ; ; waited = true {
		n.mu.Lock()
		blocked, changed := n.cuts.block(r), n.changed
		n.mu.Unlock()
		if !blocked {
			return waited
		}
		<-changed
	}
}

// proxy passes connections on from a public address to the private one of the process named callee. The function
// caller says whose each connection is, or "" if that has hung up already.
func (r *Rig) proxy(public, private, callee string, caller func(net.Conn) string) {
	if public == private {
		return
	}
	l, err := net.Listen("tcp", public)
	if err != nil {
		r.Fail(err)
		return
	}
	context.AfterFunc(r.ctx, func() { l.Close() })
	connect := func(near net.Conn) {
		defer near.Close()
		from := caller(near)
		if from == "" {
			return
		}
		_, port, _ := net.SplitHostPort(public)
		there, back := route{from, callee, port}, route{callee, from, port}
		r.pass(there)
		r.pass(back)
		far, err := net.Dial("tcp", private)
		if err != nil {
			return
		}
		defer far.Close()
		var both sync.WaitGroup
		both.Go(func() { r.pipe(near, far, there) })
		r.pipe(far, near, back)
		both.Wait()
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			go connect(near)
		}
	}()
}

func (r *Rig) pipe(in, out net.Conn, way route) {
	defer out.(*net.TCPConn).CloseWrite()
	onward, drain := r.delayed(out, way.from, way.to)
	defer drain()
	buf := make([]byte, 64<<10)
	for {
		size, err := in.Read(buf)
		waited := r.pass(way)
		if err != nil {
			return
		}
		if waited && r.LoseLastWords && hungUp(in) {
			out.Close()
			return
		}
		r.links.carry(way.from, way.to, size)
		if _, err := onward.Write(buf[:size]); err != nil {
			in.Close()
			return
		}
	}
}

// dialer names the process that holds the other end of a loopback connection, by asking the kernel.
func (r *Rig) dialer(conn net.Conn) string {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return ""
	}
	name := Outside
	r.started.Range(func(key, _ any) bool {
		if p := key.(*Process); p.Public != "" && p.holds(inode) {
			name = p.Name
		}
		return name == Outside
	})
	return name
}

func (p *Process) holds(socketInode uint32) bool {
	p.forking.Lock() // or its first connections could pass for an outsider's, and cross a cut
	run := p.running()
	p.forking.Unlock()
	if run == nil {
		return false
	}
	want, dir := fmt.Sprintf("socket:[%d]", socketInode), fmt.Sprintf("/proc/%d/fd", run.Process.Pid)
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if target, _ := os.Readlink(filepath.Join(dir, f.Name())); target == want {
			return true
		}
	}
	return false
}
