//go:build linux

package audit

// What -operate adds to a run, and the verdict on it. The log keeps one history, so every other rule applies too.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
)

const stocked = 100 // manuscripts that nobody has open, so that a backup and a restore take a while

func stockOf(i int) (doc, text string) {
	return fmt.Sprint("stock", i), noise(rand.New(rand.NewPCG(0, uint64(i))), 3000) + "\n"
}

func (g *auditor) stock() {
	for i := range stocked {
		doc, text := stockOf(i)
		g.api("PUT", importPath(doc), asJSON([]Piece{{Insert: text}}))
	}
}

func (g *auditor) probeStock(what, server string) {
	intact := 0
	for i := range stocked {
		doc, text := stockOf(i)
		if status, answer := call("GET", server, exportPath(doc), g.admin, ""); status == 200 && textOf(exported(answer)) == text {
			intact++
		}
	}
	g.probe("stored manuscripts that are intact "+what, intact, fmt.Sprint(stocked))
}

// backups takes one backup after another, whatever is failing, and reads each in a lone node.
func (t troublemaker) backups(docs []string, done func() bool) {
	address := t.NewLone("lone", "").HTTP
	for i := 0; !done(); i++ {
		t.linger()
		file := t.Dir + "/backup"
		args, began := []string{"backup", file}, now()
		if i%2 == 0 {
			args = t.Direct(t.peers, args...)
		}
		outcome, ended := t.try(patience, args...), now()
		_, err := os.Stat(file)
		const unconfirmed = "true failed: .* is whole, but `stet backup --confirm .*" // its server died at the last step
		t.probe("a backup's file appears only if all is well", fmt.Sprint(err == nil, " ", outcome), "true ok: .*|false failed: .*|"+unconfirmed)
		if err != nil {
			continue
		}
		p := t.serve("lone", address, file)
		t.Start(p)
		t.await(p)
		for _, doc := range docs {
			if status, answer := call("GET", p.HTTP, exportPath(doc), t.admin, ""); status != 200 {
				t.probe("a backup's "+doc, status, "200")
			} else {
				t.rec.add(Event{What: "backup", Doc: doc, T: began, Until: ended, Shows: exported(answer)})
			}
		}
		t.probeStock("in a backup", p.HTTP)
		rig.Kill(p)
		sure(errors.Join(os.RemoveAll(p.Dir), os.Remove(file)))
	}
}

// emptyStores replaces every store node by an empty one, with more flags.
func (g *auditor) emptyStores(flags ...string) {
	rig.Kill(g.Stores...)
	for _, p := range g.Stores {
		sure(p.SwapDisk(""))
		p.Command = append(p.Command, flags...)
	}
	g.Start(g.Stores...)
	if g.archive == "" { // or they are behind it, and not ready before the restore
		g.await(g.Stores...)
	}
}

// These match what stet restore prints. It shows its progress only if it takes a while.
const (
	restoreProgress  = `((verifying|restoring)(: \d+ of \d+ manuscripts)? \(\w+\) )*`
	restoreSucceeded = "ok: " + restoreProgress + "(If the cluster had an archive, .* by paragraphs. )?Tokens that were revoked after .* work again.* Restored.*"
)

// grow restores the cluster with other partitions, and then changes its nodes, while the laptops type. The first
// restore is killed.
func (t troublemaker) grow() {
	t.note("grow the cluster")
	file, revoked := t.Dir+"/grown", t.token("gone", "--read", "*")
	t.api("POST", "/v1/revocations", `{"subject":"gone"}`)
	rig.Kill(t.Servers...)
	t.probe("a backup with no server", t.try(patience, t.Direct(t.peers, "backup", file)...), "ok: .*")
	t.probe("a restore into used stores", t.try(patience, t.Direct(t.peers, "restore", file, "--no-revocations")...), "failed: .*empty.*")
	whole := must(os.ReadFile(file))
	damaged := slices.Clone(whole)
	damaged[t.IntN(len(whole))] ^= 1 << t.IntN(8)
	t.emptyStores("--partitions", "10")
	restore := func(file string) []string { return t.restoring(file, "--recovery", "0") }
	for what, b := range map[string][]byte{"damaged": damaged, "short": whole[:len(whole)-1-t.IntN(len(whole)-1)]} {
		sure(os.WriteFile(file+".bad", b, 0o600))
		t.probe("a restore of a "+what+" file", t.try(patience, restore(file+".bad")...), "failed: .*")
		sender := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Stet-Api", "1")
			w.Write(b)
		}))
		outcome := t.try(patience, "backup", file+".new", "--server", sender.URL)
		_, err := os.Stat(file + ".new")
		t.probe("a backup that arrives "+what+", and whether its file appears", fmt.Sprint(outcome, " ", err == nil), "failed: .*damaged.* false")
		sender.Close()
	}

	unfinished := &process{Name: "restore", Command: append([]string{t.Stet}, restore("-")...)}
	t.Start(unfinished)
	must(unfinished.Stdin().Write(whole[:len(whole)/2+t.IntN(len(whole)/2)])) // which is more than a pipe holds
	t.linger()
	rig.Kill(unfinished)
	if t.archive == "" {
		t.probe("a server on an unfinished restore", t.try(patience, t.Servers[0].Command[1:]...), "failed: .*restore.*")
	} else { // the stores are behind that, and tell it nothing
		t.probe("a server on an unfinished restore", t.try(20*time.Second, t.Servers[0].Command[1:]...), "still running: .*waiting for the store.*being restored.*")
	}
	t.probe("the restore, repeated", t.try(patience, restore(file)...), restoreSucceeded)
	t.Start(t.Servers...)
	t.ready()
	t.progress("entry", 2000)
	t.probe("the restore, once more while in use", t.try(patience, t.Direct(t.peers, "restore", file, "--no-revocations", "--recovery", "0")...), "ok: "+restoreProgress+"Changed nothing.*")
	t.misfits()
	t.changeNodes()
	t.probeStock("after growing", t.Servers[0].HTTP)
	status, _ := call("GET", t.Servers[1].HTTP, exportPath("one"), revoked, "")
	t.probe("a revocation after growing", status, "401")
	for _, p := range []*process{t.Servers[t.IntN(3)], t.Stores[3]} {
		t.hit("kill", p)
		t.ready()
		t.progress("entry", 1000)
	}
}

// fill makes a laptop's writes fail: all of them, or those beyond some size, which tears one. Then it dies, or goes on.
func (t troublemaker) fill(p *process) {
	for i := range 12 {
		t.progress("entry", 2000)
		t.note("fill the disk of " + p.Name)
		told := t.rec.tally("disk error")
		if i%2 == 1 {
			sure(p.LimitFiles(t.Uint64N(300_000)))
			t.linger()
		}
		sure(p.LimitFiles(0))
		full := Event{What: "full", Run: t.job(p).Run, T: now()}
		t.expect("a full disk to be reported", func() bool { return t.rec.tally("disk error") > told })
		t.linger()
		if full.Until = now(); i%4 < 2 {
			rig.Kill(p)
			t.Start(p)
		} else {
			mended := t.rec.tally("disk mended")
			sure(p.LimitFiles(rig.NoLimit))
			t.expect("a disk to work again", func() bool { return t.rec.tally("disk mended") > mended })
		}
		t.rec.add(full)
	}
}

// leavers leave a manuscript with edits unsent. Every other one is killed before it can send them.
func (t troublemaker) leavers(token string, rate int) {
	for i := range 4 {
		p := t.laptop(fmt.Sprint("leaver", i), job{Rate: rate, Token: token, Docs: []string{"three"}})
		pinned := func() bool { return bytes.Contains(t.api("GET", "/v1/manuscripts/three", ""), []byte(p.Name)) }
		t.startSynced(p)
		t.expect(p.Name+"'s pin", pinned)
		t.progress("entry", 2000)
		heal := t.Isolate(p.Name, offline)
		t.linger()
		t.note(p.Name + " leaves")
		if t.order(order{Leave: true}, p); i%2 == 0 {
			t.progress("entry", 3000)
			heal()
			t.expect(p.Name+"'s pin to go", func() bool { return !pinned() })
		}
		rig.Kill(p)
		heal()
		l := must(client.Open(p.Dir, client.Options{Servers: t.job(p).Servers, Token: token, Name: p.Name}))
		t.expect(p.Name+"'s pin and copy to go", func() bool { return !pinned() && len(l.Manuscripts()) == 0 })
		sure(l.Close())
	}
}

// secretWords returns marked characters that no laptop types.
func secretWords(n int) string {
	r := rune(firstMarked + 3*n)
	return string([]rune{r, r + 1, r + 2})
}

// deletion deletes a manuscript under a laptop that has edits unsent, and later makes it again.
func (g *auditor) deletion() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*patience)
	defer cancel()
	saved, path, told := secretWords(0), "/v1/manuscripts/doomed", atomic.Bool{}
	o := client.Options{Servers: []string{g.Servers[0].HTTP, g.Servers[1].HTTP}, Token: g.token("dora", "--write", "doomed"),
		Hooks: func(string) client.Hooks {
			return client.Hooks{Notice: func(n client.Notice) { told.CompareAndSwap(false, n.Kind == client.FellBack) }}
		}}
	l := must(client.Open(g.Dir+"/dora", o))
	m := must(l.Manuscript("doomed"))
	sure(errors.Join(m.Insert(0, saved), m.WaitSynced(ctx)))
	g.expect("the manuscript to be on the disks", func() bool { return strings.Contains(g.scan(), saved) })
	l.SetOffline(true)
	sure(m.Insert(0, "unsent "))
	g.api("DELETE", path, "")
	l.SetOffline(false)
	g.expect("a deleted manuscript to be refused", func() bool { r := m.Status().Refusal; return r != nil && r.Code == client.Deleted })
	g.expect("a deleted manuscript to be missing", func() bool {
		status, _ := call("GET", g.Servers[2].HTTP, exportPath("doomed"), g.admin, "")
		return status == 404
	})
	g.expect("a deleted manuscript to leave the disks", func() bool { time.Sleep(3 * time.Second); return !strings.Contains(g.scan(), saved) })
	sure(l.Close())
	g.api("PUT", importPath("doomed"), `[{"insert":"anew\n"}]`)
	o.Offline = true
	l = must(client.Open(g.Dir+"/dora", o))
	m = must(l.Manuscript("doomed"))
	g.probe("a laptop keeps a deleted manuscript", m.Text(), "unsent "+saved)
	l.SetOffline(false)
	sure(errors.Join(m.WaitSynced(ctx), l.Close()))
	g.probe("a deleted manuscript, made again, has no word that its laptop typed", strings.Fields(textOf(g.export("doomed"))), `\[anew\]`)
	g.probe("its laptop tells of a fallback", told.Load(), "true")
	l = must(client.Open(g.Dir+"/dora", o))
	copies := must(l.Copies())
	g.probe("and keeps a copy", len(copies) == 1 && copies[0].Delta.Text() == "unsent "+saved, "true")
	sure(l.Close())
}

// crowd has new laptops open a long manuscript together while nobody else follows it, so that they are lent a snapshot
// of the present, and nobody is sent the entries just before it.
func (t troublemaker) crowd(token string) (ps []*process) {
	j := job{Rate: 20, Token: token, Docs: []string{"crowd"}, SyncFirst: true}
	var heals []func()
	for i := range 8 {
		ps = append(ps, t.laptop(fmt.Sprint("crowd", i), j))
		heals = append(heals, t.Isolate(ps[i].Name, offline))
	}
	j.Paste = 24_000
	author := t.laptop("author", j)
	t.Start(ps...)
	t.startSynced(author)
	t.progress("entry", 2000)
	t.tell([]*process{author}, false)
	time.Sleep(8 * time.Second) // for its cuts
	rig.Kill(author)
	t.note("a crowd arrives")
	synced := t.rec.tally("synced")
	rig.Pause(t.Stores...) // so that they all wait for one commit
	for _, heal := range heals {
		heal()
	}
	time.Sleep(500 * time.Millisecond)
	rig.Resume(t.Stores...)
	t.expect("the crowd to sync", func() bool { return t.rec.tally("synced") == synced+len(ps) })
	t.progress("entry", 3000)
	t.api("DELETE", "/v1/laptops/writers%2Fauthor", "")
	t.progress("entry", 5000)
	t.tell(ps, false)
	return ps
}

// backups demands that each backup and each named version is the replay of a prefix of one of the histories.
func (m *manuscript) backups(histories ...*manuscript) {
	for _, b := range slices.Concat(m.events["backup"], m.events["version"]) {
		m.tested["manuscripts in "+b.What+"s"]++
		if !slices.ContainsFunc(histories, func(h *manuscript) bool { return h.passedThrough(b) }) {
			m.fail(b.What, "%s: the %s begun at %v is of no index that the log had then", m.name, b.What, time.Unix(0, b.T))
		}
	}
}

// passedThrough reports whether a copy is of a prefix of the log, with all that anybody had been sent when it was asked for.
func (m *manuscript) passedThrough(b Event) bool {
	madeAt := map[Stamp]int64{}
	for _, e := range m.events["made"] {
		for _, edit := range e.Edits {
			madeAt[edit.Stamp] = e.T
		}
	}
	length := make([]int, len(m.log)) // of the text at each index, which saves reading most of them
	for _, c := range m.replay.chars {
		changes, shown := c.changes(), false
		slices.SortFunc(changes, func(a, b birth) int { return cmp.Compare(a.index, b.index) })
		for _, at := range changes {
			if at.index != never && c.shows(upTo(at.index)) != shown {
				shown = !shown
				length[at.index] += map[bool]int{true: 1, false: -1}[shown]
			}
		}
	}
	for i := 1; i < len(length); i++ {
		length[i] += length[i-1]
	}
	from, got := 0, glyphsOf(b.Shows)
	for i, e := range m.log {
		if e.Text == "" && e.T < b.T {
			from = i
		}
	}
	for _, e := range m.log[from:] {
		if e.T == forever || slices.ContainsFunc(e.Entry.Edits, func(x Edit) bool { return madeAt[x.Stamp] > b.Until }) {
			return false
		}
		if length[e.N] == len(got) && slices.Equal(got, m.replay.read(e.N, nil)) {
			return true
		}
	}
	return false
}

// fullDisks demands that what is typed while a laptop cannot write is neither acknowledged nor sent.
func (m *manuscript) fullDisks() {
	told, pushed := m.told(), map[Stamp]int64{}
	for _, e := range slices.Backward(m.events["push"]) {
		for _, edit := range e.Entry.Edits {
			pushed[edit.Stamp] = e.T
		}
	}
	for _, f := range m.events["full"] {
		during := func(t int64) bool { return t > f.T && t < f.Until }
		for _, e := range m.events["made"] {
			if e.Run == f.Run && during(e.T) {
				if m.tested["edits on a full disk"]++; during(told(e).acknowledged) || during(pushed[e.Edits[0].Stamp]) {
					m.fail("durable", "%s: run %d acknowledged or sent action %d while its disk was full", m.name, e.Run, e.N)
				}
			}
		}
	}
}
