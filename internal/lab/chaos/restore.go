//go:build linux

package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/protocol"
)

// The restore test loses every disk of a cluster at work, and restores it from its newest backup. Groups of laptops
// have been cut off one after another, so each holds another part of the lost log, and they go on typing. They return
// in a random order, while newcomers write and processes are killed in the middle of adoptions.
// No laptop may fall back, and the record must pass the same check as in the fault test.

type restoreOptions struct {
	options
	web      string        // the JavaScript package's directory; or "" for no browser
	bookSize int           // characters in each of the large manuscripts
	stage    time.Duration // between the steps of the story
	crashes  int           // at most, while one group offers its states
}

// A group is laptops that leave and return together.
type group struct {
	*gate
	name      string
	processes []*node
}

type restoreRun struct {
	*restoreOptions
	*cluster
	out    io.Writer
	random *rand.Rand
	env    []string // for the operator's commands

	old, books, young *fleet // manuscripts that the backup has, large ones that it has, and ones made after it
	groups            []*group
	newcomers         []*node
	browser           *browser
	offers            atomic.Int64 // parts of offers that have passed a gate
	disaster          disaster
}

func (o *restoreOptions) torment(c *cluster, w io.Writer) error {
	r := &restoreRun{restoreOptions: o, cluster: c, out: w, random: rand.New(rand.NewPCG(o.seed, 0))}
	if err := r.prepare(); err != nil {
		return err
	}
	witness, err := r.startWitness()
	if err != nil {
		return err
	}
	defer witness.close()
	for _, step := range []func() error{r.workAndBackUp, r.loseTheCluster, r.restore, r.recover, r.endRecovery, r.judge} {
		if err := errors.Join(step(), c.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoreRun) say(format string, args ...any) {
	fmt.Fprintln(r.out, time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *restoreRun) wait() { rig.Sleep(r.ctx, r.stage) }

// operate runs an operator's command, and decodes its JSON unless result is nil.
func (r *restoreRun) operate(result any, args ...string) error {
	said, err := r.Run(patience, r.env, append(args, "--json")...)
	if err != nil {
		return fmt.Errorf("stet %s: %w: %s", strings.Join(args, " "), err, said)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal([]byte(said[strings.Index(said, "{"):]), result) // progress may come first
}

func (r *restoreRun) fleets() []*fleet { return []*fleet{r.old, r.books, r.young} }

func (r *restoreRun) prepare() error {
	secret, err := auth.LoadSecret(r.SecretFile())
	if err != nil {
		return err
	}
	admin := secret.Mint(auth.Claims{Subject: "operator", Expires: time.Now().Add(48 * time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
	r.env = []string{"STET_SERVER=" + r.Servers[0].HTTP, "STET_TOKEN=" + admin}

	derive := func(prefix string, manuscripts int, rate float64) *fleet {
		f := r.fleet
		f.prefix, f.data, f.manuscripts, f.rate = prefix, r.Path(prefix), manuscripts, rate
		return &f
	}
	r.old = derive("old", r.manuscripts, r.rate*0.7)
	r.young = derive("young", max(shelf, r.manuscripts/4), r.rate*0.2)
	r.books = derive("book", shelf, min(200, r.rate*0.1))
	r.books.filled = r.bookSize
	r.old.joined, r.books.joined = true, true

	r.laptops = nil
	for i := range r.processes {
		g, err := r.addGroup(fmt.Sprint("group", i), func(string, []byte) {})
		if err != nil {
			return err
		}
		for _, f := range r.fleets() {
			g.processes = append(g.processes, r.newLaptops(f, i, []string{g.address}))
		}
		r.laptops = append(r.laptops, g.processes...)
	}
	for _, f := range []*fleet{r.old, r.books} {
		r.newcomers = append(r.newcomers, r.newLaptops(f, f.processes, f.servers))
	}
	if r.web == "" {
		return nil
	}
	return r.prepareBrowser()
}

func (r *restoreRun) addGroup(name string, sent func(manuscript string, message []byte)) (*group, error) {
	g, err := newGate(r.ctx, r.Servers, func(manuscript string, message []byte) {
		if protocol.KindOf(message) == protocol.MsgOffer {
			r.offers.Add(1)
		}
		sent(manuscript, message)
	})
	r.groups = append(r.groups, &group{gate: g, name: name})
	return r.groups[len(r.groups)-1], err
}

func (r *restoreRun) prepareBrowser() error {
	record, err := newRecorder(r.record)
	if err != nil {
		return err
	}
	r.browser = &browser{name: "browser", record: record, manuscripts: []string{r.old.name(0), r.old.name(1), r.books.name(0), r.young.name(0)}}
	g, err := r.addGroup("the browser", r.browser.sent)
	if err != nil {
		return err
	}
	token, err := r.token()
	if err != nil {
		return err
	}
	process, err := r.browser.serve(r.cluster, g.gate, r.web, token)
	g.processes = []*node{process}
	return err
}

func (r *restoreRun) tellBrowser(order string) error {
	if r.browser == nil {
		return nil
	}
	return r.browser.tell(r.cluster, order)
}

// startWitness starts a laptop that only reads, and records in which window it hears of each edit.
func (r *restoreRun) startWitness() (*crowd, error) {
	record, err := newRecorder(r.record)
	if err != nil {
		return nil, err
	}
	c, err := newCrowd(r.Path(witness), record)
	for _, f := range r.fleets() {
		for i := 0; i < f.manuscripts && err == nil; i += 100 {
			err = c.add(f, witness, i, min(i+100, f.manuscripts), false)
		}
	}
	return c, err
}

// killSoon starts an operator's command, and kills it at a random moment.
func (r *restoreRun) killSoon(within time.Duration, args ...string) (killed bool) {
	_, err := r.Run(time.Duration(1+r.random.Int64N(int64(within))), r.env, args...)
	return errors.Is(err, context.DeadlineExceeded)
}

func (r *restoreRun) workAndBackUp() error {
	early := slices.DeleteFunc(slices.Clone(r.laptops), func(n *node) bool { return strings.HasPrefix(n.Name, r.young.prefix) })
	r.Start(early...)
	r.acknowledge(early)
	var took time.Duration
	for range 2 {
		r.wait()
		started := time.Now()
		if err := r.operate(nil, "backup", r.Path("backups")+"/"); err != nil {
			return err
		}
		took = time.Since(started)
		r.say("backed up in %v", took.Round(time.Millisecond))
	}
	r.Start(r.laptops...)
	r.acknowledge(r.laptops)
	if r.browser != nil {
		r.Start(r.groups[len(r.groups)-1].processes...)
	}
	if err := errors.Join(r.tellBrowser(paused), r.tellBrowser(keepEditing)); err != nil {
		return err
	}
	r.wait()
	r.say("a later backup takes its pins, but is never stored")
	_, err := r.Run(patience, r.env, "backup", "-")
	return err
}

func (r *restoreRun) shuffledGroups() []*group {
	groups := slices.Clone(r.groups)
	r.random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return groups
}

func (r *restoreRun) loseTheCluster() error {
	groups := r.shuffledGroups()
	for i, g := range groups {
		if r.wait(); i == len(groups)-1 {
			r.say("every node and disk is lost, while %s is still connected", g.name)
			rig.Kill(r.Nodes()...)
		} else {
			r.say("%s is cut off", g.name)
		}
		g.setShut(true)
	}
	for _, store := range r.Stores {
		if err := store.SwapDisk(""); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoreRun) restore() error {
	r.Start(r.Stores...)
	if err := r.Ready(r.Stores...); err != nil {
		return err
	}
	restore := r.Direct(rig.List(r.Stores), "restore", r.Path("backups"), "--no-revocations")
	kills := 0
	for within := 20 * time.Millisecond; kills < 20 && r.killSoon(within, restore...); within += within / 2 {
		kills++
	}
	if err := r.operate(nil, restore...); err != nil {
		return err
	}
	r.say("restored, after being killed %d times", kills)
	r.wait() // by then every laptop has read all that the lost servers sent
	r.disaster.restored = time.Now().UnixMilli()
	r.Start(r.Servers...)
	return r.Ready(r.Servers...)
}

// A recoveryReport is what stet recovery prints.
type recoveryReport struct {
	Manuscripts int        `json:"manuscripts"`
	Adopted     int        `json:"adopted"`
	Away        []struct{} `json:"laptops_away"`
}

func (r *restoreRun) recover() error {
	r.say("newcomers write on the restored backup")
	r.laptops = append(r.laptops, r.newcomers...)
	r.Start(r.newcomers...)
	r.acknowledge(r.newcomers)
	for _, g := range r.shuffledGroups() {
		r.say("%s returns", g.name)
		rig.Kill(g.processes...) // so that it tries the network at once
		g.setShut(false)
		r.Start(g.processes...)
		for range r.crashes {
			if !r.awaitOffer() {
				break
			}
			if err := r.crash(g); err != nil {
				return err
			}
		}
		r.wait()
	}
	started := time.Now()
	var report recoveryReport
	err := eventually(r.ctx, func() error {
		if err := r.operate(&report, "recovery"); err != nil || len(report.Away) == 0 {
			return err
		}
		return fmt.Errorf("%d laptops are not back", len(report.Away))
	})
	r.say("after %v more every laptop is back; %d of %d manuscripts have adopted a state",
		time.Since(started).Round(time.Millisecond), report.Adopted, report.Manuscripts)
	if err == nil && report.Adopted < report.Manuscripts/2 {
		err = errors.New("few states were adopted, so the run shows too little")
	}
	return err
}

// awaitOffer reports whether a part of an offer passes a gate soon.
func (r *restoreRun) awaitOffer() bool {
	before := r.offers.Load()
	for end := time.Now().Add(2 * r.stage); time.Now().Before(end) && r.offers.Load() == before; {
		time.Sleep(time.Millisecond)
	}
	return r.offers.Load() != before
}

// crash kills something while offers are being sent, checked, logged, stored or taken up by the other laptops.
func (r *restoreRun) crash(offering *group) error {
	victims := [][]*node{r.Servers, r.Servers[r.random.IntN(len(r.Servers)):][:1], r.Stores, r.Nodes(), offering.processes, r.newcomers}
	chosen := victims[r.random.IntN(len(victims))]
	delay := time.Duration(r.random.Int64N(int64(time.Millisecond << r.random.IntN(10))))
	time.Sleep(delay)
	rig.Kill(chosen...)
	var names []string
	for _, n := range chosen {
		names = append(names, n.Name)
	}
	r.say("    killed %v after an offer: %s", delay.Round(100*time.Microsecond), strings.Join(names, " "))
	r.Start(chosen...)
	return r.Ready(r.Nodes()...)
}

// stopTyping returns once every edit is saved.
func (r *restoreRun) stopTyping() error {
	r.acknowledge(r.laptops) // so that none is still starting
	rig.Terminate(r.laptops...)
	return r.tellBrowser(paused)
}

func (r *restoreRun) endRecovery() error {
	if err := r.stopTyping(); err != nil {
		return err
	}
	r.disaster.recovered = map[string]recoveryEnd{}
	for _, f := range r.fleets() {
		if err := f.saveAll(r.ctx); err != nil {
			return err
		}
		for i := range f.manuscripts {
			var stat struct {
				Cut   uint32 `json:"cut"`
				Edits int    `json:"edits_since_cut"`
			}
			if err := r.operate(&stat, "stat", f.name(i)); err != nil {
				return err
			}
			end := recoveryEnd{cut: stat.Cut, edits: stat.Edits, readers: writers + 1}
			if f.joined {
				end.readers++
			}
			if r.browser != nil && slices.Contains(r.browser.manuscripts, f.name(i)) {
				end.readers++
			}
			r.disaster.recovered[f.name(i)] = end
		}
	}
	r.say("the recovery is ended, and work goes on")
	if err := r.operate(nil, "recovery", "--end"); err != nil {
		return err
	}
	err := eventually(r.ctx, func() error { // so that the count of each recovery's window is final
		for name := range r.disaster.recovered {
			if err := r.operate(nil, "cut", name); err != nil {
				return err
			}
		}
		return nil
	})
	r.Start(r.laptops...)
	err = errors.Join(err, r.tellBrowser(keepEditing))
	r.wait()
	return errors.Join(err, r.stopTyping())
}

func (r *restoreRun) judge() error {
	err := r.operate(nil, "retire", "--everywhere", "backup") // or its pin would keep some dead text
	for _, f := range r.fleets() {
		size, unsettled := f.settle(r.ctx)
		r.say("%d %s manuscripts read as %d bytes of JSON", f.manuscripts, f.prefix, size)
		err = errors.Join(err, unsettled)
	}
	err = errors.Join(err, r.tellBrowser(final))
	v, broken := check(r.record, &r.disaster)
	return errors.Join(err, broken, json.NewEncoder(r.out).Encode(v))
}
