//go:build linux

package audit

// The run of --recovery: the whole cluster is lost once, and restored from its newest backup. That is within the terms
// on which docs/guarantees.md promises that all comes back exactly. histories.go has the verdict.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

// A disaster is the cast of that run.
type disaster struct {
	troublemaker
	rate     int
	write    string     // a token
	all      []*process // the Go laptops that are there at the end
	absent   []absence  // in the order in which they went offline
	browsers *browsers
	kept     *keepsakes
}

// An absence is that of a Go laptop or a browser.
type absence struct {
	name          string
	heal, restart func()
}

func runRecovery(g *auditor, rate int, web string) {
	g.rec.add(Event{What: "plan", Text: "recovery"})
	d := &disaster{troublemaker: g.draw(1), rate: rate, write: g.token("writers", "--write", "*"),
		browsers: &browsers{auditor: g}, kept: &keepsakes{troublemaker: g.draw(7)}}
	old, read := []string{"one", "two", "three", "long"}, g.token("readers", "--read", "*")

	// Before the backup. Only "three" has writers that are connected when the cluster is lost.
	var writers []*process
	for i := range 8 {
		writers = append(writers, d.writer(fmt.Sprint("laptop", i), old[i%3], old[(i+1)%3]))
	}
	steady := []*process{d.writer("steady0", "three"), d.writer("steady1", "three")}
	writers = append(writers, d.writer("long0", "long"), d.writer("long1", "long"), d.writer("long2", "long"))
	for i, p := range writers[8:] {
		g.job(p).Rate, g.job(p).Longer = rate/10, 100
		if i == 0 {
			g.job(p).Paste = 45_000 // so that an offer has several parts
		}
	}
	g.startSynced(d.all...)
	g.job(writers[8]).Paste = 0
	doomed, leaver, lateLeaver := d.visitor("doomed", "one"), d.visitor("leaver", "three"), d.visitor("late-leaver", "two")
	d.reader("reader", read, old)
	d.startBrowsers(web)
	forgery, memoir := g.prepareForgery(), g.prepareMemoir()
	finishSerial := g.startSerial(true)
	d.Shuffle(len(writers), func(i, j int) { writers[i], writers[j] = writers[j], writers[i] })
	d.amidFaults(slices.Concat(writers[1:], steady), func() {
		d.backUp()
		g.progress("entry", 2000)
		d.goOffline(writers[0].Name, d.restarter(writers[0])) // behind the newest backup
		d.kept.round(old[:3])
		d.backUp()
	})

	// What only the lost log has: new laptops, a new manuscript, a leaving, an image, and many cuts.
	joiners := []*process{d.writer("joiner", "one", "two"), d.writer("young0", "young"), d.writer("young1", "young")}
	g.startSynced(joiners...)
	forgery.writeOn()
	memoir.writeOn()
	lostImage := d.kept.laptopImage("album")
	g.order(order{Leave: true}, leaver)
	d.awaitLeaving(leaver, 1)
	d.disperse(slices.Concat(writers[1:], joiners, []*process{lateLeaver}), steady)
	g.order(order{Leave: true}, lateLeaver) // with edits unsent
	for range 2 {                           // cuts that only the doomed laptop and the reader get
		d.linger()
		g.api("POST", pathOf("one")+"/cut", "")
	}

	d.note("lose the cluster, and restore it")
	g.rec.add(Event{What: "loss"})
	rig.Kill(append(g.Nodes(), doomed)...)
	g.rec.add(Event{What: "wiped", Run: g.job(doomed).Run})
	g.restore()
	g.restored.Store(true)
	g.Start(g.Servers...)
	g.ready()
	newcomers := []*process{d.writer("newcomer0", "one", "two"), d.writer("newcomer1", "two", "three")}
	g.startSynced(newcomers[0])
	forgery.attempt()
	memoir.deleteAndAdopt()
	for i, a := range d.orderOfReturn() {
		switch d.comeBack(a); i {
		case len(d.absent) / 3:
			d.backUp() // as a daily one would be made
			d.kept.round(old[:3])
		case len(d.absent) / 2:
			g.startSynced(newcomers[1])
		}
	}
	d.awaitLeaving(lateLeaver, 2)
	finishSerial()
	d.awaitEverybody("fay writers/doomed")
	lostImage()

	g.rec.add(Event{What: "ending"})
	g.endRecovery()
	forgery.attemptLate()
	memoir.finish()
	d.amidFaults(slices.Concat(steady, newcomers), func() { g.progress("entry", 5000) })
	d.kept.verify()
	g.api("DELETE", "/v1/laptops/writers%2Fdoomed", "")
	g.retireBackup()
	docs := append(old, "young")
	d.reader("reader-at-the-end", read, docs)
	d.settle(docs)
	rig.Kill(slices.Concat(d.all, d.Nodes())...)
	d.rec.Lock() // for good: the record is complete
}

func (d *disaster) writer(name string, docs ...string) *process {
	p := d.laptop(name, job{Rate: d.rate / 2, Token: d.write, Docs: docs})
	d.all = append(d.all, p)
	return p
}

// visitor starts a writer that will not be there at the end.
func (d *disaster) visitor(name, doc string) *process {
	p := d.laptop(name, job{Rate: d.rate / 2, Token: d.write, Docs: []string{doc}})
	d.startSynced(p)
	return p
}

func (d *disaster) reader(name, token string, docs []string) {
	p := d.laptop(name, job{Token: token, Docs: docs, ReadOnly: true})
	d.all = append(d.all, p)
	d.Start(p)
}

func (d *disaster) startBrowsers(web string) {
	if web == "" {
		return
	}
	bs := d.browsers
	bs.prepare(web)
	bs.add("browser0", d.write, &tab{Doc: "one"}, &tab{Doc: "one"}, &tab{Doc: "two"})
	bs.add("browser1", d.write, &tab{Doc: "two", Editor: true}, &tab{Doc: "three"})
	for _, b := range bs.all {
		b.boot()
	}
}

// backUp tries until a backup succeeds, as nodes are failing.
func (d *disaster) backUp() {
	d.expect("a backup", func() bool { return strings.HasPrefix(d.try(patience, "backup", d.Dir+"/backup"), "ok: ") })
}

func (d *disaster) restarter(p *process) func() {
	return func() {
		rig.Kill(p)
		d.Start(p)
	}
}

func (d *disaster) goOffline(name string, restart func()) {
	d.note(name + " goes offline")
	d.absent = append(d.absent, absence{name, d.Isolate(name, offline), restart})
}

// disperse takes laptops and browsers offline one by one, so that each stops at another point of the log. They type on.
// The last is a browser, if there is one, so that its state must be adopted.
func (d *disaster) disperse(laptops, staying []*process) {
	var leaving []absence
	for _, p := range laptops {
		a := absence{name: p.Name, restart: d.restarter(p)}
		if p.Name == "late-leaver" {
			a.restart = func() {} // the program would open its manuscript again
		}
		leaving = append(leaving, a)
	}
	d.Shuffle(len(leaving), func(i, j int) { leaving[i], leaving[j] = leaving[j], leaving[i] })
	for i, b := range d.browsers.all {
		leaving = slices.Insert(leaving, len(leaving)-4*i, absence{name: b.Name, restart: func() { b.kill(); b.boot() }})
	}
	d.amidFaults(staying, func() {
		for _, a := range leaving {
			d.progress("entry", 50+d.IntN(400))
			d.goOffline(a.name, a.restart)
		}
	})
}

// orderOfReturn shuffles the absent by a little or a lot. The nearer to the order of their going, the more adoptions.
func (d *disaster) orderOfReturn() []absence {
	spread, rank := []int{3, 8, 100}[d.IntN(3)], map[string]int{}
	for i, a := range d.absent {
		rank[a.name] = i + d.IntN(spread)
	}
	return slices.SortedStableFunc(slices.Values(d.absent), func(a, b absence) int { return cmp.Compare(rank[a.name], rank[b.name]) })
}

// comeBack reconnects a laptop. If anybody then begins an offer, something is killed within the next few milliseconds.
func (d *disaster) comeBack(a absence) {
	if d.IntN(3) == 0 {
		a.restart()
	}
	delay, victim := time.Duration(d.IntN(1+d.IntN(60)))*time.Millisecond, d.IntN(5)
	offers := d.rec.tally("offer")
	d.note(a.name + " returns")
	a.heal()
	for start := time.Now(); d.rec.tally("offer") == offers; time.Sleep(time.Millisecond) {
		if time.Since(start) > 3*time.Second {
			return
		}
	}
	time.Sleep(delay)
	switch victims := [][]*process{d.Nodes(), d.Stores, d.Servers, d.Stores[d.IntN(3):][:1], nil}[victim]; {
	case victims == nil:
		d.note("kill " + a.name + " during an offer")
		a.restart()
	default:
		d.note("kill " + storm.Names(victims) + " during an offer")
		rig.Kill(victims...)
		d.Start(victims...)
		d.ready()
	}
	d.progress("entry", 500)
}

// awaitLeaving waits for the nth laptop to leave its manuscript.
func (d *disaster) awaitLeaving(p *process, nth int) {
	doc := d.job(p).Docs[0]
	d.expect(p.Name+" to have left", func() bool { return d.rec.tally("left") == nth })
	d.probe(p.Name+" still has a pin", bytes.Contains(d.api("GET", pathOf(doc), ""), []byte("/"+p.Name+`"`)), "false")
	rig.Kill(p)
}

// awaitEverybody waits as an operator would, until only those that will not return are listed as away.
func (d *disaster) awaitEverybody(want string) {
	var away []string
	eventually(func() bool {
		var state struct {
			Away []struct{ Name string } `json:"laptops_away"`
		}
		decode(d.api("GET", "/v1/recovery", ""), &state)
		away = nil
		for _, laptop := range state.Away {
			away = append(away, laptop.Name)
		}
		slices.Sort(away)
		return strings.Join(away, " ") == want
	})
	d.probe("the laptops that are not back", strings.Join(away, " "), want)
}

// settle ends the typing, has everybody read the end, and returns the texts.
func (d *disaster) settle(docs []string) map[string]string {
	d.browsers.settle(d.browsers.all, nil)
	for i := range 3 {
		d.rec.Lock()
		clear(d.rec.head) // an index of the lost log says nothing
		d.rec.Unlock()
		for _, doc := range docs {
			d.api("POST", pathOf(doc)+"/cut", "")
		}
		d.tell(d.all, i == 2)
	}
	texts := d.exportAll(docs)
	d.browsers.finish(texts)
	return texts
}
