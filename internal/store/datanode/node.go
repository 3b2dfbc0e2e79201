// Package datanode runs a node of the replicated store on a real machine: package raftstore on Pebble, TCP and the
// clock. It also looks after the files. It sweeps deleted data out of them, scrubs them for damage, and repairs them:
// see repair.go.
package datanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/tcp"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// DefaultSweep is how long trimmed data may stay in the files.
const DefaultSweep = 5 * time.Minute

// DefaultHealAfter outlasts a reboot.
const DefaultHealAfter = 5 * time.Minute

// Config is a node's settings. With neither Peers nor Join it is alone, and takes no connections.
// TrustDisk is off by default; --trust-disk in cmd/stet says why, and when to set it. See journal/old-disk-guard.md.
type Config struct {
	Dir    string
	Secret auth.Secret

	// The nodes that found a cluster all have the same Peers, Replicas and Partitions, for as long as they use Peers.
	Peers      []string
	Index      int // this node's place in Peers
	Replicas   int // 0 for 5 if there are five Peers, else 3 if there are enough, else 1
	Partitions int // 0 for as many as the cluster has, or if it is new, defaultPartitions

	// Any node can instead find the cluster through some of its nodes. It waits until Addr has been added to it.
	Join []string
	Addr string

	Listen       string // a host, or host:port; by default the node's own address
	Sweep        time.Duration
	Zone         string
	HealAfter    time.Duration // 0 for never
	TrustDisk    bool
	Witnessed    bool // see raftstore.Config; Core has the calls
	Logger       *slog.Logger
	OnLeadership func() // is called whenever Leads may have changed
	// OnLoss is called if confirmed writes may be gone, and again if it fails. The node leads no partition meanwhile.
	OnLoss func(context.Context, store.Store) error
	FS     vfs.FS // nil for the real one

	reroute map[string]string
}

// In a node's directory.
const (
	liveDir      = "pebble"
	damagedDir   = "damaged"  // the files that a repair replaces, until it is complete
	keepFile     = "keep"     // in that: a loss has been suspected, so they are not deleted
	salvageDir   = "salvaged" // the files that replace them, until they are complete
	suspectFile  = "suspect"  // the node stopped for damage that it could not repair, so a start reads everything
	identityFile = "identity" // the node's id and layout
	oldFile      = "version"  // only the store of versions before 1.0 had it
)

// A Node is a running node.
type Node struct {
	cfg      Config
	addr     string
	core     raftstore.Config
	client   *raftstore.Client
	lock     io.Closer
	listener net.Listener
	serving  sync.Once
	porter   atomic.Pointer[porter] // takes the connections, while the node waits to be told who it is
	running  atomic.Pointer[raftstore.Node]
	stop     context.CancelFunc
	stopped  chan struct{}
	failure  error // why it has stopped by itself; set before stopped is closed

	damage          atomic.Pointer[error] // that awaits repair
	repairs, scrubs atomic.Uint64
	dialFailures    sync.Map // when dialFailed last logged each address
}

// A run is the node on one set of files.
type run struct {
	core    *raftstore.Node
	disks   []*disk
	damaged chan error
	loss    chan struct{} // gets a value when one is suspected

	closing sync.Mutex
	closed  bool
}

// Start starts a node. It is not Ready until it has heard from the others.
func Start(ctx context.Context, cfg Config) (_ *Node, err error) {
	cfg.Sweep, cfg.FS = cmp.Or(cfg.Sweep, DefaultSweep), cmp.Or(cfg.FS, vfs.Default)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n := &Node{cfg: cfg, stopped: make(chan struct{})}
	if err := raftstore.CheckZone(cfg.Zone); err != nil {
		return nil, err
	}
	if cfg.HealAfter != 0 && cfg.HealAfter < time.Second {
		return nil, errors.New("--heal-after must be at least 1s, or 0 for never")
	}
	if err := makeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if n.exists(oldFile) {
		return nil, fmt.Errorf("%s: %w; back it up with that version, and restore with this one", cfg.Dir, wire.ErrVersion)
	}
	if n.lock, err = cfg.FS.Lock(n.path("lock")); err != nil {
		return nil, fmt.Errorf("another node may be using %s: %w", cfg.Dir, err)
	}
	defer func() {
		if err != nil {
			n.release()
		}
	}()
	if err := n.identify(); err != nil {
		return nil, err
	}
	if len(cfg.Peers)+len(cfg.Join) > 0 {
		if n.listener, err = tcp.Listen(ListenAddr(n.addr, cfg.Listen)); err != nil {
			return nil, err
		}
	}
	if err := n.useSalvage(); err != nil {
		return nil, err
	}
	r, err := n.openOrJoin(ctx)
	if errors.Is(err, store.ErrDamaged) {
		r, err = n.reopen(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	if n.listener != nil {
		n.serve()
	}
	n.client = raftstore.NewClient(n.env(), []string{n.addr}, n.addr)
	ctx, n.stop = context.WithCancel(context.Background())
	go n.supervise(ctx, r)
	return n, nil
}

// makeDir makes a directory and its parents so that they survive a power cut.
func makeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(dir); err == nil || parent == dir {
		return err
	}
	if err := makeDir(files, parent); err != nil {
		return err
	}
	return cmp.Or(files.MkdirAll(dir, 0o700), syncDir(files, parent))
}

func syncDir(files vfs.FS, dir string) error {
	f, err := patiently(func() (vfs.File, error) { return files.OpenDir(dir) })
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// ListenAddr returns where a node listens, given its address and Config.Listen.
func ListenAddr(addr, listen string) string {
	if _, _, err := net.SplitHostPort(listen); err == nil || listen == "" {
		return cmp.Or(listen, addr)
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(listen, port)
}

func (n *Node) path(names ...string) string {
	return n.cfg.FS.PathJoin(append([]string{n.cfg.Dir}, names...)...)
}

func (n *Node) lanePath(dir string, lane int) string {
	return n.path(dir, [raftstore.Lanes]string{"urgent", "bulk"}[lane])
}

func (n *Node) exists(names ...string) bool {
	_, err := n.cfg.FS.Stat(n.path(names...))
	return err == nil
}

func (n *Node) env() *env {
	e := &env{reroute: n.cfg.reroute, local: n, failed: n.dialFailed}
	if n.listener != nil {
		e.tls = n.cfg.Secret.NodeTLS()
	}
	return e
}

// dialFailed logs the failures that are not simply a node being down, once a minute for each address.
func (n *Node) dialFailed(addr string, err error) {
	if _, isName := errors.AsType[*net.DNSError](err); !isName && !errors.Is(err, transport.ErrIncompatible) {
		return
	}
	if last, logged := n.dialFailures.Load(addr); !logged || time.Since(last.(time.Time)) > time.Minute {
		n.dialFailures.Store(addr, time.Now())
		n.cfg.Logger.Error("cannot work with a store node", "address", addr, "error", err)
	}
}

// identify works out the node's id, its address and its first layout.
func (n *Node) identify() (err error) {
	cfg := &n.cfg
	n.core = raftstore.Config{TrustDisk: cfg.TrustDisk, Witnessed: cfg.Witnessed, Retain: cfg.Sweep / 4, Logger: cfg.Logger, OnLeadership: cfg.OnLeadership}
	n.core.Zone, n.core.HealAfter = cfg.Zone, cfg.HealAfter
	n.core.NewCluster = uint64(time.Now().UnixMilli())<<20 | rand.Uint64N(1<<20)
	if len(cfg.Join) > 0 {
		n.addr = cfg.Addr
		return nil // the disk or the cluster will tell the rest
	}
	founders := cfg.Peers
	if len(founders) == 0 {
		founders, n.core.Unreachable = []string{"local"}, true
	}
	if cfg.Index < 0 || cfg.Index >= len(founders) || len(slices.Compact(slices.Sorted(slices.Values(founders)))) < len(founders) {
		return fmt.Errorf("the peers must all differ, and the index must be from 0 to %d", len(founders)-1)
	}
	replicas := 3
	if len(founders) == 1 || len(founders) == 5 {
		replicas = len(founders)
	}
	n.addr, n.core.ID, n.core.Founders = founders[cfg.Index], uint64(cfg.Index+1), founders
	n.core.Layout, err = raftstore.NewLayout(founders, cmp.Or(cfg.Replicas, replicas), cmp.Or(cfg.Partitions, defaultPartitions(len(founders))))
	n.core.AnyPartitions = cfg.Partitions == 0
	return err
}

// defaultPartitions gives the founders equal shares, and lets a replicated cluster grow to 24 nodes that each lead one.
func defaultPartitions(founders int) int {
	if founders < 3 {
		return 4 * founders
	}
	return max(4, (24+founders-1)/founders) * founders
}

// open starts the node on the files that it has.
func (n *Node) open() (_ *run, err error) {
	r := &run{damaged: make(chan error, 1), loss: make(chan struct{}, 1)}
	cfg := n.core
	cfg.Repairing = n.exists(damagedDir)
	cfg.TrustDisk = cfg.TrustDisk && (!cfg.Repairing || n.running.Load() == nil) // the operator knew nothing of damage since the start
	cfg.OnDamage = r.reportDamage
	if n.cfg.OnLoss != nil {
		cfg.OnLoss = func() { r.loss <- struct{}{} }
	}
	cfg.ErasureLate = func() time.Duration { return r.erasureLate(n.cfg.Sweep) }
	cfg.KeepFiles = func() error { return n.keepFiles(r) }
	if err := n.inspect(cfg, n.exists(suspectFile)); err != nil {
		return nil, err
	}
	// A salvage that was interrupted would keep its copy of what is trimmed from now on.
	if err := cmp.Or(n.cfg.FS.RemoveAll(n.path(suspectFile)), n.cfg.FS.RemoveAll(n.path(salvageDir))); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	var disks [raftstore.Lanes]raftstore.Disk
	for lane := range disks {
		d, err := openDisk(n.cfg.FS, n.lanePath(liveDir, lane), n.cfg.Logger, cfg.OnDamage)
		if err != nil {
			return nil, err
		}
		d.alone = n.Alone()
		r.disks, disks[lane] = append(r.disks, d), d
	}
	if err := cmp.Or(syncDir(n.cfg.FS, n.path(liveDir)), syncDir(n.cfg.FS, n.cfg.Dir)); err != nil {
		return nil, err
	}
	if r.core, err = raftstore.Open(n.env(), disks, cfg); err != nil {
		return nil, err
	}
	n.running.Store(r.core)
	n.porter.Store(nil)
	if n.core.Layout == nil {
		n.core.ID, n.core.Layout = r.core.ID, r.core.Layout
	}
	return r, nil
}

func (r *run) reportDamage(err error) {
	select {
	case r.damaged <- err:
	default:
	}
}

func (r *run) close() {
	r.closing.Lock()
	defer r.closing.Unlock()
	r.closed = true
	if r.core != nil {
		r.core.Stop()
	}
	for _, d := range r.disks {
		d.close()
	}
}

// openOrJoin starts the node on its files. If those are empty, or from when it was alone, it may have to ask the cluster which node it is.
func (n *Node) openOrJoin(ctx context.Context) (*run, error) {
	r, err := n.open()
	if !errors.Is(err, raftstore.ErrEmpty) && !errors.Is(err, raftstore.ErrMayHaveGrown) {
		return r, err
	}
	if err := n.join(ctx); err != nil {
		return nil, err
	}
	return n.open()
}

// reopen starts the node again after a sign of damage.
func (n *Node) reopen(ctx context.Context, sign error) (*run, error) {
	if err := n.repair(sign); err != nil {
		return nil, err
	}
	return n.openOrJoin(ctx)
}

// supervise looks after the files until the node is closed, and replaces them if they are damaged.
func (n *Node) supervise(ctx context.Context, r *run) {
	defer close(n.stopped)
	for {
		working, stopWork := context.WithCancel(ctx)
		var work sync.WaitGroup
		work.Go(func() { n.finishRepair(working) })
		work.Go(func() { n.awaitLoss(working, r) })
		work.Go(func() { n.rememberIdentity(working, r) })
		work.Go(func() { n.scrub(working, r) })
		for _, d := range r.disks {
			work.Go(func() { n.keepSwept(working, d) })
		}
		var err error
		select {
		case <-ctx.Done():
		case err = <-r.damaged:
		}
		r.core.Stop()
		stopWork()
		work.Wait()
		r.close()
		if err == nil {
			return
		}
		if r, err = n.reopen(ctx, err); err != nil {
			if errors.Is(err, store.ErrDamaged) {
				err = errors.Join(err, n.writeFile(n.path(suspectFile), nil))
			}
			n.failure = fmt.Errorf("%w: %w", ErrStopped, err)
			n.damage.Store(&err)
			n.cfg.Logger.Error("the node has stopped", "error", err)
			return
		}
	}
}

func (n *Node) awaitLoss(ctx context.Context, r *run) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.loss:
		}
		for n.keepDamaged() != nil || n.cfg.OnLoss(store.Unwitnessed(ctx), n.client) != nil {
			if !sleep(ctx, time.Second) {
				return
			}
		}
		r.core.AcceptLoss()
	}
}

func (n *Node) scrub(ctx context.Context, r *run) {
	for sleep(ctx, n.cfg.Sweep) {
		for _, d := range r.disks {
			if err := d.scrub(ctx, math.MaxUint64, scrubRest); errors.Is(err, store.ErrDamaged) {
				r.reportDamage(err)
				return
			}
		}
		n.scrubs.Add(1)
	}
}

// ErrStopped means that a node cannot go on with its files.
var ErrStopped = errors.New("the store has stopped")

// Watch returns a context that also ends if the node stops for good, as it does after a repair has failed.
// The process should then exit. context.Cause says why.
func (n *Node) Watch(ctx context.Context) context.Context {
	ctx, fail := context.WithCancelCause(ctx)
	go func() {
		<-n.stopped
		fail(n.failure)
	}()
	return ctx
}

func (n *Node) serve() {
	n.serving.Do(func() { go transport.Serve(n.listener, n.cfg.Secret.NodeTLS(), n.accept) })
}

func (n *Node) accept(conn transport.Conn) transport.Handler {
	if p := n.porter.Load(); p != nil {
		return visit{p, conn}
	}
	return n.running.Load().Accept(conn)
}

// Client returns a client of the whole cluster, which asks this node first.
func (n *Node) Client() *raftstore.Client { return n.client }

// Core returns the node that is running now. A repair replaces it.
func (n *Node) Core() *raftstore.Node { return n.running.Load() }

// Addr returns the node's address in the cluster.
func (n *Node) Addr() string { return n.addr }

// Leads reports whether the node leads a partition.
func (n *Node) Leads(partition int) bool { return n.running.Load().Leads(partition) }

// MostJustReturned reports whether most of the store may have just restarted without this node.
func (n *Node) MostJustReturned() bool { return n.running.Load().MostJustReturned() }

// Complain tells the node what relays' complaints show of it.
func (n *Node) Complain(reach overload.Reach) { n.running.Load().Complain(reach) }

// Health returns nil if the node is a full, current member of all of its groups.
func (n *Node) Health() error {
	problem := n.running.Load().Status().Problem
	if damage := n.damage.Load(); problem != "" && damage != nil {
		return fmt.Errorf("%s, after %w", problem, *damage)
	} else if problem != "" {
		return errors.New(problem)
	}
	return nil
}

// Ready waits until Health returns nil.
func (n *Node) Ready(ctx context.Context) error {
	for n.Health() != nil {
		if !sleep(ctx, 10*time.Millisecond) {
			return errors.Join(ctx.Err(), n.Health())
		}
	}
	return nil
}

// closeWithin bounds each step of closing. To exit without them loses nothing.
const closeWithin = 2 * time.Second

// Drain hands all that the node leads to other nodes, if it soon can.
func (n *Node) Drain() {
	core := n.running.Load()
	core.StepAside(time.Hour)
	ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
	defer cancel()
	for alone := n.Alone(); !alone && core.Status().Leads != [raftstore.Lanes]int{} && sleep(ctx, 10*time.Millisecond); {
	}
}

// Close stops the node.
func (n *Node) Close() error {
	n.stop()
	n.client.Close()
	select {
	case <-n.stopped:
		n.release()
		return nil
	case <-time.After(5 * closeWithin):
		return errors.New("the store's disk is full or stalled")
	}
}

func (n *Node) release() {
	if n.listener != nil {
		n.listener.Close()
	}
	if n.lock != nil {
		n.lock.Close()
		n.lock = nil
	}
}
