//go:build linux

package audit

import (
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/lab/rig"
)

// run is the audit in which the log keeps one history: laptops type while they and the nodes fail, and then all heals.
func run(g *auditor, o options) {
	rate, web, operate := o.rate, o.web, o.operate
	exact, docs := []string{"one", "two", "three", "four"}, []string{"one", "two", "three", "four", "rough1", "rough2"}
	write, read := g.token("writers", "--write", "*"), g.token("readers", "--read", "*")
	var all []*process
	add := func(name string, j job) *process {
		all = append(all, g.laptop(name, j))
		return all[len(all)-1]
	}
	writer := func(name string, docs ...string) *process {
		return add(name, job{Rate: rate, Token: write, Docs: docs})
	}
	for i := range 10 {
		writer(fmt.Sprint("laptop", i), exact[i%4], exact[(i+1+i/4)%4])
	}
	away, troubled := all[:3], all[3:10]
	writer("steady", "rough1", "rough2")
	retired := writer("retired", "rough1")
	restored, original := writer("restored", "rough1"), writer("original", "rough2")
	bs := &browsers{auditor: g}
	if web != "" {
		docs = append(docs, "web1", "web2", "rough3")
		add("beside1", job{Rate: rate / 2, Token: write, Docs: []string{"web1", "web2", "rough3"}})
		troubled = append(troubled[:7:7], add("beside2", job{Rate: rate / 2, Token: write, Docs: []string{"web1", "web2"}}))
		bs.prepare(web)
		bs.add("browser-away", write, &tab{Doc: "web1"}, &tab{Doc: "web1"})
		bs.add("browser1", write, &tab{Doc: "web1"}, &tab{Doc: "web1"}, &tab{Doc: "web2"})
		bs.add("browser2", write, &tab{Doc: "web2", Editor: true}, &tab{Doc: "web2"}, &tab{Doc: "one"})
		bs.add("browser-retired", write, &tab{Doc: "rough3"}, &tab{Doc: "rough3"})
	}
	add("reader", job{Token: read, Docs: docs, ReadOnly: true})
	var full *process
	if operate {
		g.rec.add(Event{What: "plan", Text: "operate"})
		full = writer("full", "one", "two")
		g.garbled.Store(writer("garbled", "three", "four").Name, true)
	}
	g.Start(all...)
	clone, stranger := writer("clone", "rough2"), writer("stranger", "rough2")
	g.progress("entry", 2000)
	log.Print("probing access")
	g.access()
	bs.start()

	var done atomic.Bool
	var others sync.WaitGroup
	draw := g.draw
	if operate {
		g.stock()
		g.security()
		others.Go(func() { draw(21).backups(docs, done.Load) })
		others.Go(func() { draw(22).fill(full) })
		others.Go(func() { draw(23).leavers(write, rate) })
		others.Go(g.deletion)
		others.Go(func() { draw(27).imports(done.Load) })
		others.Go(func() { g.sharing(); g.hostileText(); g.undo(); draw(28).impatientImports() })
	}
	finishSerial := g.startSerial(false)
	kept := &keepsakes{troublemaker: draw(7)}
	others.Go(func() { kept.collect(exact, done.Load) })
	others.Go(func() { draw(8).leaflets(done.Load) })
	others.Go(func() { draw(9).archiveOutages(done.Load) })
	others.Go(func() { draw(1).laptops(troubled, done.Load) })
	others.Go(func() { draw(2).disks(restored, original, clone) })
	others.Go(func() { draw(6).unpinned(retired, stranger) })
	for i, p := range away[1:] {
		others.Go(func() {
			for t := draw(3 + uint64(i)); !done.Load(); t.linger() {
				t.note(p.Name + " goes away")
				heal := g.Isolate(p.Name, offline)
				t.progress("entry", 2000+t.IntN(8000))
				t.hit("kill", p)
				heal()
			}
		})
	}
	for i, b := range bs.all {
		others.Go(func() { draw(10+uint64(i)).trouble(b, i == 0, done.Load) })
	}
	comeBack := g.Isolate(away[0].Name, offline) // for all of the faults, and of the erasing
	switch {
	case o.zones:
		draw(5).zones()
	case o.replicas > 0:
		draw(5).members()
	default:
		draw(5).cluster(o.faults)
	}
	done.Store(true)
	g.garbled.Clear()
	others.Wait()
	finishSerial()

	if operate {
		others.Go(draw(30).stalledImport)
		all, docs = append(all, draw(25).crowd(write)...), append(docs, "crowd")
		others.Wait()
		draw(29).nodes()
		draw(26).grow()
		for _, p := range []*process{retired, troubled[0], troubled[1]} { // by now they have used up their marked characters
			draw(31).hit("kill", p)
		}
		g.progress("entry", 5000)
	}

	kept.verify()

	log.Print("waiting for deleted text to leave the disks")
	rig.Kill(away[0])
	bs.rest()
	g.tell(all[1:], false)
	g.eraseVersions(docs)
	quiet := time.Now()
	for _, wait := range []time.Duration{0, eraseWithin, 3 * eraseWithin} { // a busy machine gets a second chance
		if wait > eraseWithin && erased(g.rec.file.Name()) {
			break
		}
		time.Sleep(time.Until(quiet.Add(wait)))
		g.rec.add(Event{What: "scan", N: uint64(time.Since(quiet)), Typed: g.scan()})
		log.Print("scanned the stores' files after ", wait)
	}

	g.retireBackup() // only now: its pin keeps tombstones, but must keep no deleted text

	log.Print("the last laptop returns")
	comeBack()
	g.job(away[0]).Rate = 0
	g.Start(away[0], add("newcomer", job{Token: read, Docs: docs, ReadOnly: true}))
	bs.reunite()
	g.tell(all, false)
	g.tell(all, true)
	bs.finish(g.exportAll(docs))
	rig.Kill(all...)
	g.awaitWebhooks()
	if operate {
		g.replaceSecret()
	}
	rig.Kill(g.Nodes()...)
	g.rec.Lock() // for good: the record is complete
}

// exportAll records how the service reads each manuscript at the end, and returns the texts.
func (g *auditor) exportAll(docs []string) map[string]string {
	texts := map[string]string{}
	for _, doc := range docs {
		shows := g.export(doc)
		g.rec.add(Event{What: "export", Doc: doc, Shows: shows})
		texts[doc] = textOf(shows)
	}
	return texts
}

func (g *auditor) retireBackup() {
	g.probe("retiring the backup", g.try(patience, "retire", "--everywhere", "backup"), "ok: .*")
}

// eraseVersions does what an operator must do to be rid of deleted text, as versions keep it.
func (g *auditor) eraseVersions(docs []string) {
	for _, doc := range docs {
		g.probe("erasing the versions of "+doc, g.try(patience, "versions", "erase", doc, "--all"), "ok: .*")
	}
}

// erased reports whether the last scan in a record found no deleted text.
func erased(record string) bool {
	events := readRecord(record, "entry", "snapshot", "push", "scan")
	return len(check(events).broken["erased"]) == 0
}

func (v *verdict) print() {
	for _, what := range slices.Sorted(maps.Keys(v.tested)) {
		fmt.Printf("%8d %s\n", v.tested[what], what)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.broken)) {
		fmt.Printf("BROKEN %s, %d times\n", rule, len(v.broken[rule]))
		for _, why := range v.broken[rule][:min(5, len(v.broken[rule]))] {
			fmt.Printf("    %.600s\n", why)
		}
	}
}

func report(events []Event) (ok bool) {
	v := check(events)
	v.print()
	if ok = len(v.broken) == 0; ok {
		if v.tested["browsers' writes"] > 0 {
			plants = append(plants, browserPlants...)
		}
		switch plan(events) {
		case "operate":
			plants = append(plants, operatingPlants...)
		case "publisher":
			plants = nil // it has only probes
		case "restores":
			plants = restorePlants
		case "recovery":
			plants = recoveryPlants
		case "loss":
			plants = lossPlants
		}
		caught := make([]bool, len(plants))
		var planting errgroup.Group
		planting.SetLimit(4) // each holds a replay
		for i, p := range plants {
			planting.Go(func() error { caught[i] = p.caught(events); return nil })
		}
		sure(planting.Wait())
		for i, p := range plants {
			fmt.Printf("planted, and caught: %-5v %s\n", caught[i], p.what)
		}
		ok = !slices.Contains(caught, false)
	}
	return ok
}
