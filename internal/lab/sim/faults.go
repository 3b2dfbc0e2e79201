package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/link"
)

// luck holds the chances of what can go wrong at each step. Each seed switches some off.
type luck struct {
	delay   float64 // a message or an fsync takes long
	lag     float64 // a goroutine or a timer starts late
	repeat  float64 // a message is sent again
	unknown float64 // a call to the store fails, whether or not it takes effect
	crash   float64 // a server crashes in a call to the store, or a laptop in an fsync
	paste   float64
	leave   float64
	create  bool // writers start on a manuscript that they have never synced
}

const week = 7 * 24 * time.Hour

// faults are what happens from time to time. Each seed switches about half of them off.
var faults = []func(w *world, h *host, l *laptop){
	func(_ *world, h *host, _ *laptop) { h.crash() },
	func(_ *world, h *host, _ *laptop) { h.drain() },
	func(w *world, _ *host, l *laptop) { l.crash(w.chance(0.7)) },
	func(w *world, h *host, l *laptop) { w.pause(oneOf(w, h.machine, h.machine, l.machine)) },
	func(w *world, _ *host, _ *laptop) { w.partition(w.anyMachine(), w.anyMachine()) },
	func(w *world, h *host, _ *laptop) { w.cutFromStore(h) },
	func(w *world, _ *host, _ *laptop) { w.isolate(w.anyMachine()) },
	func(w *world, h *host, _ *laptop) {
		if w.cluster != nil {
			oneOf(w, w.cluster.nodes...).drain()
			return
		}
		w.count(h.machine, "a partition is given to another server while its owner runs")
		w.store.appoint(w.IntN(w.config.Partitions), h)
	},
	func(w *world, _ *host, _ *laptop) {
		if m := w.anyMachine(); m.process != nil && len(m.process.pipes) > 0 {
			w.count(m, "a connection breaks")
			oneOf(w, m.process.pipes...).sever()
		}
	},
	func(w *world, _ *host, l *laptop) {
		if l.conn != nil {
			w.after(w.while(), nil, l.conn.replay)
		}
	},
	func(w *world, _ *host, l *laptop) { l.full = w.now + w.while() },
	func(w *world, _ *host, l *laptop) { l.goAway(w.while(), 0) },
	func(w *world, _ *host, l *laptop) { l.goAway(w.between(5*time.Second, 20*time.Second), week) },
	func(w *world, _ *host, _ *laptop) {
		w.operate(oneOf(w, w.histories...).name, link.Cut, 0, func(link.Report) { w.count(nil, "an operator's cut is taken") })
	},
	func(w *world, _ *host, _ *laptop) { oneOf(w, w.hosts()...).skew += w.between(-time.Hour, time.Hour) },
	func(w *world, _ *host, _ *laptop) {
		if w.chance(0.2) {
			w.count(nil, "everything loses power")
			for _, h := range w.hosts() {
				h.crash()
			}
			for _, l := range w.laptops {
				l.crash(true)
			}
		}
	},
}

// misbehave has people work, and things go wrong, for so long.
func (w *world) misbehave(d time.Duration) {
	maybe := func(chances ...float64) float64 { return oneOf(w, 0, oneOf(w, chances...)) }
	w.luck = luck{
		delay: maybe(0.001, 0.01), lag: maybe(0.0005, 0.005), repeat: maybe(0.01, 0.1), unknown: maybe(0.005, 0.05),
		crash: maybe(0.002, 0.02), paste: maybe(0, 0, 0, 0.01), leave: maybe(0.005, 0.03), create: w.chance(0.3),
	}
	chosen := slices.DeleteFunc(slices.Clone(faults), func(func(*world, *host, *laptop)) bool { return w.chance(0.5) })
	if w.Archive {
		chosen = append(chosen, slices.DeleteFunc(slices.Clone(archiveFaults), func(func(*world, *host, *laptop)) bool { return w.chance(0.3) })...)
	}
	gap := oneOf(w, 500*time.Millisecond, 2*time.Second, 5*time.Second)
	for at := w.between(0, gap); at < d && len(chosen) > 0; at += w.between(0, gap) {
		w.after(at, nil, func() { oneOf(w, chosen...)(w, oneOf(w, w.servers...), oneOf(w, w.laptops...)) })
	}
	if w.disaster == Restore && !w.Archive && w.chance(0.2) {
		w.noteBackup()
		w.backups = []backup{{maps.Clone(w.store.logs)}} // from before any manuscript was made
		w.after(w.between(time.Second, d), nil, w.restore)
	}
	for range oneOf(w, 1, 1, 2, 3) {
		at := w.between(time.Second, d)
		w.after(at, nil, func() { w.strike(w.between(0, min(d-at, 8*time.Second))) })
	}
	if w.cluster != nil && !w.disaster.goesBack() {
		w.cluster.misbehave(d, oneOf(w, 2*time.Second, 5*time.Second, 15*time.Second))
	}
	if w.Dense {
		w.thicken(d)
	}
	if w.Mondays {
		w.haveMondays(d)
	}
	if w.Imports {
		w.keepImporting()
	}
	w.keepWorking(oneOf(w, 50*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond))
	w.pass(d)
}

// thicken adds restores, absences and cuts, so that laptops hold many branches.
func (w *world) thicken(d time.Duration) {
	for range 2 + w.IntN(5) {
		at := w.between(time.Second, d)
		w.after(at, nil, func() { w.strike(w.between(0, min(d-at, 12*time.Second))) })
	}
	for at := time.Second; at < d; at += w.between(0, 2*time.Second) {
		w.after(at, nil, func() { oneOf(w, w.laptops...).goAway(w.between(time.Second, 8*time.Second), 0) })
		w.after(at, nil, func() { w.operate(w.histories[0].name, link.Cut, 0, func(link.Report) {}) })
	}
}

// haveMondays has all laptops but the first leave one after another, among many cuts, and return together. Something often
// fails just then, while the owner holds their edits, makes their graft or thaws their pins.
func (w *world) haveMondays(d time.Duration) {
	const leaving, weekend = 2 * time.Second, 8 * time.Second
	for at := time.Second; at < d; at += w.between(300*time.Millisecond, 1500*time.Millisecond) {
		w.after(at, nil, func() { w.operate(w.histories[0].name, link.Cut, 0, func(link.Report) {}) })
	}
	for friday := 2 * time.Second; friday+weekend < d; friday += weekend + 2*time.Second {
		for _, l := range w.laptops[1:] {
			left := w.between(0, leaving)
			w.after(friday+left, nil, func() { l.goAway(weekend-left+w.between(0, 10*w.latency), 0) })
		}
		w.after(friday+weekend+w.between(0, 300*time.Millisecond+30*w.latency), nil, func() {
			if w.healed { // nothing would mend it
				return
			} else if w.chance(0.3) {
				w.strike(0)
			} else if w.chance(0.6) {
				oneOf(w, faults...)(w, oneOf(w, w.servers...), oneOf(w, w.laptops...))
			}
		})
	}
}

func (w *world) machines() []*machine {
	all := slices.Clone(w.others)
	if w.cluster == nil {
		all = append(all, w.store.machine)
	} else {
		for _, h := range w.cluster.nodes {
			all = append(all, h.machine)
		}
	}
	for _, h := range w.servers {
		all = append(all, h.machine)
	}
	for _, l := range w.laptops {
		all = append(all, l.machine)
	}
	return all
}

func (w *world) anyMachine() *machine { return oneOf(w, w.machines()...) }

func (w *world) pause(m *machine) {
	w.count(m, "a machine pauses")
	m.resumes = max(m.resumes, w.now+w.while())
}

// partition cuts the way between two machines, in one direction or both.
func (w *world) partition(a, b *machine) {
	d, ways := w.while(), 1+w.IntN(3)
	w.paths["a partition"]++
	for i, way := range [...][2]*machine{{a, b}, {b, a}} {
		if ways>>i&1 == 1 {
			w.say(way[0], "cannot reach %s for %v", way[1].name, d)
			w.cut(way[0], way[1], d)
		}
	}
}

func (w *world) cutFromStore(h *host) {
	if w.cluster == nil {
		w.partition(h.machine, w.store.machine)
		return
	}
	for _, node := range w.cluster.nodes {
		w.partition(h.machine, node.machine)
	}
}

// isolate stops all that a machine says, or all that it hears, or both.
func (w *world) isolate(m *machine) {
	d, ways := w.while(), 1+w.IntN(3)
	w.paths["a machine is cut off"]++
	w.say(m, "is cut off for %v: outwards %v, inwards %v", d, ways&1 > 0, ways&2 > 0)
	for _, other := range w.machines() {
		if ways&1 > 0 {
			w.cut(m, other, d)
		}
		if ways&2 > 0 {
			w.cut(other, m, d)
		}
	}
}

// goAway takes a laptop offline while its writer goes on. Simulating every heartbeat of a week would only be slow, so
// the clocks skip ahead instead: all the calendars, and the laptop's own.
func (l *laptop) goAway(d, skip time.Duration) {
	w := l.w
	if l.offline {
		return
	}
	l.setOffline(true)
	w.after(d, nil, func() {
		if w.healed {
			return
		}
		if skip > 0 {
			w.count(l.machine, "a week has passed")
			l.ahead += skip
			for _, h := range w.hosts() {
				h.skew += skip
			}
		}
		l.setOffline(false)
	})
}

// strike brings about the seed's disaster. One that goes back in time returns to now, after so long.
func (w *world) strike(d time.Duration) {
	l, h := oneOf(w, w.laptops...), oneOf(w, w.histories...)
	switch w.disaster {
	case Retirement:
		if c := l.book(h.name); c.Manuscript != nil {
			w.operate(h.name, link.Retire, c.ID(), func(link.Report) {})
		}
	case OldDisk:
		backup := l.disks()
		w.after(d, nil, func() {
			l.crash(true)
			w.count(l.machine, "a laptop is restored from a backup")
			l.install(backup)
		})
	case Clone:
		twin := w.addLaptop(l.reader)
		w.count(l.machine, "a laptop is cloned")
		twin.install(l.disks())
		for _, c := range l.books {
			c.excuse()
		}
		w.after(d, nil, twin.start)
	case Deletion:
		w.operate(h.name, link.Erase, 0, func(link.Report) {})
		w.after(d/2, nil, func() { w.operate(h.name, link.Create, 0, func(link.Report) {}) })
	case Restore, Restores:
		if w.Archive {
			w.loseCluster(d)
			return
		}
		w.backUp(func() { w.after(d, nil, w.restore) })
	case Rollback:
		if w.cluster != nil {
			w.cluster.rollBack(d)
			return
		}
		backup := w.store.clone()
		w.after(d, nil, func() {
			if w.chance(0.7) {
				w.stopServers()
			}
			w.count(nil, "the store goes back in time")
			w.store.goBack(backup)
			w.wentBack()
		})
	case OldLog:
		log := oneOf(w, h.file, h.partition)
		backup := w.store.clone()
		w.after(d, nil, func() {
			w.count(nil, "a "+kindName(log)+" goes back in time")
			w.store.takeBack(log, backup)
			w.wentBack()
		})
	}
}

func (l *laptop) disks() (disks [][][]byte) {
	for _, c := range l.books {
		disks = append(disks, c.stored())
	}
	return disks
}

// install puts old or borrowed disks in a laptop that is not running.
func (l *laptop) install(disks [][][]byte) {
	for i, c := range l.books {
		saved := c.history.read(c.history.tip, nil).Text()
		c.disown(func(word string) bool { return strings.Contains(saved, word) })
		*c = book{laptop: l, history: c.history, synced: disks[i]}
		c.excuse()
	}
}
