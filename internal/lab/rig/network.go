//go:build unix

package rig

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
)

// Outside names the end of a connection that is not one of the rig's processes, or that comes to a server's Public address.
const Outside = "outside"

const anyone = "*"

// A network knows which directions between names are cut. A cut is silent, as when packets are dropped: what is sent
// waits, and arrives late if the connection outlives the cut. A TCP proxy in front of each port does the holding.
type network struct {
	mu      sync.Mutex
	cut     map[[2]string]bool // from, to; either may be anyone
	changed chan struct{}      // closed and replaced at every change
}

func (n *network) set(from, to string, cut bool) {
	n.change(func() { n.cut[[2]string{from, to}] = cut })
}

func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut == nil {
		n.cut = map[[2]string]bool{}
	} else {
		close(n.changed)
	}
	n.changed = make(chan struct{})
	f()
}

// Directions are those in which a name is cut off.
type Directions int

const (
	Deaf Directions = 1 << iota // it receives nothing
	Mute                        // nothing that it sends arrives
)

// Isolate cuts a name off from all others, until heal or HealAll is called.
func (n *network) Isolate(name string, d Directions) (heal func()) {
	if d&Deaf != 0 {
		n.set(anyone, name, true)
	}
	if d&Mute != 0 {
		n.set(name, anyone, true)
	}
	return func() {
		n.set(anyone, name, false)
		n.set(name, anyone, false)
	}
}

// Separate cuts both directions between each of some processes and each of some others, until HealAll is called.
func (n *network) Separate(some, others []*Process) {
	for _, a := range some {
		for _, b := range others {
			n.set(a.Name, b.Name, true)
			n.set(b.Name, a.Name, true)
		}
	}
}

// HealAll ends every cut.
func (n *network) HealAll() { n.change(func() { clear(n.cut) }) }

// Pass returns once a direction is open, and reports whether it had to wait. A proxy calls it before it passes anything on.
func (n *network) Pass(from, to string) (waited bool) {
	for ; ; waited = true {
		n.mu.Lock()
		cut := n.cut[[2]string{from, to}] || n.cut[[2]string{from, anyone}] || n.cut[[2]string{anyone, to}]
		changed := n.changed
		n.mu.Unlock()
		if !cut || from == to {
			return waited
		}
		<-changed
	}
}

// proxy passes connections on from a public address to the private one of the process named callee. The function
// caller says whose each connection is, or "" if that has hung up already.
func (r *Rig) proxy(public, private, callee string, caller func(net.Conn) string) {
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
		r.Pass(from, callee)
		r.Pass(callee, from)
		far, err := net.Dial("tcp", private)
		if err != nil {
			return
		}
		defer far.Close()
		var both sync.WaitGroup
		both.Go(func() { r.pipe(near, far, from, callee) })
		r.pipe(far, near, callee, from)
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

func (r *Rig) pipe(in, out net.Conn, from, to string) {
	defer out.(*net.TCPConn).CloseWrite()
	onward, drain := r.delayed(out, from, to)
	defer drain()
	buf := make([]byte, 64<<10)
	for {
		size, err := in.Read(buf)
		waited := r.Pass(from, to)
		if err != nil {
			return
		}
		if waited && r.LoseLastWords && hungUp(in) {
			out.Close()
			return
		}
		r.links.carry(from, to, size)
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
	run := p.running()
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
