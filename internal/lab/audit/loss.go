//go:build linux

package audit

// A run of --losses: a cluster with an archive loses every disk at a random moment, and is restored. First it is read with no
// laptop returning, and then they all return. archived.go has the verdict on the first part, and histories.go on the second.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

func runLoss(g *auditor, rate int, cold bool) {
	g.rec.add(Event{What: "plan", Text: "loss"})
	d := &disaster{troublemaker: g.draw(1), rate: rate, write: g.token("writers", "--write", "*"), browsers: &browsers{auditor: g}}
	docs := []string{"one", "two", "three"}
	for i := range 8 {
		d.writer(fmt.Sprint("laptop", i), docs[i%3], docs[(i+1)%3])
	}
	g.startSynced(d.all...)
	steady, troubled, late, away := d.all[:3], d.all[3:6], d.all[6], d.all[7]
	office := g.openOffice(4)

	// One laptop is away throughout. Another brings edits under an old cut, perhaps too late for the archive.
	d.goOffline(away.Name, d.restarter(away))
	comeBack := g.Isolate(late.Name, offline)
	endFaults := d.startFaults(troubled)
	time.Sleep(time.Duration(8000+d.IntN(14_000)) * time.Millisecond)
	endOutage := func() {}
	if d.IntN(3) == 0 && g.archiveFiles() != "" {
		endOutage = d.loseArchive()
		time.Sleep(time.Duration(d.IntN(12_000)) * time.Millisecond)
	}
	comeBack()
	if cold && d.IntN(2) == 0 {
		d.awaitFold()
	} else {
		time.Sleep(time.Duration(d.IntN(3000)) * time.Millisecond)
	}
	d.loseEverything(endFaults)
	endOutage()
	office.close()
	for _, p := range slices.Concat(steady, troubled, []*process{late}) {
		d.goOffline(p.Name, d.restarter(p))
	}

	g.restoreArchive()
	for _, doc := range docs {
		g.rec.add(Event{What: "archived", Doc: doc, Shows: g.export(doc)})
	}
	office.takeStock()

	d.Shuffle(len(d.absent), func(i, j int) { d.absent[i], d.absent[j] = d.absent[j], d.absent[i] })
	for _, a := range d.absent {
		if d.IntN(3) == 0 {
			a.restart()
		}
		d.note(a.name + " returns")
		a.heal()
		time.Sleep(time.Duration(d.IntN(800)) * time.Millisecond)
	}
	d.awaitEverybody("")
	g.rec.add(Event{What: "ending"})
	g.endRecovery()
	g.progress("entry", 500)
	d.loseAgain(d.settle(docs), office)
	g.rec.Lock() // for good: the record is complete
}

// awaitFold returns just after the start of a cut that takes in edits under a cold pin, if one comes soon.
func (t troublemaker) awaitFold() {
	folds := t.rec.tally("fold")
	for start := time.Now(); t.rec.tally("fold") == folds && time.Since(start) < 20*time.Second; {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Duration(t.IntN(1+t.IntN(1500))) * time.Millisecond)
}

// startFaults has some laptops, the servers and the store's nodes meet one fault after another, until end is called.
func (t troublemaker) startFaults(ps []*process) (end func()) {
	var done atomic.Bool
	var both sync.WaitGroup
	both.Go(func() { t.draw(2).laptops(ps, done.Load) })
	both.Go(func() {
		for t := t.draw(3); !done.Load(); {
			switch way := ways[t.IntN(len(ways))]; t.IntN(8) {
			case 0:
				t.inject("damage each large file")
			case 1:
				t.inject("restart on an empty disk")
			case 2, 3:
				t.hit(way, t.Servers[t.IntN(3)])
			default:
				t.hit(way, t.leaderFirst()[0])
			}
			t.expect("the nodes to be ready", func() bool { return done.Load() || rig.AreReady(t.Nodes()...) })
		}
	})
	return func() {
		done.Store(true)
		both.Wait()
	}
}

// loseEverything kills every node, whatever fault is under way, and destroys the disks.
func (t troublemaker) loseEverything(endFaults func()) {
	t.note("lose every disk")
	t.rec.add(Event{What: "loss"})
	release := rig.HoldDown(t.Nodes()...)
	endFaults()
	for _, p := range t.Stores {
		sure(p.SwapDisk(""))
	}
	release()
}

// restoreArchive does what docs/operating.md says, once every node is down and has an empty disk.
func (g *auditor) restoreArchive() {
	g.Start(g.Stores...)
	g.probe("a restore from the archive", g.try(patience, g.Direct(g.peers, "restore", g.archive, "--take-over")...), "ok: .*Restored.*")
	g.restored.Store(true)
	g.Start(g.Servers...)
	g.ready()
}

// loseAgain shows that the restored cluster has an archive too, which has what nobody has touched since.
func (d *disaster) loseAgain(texts map[string]string, office *office) {
	rig.Kill(d.all...)
	office.takeStock()
	time.Sleep(archiveWindow)
	d.loseEverything(func() {})
	d.restoreArchive()
	for doc, text := range texts {
		d.probe(doc+" is unchanged by a second loss", textOf(d.export(doc)) == text, "true")
	}
	office.takeStock()
	rig.Kill(d.Nodes()...)
}
