package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/wire"
)

// NodeConfig describes one node of a store.
type NodeConfig struct {
	// Dir holds all of the node's data.
	Dir string
	// Peers is the host:port of each of the store's one or three nodes, in the same order everywhere. Each of three
	// nodes also uses the next port up. With no peers the node opens no socket, and is reached through Node.Client.
	Peers []string
	// Index is this node's place in Peers.
	Index int
	// Listen is the host, or host:port, to listen on. The default is this node's entry in Peers.
	Listen string
	// Secret is needed if there are peers.
	Secret auth.Secret
	// Sweep is how long trimmed records may stay in the files of a working node. The default is DefaultSweep.
	Sweep time.Duration
	// TrustDisk starts the node though a peer cannot be reached. If the disk has lost anything, so may the store.
	TrustDisk bool
	// Logger is slog.Default if nil.
	Logger *slog.Logger
}

// DefaultSweep is the default for NodeConfig.Sweep.
const DefaultSweep = time.Minute

// A Node is one member of a store. It recovers by itself from a full, old, empty or damaged disk.
type Node struct {
	cfg     NodeConfig
	log     *slog.Logger
	disk    disk
	lock    *flock.Flock
	peers   map[int]*peer // the others
	client  *Client
	board   board
	guard   guard
	brake   brake
	ctx     context.Context
	cancel  func()
	workers sync.WaitGroup

	engine   atomic.Pointer[engine] // nil between runs
	status   atomic.Pointer[status]
	reigns   [kinds]atomic.Pointer[reign]
	damage   atomic.Pointer[error] // until it is repaired
	trouble  atomic.Pointer[error] // why the engine is not running
	wasStuck atomic.Bool

	repairs, restarts, elections, scrubs, waves atomic.Uint64
}

func (n *Node) replicated() bool { return len(n.cfg.Peers) > 1 }

// Start starts a node, which runs until Close. A lone node is ready when Start returns; one of three cannot be until
// it has heard from the others.
func Start(ctx context.Context, cfg NodeConfig) (*Node, error) {
	if err := errors.Join(cfg.complete(), tuneEngine()); err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, log: cfg.Logger, peers: map[int]*peer{}, guard: guard{floors: map[floor]logEnd{}}}
	if err := n.openDir(); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.status.Store(&status{})
	for k := range Kind(kinds) {
		n.crown(k, -1, 0)
	}
	if n.replicated() {
		n.client = newClient(cfg.Peers, cfg.Secret, cfg.Logger)
		for i, addr := range cfg.Peers {
			if i != cfg.Index {
				n.peers[i] = &peer{link: &link{ctx: n.ctx, addr: addr, tls: cfg.Secret.NodeTLS()}}
			}
		}
	} else {
		n.client = newLocalClient(n)
	}
	if len(cfg.Peers) > 0 {
		l, err := net.Listen("tcp", cfg.Listen)
		if err != nil {
			n.Close()
			return nil, err
		}
		n.workers.Go(func() { n.accept(tls.NewListener(l, cfg.Secret.NodeTLS())) })
	}
	for i := range n.peers {
		n.workers.Go(func() { n.pollPeer(i) })
	}
	n.workers.Go(n.run)
	if !n.replicated() {
		if err := n.Ready(ctx); err != nil {
			n.Close()
			return nil, err
		}
	}
	return n, nil
}

// complete checks the configuration and fills in the defaults.
func (c *NodeConfig) complete() error {
	c.Logger, c.Sweep = cmp.Or(c.Logger, slog.Default()), cmp.Or(c.Sweep, DefaultSweep)
	switch {
	case c.Dir == "":
		return errors.New("store: a node needs a directory")
	case c.Sweep < 100*time.Millisecond:
		return errors.New("store: the sweep interval must be at least 100ms")
	case c.Index < 0 || c.Index >= max(1, len(c.Peers)):
		return fmt.Errorf("store: there is no node %d among %d peers", c.Index, len(c.Peers))
	case len(c.Peers) == 0:
		return nil
	}
	if err := checkPeers(c.Peers, c.Secret); err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(c.Peers[c.Index])
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		c.Listen = net.JoinHostPort(cmp.Or(c.Listen, host), port)
	}
	_, _, err := raftAddr(c.Listen)
	return err
}

// versionFile holds the version of a node's directory, unless that is 1. The records in it have versions of their own.
const versionFile = "version"

// openDir locks the directory. A lone node's data is kept apart from a replica's, which NATS would delete as stray.
func (n *Node) openDir() error {
	version := 1
	if text, err := os.ReadFile(filepath.Join(n.cfg.Dir, versionFile)); err == nil {
		version, _ = strconv.Atoi(strings.TrimSpace(string(text)))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if version != 1 {
		return fmt.Errorf("store: %s: %w: it is in format %d, and this one reads format 1", n.cfg.Dir, wire.ErrVersion, version)
	}
	own, other := "lone", "replica"
	if n.replicated() {
		own, other = other, own
	}
	if _, err := os.Stat(filepath.Join(n.cfg.Dir, other)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("store: %s belongs to a store with a different number of nodes", n.cfg.Dir))
	}
	n.disk = disk(filepath.Join(n.cfg.Dir, own))
	if err := os.MkdirAll(string(n.disk), 0o700); err != nil {
		return err
	}
	n.lock = flock.New(filepath.Join(n.cfg.Dir, "lock"))
	if ok, err := n.lock.TryLock(); !ok {
		return cmp.Or(err, fmt.Errorf("store: another process is using %s", n.cfg.Dir))
	}
	return nil
}

// run starts the engine whenever that is safe.
func (n *Node) run() {
	trust := n.cfg.TrustDisk
	for pause := beat; ; pause = min(pause+beat/5, time.Second) {
		err := n.prepare(trust)
		if err == nil {
			trust = false
			started := time.Now()
			if err = n.runEngine(); time.Since(started) > 10*time.Second {
				pause = beat
			}
			n.restarts.Add(1)
		}
		if n.ctx.Err() != nil {
			return
		}
		if errors.Is(err, ErrDamaged) {
			n.foundDamage(err)
		}
		if old := n.trouble.Swap(&err); old == nil || (*old).Error() != err.Error() {
			n.log.Warn("the node is out of service, and will keep trying", "reason", err)
		}
		sleep(n.ctx, pause)
	}
}

func (n *Node) prepare(trust bool) error {
	if n.replicated() && n.damage.Load() != nil {
		if err := n.repair(); err != nil {
			return err
		}
	}
	if !n.replicated() {
		// NATS would cut a damaged block short, and there is no other copy.
		for k := range Kind(kinds) {
			if err := scanDir(n.disk.streamDir(k), func(uint64, []byte) {}); err != nil {
				return err
			}
		}
	} else if err := n.admit(trust); err != nil {
		return err
	}
	return errors.Join(n.disk.emptyBin(), n.disk.tidy(), n.disk.checkRoom())
}

func (n *Node) runEngine() error {
	e, err := newEngine(n)
	if err != nil {
		return err
	}
	n.trouble.Store(nil)
	n.engine.Store(e)
	defer n.engine.Store(nil)
	return e.run()
}

// foundDamage takes a replicated node out of service until it is repaired. A lone node serves what it still can.
func (n *Node) foundDamage(err error) {
	if n.damage.CompareAndSwap(nil, &err) {
		n.log.Error("this node's disk is damaged", "error", err)
	}
}

// Health returns nil if the node can serve requests, and otherwise the reason.
func (n *Node) Health() error {
	if e := n.engine.Load(); e != nil && e.ready() {
		for k := range n.reigns {
			if n.replicated() && n.reigns[k].Load().leader < 0 {
				return errNoLeader
			}
		}
		return nil
	}
	if err := cmp.Or(n.damage.Load(), n.trouble.Load()); err != nil {
		return *err
	}
	return errNotReady
}

// Ready waits until the node has caught up and can serve requests.
func (n *Node) Ready(ctx context.Context) error {
	for {
		err := n.Health()
		if err == nil || !n.replicated() && err != errNotReady {
			return err
		}
		if !sleep(ctx, 5*time.Millisecond) || n.ctx.Err() != nil {
			return fmt.Errorf("%w: %w", cmp.Or(ctx.Err(), errClosed), err)
		}
	}
}

// Client returns the store that this node belongs to. It is closed with the node.
func (n *Node) Client() *Client { return n.client }

// Close hands over what the node leads, and stops it.
func (n *Node) Close() error {
	n.client.Close()
	n.cancel()
	n.workers.Wait()
	return n.lock.Unlock()
}
