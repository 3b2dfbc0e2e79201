//go:build linux

package audit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"
)

// A network carries all traffic between named processes, and holds it back while either end is cut off.
type network struct {
	rec       *recorder
	deaf      sync.Map // names that receive nothing
	mute      sync.Map // names whose sending is held back
	pids      sync.Map // the nodes' names and process ids
	intercept sync.Map // a laptop's name, and a func(message []byte) bool that may swallow what it sends
	garbled   sync.Map // names of laptops whose messages are lost, repeated and reordered
}

func (n *network) wait(from, to func() string) (held bool) {
	cut := func(m *sync.Map, end func() string) (yes bool) {
		m.Range(func(name, _ any) bool { yes = name == end(); return !yes })
		return yes
	}
	for (cut(&n.mute, from) || cut(&n.deaf, to)) && from() != to() {
		time.Sleep(10 * time.Millisecond)
		held = true
	}
	return held
}

// closed reports whether the other end has gone, even if it left bytes to read.
func closed(c net.Conn) (gone bool) {
	if raw, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			gone = n > 0
		})
	}
	return gone
}

// caller finds which node holds the other end of a connection.
func (n *network) caller(c net.Conn) (name string) {
	ends := fmt.Sprintf(":%04X", c.RemoteAddr().(*net.TCPAddr).Port)
	local := c.LocalAddr().(*net.TCPAddr)
	ip := local.IP.To4()
	ends += fmt.Sprintf(" %02X%02X%02X%02X:%04X 01 ", ip[3], ip[2], ip[1], ip[0], local.Port)
	_, line, ok := strings.Cut(string(must(os.ReadFile("/proc/net/tcp"))), ends)
	n.pids.Range(func(node, pid any) bool {
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, fd := range fds {
			if to, _ := os.Readlink(fd); ok && to == "socket:["+strings.Fields(line[:min(120, len(line))])[5]+"]" {
				name = node.(string)
			}
		}
		return name == ""
	})
	return name
}

// forward relays connections to a node.
func (n *network) forward(listen, target, node string) {
	l := must(net.Listen("tcp", listen))
	pump := func(src, dst net.Conn, from, to func() string) {
		defer dst.Close()
		for buf := make([]byte, 64<<10); ; {
			size, err := src.Read(buf)
			if n.wait(from, to) && closed(src) { // what a dead node sent during the cut never arrives
				return
			}
			if _, failed := dst.Write(buf[:size]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for {
			in := must(l.Accept())
			out, err := net.Dial("tcp", target)
			if err != nil {
				in.Close()
				continue
			}
			caller, callee := sync.OnceValue(func() string { return n.caller(in) }), func() string { return node }
			go pump(in, out, caller, callee)
			go pump(out, in, callee, caller)
		}
	}()
}

func dial(server string) (*websocket.Conn, error) {
	d := websocket.Dialer{Subprotocols: []string{"stet.v2"}, HandshakeTimeout: patience}
	c, _, err := d.Dial("ws://"+server+"/v1/sync", nil)
	return c, err
}

// garble leaves out one Data frame in 100, and after one in 20 sends one of the last few, which may have been left out.
func (n *network) garble(message []byte, past *[][]byte) (out []byte) {
	frames(message, func(channel, kind uint64, r *reader) {
		f, roll := frame(channel, kind, r.b), rand.IntN(100)
		if kind != frameData || roll > 0 {
			out = append(out, f...)
		}
		if kind == frameData {
			if *past = append((*past)[max(0, len(*past)-20):], f); roll > 94 {
				out = append(out, (*past)[rand.IntN(len(*past))]...)
				n.rec.add(Event{What: "garbled"})
			}
		}
	})
	return out
}

// tap returns an address through which one laptop reaches any of some servers, and records what they say.
func (n *network) tap(laptop string, servers ...string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	near, far := func() string { return laptop }, func() string { return "" }
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.wait(near, far)
		out, err := dial(servers[rand.IntN(len(servers))])
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		in, err := (&websocket.Upgrader{Subprotocols: []string{"stet.v2"}, CheckOrigin: func(*http.Request) bool { return true }}).Upgrade(w, r, nil)
		if err != nil {
			out.Close()
			return
		}
		add := func(e Event) {
			if e.What == "push" && r.Header.Get("Origin") != "" {
				e.Browser = laptop
			}
			n.rec.add(e)
		}
		var mu sync.Mutex
		channels := map[uint64]*channel{}
		record := func(message []byte) {
			mu.Lock()
			defer mu.Unlock()
			defer func() {
				if why := recover(); why != nil {
					n.rec.add(Event{What: "error", Text: fmt.Sprintf("not as documented: %v: %.200x", why, message)})
				}
			}()
			frames(message, func(number, kind uint64, r *reader) {
				if kind == frameOpen {
					channels[number] = &channel{doc: string(r.b)}
				} else if kind == frameData {
					channels[number].message(r, add)
				}
			})
		}
		pump := func(src, dst *websocket.Conn, from, to func() string) {
			defer dst.Close()
			for past := [][]byte{}; ; {
				kind, message, err := src.ReadMessage()
				if err != nil {
					return
				}
				if swallow, ok := n.intercept.Load(laptop); !ok {
					record(message)
				} else if src == in && swallow.(func([]byte) bool)(message) {
					continue
				}
				if _, ok := n.garbled.Load(laptop); ok {
					if message = n.garble(message, &past); len(message) == 0 {
						continue
					}
				}
				n.wait(from, to)
				if dst.WriteMessage(kind, message) != nil {
					return
				}
			}
		}
		go pump(in, out, near, far)
		pump(out, in, far, near)
	}))
	return l.Addr().String()
}
