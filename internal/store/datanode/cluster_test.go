//go:build linux

package datanode

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/internal/auth"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// nodeSpec makes the test binary run one node.
type nodeSpec struct {
	Dir, Listen, SecretFile, HTTP string
	Peers                         []string
	Index                         int
	Sweep                         time.Duration
	TrustDisk                     bool
	Reroute                       map[string]string
	LogLevel                      slog.Level
}

var lossLog = store.Log{Kind: store.Setting, Name: "loss"}

func TestMain(m *testing.M) {
	env := os.Getenv("STET_TEST_NODE")
	if env == "" {
		os.Exit(m.Run())
	}
	var spec nodeSpec
	must(0, json.Unmarshal([]byte(env), &spec))
	n := must(Start(context.Background(), Config{
		Dir: spec.Dir, Listen: spec.Listen, Peers: spec.Peers, Index: spec.Index, Sweep: spec.Sweep, TrustDisk: spec.TrustDisk,
		Secret: must(auth.LoadSecret(spec.SecretFile)), reroute: spec.Reroute,
		OnLoss: func(ctx context.Context, s store.Store) error {
			_, err := s.Append(ctx, lossLog, store.Pos{}, []byte("suspected")) // the same append on every node
			return err
		},
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: spec.LogLevel})).With("store", spec.Index),
	}))
	prometheus.MustRegister(n)
	http.Handle("/metrics", promhttp.Handler())
	panic(http.ListenAndServe(spec.HTTP, nil))
}

// A cluster is three nodes, each a process of its own.
type cluster struct {
	*testing.T
	ctx     context.Context
	specs   [3]nodeSpec
	procs   [3]*exec.Cmd
	addrs   []string
	reroute map[string]string // for clients
	secret  auth.Secret
	client  *raftstore.Client
	// cuts[from][to] holds up what one party sends to another. Party 3 is the clients.
	cuts   [4][4]atomic.Bool
	losses atomic.Int32 // adding to it loses all that the cuts are holding up
}

const clients = 3

// newCluster returns a cluster that is not started. With proxies, its traffic passes through cuts.
func newCluster(t *testing.T, sweep time.Duration, proxies bool) *cluster {
	if testing.Short() && t.Name() != "TestSweep" {
		t.Skip("starts processes")
	}
	c := &cluster{T: t, ctx: t.Context(), secret: auth.NewSecret(), addrs: []string{freeAddr(t), freeAddr(t), freeAddr(t)}}
	dir := t.TempDir()
	must(0, c.secret.Save(filepath.Join(dir, "secret")))
	routesFrom := func(from int) map[string]string {
		routes := map[string]string{}
		for to, addr := range c.addrs {
			if proxies && to != from {
				routes[addr] = freeAddr(t)
				c.proxy(routes[addr], addr, &c.cuts[from][to], &c.cuts[to][from])
			}
		}
		return routes
	}
	for i := range c.specs {
		c.specs[i] = nodeSpec{
			Dir: filepath.Join(dir, fmt.Sprint(i), "data"), Peers: c.addrs, Index: i, Sweep: sweep, Reroute: routesFrom(i),
			SecretFile: filepath.Join(dir, "secret"), HTTP: freeAddr(t), LogLevel: slog.Level(*logLevel),
		}
		if *ownDisks {
			c.run("mkdir", c.mountPoint(i))
			c.run("mkfs.ext4", "-q", c.mountPoint(i)+".img", "4G")
			c.mount(i)
			t.Cleanup(func() { c.run("umount", c.mountPoint(i)) })
		}
	}
	c.reroute = routesFrom(clients)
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

// dial returns a client that can reach only some of the nodes.
func (c *cluster) dial(addrs ...string) *raftstore.Client {
	routes := maps.Clone(c.reroute)
	for _, addr := range c.addrs {
		if !slices.Contains(addrs, addr) {
			routes[addr] = "127.0.0.1:1"
		}
	}
	client := raftstore.NewClient(&env{tls: c.secret.NodeTLS(), reroute: routes}, addrs, "")
	c.Cleanup(client.Close)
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
		defer from.Close()
		for buf := make([]byte, 64<<10); ; {
			n, err := from.Read(buf)
			losses := c.losses.Load()
			pass(cut)
			if c.losses.Load() != losses {
				return
			}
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
		c.cuts[node][other].Store(sent)
		c.cuts[other][node].Store(received)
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

var ownDisks = flag.Bool("own-disks", false, "give each node an ext4 image, which loses unsynced writes when it is killed (needs root; run it under unshare -m)")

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
	if _, err := os.Stat(filepath.Join(c.mountPoint(node), "lost+found")); err != nil {
		return // the image is not mounted, and this would stop the machine's own file system
	}
	f := must(os.Open(c.mountPoint(node)))
	must(0, errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush), f.Close()))
	eventually(c, "it is unmounted", func() bool { return unix.Unmount(c.mountPoint(node), 0) == nil })
	c.mount(node)
}

func (c *cluster) dir(node int) string { return c.specs[node].Dir }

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

// leader returns a node that leads some groups of a kind.
func (c *cluster) leader(k store.Kind) (node int) {
	c.Helper()
	node = rand.N(3)
	eventually(c, "there is a leader", func() bool {
		node = (node + 1) % 3
		return c.procs[node] != nil && c.metric(node, fmt.Sprintf("stet_store_leader{kind=%q}", k)) >= 1
	})
	return node
}

// everyNode returns a client of each node alone.
func (c *cluster) everyNode() []store.Store {
	return []store.Store{c.dial(c.addrs[0]), c.dial(c.addrs[1]), c.dial(c.addrs[2])}
}

func TestAnAnnouncerThatReachesOneNodeIsHeardByAll(t *testing.T) {
	c := startCluster(t, time.Minute, false)
	lame := c.dial(c.addrs[0])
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
