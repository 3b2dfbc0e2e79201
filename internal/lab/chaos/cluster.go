//go:build linux

package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/auth"
)

// Every node has two loopback addresses of its own, so the ports are the same on all.
const (
	webPort   = 27380
	linkPort  = 27390
	storePort = 27400
)

// A node is a process that can be killed and started again.
type node struct {
	name    string
	subnet  string
	number  int
	dir     string
	command []string
	pid     atomic.Int64
	process *os.Process   // nil while it is down
	exited  chan struct{} //
	ending  atomic.Bool   // its exit is expected
	acked   atomic.Int64  // edits, if it runs laptops
}

func (n *node) private(port int) string { return fmt.Sprint(n.subnet, 10+n.number, ":", port) }
func (n *node) public(port int) string  { return fmt.Sprint(n.subnet, 110+n.number, ":", port) }

// signal does nothing to a node that is down.
func signal(s syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.process.Signal(s)
		}
	}
}

// end signals all the nodes at once, and waits until they have exited.
func end(s syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.ending.Store(true)
	}
	signal(s, nodes...)
	for _, n := range nodes {
		if n.process != nil {
			<-n.exited
			n.process = nil
		}
	}
}

func (n *node) get(path string) (string, error) {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.private(webPort) + path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", n.name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", n.name, body)
	}
	return string(body), err
}

// metric returns one series, or -1.
func (n *node) metric(series string) float64 {
	body, _ := n.get("/metrics")
	_, rest, _ := strings.Cut(body, "\n"+series+" ")
	line, _, _ := strings.Cut(rest, "\n")
	if value, err := strconv.ParseFloat(line, 64); err == nil {
		return value
	}
	return -1
}

// A cluster is three stores, some servers and the processes of a fleet, behind a network.
type cluster struct {
	network
	ctx                      context.Context
	fail                     context.CancelCauseFunc
	dir                      string
	stores, servers, laptops []*node
	outside                  []*node // stands for all laptops on the network

	pulsesMu sync.Mutex
	pulses   []pulse
}

func (c *cluster) service() []*node  { return slices.Concat(c.stores, c.servers) }
func (c *cluster) all() []*node      { return slices.Concat(c.service(), c.laptops) }
func (c *cluster) everyone() []*node { return slices.Concat(c.service(), c.outside) }

// newCluster starts the stores and the servers, and tells the fleet where they are.
func newCluster(ctx context.Context, o *options) (*cluster, error) {
	c := &cluster{dir: o.dir, outside: []*node{{name: "laptops"}}}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	f := &o.fleet
	f.secretFile, f.data, f.record, f.prefix = c.path("secret"), c.path("laptops"), c.path("record"), "chaos"
	self, err := os.Executable()
	if err = errors.Join(err, auth.NewSecret().Save(f.secretFile)); err != nil {
		return c, err
	}
	// A port that the kernel has picked is nobody else's, so neither is a subnet with its number.
	claim, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return c, err
	}
	context.AfterFunc(c.ctx, func() { claim.Close() })
	port := claim.Addr().(*net.TCPAddr).Port
	subnet := fmt.Sprintf("127.%d.%d.", port>>8, port&255)
	var peers []string
	for i := range 3 {
		n := &node{name: fmt.Sprint("store", i), subnet: subnet, number: i, dir: c.path(fmt.Sprint("store", i))}
		c.stores, peers = append(c.stores, n), append(peers, n.public(storePort))
	}
	for i, n := range c.stores {
		n.command = []string{o.stet, "store", "--data", n.dir, "--secret-file", f.secretFile, "--peers", strings.Join(peers, ","),
			"--index", strconv.Itoa(i), "--listen", n.private(storePort), "--http", n.private(webPort), "--sweep", (o.eraseWithin / 4).String()}
	}
	for i := range o.serverCount {
		n := &node{name: fmt.Sprint("server", i), subnet: subnet, number: 3 + i}
		n.command = []string{o.stet, "server", "--secret-file", f.secretFile, "--stores", strings.Join(peers, ","),
			"--listen", n.private(webPort), "--link", n.private(linkPort), "--advertise", n.public(linkPort),
			"--erase-within", o.eraseWithin.String(), "--settle", "1s", "--cut-min", "2048"}
		c.servers, f.servers = append(c.servers, n), append(f.servers, n.public(webPort))
	}
	for i := range f.processes {
		c.laptops = append(c.laptops, &node{name: fmt.Sprint("laptops", i), command: []string{
			self, "chaos", "laptops", strconv.Itoa(i), "--servers", strings.Join(f.servers, ","), "--secret-file", f.secretFile,
			"--data", f.data, "--record", f.record, "--manuscripts", strconv.Itoa(f.manuscripts), "--processes", strconv.Itoa(f.processes),
			"--rate", fmt.Sprint(f.rate), "--away", f.away.String(), "--seed", fmt.Sprint(f.seed),
		}})
	}

	insider := func(conn net.Conn) *node { return dialer(conn, c.service()) }
	for _, n := range c.stores {
		err = errors.Join(err, c.proxy(c.ctx, n, storePort, insider), c.proxy(c.ctx, n, storePort+1, insider))
	}
	for _, n := range c.servers {
		err = errors.Join(err, c.proxy(c.ctx, n, linkPort, insider), c.proxy(c.ctx, n, webPort, func(net.Conn) *node { return c.outside[0] }))
	}
	if err != nil {
		return c, err
	}
	c.start(c.stores...)
	if err := c.ready(c.stores); err != nil {
		return c, err
	}
	c.start(c.servers...)
	return c, c.ready(c.servers)
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

// must ends the run if err is not nil.
func (c *cluster) must(err error) {
	if err != nil {
		c.fail(err)
	}
}

// start starts those of the nodes that are down. One that exits by itself fails the run.
func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		if n.process == nil {
			c.must(c.launch(n))
		}
	}
}

func (c *cluster) launch(n *node) error {
	log, err := os.OpenFile(c.path(n.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	n.process, n.exited = cmd.Process, make(chan struct{})
	n.pid.Store(int64(cmd.Process.Pid))
	n.ending.Store(false)
	go func() {
		defer close(n.exited)
		for lines, p := json.NewDecoder(out), (pulse{}); lines.Decode(&p) == nil; {
			n.acked.Add(int64(p.Acked))
			c.pulsesMu.Lock()
			c.pulses = append(c.pulses, p)
			c.pulsesMu.Unlock()
		}
		io.Copy(io.Discard, out)
		if err := cmd.Wait(); !n.ending.Load() || cmd.ProcessState.ExitCode() > 0 {
			c.fail(fmt.Errorf("%s exited (%v); see %s.log", n.name, err, n.name))
		}
	}()
	return nil
}

func (c *cluster) ready(nodes []*node) error {
	return eventually(c.ctx, func() (err error) {
		for _, n := range nodes {
			_, failed := n.get("/readyz")
			err = errors.Join(err, failed)
		}
		return err
	})
}

// leader returns the store node that leads the partitions' logs, and the other two.
func (c *cluster) leader() (leader *node, followers []*node) {
	leader = c.stores[0]
	c.must(eventually(c.ctx, func() error {
		for _, n := range c.stores {
			if n.metric(`stet_store_leader{kind="partition"}`) == 1 {
				leader = n
				return nil
			}
		}
		return errors.New("the store has no leader")
	}))
	return leader, without(c.stores, leader)
}

func without(nodes []*node, gone ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(gone, n) })
}

// mend undoes every fault.
func (c *cluster) mend() {
	c.heal()
	signal(syscall.SIGCONT, c.all()...)
	c.start(c.all()...)
}

func (c *cluster) close() {
	end(syscall.SIGKILL, c.all()...)
	c.heal()
	c.fail(nil)
}
