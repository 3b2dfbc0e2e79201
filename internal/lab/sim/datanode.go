package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/transport"
)

// A cluster is the real replicated store, on simulated machines and disks.
type cluster struct {
	w         *world
	first     *raftstore.Layout
	layout    *raftstore.Layout // the newest that the operator has heard of
	retain    time.Duration
	healAfter time.Duration
	zones     []string // that the nodes are in, by turns
	nodes     []*host
	clients   []remoteClient
	operator  *env                 // made when it is first needed
	applied   map[[2]uint64]string // what each entry of each group did, on the first replica to apply it
	reached   map[int]uint64       // the last of those, by group

	misled map[string]string // names that lead to other nodes than they should

	forgetful *host // has lost data, and not yet made up for it; the store promises nothing if a second does
	mayLose   bool  // the store may have cause to report a loss
	mayFork   bool  // an index of a group may be used twice
	witnessed bool  // the nodes have an archive
	hasGrown  bool  // every group has more replicas than at first
	changing  bool  // the operator is changing the nodes
	onCommit  func(by *machine, log store.Log, r store.Record)
}

// A dataNode is the part of a host that holds replicas.
type dataNode struct {
	id        uint64
	layout    *raftstore.Layout // that it is started with
	disks     [raftstore.Lanes]contents
	zone      string
	writing   int
	sync      time.Duration // the usual most that one takes
	perByte   time.Duration // that a write takes besides, if a story says so
	hangs     time.Duration // no write that begins before then ends before then
	written   int           // bytes, so far
	repairing bool
	trusted   bool // it is started with TrustDisk
	node      *raftstore.Node
}

// verifying reports whether the node may yet find damage that its disk had at the start.
func (d *dataNode) verifying() bool { return d.node != nil && d.node.Status().Verifying }

func (w *world) newCluster(nodes, replicas, partitions int) *cluster {
	c := &cluster{w: w, applied: map[[2]uint64]string{}, reached: map[int]uint64{}}
	c.retain = oneOf(w, 200*time.Millisecond, time.Second, 5*time.Second)
	for range nodes {
		c.addHost()
	}
	var err error
	if c.first, err = raftstore.NewLayout(c.addrs(), replicas, partitions); err != nil {
		panic(err)
	}
	c.layout = c.first
	for i, h := range c.nodes {
		h.data.id, h.data.layout = uint64(i+1), c.first
	}
	return c
}

func (c *cluster) addHost() *host {
	h := &host{machine: c.w.newMachine(fmt.Sprint("store", len(c.nodes))), w: c.w}
	if len(c.nodes) > 0 {
		h.skew = c.nodes[0].skew // it has missed no week
	}
	h.data = &dataNode{sync: oneOf(c.w, time.Millisecond, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)}
	h.data.zone = c.zoneOf(len(c.nodes))
	c.nodes = append(c.nodes, h)
	return h
}

func (c *cluster) zoneOf(node int) string {
	if len(c.zones) == 0 {
		return ""
	}
	return c.zones[node%len(c.zones)]
}

// followController has the operator learn of the layouts that the store has made by itself.
func (c *cluster) followController() {
	for _, h := range c.nodes {
		if h.process == nil || c.changing || c.healAfter == 0 {
			continue
		}
		if l := h.data.node.Status().Layout; l != nil && l.Version > c.layout.Version {
			c.layout = l
		}
	}
}

func (c *cluster) addrs() (addrs []string) {
	for _, h := range c.nodes {
		addrs = append(addrs, h.name)
	}
	return addrs
}

const lossReported = "the store reports a loss"

// open starts a host's node. As the real one does, it starts again with empty disks if they turn out to be damaged.
func (c *cluster) open(e *env, onLeadership func()) {
	h, d := e.host, e.host.data
	repair := func(err error) {
		if h != c.forgetful {
			c.w.fail("%s takes a sound disk for a damaged one: %v", h.name, err)
		}
		c.w.count(h.machine, "damage is found")
		d.disks, d.repairing = [raftstore.Lanes]contents{}, true
	}
	var disks [raftstore.Lanes]raftstore.Disk
	for lane := range disks {
		disks[lane] = disk{e, &d.disks[lane]}
	}
	cfg := raftstore.Config{
		ID: d.id, Layout: d.layout, NewCluster: uint64(c.w.now/time.Millisecond)<<32 | uint64(e.host.data.id),
		Zone: d.zone, HealAfter: c.healAfter,
		Repairing: d.repairing, Retain: c.retain, Logger: slog.New(e), OnLeadership: onLeadership,
		OnApply: func(group int, index uint64, log store.Log, r store.Record) { c.compare(h, group, index, log, r) },
		OnDamage: func(err error) {
			h.crash()
			repair(err)
		},
	}
	cfg.TrustDisk, cfg.Witnessed = d.trusted, c.witnessed
	cfg.OnLoss = func() {
		if c.w.count(h.machine, lossReported); !c.mayLose {
			c.w.fail("%s reports a loss, and there was none", h.name)
		}
		if c.w.disaster == Rollback && c.w.store != nil {
			c.reportLoss(e)
		}
		d.node.AcceptLoss()
	}
	var err error
	d.writing = 0
	if d.node, err = raftstore.Open(e, disks, cfg); errors.Is(err, store.ErrDamaged) {
		repair(err)
		c.open(e, onLeadership)
	} else if err != nil {
		c.w.fail("%s cannot start: %v", h.name, err)
	}
}

// compare demands that all replicas apply the same entries.
func (c *cluster) compare(h *host, group int, index uint64, log store.Log, r store.Record) {
	if c.mayFork {
		return
	}
	at, did := [2]uint64{uint64(group), index}, fmt.Sprint(log, r.Pos)
	if index > c.reached[group] {
		c.reached[group], c.applied[at] = index, did
		c.onCommit(h.machine, log, r)
	} else if c.applied[at] != did {
		c.w.fail("entry %d of group %d is %s on %s, but was %q on another node", index, group, did, h.name, c.applied[at])
	}
}

// unsettled says why some replica is not yet where it should be, or not current.
func (c *cluster) unsettled() error {
	c.followController()
	for _, h := range c.nodes {
		if h.data.id == 0 || h.retired {
			continue
		}
		if h.process == nil {
			return fmt.Errorf("%s is down", h.name)
		}
		status, due := h.data.node.Status(), 0
		for _, homes := range c.layout.Homes {
			if slices.Contains(homes, h.data.id) {
				due += raftstore.Lanes
			}
		}
		switch m := c.layout.Nodes[h.data.id-1]; {
		case !m.Removed && (m.Absent || m.Zone != h.data.zone):
			return fmt.Errorf("the layout has %s as %+v", h.name, m)
		case status.Problem != "":
			return fmt.Errorf("%s is not ready: %s", h.name, status.Problem)
		case status.Replicas != due:
			return fmt.Errorf("%s has %d replicas, not %d", h.name, status.Replicas, due)
		case slices.ContainsFunc(status.Groups, func(g raftstore.GroupStatus) bool { return len(g.Voters) != c.layout.Replicas() }):
			return fmt.Errorf("%s has a group whose voters are still changing", h.name) // stet nodes --wait waits for that too
		case status.Layout.Version != c.layout.Version && !m.Removed:
			return fmt.Errorf("%s has layout %d, not %d", h.name, status.Layout.Version, c.layout.Version)
		}
	}
	return nil
}

// mayForget reports whether a disk may lose data now, and if so notes that this one will.
func (c *cluster) mayForget(h *host) bool {
	if f := c.forgetful; f != nil && !c.changing && f.data.writing == 0 && !f.damaged && c.unsettled() == nil && !f.data.verifying() {
		c.forgetful, f.data.repairing = nil, false
	}
	if c.forgetful == nil && (c.first.Replicas() > 1 || c.hasGrown) {
		c.forgetful = h
		c.mayLose = c.mayLose || c.unsettled() != nil // another node may still be as empty as it began
	}
	return c.forgetful == h
}

// forget crashes a node, and gives it older disks.
func (c *cluster) forget(h *host, old [raftstore.Lanes]contents) {
	if h.data.id == 0 || !c.mayForget(h) {
		return
	}
	h.crash()
	if c.w.chance(0.3) {
		old = [raftstore.Lanes]contents{}
		c.w.count(h.machine, "a store's disk is emptied")
	} else {
		c.w.count(h.machine, "a store's disk goes back in time")
	}
	h.data.disks, h.damaged = old, false
}

// damage loses one key of a disk. That is noticed when it is read, or soon after the next start.
func (c *cluster) damage(h *host) {
	lane := &h.data.disks[c.w.IntN(raftstore.Lanes)]
	if len(*lane) == 0 || !c.mayForget(h) {
		return
	}
	c.w.count(h.machine, "a store's disk is damaged")
	i := c.w.IntN(len(*lane))
	*lane, h.damaged = slices.Concat((*lane)[:i], (*lane)[i+1:]), true
	c.w.after(c.w.while(), nil, func() {
		h.crash()
		h.damaged = false
	})
}

// forgetAtTheWorstTime cuts a minority off, so that the others must save alone. Then those crash, and one forgets.
func (c *cluster) forgetAtTheWorstTime() {
	w := c.w
	homes := slices.Clone(oneOf(w, c.layout.Homes...))
	w.Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
	var hosts []*host
	for _, id := range homes {
		hosts = append(hosts, c.host(c.layout.Addr(id)))
	}
	minority, majority := hosts[:len(hosts)/2], hosts[len(hosts)/2:]
	old, d := majority[0].data.disks, w.between(500*time.Millisecond, 3*time.Second)
	for _, h := range minority {
		for _, other := range majority {
			w.cut(h.machine, other.machine, d)
			w.cut(other.machine, h.machine, d)
		}
	}
	w.after(d-time.Millisecond, nil, func() {
		if w.healed {
			return
		}
		for _, h := range majority {
			if h.process != nil {
				h.process.dropUnsent()
			}
			h.crash()
		}
		c.forget(majority[0], old)
		majority[0].start()
	})
}

func (c *cluster) host(name string) *host {
	return c.nodes[slices.IndexFunc(c.nodes, func(h *host) bool { return h.name == name })]
}

// changeNodes has the operator add a node, remove one, or both. It goes on until it knows the outcome.
func (c *cluster) changeNodes() {
	w, active := c.w, c.layout.Active()
	if c.changing || len(c.nodes) >= 8 {
		return
	}
	var add, remove []string
	if len(active) == c.layout.Replicas() || w.chance(0.6) {
		add = []string{c.addHost().name}
	}
	if add == nil || w.chance(0.5) {
		remove = []string{c.layout.Addr(oneOf(w, active...))}
	}
	c.change(add, remove)
}

func (c *cluster) change(add, remove []string) {
	w := c.w
	c.changing = true
	e := w.newClientMachine("operator")
	client := raftstore.NewClient(e, c.addrs(), "")
	e.Go(func() {
		for {
			ctx, _ := e.Timeout(time.Minute)
			layout, err := client.ChangeNodes(ctx, add, remove)
			if errors.Is(err, raftstore.ErrTooFewNodes) {
				remove = nil
			}
			if err != nil {
				continue
			}
			w.count(nil, "the store's nodes are changed")
			w.say(nil, "added %v, removed %v: %v", add, remove, layout.Homes)
			c.layout, c.changing = layout, false
			for _, name := range add {
				h := c.host(name)
				h.data.id, h.data.layout = layout.Find(name), layout
				w.after(w.while(), nil, h.start)
			}
			client.Close()
			return
		}
	})
}

// A remoteClient is a client of the store on another machine.
type remoteClient struct {
	*raftstore.Client
	process *process
}

func (c *cluster) newClient(e *env, near string) *raftstore.Client {
	client := raftstore.NewClient(e, c.addrs(), near)
	c.clients = append(c.clients, remoteClient{client, e.process})
	return client
}

// isLastAddress reports whether some running client knows of no living node but this one.
func (c *cluster) isLastAddress(h *host) bool {
	return slices.ContainsFunc(c.clients, func(client remoteClient) bool {
		other := func(o *host) bool { return o != h && !o.retired && o.data.id != 0 && client.Knows(o.name) }
		return !client.process.ended() && !slices.ContainsFunc(c.nodes, other)
	})
}

// stranded says which removed node a client still depends on.
func (c *cluster) stranded() error {
	for _, h := range c.nodes {
		if h.data.id != 0 && !h.retired && c.layout.Nodes[h.data.id-1].Removed && c.isLastAddress(h) {
			return fmt.Errorf("a client knows of no living node but %s, which has been removed", h.name)
		}
	}
	return nil
}

// retire switches off for good the nodes that have been removed, once they hold nothing. As docs/operating.md asks of an
// operator, it leaves every client one living address.
func (c *cluster) retire() {
	if c.changing || c.unsettled() != nil {
		return
	}
	for _, h := range c.nodes {
		if !h.retired && c.layout.Nodes[h.data.id-1].Removed && !c.isLastAddress(h) {
			h.crash()
			h.retired = true
			c.w.count(h.machine, "a removed node is switched off")
		}
	}
}

// storeFaults are those that only the replicated store can have.
var storeFaults = []func(c *cluster, h *host){
	func(_ *cluster, h *host) { h.crash() },
	func(c *cluster, h *host) { c.w.pause(h.machine) },
	func(c *cluster, h *host) { c.w.isolate(h.machine) },
	func(c *cluster, h *host) { c.w.partition(h.machine, oneOf(c.w, c.nodes...).machine) },
	func(c *cluster, h *host) {
		old := h.data.disks
		c.w.after(c.w.while(), nil, func() {
			if !c.w.healed {
				c.forget(h, old)
			}
		})
	},
	func(c *cluster, _ *host) { c.forgetAtTheWorstTime() },
	func(c *cluster, h *host) { c.damage(h) },
	func(c *cluster, _ *host) {
		c.retire()
		c.changeNodes()
	},
	func(c *cluster, _ *host) {
		c.w.count(nil, "the whole store loses power")
		for _, h := range c.nodes {
			h.crash()
		}
	},
	func(c *cluster, h *host) {
		if h.process != nil && len(h.process.pipes) > 0 {
			oneOf(c.w, h.process.pipes...).sever()
		}
	},
}

// misbehave schedules about half of the store's faults, for so long.
func (c *cluster) misbehave(d, gap time.Duration) {
	w := c.w
	chosen := slices.DeleteFunc(slices.Clone(storeFaults), func(func(*cluster, *host)) bool { return w.chance(0.5) })
	for at := w.between(0, gap); at < d && len(chosen) > 0; at += w.between(0, gap) {
		w.after(at, nil, func() { oneOf(w, chosen...)(c, oneOf(w, c.nodes...)) })
	}
}

// contents are a disk's keys and values, in order. They are never changed in place, so a copy is a backup.
type contents []raftstore.Change

func (c contents) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(c, key, func(held raftstore.Change, key []byte) int { return bytes.Compare(held.Key, key) })
}

func (c contents) changed(changes []raftstore.Change) contents {
	c = slices.Clone(c)
	for _, change := range changes {
		i, found := c.find(change.Key)
		switch {
		case change.End != nil:
			end, _ := c.find(change.End)
			c = slices.Delete(c, i, end)
		case change.Value == nil && found:
			c = slices.Delete(c, i, i+1)
		case change.Value != nil && found:
			c[i] = change
		case change.Value != nil:
			c = slices.Insert(c, i, change)
		}
	}
	return c
}

func (c contents) Get(key []byte) ([]byte, error) {
	if i, found := c.find(key); found {
		return c[i].Value, nil
	}
	return nil, nil
}

func (c contents) Scan(start, end []byte, f func(key, value []byte) bool) error {
	i, _ := c.find(start)
	for i < len(c) && bytes.Compare(c[i].Key, end) < 0 && f(c[i].Key, c[i].Value) {
		i++
	}
	return nil
}

func (contents) Close() {}

// A disk is a raftstore.Disk. Every crash is a power cut: a write that is under way may or may not have landed.
type disk struct {
	*env
	contents *contents
}

func (d disk) View() raftstore.View { return *d.contents }

func (d disk) Write(changes []raftstore.Change, done func()) {
	w, node := d.w, d.host.data
	takes := w.between(node.sync/10, node.sync)
	if w.chance(w.luck.delay) {
		takes = w.while()
	}
	size := 0
	for _, change := range changes {
		size += len(change.Value)
	}
	node.writing, node.written = node.writing+1, node.written+size
	besides := max(0, node.hangs-w.now) + time.Duration(size)*node.perByte
	w.after(besides+w.between(takes/2, takes), d.process, func() {
		*d.contents = d.contents.changed(changes)
		w.after(takes/4, d.process, func() {
			node.writing--
			done()
		})
	})
}

func (e *env) DialStore(addr string, h transport.Handler) transport.Conn {
	to := e.w.cluster.host(cmp.Or(e.w.cluster.misled[addr], addr))
	return e.w.connect(e.process, h, to.machine, func(c *pipe) transport.Handler { return to.data.node.Accept(c) })
}

func (e *env) NewSignal() raftstore.Signal { return &signal{env: e} }

type signal struct {
	*env
	woken  bool
	waiter *thread
	timer  *event
}

func (s *signal) Wake() {
	if s.waiter == nil {
		s.woken = true
		return
	}
	s.resumeAfter(0)
}

func (s *signal) resumeAfter(d time.Duration) {
	if s.timer != nil {
		s.timer.do = nil
	}
	s.timer = s.w.after(d, s.process, func() {
		t := s.waiter
		s.waiter = nil
		s.w.resume(t)
	})
}

func (s *signal) Wait(ctx context.Context, d time.Duration) error {
	deadline := ctx.Value(deadlineKey{}).(time.Duration)
	if d > 0 && !s.woken {
		s.waiter = s.w.running
		s.resumeAfter(min(s.host.lasts(d), deadline-s.w.now))
		s.waiter.suspend()
	}
	if s.woken = false; s.w.now >= deadline {
		return context.DeadlineExceeded
	}
	return nil
}

// newClientMachine returns the Env of a machine that never crashes.
func (w *world) newClientMachine(name string) *env {
	h := &host{machine: w.newMachine(name), w: w}
	h.process = &process{machine: h.machine}
	w.others = append(w.others, h.machine)
	return &env{w, h, h.process}
}

// dropUnsent loses all that a process has sent and that has not yet arrived.
func (p *process) dropUnsent() {
	for _, out := range p.pipes {
		out.queue = nil
	}
}
