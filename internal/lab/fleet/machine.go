// Package fleet plays the built-in workload on many machines. Each runs its own nodes and laptops, and leaves a small
// summary; those merge into one verdict. bench/fleet.md describes it.
package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/load"
)

// A Layout says what each host does. It is the same on all of them.
type Layout struct {
	Stores  []string // one, or three or more; they own the partitions too
	Large   []string // these play the first shards, which hold the crowds, and run two relays for their own laptops
	Small   []string // these play the other shards, and run one relay or more
	Servers int      // in all
	Port    int      // the first of those that each host uses
}

// The roles of processes. A machine's role is that of its only process, or else large or small.
const (
	roleStore   = "store"
	roleRelay   = "relay"
	roleLaptops = "laptops"
)

const largeRelays = 2

func (l Layout) hosts() []string { return slices.Concat(l.Stores, l.Large, l.Small) }

func (l Layout) check() error {
	hosts := slices.Sorted(slices.Values(l.hosts()))
	switch {
	case len(l.Stores) != 1 && len(l.Stores) < 3 || len(l.Small) == 0:
		return errors.New("a fleet needs 1 store node or at least 3, and a small machine")
	case len(slices.Compact(slices.Clone(hosts))) != len(hosts):
		return errors.New("a host is named twice")
	case l.smallRelays() < len(l.Small):
		return errors.New("there are too few servers for each machine to have its own")
	}
	return nil
}

func (l Layout) smallRelays() int { return l.Servers - largeRelays*len(l.Large) }

// relays returns how many a small machine runs. Those that run one more are spread evenly.
func (l Layout) relays(i int) int {
	return (i+1)*l.smallRelays()/len(l.Small) - i*l.smallRelays()/len(l.Small)
}

func (l Layout) address(host string, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(l.Port+offset))
}

// A host's nth server takes laptops at offset 2n. A store node has its metrics at 0.
const storeOffset = 1

func (l Layout) storeList() string {
	var peers []string
	for _, host := range l.Stores {
		peers = append(peers, l.address(host, storeOffset))
	}
	return strings.Join(peers, ",")
}

// Config is one machine's part in a run. Only Self and the paths differ between machines.
type Config struct {
	Layout
	Self, Bind            string // this host as the layout names it, and where to listen if not there
	Executable            string // stet
	SecretFile            string
	Data                  string // the disks of the store node and the laptops
	Record                string // what the laptops record; it must outlive a power cut
	Summary               string
	StoreArgs, ServerArgs []string
	Workload              *load.Builtin
	StartAt               string        // a Unix time, or a file in which one will appear
	Ramp                  time.Duration // the machines with laptops begin at even intervals over this time
	Patience              time.Duration
	Logger                *slog.Logger
}

// A node is a process that a machine keeps running.
type node struct {
	role, http string
	args       []string
	pid        int // guarded by the machine's lock
}

type machine struct {
	Config
	nodes   []*node
	shard   load.Shard                // of 0, if it has no laptops
	servers []string                  // that its laptops use
	start   func() (time.Time, error) // waits until it is known

	mu      sync.Mutex
	summary Summary
}

// Run runs a machine until ctx ends. Its nodes outlast its share of the workload, since others may still need them.
// Run again with the same directories, as after a power loss, it goes on from where the workload is by then.
func Run(ctx context.Context, cfg Config) error {
	m := &machine{Config: cfg}
	if err := errors.Join(cfg.check(), cfg.Workload.Plan(), os.MkdirAll(cfg.Record, 0o700)); err != nil {
		return err
	}
	if err := m.plan(); err != nil {
		return err
	}
	m.summary.Start = m.readStart()
	m.start = sync.OnceValues(func() (time.Time, error) {
		for ok := true; ok; ok = sleep(ctx, 500*time.Millisecond) {
			if at := m.readStart(); at > 0 {
				m.update(func(s *Summary) { s.Start = at })
				return time.Unix(at, 0), nil
			}
		}
		return time.Time{}, ctx.Err()
	})
	if earlier, err := readSummary(m.Summary); err == nil && earlier.Start == m.summary.Start {
		m.summary = *earlier
		m.summary.Restarts++
	} else if m.shard.Of > 0 {
		sleep(ctx, m.Ramp*time.Duration(m.shard.Index)/time.Duration(m.shard.Of))
	}
	m.update(func(*Summary) {})

	var running sync.WaitGroup
	for _, n := range m.nodes {
		running.Go(func() { m.supervise(ctx, n) })
	}
	running.Go(func() { m.watch(ctx) })
	if m.shard.Of > 0 && m.summary.Load == nil {
		s, err := m.play(ctx)
		m.update(func(to *Summary) {
			if err == nil {
				to.Load = s
			} else if ctx.Err() == nil {
				to.Errors = append(to.Errors, err.Error())
			}
		})
		if err == nil {
			err = s.Verdict()
		}
		m.Logger.Info("finished", "err", err)
	}
	running.Wait()
	return nil
}

// readStart returns 0 while the start is not known.
func (m *machine) readStart() int64 {
	at, err := strconv.ParseInt(m.StartAt, 10, 64)
	if err != nil {
		line, _ := os.ReadFile(m.StartAt)
		fmt.Sscanf(string(line), "%d\n", &at)
	}
	return at
}

func (m *machine) plan() error {
	m.summary = Summary{Host: m.Self, Commit: commit(), Cores: runtime.NumCPU(), Machines: len(m.hosts())}
	bind := cmp.Or(m.Bind, m.Self)
	serve := func(count int) {
		for i := range count {
			n := &node{role: roleRelay, http: m.address(m.Self, 2*i)}
			n.args = slices.Concat([]string{
				"server", "--secret-file", m.SecretFile, "--stores", m.storeList(), "--listen", m.address(bind, 2*i),
			}, m.ServerArgs)
			m.nodes, m.servers = append(m.nodes, n), append(m.servers, n.http)
		}
		m.summary.Servers = count
	}
	shards := len(m.Large) + len(m.Small)
	if i := slices.Index(m.Stores, m.Self); i >= 0 {
		m.summary.Role, m.summary.Hosts = roleStore, m.hosts()
		m.nodes = []*node{{role: roleStore, http: m.address(m.Self, 0), args: slices.Concat([]string{
			"store", "--secret-file", m.SecretFile, "--data", filepath.Join(m.Data, "store"), "--peers", m.storeList(),
			"--index", strconv.Itoa(i), "--listen", bind, "--http", m.address(bind, 0), "--archive", "none",
		}, m.StoreArgs)}}
	} else if i := slices.Index(m.Large, m.Self); i >= 0 {
		m.summary.Role, m.shard = "large", load.Shard{Index: i, Of: shards}
		serve(largeRelays)
	} else if i := slices.Index(m.Small, m.Self); i >= 0 {
		m.summary.Role, m.shard = "small", load.Shard{Index: len(m.Large) + i, Of: shards}
		serve(m.relays(i))
		for _, other := range []int{i + len(m.Small)/2, i + 1} { // the first is far enough to miss a fault that hits a rack
			if address := m.address(m.Small[other%len(m.Small)], 0); !slices.Contains(m.servers, address) {
				m.servers = append(m.servers, address)
			}
		}
	} else {
		return fmt.Errorf("%s is not one of the fleet's hosts", m.Self)
	}
	return nil
}

func commit() (revision string) {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				revision = s.Value + revision
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				revision += "-modified"
			}
		}
	}
	return revision
}

func (m *machine) play(ctx context.Context) (*load.Summary, error) {
	secret, err := auth.LoadSecret(m.SecretFile)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	token := secret.Mint(auth.Claims{Subject: "fleet", ID: rand.Text(), IssuedAt: now, Expires: now.Add(48 * time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
	for _, n := range m.nodes { // so that the laptops start at home, unless that is cut off
		for time.Since(now) < 10*time.Second && scrape(ctx, n) == nil && sleep(ctx, 100*time.Millisecond) {
		}
	}
	return load.Run(ctx, load.Config{
		Cluster: cluster.Info{Servers: m.servers, Token: token}, Secret: &secret, Home: len(m.nodes), Shard: m.shard,
		Dir: filepath.Join(m.Data, "laptops"), Record: m.Record, LaptopsPerDisk: 1, Slice: slice, Patience: m.Patience,
		Start: func(context.Context) (time.Time, error) {
			m.Logger.Info("staged", "in", time.Since(now).Round(time.Second))
			return m.start()
		},
	}, m.Workload)
}

// supervise keeps a node running until ctx ends. Nothing but the fleet's own end should stop one, so any exit is an error.
func (m *machine) supervise(ctx context.Context, n *node) {
	runtime.LockOSThread() // see cluster.Adopt
	defer runtime.UnlockOSThread()
	for pause := time.Duration(0); sleep(ctx, pause); pause = time.Second {
		cmd := exec.CommandContext(ctx, m.Executable, n.args...)
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = os.Stderr, os.Stderr, 5*time.Second
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		cluster.Adopt(cmd)
		err := cmd.Start()
		if err == nil {
			m.mu.Lock()
			n.pid = cmd.Process.Pid
			m.mu.Unlock()
			err = cmd.Wait()
		}
		if sleep(ctx, 100*time.Millisecond) { // a signal for the whole machine may reach the node first
			m.update(func(s *Summary) {
				s.Errors = append(s.Errors[:min(len(s.Errors), 4)], fmt.Sprintf("a %s exited: %v", n.role, err))
			})
		}
	}
}

// update changes the summary and saves it.
func (m *machine) update(change func(*Summary)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.summary)
	if err := m.summary.save(m.Summary); err != nil {
		m.Logger.Error("cannot save the summary", "err", err)
	}
}

// sleep waits, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
