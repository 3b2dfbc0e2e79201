//go:build linux

package store

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/internal/auth"
)

// nodeSpec makes the test binary run one node.
type nodeSpec struct {
	Config           NodeConfig
	SecretFile, HTTP string
	LogLevel         slog.Level
}

func TestMain(m *testing.M) {
	env := os.Getenv("STET_TEST_NODE")
	if env == "" {
		os.Exit(m.Run())
	}
	var spec nodeSpec
	must(0, json.Unmarshal([]byte(env), &spec))
	spec.Config.Secret = must(auth.LoadSecret(spec.SecretFile))
	spec.Config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: spec.LogLevel})).With("store", spec.Config.Index)
	http.Handle("/", must(Start(context.Background(), spec.Config)).Handler())
	panic(http.ListenAndServe(spec.HTTP, nil))
}

// A cluster is three nodes, each a process of its own.
type cluster struct {
	*testing.T
	ctx    context.Context
	specs  [3]nodeSpec
	procs  [3]*exec.Cmd
	addrs  []string // for clients
	secret auth.Secret
	client *Client
	// cuts[from][to][port] holds up what one party sends to another. Party 3 is the clients; port 1 carries Raft.
	cuts [4][4][2]atomic.Bool
}

const clients = 3

// newCluster returns a cluster that is not started. With proxies, its traffic passes through cuts.
func newCluster(t *testing.T, sweep time.Duration, proxies bool) *cluster {
	if testing.Short() && t.Name() != "TestSweep" {
		t.Skip("starts processes")
	}
	c := &cluster{T: t, ctx: t.Context(), secret: auth.NewSecret()}
	dir := t.TempDir()
	must(0, c.secret.Save(filepath.Join(dir, "secret")))
	real := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	seenFrom := func(from int) (addrs []string) {
		if !proxies {
			return real
		}
		for to := range real {
			addrs = append(addrs, freeAddr(t)) // a node's own address leads nowhere, or NATS would find it by gossip
			for port := 0; port < 2 && to != from; port++ {
				c.proxy(offset(addrs[to], port), offset(real[to], port), &c.cuts[from][to][port], &c.cuts[to][from][port])
			}
		}
		return addrs
	}
	for i := range c.specs {
		config := NodeConfig{Dir: filepath.Join(dir, fmt.Sprint(i), "data"), Peers: seenFrom(i), Index: i, Listen: real[i], Sweep: sweep}
		c.specs[i] = nodeSpec{config, filepath.Join(dir, "secret"), offset(real[i], 2), slog.Level(*logLevel)}
		if *ownDisks {
			c.run("mkdir", c.mountPoint(i))
			c.run("mkfs.ext4", "-q", c.mountPoint(i)+".img", "4G")
			c.mount(i)
			t.Cleanup(func() { c.run("umount", c.mountPoint(i)) })
		}
	}
	c.addrs = seenFrom(clients)
	c.client = c.dial(c.addrs...)
	t.Cleanup(func() { c.kill(0, 1, 2) })
	return c
}

func startCluster(t *testing.T, sweep time.Duration, proxies bool) *cluster {
	c := newCluster(t, sweep, proxies)
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	return c
}

func offset(addr string, by int) string {
	host, next, _ := raftAddr(addr)
	return fmt.Sprint(host, ":", next-1+by)
}

func (c *cluster) dial(addrs ...string) *Client {
	client := newClient(addrs, c.secret, slog.New(slog.DiscardHandler))
	c.Cleanup(func() { client.Close() })
	return client
}

func (c *cluster) proxy(listen, target string, there, back *atomic.Bool) {
	l := must(net.Listen("tcp", listen))
	context.AfterFunc(c.ctx, func() { l.Close() })
	pass := func(cuts ...*atomic.Bool) {
		for _, cut := range cuts {
			for cut.Load() && sleep(c.ctx, 5*time.Millisecond) {
			}
		}
	}
	pump := func(to, from net.Conn, cut *atomic.Bool) {
		defer to.Close()
		for buf := make([]byte, 64<<10); ; {
			n, err := from.Read(buf)
			pass(cut)
			if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				pass(there, back)
				out, err := net.Dial("tcp", target)
				if err != nil {
					in.Close()
					return
				}
				go pump(out, in, there)
				pump(in, out, back)
			}()
		}
	}()
}

// isolate cuts what a node sends, what it receives, or both. With neither, it mends them.
func (c *cluster) isolate(node int, sent, received bool) {
	for other := range c.cuts {
		for port := range 2 {
			c.cuts[node][other][port].Store(sent)
			c.cuts[other][node][port].Store(received)
		}
	}
}

func (c *cluster) start(nodes ...int) {
	for _, i := range nodes {
		if *ownDisks {
			c.run("sync", "-f", c.mountPoint(i)) // what the test did to its files
		}
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), "STET_TEST_NODE="+string(must(json.Marshal(c.specs[i]))))
		cmd.Stderr, cmd.SysProcAttr = c.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(0, cmd.Start())
		c.procs[i] = cmd
	}
}

func (c *cluster) kill(nodes ...int) {
	for _, i := range nodes {
		if c.procs[i] != nil {
			c.procs[i].Process.Kill()
		}
	}
	for _, i := range nodes {
		if p := c.procs[i]; p != nil {
			if p.Wait(); p.ProcessState.Exited() {
				c.Errorf("node %d had crashed: %v", i, p.ProcessState)
			}
			if *ownDisks {
				c.cutPower(i)
			}
			c.procs[i] = nil
		}
	}
}

var ownDisks = flag.Bool("own-disks", false, "give each node an ext4 image, which loses unsynced writes when it is killed (needs root)")

func (c *cluster) run(command ...string) {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v: %s", command, err, out)
	}
}

func (c *cluster) mountPoint(node int) string { return filepath.Dir(c.dir(node)) }

func (c *cluster) mount(node int) {
	c.run("mount", "-o", "loop", c.mountPoint(node)+".img", c.mountPoint(node))
}

// cutPower stops a file system without writing its cache or its journal, and mounts what is left.
func (c *cluster) cutPower(node int) {
	const shutdown, noLogFlush = 0x8004587d, 2
	f := must(os.Open(c.mountPoint(node)))
	must(0, errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush), f.Close()))
	eventually(c, "it is unmounted", func() bool { return unix.Unmount(c.mountPoint(node), 0) == nil })
	c.mount(node)
}

func (c *cluster) dir(node int) string { return c.specs[node].Config.Dir }
func (c *cluster) disk(node int) disk  { return disk(filepath.Join(c.dir(node), "replica")) }

// metric returns the sum of a node's metrics that begin with prefix, or 0 if it does not answer.
func (c *cluster) metric(node int, prefix string) (sum float64) {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + c.specs[node].HTTP + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, prefix) {
			sum += must(strconv.ParseFloat(strings.Fields(line)[1], 64))
		}
	}
	return sum
}

func (c *cluster) awaitReady(nodes ...int) {
	c.Helper()
	for _, i := range nodes {
		eventually(c, fmt.Sprint("node ", i, " is ready"), func() bool { return c.metric(i, "stet_store_ready") == 1 })
	}
}

func (c *cluster) leader(k Kind) (node int) {
	c.Helper()
	eventually(c, "there is a leader", func() bool {
		node = (node + 1) % 3
		return c.procs[node] != nil && c.metric(node, fmt.Sprintf("stet_store_leader{kind=%q}", k)) == 1
	})
	return node
}

// everyNode returns a client of each node alone.
func (c *cluster) everyNode() []Store {
	return []Store{c.dial(c.addrs[0]), c.dial(c.addrs[1]), c.dial(c.addrs[2])}
}

// Or a server with one broken link would seem dead to some, who would take its partitions, and alive to others.
func TestAnAnnouncerThatReachesOneNodeIsHeardByAll(t *testing.T) {
	c := startCluster(t, time.Minute, false)
	lame := c.dial(c.addrs[0], freeAddr(t), freeAddr(t))
	var heard [12]atomic.Bool
	for i := range heard {
		defer c.dial(c.addrs...).Listen("beacons", func(data []byte) { heard[i].CompareAndSwap(false, string(data) == "lame") })()
	}
	eventually(c, "all have heard it", func() bool {
		c.client.Announce("beacons", nil)
		lame.Announce("beacons", []byte("lame"))
		for i := range heard {
			if !heard[i].Load() {
				return false
			}
		}
		return true
	})
}
