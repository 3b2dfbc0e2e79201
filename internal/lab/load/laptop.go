package load

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A laptop is a client and the steps that it has yet to take. It has a goroutine only while there are some.
type laptop struct {
	run      *run
	name     string
	number   int
	stripe   *stripe
	disk     *disk // nil if it is light
	part     *part // nil unless it is
	readOnly bool
	offline  atomic.Bool

	mu    sync.Mutex
	queue []event
	busy  bool

	client *client.Laptop // one of these two, once it has started
	light  *light.Laptop
	seats  map[string]*seat // by manuscript
}

// A seat is one laptop at one manuscript.
type seat struct {
	*laptop
	doc    *doc
	number int // among the manuscript's
	m      *client.Manuscript
	typist typist

	// The client's lock guards these.
	core      core
	edits     int      // made
	actions   []action // that are not yet saved
	acked     int      // how many of those are acknowledged
	returning wait     // what is being timed, from since until the seat is settled; or 0
	since     time.Duration

	// The manuscript's lock guards these.
	id       uint64 // in the ledger
	state    seatState
	index    uint64        // how far it has read the log
	present  time.Duration // since when it should be getting edits as they are made
	caughtUp time.Duration // when it first did, after that; or never
	unlogged []flight      // its actions that nobody has seen in the log yet
}

// A core is a manuscript on either kind of laptop.
type core interface {
	script.Editor
	ID() uint64
	Ledger() *manuscriptlog.Ledger
	Status() replica.Status
}

// lengthOf returns the length of the text that a laptop edits.
func lengthOf(c core) int {
	if m, isLight := c.(*light.Manuscript); isLight {
		return m.Len()
	}
	return c.(*replica.Manuscript).Doc().Len()
}

// locked calls f with the laptop's lock.
func (s *seat) locked(f func() error) (err error) {
	if s.light == nil {
		return inside.Do(s.m, func(*replica.Manuscript) error { return f() })
	}
	s.light.Do(func(*light.Manuscript) { err = f() })
	return err
}

type seatState uint8

const (
	syncing seatState = iota
	settled
	away // offline, or gone for good
)

// An action is a measured step that made edits.
type action struct {
	number      uint64 // as its laptop counts them
	edits       int    // that the seat had made by its end
	made, start time.Duration
}

// newLaptop is called by one goroutine only. Laptops share disks only within their group.
func (r *run) newLaptop(name, group string) *laptop {
	if d := r.filling[group]; d == nil || d.laptops == r.LaptopsPerDisk {
		r.filling[group] = r.newDisk()
	}
	r.filling[group].laptops++
	l := r.addLaptop(name)
	l.disk = r.filling[group]
	return l
}

func (r *run) addLaptop(name string) *laptop {
	l := &laptop{run: r, name: name, number: len(r.laptops), stripe: &r.stripes[len(r.laptops)%len(r.stripes)], seats: map[string]*seat{}}
	r.laptops = append(r.laptops, l)
	r.count("laptops", 1)
	return l
}

// A disk is a database that is opened when it is first needed.
type disk struct {
	dir     string
	laptops int
	mu      sync.Mutex
	opened  *client.Disk
}

func (r *run) newDisk() *disk {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disks = append(r.disks, &disk{dir: filepath.Join(r.dir, "disks", strconv.Itoa(len(r.disks)))})
	return r.disks[len(r.disks)-1]
}

func (d *disk) open() (_ *client.Disk, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.opened == nil {
		d.opened, err = client.OpenDisk(d.dir)
	}
	return d.opened, err
}

// paceDisks waits until the stage is set, whose steps come one after another and would only be slowed.
func (r *run) paceDisks() {
	for _, d := range r.disks {
		if d.opened != nil {
			d.opened.SetPace(r.CommitEvery)
		}
	}
}

func (d *disk) close() {
	if d.opened != nil {
		_ = d.opened.Close() // every write has been synced or has failed by now
		d.opened = nil
	}
}

// servers returns the servers in the order in which the laptop would try them.
func (l *laptop) servers() []string {
	servers := l.run.Cluster.Servers
	if home := l.run.Home; home > 1 {
		first := l.number % home
		return slices.Concat(servers[first:home], servers[:first], servers[home:])
	}
	return servers
}

func (l *laptop) close() {
	if l.client != nil {
		l.client.Close()
	}
	if l.light != nil {
		l.light.Close()
	}
}

// start opens the laptop from its disk.
func (l *laptop) start() error {
	disk, err := l.disk.open()
	if err != nil {
		return err
	}
	if l.run.start.Load() != 0 {
		disk.SetPace(l.run.CommitEvery)
	}
	l.client, err = disk.Open(l.name, client.Options{
		Servers: l.servers(), InOrder: l.run.Home > 0, Token: l.run.tokenOf(l.name), TLS: l.run.TLS, Name: l.name, Dial: l.stripe.dial,
		Offline: l.offline.Load(), ReadOnly: func(string) bool { return l.readOnly },
		Hooks: func(name string) client.Hooks { return l.seats[name].hooks() },
	})
	for name, s := range l.seats {
		if err == nil {
			s.m, err = l.client.Manuscript(name)
			s.show()
		}
	}
	return err
}

func (l *laptop) restart() error {
	if err := l.client.Close(); err != nil {
		l.run.problem("refused", 1, "%s: %v", l.name, err)
	}
	if l.run.LaptopsPerDisk == 1 {
		l.disk.close()
	}
	return l.start()
}

func (l *laptop) post(e event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue = append(l.queue, e); !l.busy {
		l.busy = true
		l.run.stepping.Go(l.work)
	}
}

func (l *laptop) work() {
	for i := 0; ; i++ {
		l.mu.Lock()
		if i == len(l.queue) || l.run.ctx.Err() != nil {
			l.queue, l.busy = l.queue[:0], false
			l.mu.Unlock()
			return
		}
		e := l.queue[i]
		l.mu.Unlock()
		l.do(e)
	}
}

// do takes a step. One goroutine at a time may call it.
func (l *laptop) do(e event) {
	if l.run.ctx.Err() != nil {
		return
	}
	if err := l.take(e); err != nil {
		l.run.fail(fmt.Errorf("laptop %s: %w", l.name, err))
	}
}

func (l *laptop) take(e event) (err error) {
	var op script.Op
	if e.step != nil {
		op = e.step.Op
	}
	if op == script.Online && l.offline.Load() {
		l.setOffline(false, e.at)
	}
	var s *seat
	if e.doc != nil {
		if s, err = l.open(e.doc, e.at); err != nil {
			return err
		}
	}
	switch op {
	case script.Online:
	case script.Offline:
		l.setOffline(true, e.at)
	case script.Restart:
		if l.client != nil {
			return l.restart()
		}
	default:
		s.edit(e)
	}
	return nil
}

// open returns the laptop's seat at a manuscript. A new one gets the text first, if the laptop is online.
func (l *laptop) open(d *doc, at time.Duration) (s *seat, err error) {
	if s = l.seats[d.name]; s != nil {
		return s, nil
	}
	s = &seat{laptop: l, doc: d, since: at}
	if at != unmeasured && !l.offline.Load() {
		s.returning = waitOpen
	}
	l.seats[d.name] = s
	d.join(s, at)
	if l.part != nil {
		defer s.show()
		return s, s.startLight()
	}
	if l.client == nil {
		err = l.start()
	} else {
		s.m, err = l.client.Manuscript(d.name)
		s.show()
	}
	if err != nil || l.offline.Load() {
		return s, err
	}
	ctx, cancel := context.WithTimeout(l.run.ctx, l.run.Patience)
	defer cancel()
	if err := s.m.WaitSynced(ctx); err != nil {
		return nil, fmt.Errorf("opening %s: %w", d.name, err)
	}
	return s, nil
}

func (l *laptop) setOffline(offline bool, at time.Duration) {
	var network interface{ SetOffline(bool) } = l.client
	if l.light != nil {
		network = l.light
	}
	if l.offline.Swap(offline) == offline || l.client == nil && l.light == nil {
		return
	}
	if offline {
		network.SetOffline(true)
	}
	for _, s := range l.seats {
		_ = s.locked(func() error { // the client is open
			if s.returning, s.since = 0, at; !offline && at != unmeasured {
				if s.returning = waitCatchUp; l.run.books != nil && at == l.run.books.ReconnectAt {
					s.returning = waitBack
				}
			}
			for i := range s.actions {
				s.actions[i].start = at
			}
			s.doc.travel(s, offline, at)
			return nil
		})
	}
	if !offline {
		network.SetOffline(false)
	}
}

func (s *seat) edit(e event) {
	if e.at != unmeasured {
		s.stripe.waits[waitLag].observe(s.run.now() - e.at)
		if s.run.books.isCalm(e.at) {
			s.stripe.waits[waitLagCalm].observe(s.run.now() - e.at)
		}
	}
	var edits []text.Edit
	clicked := false
	step := func() error {
		c := s.core
		var err error
		counted := 1
		if e.act != nil {
			edits, err = e.act(c)
			counted = len(edits)
		} else if e.step != nil {
			step := *e.step
			if edits, err = step.EditIn(c, lengthOf(c)); len(edits) > 0 && s.run.shows.Load() {
				selectAfter(c, step, edits)
			}
		} else {
			s.typist.selects = s.run.shows.Load()
			edits, err = s.typist.edit(c)
			clicked = s.typist.clicked != nil
		}
		if len(edits) == 0 {
			return err
		}
		s.edits += len(edits)
		s.doc.made(s, edits, counted, e.at)
		if e.at != unmeasured {
			s.stripe.edits.Add(int64(counted))
			s.actions = append(s.actions, action{c.Status().Made, s.edits, e.at, e.at})
		}
		return err
	}
	err := s.locked(step)
	if clicked { // which has left in a write of its own
		s.stripe.announced.Add(1)
		err = s.locked(step)
	}
	if err != nil {
		s.run.problem("refused", 1, "%s by %s: %v", s.doc.name, s.name, err)
	}
}

// leave gives the manuscript up for good.
func (s *seat) leave() error {
	ctx, cancel := context.WithTimeout(s.run.ctx, s.run.Patience)
	defer cancel()
	if err := s.m.Leave(ctx); err != nil {
		return err // its hooks may still be called
	}
	s.doc.travel(s, true, unmeasured)
	s.m, s.core, s.typist = nil, nil, typist{}
	return nil
}

func (s *seat) hooks() client.Hooks {
	h := client.Hooks{Status: func(client.Status) { s.changed(s.core.Status()) }, Notice: s.noticed}
	h.Presence = func(client.Presence) { s.stripe.presences.Add(1) }
	inside.Attach(&h, inside.Hooks{
		Opened: func(c *replica.Manuscript) { s.core, s.typist.cursor = c, nil; s.doc.reached(s, false, false) },
		Entry:  func(index uint64, e *manuscriptlog.Entry) { s.doc.received(s, index, e) },
		Logged: func(e *text.Edit, window uint32) { s.doc.logged(e, window) },
		Mended: func(edits []text.Edit) { s.edits += len(edits); s.doc.made(s, edits, 0, unmeasured) },
	})
	return h
}

// changed ends the waits that a new status ends.
func (s *seat) changed(status replica.Status) {
	now, acked := s.run.now(), s.acked
	for ; s.acked < len(s.actions) && s.actions[s.acked].number <= status.Acknowledged; s.acked++ {
		if s.part == nil {
			s.stripe.waits[waitLocal].observe(now - s.actions[s.acked].made)
		}
	}
	if s.acked > acked && s.run.diary != nil {
		s.doc.acknowledged(s, s.actions[s.acked-1].edits)
	}
	saved := 0
	for ; saved < s.acked && s.actions[saved].edits <= s.edits-status.Unsaved; saved++ {
		if start := s.actions[saved].start; start != unmeasured {
			s.stripe.waits[waitSaved].observe(now - start)
			s.stripe.lastSaved.Store(int64(now))
		}
	}
	s.actions, s.acked = slices.Delete(s.actions, 0, saved), s.acked-saved

	// One who types on is never quite settled, but has caught up once all that it made while away is saved.
	if s.returning != 0 && status.Following && (status.Settled || len(s.actions) > 0 && s.actions[0].made > s.since && saved > 0) {
		s.stripe.waits[s.returning].observe(now - s.since)
		s.returning = 0
	}
	s.doc.reached(s, status.Following, status.Settled)
}

func (s *seat) noticed(n client.Notice) {
	switch n.Kind {
	case client.FellBack, client.Reinserted:
		s.run.problem("fallbacks", 1, "%s by %s: %s", s.doc.name, s.name, n.Reason)
		s.edits += len(n.Edits)
		for i := range s.actions {
			s.actions[i].edits = s.edits
		}
		s.doc.remade(s, n.Edits)
	case client.Alarm:
		s.run.problem("alarms", 1, "%s by %s: %s", s.doc.name, s.name, n.Reason)
	case client.Refused:
		s.run.problem("refused", 1, "%s by %s: %s", s.doc.name, s.name, n.Reason)
	}
}

var errStuck = errors.New("the laptops could not sync while the stage was set")
