// Package cluster runs a whole cluster on one machine, each node as its own process.
package cluster

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/durable"
	"github.com/stetsync/stet/internal/ports"
)

// Config describes a cluster.
type Config struct {
	Executable            string // stet
	Dir                   string
	Stores, Servers       int // nodes
	Cores                 int // for each node, if not 0
	StoreArgs, ServerArgs []string
	Logger                *slog.Logger
}

const (
	layoutFile = "layout.json" // the addresses, kept so that laptops find a restarted cluster
	tokenLife  = 365 * 24 * time.Hour
	grace      = 10 * time.Second // between SIGTERM and SIGKILL
)

type cluster struct {
	Config
	reserved []*ports.Block // for as long as it runs, so that a node that restarts finds its ports free

	mu    sync.Mutex
	info  Info
	ready bool
}

// Run runs a cluster until ctx ends. Once every node is ready it writes InfoFile, and from then on it restarts any
// node that dies.
func Run(ctx context.Context, cfg Config) (err error) {
	if cfg.Servers < 1 || cfg.Stores != 1 && cfg.Stores < 3 {
		return errors.New("a cluster needs a server or more, and 1 store node or at least 3")
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return err
	}
	if err := durable.MakeDir(filepath.Join(cfg.Dir, "logs")); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(cfg.Dir, "lock"))
	if ok, err := lock.TryLock(); !ok {
		return errors.Join(fmt.Errorf("another cluster is running in %s", cfg.Dir), err)
	}
	defer lock.Close()
	c := &cluster{Config: cfg}
	os.Remove(c.path(InfoFile))
	defer os.Remove(c.path(InfoFile))
	defer c.release()
	if err := c.plan(ctx); err != nil {
		return err
	}

	outer := ctx
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// Deferred calls run last first, so the servers stop while they can still save.
	for _, role := range []string{Store, Server} {
		var nodes sync.WaitGroup
		running, stop := context.WithCancel(context.Background())
		defer nodes.Wait()
		defer stop()
		var addresses []string
		for i, n := range c.nodes() {
			if n.Role == role {
				addresses = append(addresses, c.scheme(role)+n.HTTP)
				nodes.Go(func() { fail(c.supervise(running, i)) })
			}
		}
		for _, address := range addresses {
			for !isReady(ctx, address) && sleep(ctx, 20*time.Millisecond) {
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	if ctx.Err() == nil {
		if err := c.update(func() { c.ready = true }); err != nil {
			return err
		}
		c.Logger.Info("ready", "servers", strings.Join(c.info.Servers, ","), "file", c.path(InfoFile))
	}
	if <-ctx.Done(); outer.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

func (c *cluster) path(name string) string { return filepath.Join(c.Dir, name) }

func (c *cluster) nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.info.Nodes)
}

func (c *cluster) update(change func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if change(); !c.ready {
		return nil
	}
	return writeJSON(c.path(InfoFile), c.info)
}

// plan gives every node its files and addresses: those of the last run, where they are still free.
func (c *cluster) plan(ctx context.Context) error {
	c.info.SecretFile = c.path("secret")
	secret, err := auth.LoadOrCreateSecret(c.info.SecretFile)
	if err != nil {
		return err
	}
	now := time.Now()
	c.info.Token = secret.Mint(auth.Claims{Subject: "cluster", ID: rand.Text(), IssuedAt: now, Expires: now.Add(tokenLife), Grants: map[string]auth.Level{"*": auth.Admin}})

	var layout struct{ Stores, Servers []int } // each node's first port, of three in a row
	if err := readJSON(c.path(layoutFile), &layout); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if n := len(layout.Stores); n != 0 && n != c.Stores {
		return fmt.Errorf("%s holds a cluster of %d store nodes, not %d", c.Dir, n, c.Stores)
	}
	last := append(layout.Stores, layout.Servers...)
	layout.Stores, layout.Servers = nil, nil
	dying, cancel := context.WithTimeout(ctx, 3*time.Second) // the last run's nodes may not be quite gone
	defer cancel()
	for i := range c.Stores + c.Servers {
		var b *ports.Block
		for trying := i < len(last); trying; trying = err != nil && sleep(dying, 50*time.Millisecond) {
			b, err = ports.Reserve(last[i])
		}
		if b == nil {
			if b, err = ports.ReserveAny(); err != nil {
				return err
			}
		}
		c.reserved = append(c.reserved, b)
		n, name := Node{Role: Server, HTTP: b.Address(0)}, fmt.Sprint(Server, i-c.Stores)
		if i < c.Stores {
			name, n.Link = fmt.Sprint(Store, i), b.Address(1)
			n.Role, n.Data, layout.Stores = Store, c.path(name), append(layout.Stores, b.First)
		} else {
			c.info.Servers, layout.Servers = append(c.info.Servers, n.HTTP), append(layout.Servers, b.First)
		}
		n.Log = c.path(filepath.Join("logs", name+".log"))
		c.info.Nodes = append(c.info.Nodes, n)
	}
	return writeJSON(c.path(layoutFile), layout)
}

func (c *cluster) release() {
	for _, b := range c.reserved {
		b.Release()
	}
}

func (c *cluster) args(i int) []string {
	nodes := c.nodes()
	var stores []string
	for _, n := range nodes[:c.Stores] {
		stores = append(stores, n.Link)
	}
	peers := strings.Join(stores, ",")
	n := nodes[i]
	if n.Role == Store {
		return append([]string{Store, "--secret-file", c.info.SecretFile, "--data", n.Data, "--peers", peers, "--index", strconv.Itoa(i), "--http", n.HTTP}, c.StoreArgs...)
	}
	return append([]string{Server, "--secret-file", c.info.SecretFile, "--stores", peers, "--listen", n.HTTP}, c.ServerArgs...)
}

// supervise keeps a node running until ctx ends. It fails if the node exits before the cluster is ready.
func (c *cluster) supervise(ctx context.Context, i int) error {
	runtime.LockOSThread() // see Adopt
	defer runtime.UnlockOSThread()
	slackenTimers()
	n := c.nodes()[i]
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	for restarts, pause := 0, time.Duration(0); sleep(ctx, pause); restarts++ {
		cmd := exec.CommandContext(ctx, c.Executable, c.args(i)...)
		if c.Cores > 0 && os.Getenv("GOMAXPROCS") == "" {
			cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", c.Cores))
		}
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, grace
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		Adopt(cmd)
		started := time.Now()
		if err := cmd.Start(); err != nil {
			return err
		}
		if err := c.update(func() { c.info.Nodes[i].PID, c.info.Nodes[i].Restarts = cmd.Process.Pid, restarts }); err != nil {
			c.Logger.Error("cannot update "+InfoFile, "err", err)
		}
		err := cmd.Wait()
		c.mu.Lock()
		ready := c.ready
		c.mu.Unlock()
		switch {
		case ctx.Err() != nil:
			return nil
		case !ready:
			return fmt.Errorf("a %s did not start (%v): %s", n.Role, err, lastLine(n.Log))
		case time.Since(started) < time.Second:
			pause = min(2*pause+100*time.Millisecond, 2*time.Second)
		default:
			pause = 100 * time.Millisecond
		}
		c.Logger.Warn("restarting a node", "role", n.Role, "pid", cmd.Process.Pid, "err", err, "log", n.Log)
	}
	return nil
}

func lastLine(file string) string {
	data, _ := os.ReadFile(file)
	text := strings.TrimSpace(string(data))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func (c *cluster) scheme(role string) string {
	if role == Server && slices.ContainsFunc(c.ServerArgs, func(arg string) bool { return strings.HasPrefix(arg, "--tls-cert") }) {
		return "https://"
	}
	return "http://"
}

// prober asks this process's own children, on loopback, and tells them nothing. Their certificate need not name that address.
var prober = http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func isReady(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/readyz", nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := prober.Do(req)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
