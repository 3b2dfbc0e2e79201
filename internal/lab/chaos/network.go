//go:build linux

package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A network is a TCP proxy in front of every port of every node, so partitions need no privileges. A cut direction
// is silent, as when packets are dropped: what is sent waits, and arrives late if the connection outlives the cut.
type network struct {
	mu      sync.Mutex
	cut     map[[2]*node]bool // from, to
	changed chan struct{}
}

// sever cuts one direction between two sets of nodes.
func (n *network) sever(from, to []*node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut == nil {
		n.cut, n.changed = map[[2]*node]bool{}, make(chan struct{})
	}
	for _, a := range from {
		for _, b := range to {
			n.cut[[2]*node{a, b}] = a != b
		}
	}
}

func (n *network) separate(a, b []*node) {
	n.sever(a, b)
	n.sever(b, a)
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut != nil {
		n.cut = nil
		close(n.changed)
	}
}

// await returns once a direction is open.
func (n *network) await(from, to *node) {
	for {
		n.mu.Lock()
		cut, changed := n.cut[[2]*node{from, to}], n.changed
		n.mu.Unlock()
		if !cut {
			return
		}
		<-changed
	}
}

// proxy passes connections on to a node's port until ctx ends. caller says whose each is.
func (n *network) proxy(ctx context.Context, to *node, port int, caller func(net.Conn) *node) error {
	l, err := net.Listen("tcp", to.public(port))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				from := caller(near)
				if from == nil {
					return // it has hung up
				}
				n.await(from, to)
				n.await(to, from)
				far, err := net.Dial("tcp", to.private(port))
				if err != nil {
					return
				}
				defer far.Close()
				var both sync.WaitGroup
				both.Go(func() { n.pipe(near, far, from, to) })
				n.pipe(far, near, to, from)
				both.Wait()
			}()
		}
	}()
	return nil
}

func (n *network) pipe(in, out net.Conn, from, to *node) {
	defer out.(*net.TCPConn).CloseWrite()
	for buf := make([]byte, 16<<10); ; {
		size, err := in.Read(buf)
		if n.await(from, to); err != nil {
			return
		}
		if _, err := out.Write(buf[:size]); err != nil {
			in.Close()
			return
		}
	}
}

// dialer returns the node that holds the other end of a loopback connection, by asking the kernel.
func dialer(conn net.Conn, nodes []*node) *node {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return nil
	}
	want := fmt.Sprintf("socket:[%d]", inode)
	for _, n := range nodes {
		dir := fmt.Sprint("/proc/", n.pid.Load(), "/fd")
		files, _ := os.ReadDir(dir)
		for _, f := range files {
			if target, _ := os.Readlink(filepath.Join(dir, f.Name())); target == want {
				return n
			}
		}
	}
	return nil
}

// socketInode looks one socket up, as sock_diag(7) describes.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	const inodeAt = unix.SizeofNlMsghdr + 68
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		Ports                  [4]byte
		Local, Remote          [16]byte
		Interface              uint32
		Cookie                 uint64
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint32(request.Ports[:], uint32(local.Port<<16|remote.Port))
	copy(request.Local[:], local.IP.To4())
	copy(request.Remote[:], remote.IP.To4())
	buf, _ := binary.Append(make([]byte, 0, 1024), binary.NativeEndian, request)
	if err := unix.Sendto(fd, buf, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return 0, err
	}
	buf = buf[:cap(buf)]
	if size, err := unix.Read(fd, buf); err != nil || size < inodeAt+4 || binary.NativeEndian.Uint16(buf[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket from %v to %v: %v", local, remote, err)
	}
	return binary.NativeEndian.Uint32(buf[inodeAt:]), nil
}
