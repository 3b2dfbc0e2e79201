//go:build linux

package audit

// A run in which the cluster goes back in time. Its log then has several histories, so the verdict follows the
// characters that occur only once, and compares replicas with each other.

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/stetsync/stet/internal/lab/rig"
)

func runRestores(g *auditor, rate, rounds int) {
	g.rec.add(Event{What: "plan", Text: "restores"})
	docs, t := []string{"rough1", "rough2", "rough3"}, g.draw(1)
	write, read := g.token("writers", "--write", "*"), g.token("readers", "--read", "*")
	writer := func(name string, i int) *process {
		return g.laptop(name, job{Rate: rate / 2, Token: write, Docs: []string{docs[i%3], docs[(i+1)%3]}, Longer: 5})
	}
	all := []*process{g.laptop("reader", job{Token: read, Docs: docs, ReadOnly: true}), writer("away", 0), writer("late", 1)}
	for i := range 3 {
		all = append(all, writer(fmt.Sprint("steady", i), i), writer(fmt.Sprint("troubled", i), i))
	}
	away, late, troubled := all[1], all[2], []*process{all[4], all[6], all[8]}
	g.Start(all[0])
	g.startSynced(all[1:]...)
	g.progress("entry", 3000)
	goOffline := func(p *process) (heal func()) { // with nothing left in the proxies
		rig.Kill(p)
		defer g.Start(p)
		return g.Isolate(p.Name, offline)
	}
	trouble := func(entries int) { t.amidFaults(troubled, func() { g.progress("entry", entries) }) }
	var beside sync.WaitGroup
	beside.Go(func() {
		g.laptopTLS()
		g.wrongReplica()
		g.draw(1 << 31).refusedData()
		g.draw(1<<31 + 1).fullManuscript()
	})
	for round := range rounds {
		doomed := writer(fmt.Sprint("doomed", round), round)
		g.startSynced(doomed)
		awayReturns := goOffline(away) // it is behind the backup, so it has nothing to bring back
		trouble(1000)
		back, behind, catchUp := Event{What: "rollback", T: now()}, g.Stores[t.IntN(3)], func() {}
		twoDisks := round%3 == 1 && g.archive == "" // a store that is behind its archive serves nothing
		if twoDisks {
			catchUp = g.Isolate(behind.Name, offline)
			g.progress("entry", 500+t.IntN(3000))
		} else {
			g.probe("a backup", g.try(patience, "backup", g.Dir+"/backup"), "ok: .*")
			trouble(500 + t.IntN(3000))
		}
		lateReturns := goOffline(late) // it is ahead, and returns many cuts after the others
		g.progress("entry", 500)
		rig.Kill(doomed)
		g.rec.add(Event{What: "wiped", Run: g.job(doomed).Run})
		if twoDisks {
			t.note("two store disks are lost, and " + behind.Name + " is behind")
			lost := slices.DeleteFunc(slices.Clone(g.Stores), func(p *process) bool { return p == behind })
			rig.Kill(lost...)
			sure(lost[0].SwapDisk(""))
			sure(lost[1].SwapDisk(""))
			back.Until = now()
			catchUp()
			if round%6 == 4 { // a recovery must begin either way
				g.startTrusting(lost[0])
			}
			g.Start(lost...)
		} else {
			t.note("restore the cluster")
			g.restore()
			back.Until = now()
			g.Start(g.Servers...)
		}
		g.rec.add(back)
		if g.ready(); round%3 == 2 {
			g.progress("entry", 50+t.IntN(500))
			t.note("restore the same backup again")
			g.restore()
			g.Start(g.Servers...)
		}
		g.expect("a recovery to be open", g.recoveryIsOpen)
		trouble(3000)
		t.note("the absent laptops return")
		awayReturns()
		lateReturns()
		trouble(2000)
		g.endRecovery()
		g.progress("entry", 1000)
	}
	beside.Wait()
	awayReturns := goOffline(away)
	g.progress("entry", 1000)
	back := Event{What: "rollback", T: now()}
	g.probe("a backup", g.try(patience, "backup", g.Dir+"/backup"), "ok: .*")
	g.progress("entry", 2000)
	t.note("restore into stet serve")
	rig.Kill(g.Nodes()...)
	lone := g.serve("lone", g.Servers[0].HTTP, g.Dir+"/backup", "--cut-min", "2000", "--settle", "2s")
	g.Stores, g.Servers = nil, []*process{lone, lone, lone}
	back.Until = now()
	g.rec.add(back)
	g.Start(lone)
	g.progress("entry", 3000)
	awayReturns()
	t.hit("kill", lone)
	g.progress("entry", 2000)
	g.endRecovery()

	all = append(all, g.laptop("newcomer", job{Token: read, Docs: docs, ReadOnly: true}))
	g.Start(all[len(all)-1])
	for i := range 3 { // an index of a lost history says nothing
		g.rec.Lock()
		clear(g.rec.head)
		g.rec.Unlock()
		for _, doc := range docs {
			g.api("POST", "/v1/manuscripts/"+doc+"/cut", "")
		}
		g.tell(all, i == 2)
	}
	g.exportAll(docs)
	rig.Kill(slices.Concat(all, g.Servers, g.Stores)...)
	g.rec.Lock() // for good: the record is complete
}

// restore destroys the cluster, and fills empty stores from the backup. It leaves the servers down.
func (g *auditor) restore() {
	rig.Kill(g.Nodes()...)
	g.emptyStores()
	g.probe("a restore", g.try(patience, g.restoring(g.Dir+"/backup")...), restoreSucceeded)
}

// restoring returns the command that restores a backup file.
func (g *auditor) restoring(file string, flags ...string) []string {
	if g.archive != "" {
		flags = append(flags, "--take-over", "--replace-archive")
	}
	return append(g.Direct(g.peers, "restore", file, "--no-revocations"), flags...)
}

func (g *auditor) recoveryIsOpen() bool {
	var recovery struct{ Open bool }
	decode(g.api("GET", "/v1/recovery", ""), &recovery)
	return recovery.Open
}

// endRecovery lets cuts go on after a restore, once every laptop is back.
func (g *auditor) endRecovery() {
	g.expect("the recovery to end", func() bool { return strings.HasPrefix(g.try(patience, "recovery", "--end"), "ok: ") })
}

// laptopsOf names the laptop of each run.
func (m *manuscript) laptopsOf() map[int]string {
	names := map[int]string{}
	for _, e := range m.events["start"] {
		names[e.Run] = e.Text
	}
	return names
}

func (m *manuscript) deleted() map[rune]bool {
	deleted := map[rune]bool{}
	for _, e := range m.events["made"] {
		for _, r := range e.Deleted {
			deleted[r] = true
		}
	}
	return deleted
}

func count(pieces []Piece) map[rune]int {
	n := map[rune]int{}
	for _, r := range textOf(pieces) {
		if marked(r) {
			n[r]++
		}
	}
	return n
}

func (m *manuscript) rollbacks() {
	names, deleted, told, final := m.laptopsOf(), m.deleted(), m.told(), m.events["export"][0]
	steady := func(run int) bool { return strings.HasPrefix(names[run], "steady") } // never killed
	doomed := func(run int) bool { return strings.HasPrefix(names[run], "doomed") }

	// Every replica ends with one text, and on the way equal positions read alike.
	at, had := map[[2]uint64]Event{}, map[rune]bool{}
	for _, e := range slices.Concat(m.events["read"], m.events["export"]) {
		other := at[[2]uint64{e.Term, e.N}]
		for r := range count(e.Shows) {
			had[r] = had[r] || steady(e.Run)
		}
		if e.Final {
			m.tested["final readings"]++
			other = final
		} else if len(e.Unsent) > 0 || e.What == "export" {
			continue
		}
		if at[[2]uint64{e.Term, e.N}] = e; other.What != "" {
			if m.tested["readings at the same position"]++; len(e.Unsent) > 0 || !slices.Equal(glyphsOf(e.Shows), glyphsOf(other.Shows)) {
				m.fail("reading", "%s: %s at index %d, with %d unsent, differs from run %d's %s", m.name, names[e.Run], e.N, len(e.Unsent), other.Run, other.What)
			}
		}
	}

	// What a surviving laptop acknowledged, or had been sent, stays unless somebody deleted it.
	shown, first := count(final.Shows), m.events["rollback"][0]
	for _, e := range m.events["made"] {
		a := told(e)
		for _, r := range e.Typed {
			if !marked(r) || deleted[r] || !had[r] && (a.acknowledged == 0 || doomed(e.Run)) {
				continue
			}
			m.tested[map[bool]string{false: "acknowledged letters", true: "letters of a destroyed laptop that another had"}[doomed(e.Run)]]++
			if shown[r] == 0 {
				m.fail("lost", "%s: %s typed %U in action %d of run %d and nobody deleted it, but it is gone", m.name, names[e.Run], r, e.N, e.Run)
			}
		}
	}

	// Deleted text may return, but not if its deletion was in every backup.
	kept, _ := m.broughtBack()
	lastShown := map[[2]int]int64{} // by run and letter
	for _, e := range m.events["read"] {
		for r := range count(e.Shows) {
			lastShown[[2]int{e.Run, int(r)}] = e.T
		}
	}
	for _, e := range m.events["made"] {
		for _, r := range e.Deleted {
			if !marked(r) || !steady(e.Run) || kept[r] {
				continue
			}
			if m.tested["deleted letters"]++; lastShown[[2]int{e.Run, int(r)}] > e.T {
				m.tested["deleted letters that returned"]++
				if saved := told(e).saved; saved != 0 && saved < first.T {
					m.fail("lost", "%s: %U is back, though its deletion was saved before the first backup", m.name, r)
				}
			}
		}
	}

	// Whoever falls back says so. One that is behind every backup must not, and a reader may only keep a copy.
	reported := map[Stamp]bool{}
	for _, e := range slices.Concat(m.events["made"], m.events["notice"], m.events["mended"]) {
		for _, edit := range e.Edits {
			reported[edit.Stamp] = true
		}
	}
	merges := m.mergesOfTheService()
	for _, e := range m.events["entry"] {
		if merges[e.Entry.Writer] && len(e.Entry.Edits) > 0 {
			m.tested["entries by which the service merged a state"]++
		} else if slices.ContainsFunc(e.Entry.Edits, func(x Edit) bool { return !reported[x.Stamp] }) {
			m.fail("exact", "%s: entry %d has edits that were neither typed nor announced", m.name, e.N)
		}
	}
	for _, e := range m.events["notice"] {
		if m.tested["fallbacks"]++; e.Got != fellBack || names[e.Run] == "away" || names[e.Run] == "reader" && !m.isReadersCopy(e) {
			m.fail("exact", "%s: %s: %s: %s", m.name, names[e.Run], e.Got, e.Text)
		}
	}
}

// mergesOfTheService returns the writers under which the service has merged a state. Each has logged a Fallback, and no
// laptop has pushed anything as that writer.
func (m *manuscript) mergesOfTheService() map[uint64]bool {
	writers := map[uint64]bool{}
	for _, e := range m.events["entry"] {
		if e.Entry.Kind == kindFallback {
			writers[e.Entry.Writer] = true
		}
	}
	for _, e := range m.events["push"] {
		delete(writers, e.Entry.Writer)
	}
	return writers
}

// isReadersCopy reports whether a notice is only that a reader has kept a copy of text which the service has lost.
func (m *manuscript) isReadersCopy(notice Event) bool {
	return m.laptopsOf()[notice.Run] == "reader" && notice.Got == fellBack && len(notice.Edits) == 0 && len(notice.Shows) > 0
}

// tags demands that a comment which nobody removes stays on each of its letters that nobody deleted, if a surviving
// laptop acknowledged it, or one that is never killed showed it.
func (m *manuscript) tags() {
	if !rough(m.name) || len(m.events["export"]) == 0 {
		return
	}
	names, deleted, told, wiped := m.laptopsOf(), m.deleted(), m.told(), map[int]bool{}
	for _, e := range m.events["wiped"] {
		wiped[e.Run] = true
	}
	note := func(on map[string]bool, pieces []Piece) {
		for _, p := range pieces {
			comments, _ := p.Attributes["comment"].([]any)
			for _, name := range comments {
				for _, r := range p.Insert {
					on[name.(string)+string(r)] = true
				}
			}
		}
	}
	had, final, shown := map[string]bool{}, map[string]bool{}, count(m.events["export"][0].Shows)
	note(final, m.events["export"][0].Shows)
	for _, e := range m.events["read"] {
		if strings.HasPrefix(names[e.Run], "steady") {
			note(had, e.Shows)
		}
	}
	for _, e := range m.events["made"] {
		for _, r := range e.Linked {
			if e.Browser != "" || shown[r] == 0 || deleted[r] || !had[e.Text+string(r)] && (told(e).acknowledged == 0 || wiped[e.Run]) {
				continue
			}
			if m.tested["tagged letters"]++; !final[e.Text+string(r)] {
				m.fail("format", "%s: %s put %s on %U in action %d of run %d, and nobody removed it, but it is gone", m.name, names[e.Run], e.Text, r, e.N, e.Run)
			}
		}
	}
}

// copies demands that a fallback's copy is on the laptop's disk at the end, if that run of it acknowledged anything
// later or lasted, and holds all that the run had typed since its fallback before, unless somebody deleted it.
func (m *manuscript) copies() {
	names, deleted, told, since := m.laptopsOf(), m.deleted(), m.told(), map[int]int64{}
	for _, n := range m.events["notice"] {
		copied, lasted := count(n.Shows), slices.ContainsFunc(m.events["read"], func(e Event) bool { return e.Final && e.Run == n.Run })
		if n.Got != fellBack {
			continue
		}
		m.addsOnlyItsOwn(n)
		for _, e := range m.events["made"] {
			if e.Run != n.Run {
				continue
			}
			lasted = lasted || e.T > n.T && told(e).acknowledged != 0
			if r := first(e.Typed); e.T > since[n.Run] && e.T < n.T && marked(r) && !deleted[r] && copied[r] == 0 {
				m.fail("copy", "%s: %s's copy lacks %U, which it had typed", m.name, names[n.Run], r)
			}
		}
		since[n.Run] = n.T
		if !lasted || slices.ContainsFunc(m.events["wiped"], func(e Event) bool { return names[e.Run] == names[n.Run] && e.T > n.T }) {
			continue
		}
		if m.tested["copies"]++; !slices.ContainsFunc(m.events["copy"], func(c Event) bool {
			return names[c.Run] == names[n.Run] && asJSON(c.Shows) == asJSON(n.Shows)
		}) {
			m.fail("copy", "%s: run %d of %s fell back, but its copy is not on the disk", m.name, n.Run, names[n.Run])
		}
	}
}

// addsOnlyItsOwn demands that a fallback inserts no letter more often than its laptop showed it. So a letter can be
// there twice only as the two sides of a conflict.
func (m *manuscript) addsOnlyItsOwn(notice Event) {
	left := count(notice.Shows)
	for _, edit := range notice.Edits {
		for _, r := range edit.typed() {
			if left[r]--; marked(r) && left[r] == -1 {
				m.fail("once", "%s: run %d's fallback adds %U more often than it had it", m.name, notice.Run, r)
			}
		}
	}
}
