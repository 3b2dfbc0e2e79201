package siege_test

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/siege"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// These tests assert what happens and in what order, never how quickly. "make bench-siege" has the times.

const (
	opening = "It was a dark night.\n"
	book    = "attacked"
)

// A town is one server with one partition and one core for cuts, so that its manuscripts share all that they can.
// Ann is honest. She has a book of her own, and has the attacked one open too; version 1 is its opening.
type town struct {
	*apitest.Site
	t             *testing.T
	store         store.Store
	own, attacked *client.Manuscript
}

func newSite(t *testing.T, st store.Store, config limits.Config) *town {
	site := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, Cutters: 1, CutCores: 1, Limits: config})
	return &town{Site: site, t: t, store: st}
}

func newTown(t *testing.T, config limits.Config) *town {
	w := newSite(t, new(store.Memory), config)
	ann := w.laptopOf("ann")
	w.own, w.attacked = w.Synced(ann, "own"), w.Synced(ann, book)
	w.attacked.Watch(func(delta.Delta) {})
	w.write(w.attacked, opening)
	w.Do(201, w.Admin, "POST", "manuscripts/"+book+"/versions", `{"name": "before"}`)
	return w
}

func (w *town) ok(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *town) tokenOf(subject string) string {
	return w.Token(subject, map[string]auth.Level{"*": auth.Write})
}

func (w *town) laptopOf(subject string) *client.Laptop {
	return w.Laptop(client.Options{Token: w.tokenOf(subject)})
}

func (w *town) write(m *client.Manuscript, words string) {
	w.t.Helper()
	w.ok(m.Insert(0, words))
	w.ok(m.WaitSaved(w.Ctx))
}

func (w *town) address() string { return strings.TrimPrefix(w.URLs[0], "http://") }

func (w *town) status() api.Cluster {
	return apitest.JSON[api.Cluster](w.Do(200, w.Admin, "GET", "cluster", ""))
}

// met returns how often a limit has been met, by the server's metrics.
func (w *town) met(limit limits.Limit) float64 { return w.metric("stet_limited_total", string(limit)) }

func (w *town) metric(name, label string) (value float64) {
	for _, family := range apitest.Must(w.Servers[0].Metrics().Gather()) {
		for _, m := range family.Metric {
			if family.GetName() == name && (label == "" || m.Label[0].GetValue() == label) {
				value += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return value
}

// annWorks has her type, and her book cut, until stop is closed. Every edit and every cut must go through.
func (w *town) annWorks(stop <-chan struct{}) {
	w.t.Helper()
	_, err := siege.Bystander{Server: w.address(), Admin: w.Admin, Own: w.own}.Work(w.Ctx, stop)
	w.ok(err)
	w.write(w.own, "a")
	w.Do(200, w.Admin, "POST", "manuscripts/own/cut", "")
}

// withstand has Eve attack while Ann works. It goes on until the attack has ended, or else until a limit holds it back;
// Eve then stays connected until the test ends.
func (w *town) withstand(name string, size int, heldBy limits.Limit) (out siege.Outcome) {
	w.t.Helper()
	attack := apitest.Must(siege.Find(name))
	attack.Size = size
	ctx, cancel := context.WithCancel(w.Ctx)
	w.t.Cleanup(cancel)
	outcome := make(chan siege.Outcome, 1)
	go func() {
		out, err := attack.Run(ctx, siege.Target{Server: w.address(), Token: w.tokenOf("eve"), Book: book})
		if err != nil {
			w.t.Error(err)
		}
		outcome <- out
	}()
	stop := make(chan struct{})
	go func() {
		defer close(stop)
		for len(outcome) == 0 && (heldBy == "" || w.met(heldBy) == 0) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	w.annWorks(stop)
	if heldBy == "" {
		return <-outcome
	}
	if w.met(heldBy) == 0 {
		w.t.Fatalf("the attack ended without meeting --limit-%s", heldBy)
	}
	return out
}

// expectLimited checks that the status names Eve, and nobody else.
func (w *town) expectLimited() {
	w.t.Helper()
	limited := w.status().Limited
	if len(limited) == 0 || slices.ContainsFunc(limited, func(e limits.Encounter) bool { return e.Subject != "eve" }) {
		w.t.Errorf("the status says that these are limited: %v", limited)
	}
}

// expectOpens checks that a new editor can read and write the attacked book, and that it can be cut.
func (w *town) expectOpens() {
	w.t.Helper()
	m := w.Synced(w.laptopOf("ben"), book)
	w.write(m, "!")
	if !strings.Contains(m.Text(), opening) {
		w.t.Error("the book has lost its opening")
	}
	// The API stops waiting for a cut after 30 s, which would make this a test of the machine's speed.
	report, err := w.Servers[0].Call(w.Ctx, book, link.Cut, 0)
	w.ok(err)
	if !report.Done {
		w.t.Error("the book took no cut")
	}
}

// restore is "stet versions restore NAME 1 --discard".
func (w *town) restore() {
	w.t.Helper()
	w.Do(200, w.Admin, "POST", "manuscripts/"+book+"/versions/1/restore", `{"discard": true}`)
}

// slowWork makes a subject that has used up its burst stay in debt for the rest of a test.
var slowWork = limits.Config{Work: 0.001}

func TestAttacksOnOneBook(t *testing.T) {
	for _, c := range []struct {
		name   string
		heldBy limits.Limit
	}{
		{"dead-text", limits.Work},
		{"nested-comments", ""},
		{"long-marks", limits.Work},
		{"one-letter-runs", limits.Work},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newTown(t, slowWork)
			w.withstand(c.name, apitest.Must(siege.Find(c.name)).Size, c.heldBy)
			if c.heldBy != "" {
				w.expectLimited()
			}
			w.expectOpens()

			w.restore()
			w.Eventually("Ann has the version", func() bool { return w.attacked.Text() == opening })
			w.write(w.attacked, "Again. ")
		})
	}
}

func expectRefusal(t *testing.T, out siege.Outcome, accepted int, limit limits.Limit) {
	t.Helper()
	if out.Accepted != accepted || out.Refusal == nil || !strings.Contains(out.Refusal.Reason, "--limit-"+string(limit)) {
		t.Fatalf("%d were accepted, not %d; the last refusal was: %v", out.Accepted, accepted, out.Refusal)
	}
}

func TestInventedLaptopsLockNobodyOutAndOneCommandRetiresThem(t *testing.T) {
	w := newTown(t, limits.Config{Work: 100}) // or she would be slowed down long before her 5,000th try
	expectRefusal(t, w.withstand("laptops", 5000, ""), limits.Defaults.Laptops, limits.Laptops)
	w.expectLimited()
	w.expectOpens()

	w.Do(200, w.Admin, "DELETE", "pins?subject=eve", "")
	ledger := apitest.Must(w.Servers[0].Call(w.Ctx, book, link.Stat, 0)).Ledger
	for _, m := range ledger.Members {
		if !m.Gone() && strings.HasPrefix(m.Name, "eve") {
			t.Fatal("one of Eve's laptops still has its place")
		}
	}
}

func TestCreatingManuscriptsIsSlowedDown(t *testing.T) {
	w := newTown(t, limits.Config{})
	w.withstand("manuscripts", 62_000, limits.Work)
	w.expectLimited()
	w.write(w.Synced(w.laptopOf("ben"), "new"), opening)
}

func TestCreatingManuscriptsMeetsAQuota(t *testing.T) {
	config := limits.Config{Manuscripts: 100, Work: 100}
	w := newTown(t, config)
	expectRefusal(t, w.withstand("manuscripts", 1000, ""), 100, limits.Manuscripts)
	w.expectLimited()
	w.Do(429, w.tokenOf("eve"), "PUT", "manuscripts/another", "")
	w.Do(201, w.tokenOf("ben"), "PUT", "manuscripts/another", "")

	w.Stop()
	w = newSite(t, w.store, config)
	if out := w.attackOnce("manuscripts", 1000); out.Accepted > 50 {
		t.Errorf("a server that had never seen Eve let her create %d more", out.Accepted)
	}
}

func TestAtItsQuotaOfBytesALaptopKeepsItsEditsAndSendsThemLater(t *testing.T) {
	w := newTown(t, limits.Config{StoredMiB: 1})
	laptop := w.laptopOf("eve")
	m := w.Synced(laptop, book)
	var err error
	for range 12 {
		w.ok(m.Insert(0, strings.Repeat("x", 100_000)))
		err = m.WaitSaved(w.Ctx)
	}
	if err == nil || !strings.Contains(err.Error(), "--limit-stored-mib") {
		t.Fatal("the last edit got:", err)
	}
	w.write(w.own, "a")

	w.Stop()
	w.Start(server.Config{Store: w.store, Partitions: 1}) // with the default quota
	laptop.SetToken(w.tokenOf("eve"))                     // or it would try again only after 30 s
	w.ok(m.WaitSaved(w.Ctx))
	if saved := w.Synced(w.laptopOf("ben"), book).Text(); len(saved) != 1_200_000+len(opening) {
		t.Errorf("%d characters are saved", len(saved))
	}
}

func (w *town) attackOnce(name string, size int) siege.Outcome {
	attack := apitest.Must(siege.Find(name))
	attack.Size = size
	return apitest.Must(attack.Run(w.Ctx, siege.Target{Server: w.address(), Token: w.tokenOf("eve"), Book: book}))
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

func TestUnfinishedMessagesWithoutATokenTakeLittleMemory(t *testing.T) {
	const connections = 400 // each takes two open files here, and some systems allow only 1,024
	w := newTown(t, limits.Config{})
	attack := apitest.Must(siege.Find("unfinished"))
	attack.Size = connections
	before := liveBytes()
	ctx, cancel := context.WithTimeout(w.Ctx, time.Second)
	defer cancel()
	most := 0
	go func() { _, _ = attack.Run(ctx, siege.Target{Server: w.address()}) }()
	measured := make(chan struct{})
	go func() {
		defer close(measured)
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			most = max(most, liveBytes())
		}
	}()
	w.annWorks(measured)
	// Each has sent a megabyte. This counts the attacker's own memory too.
	if each := (most - before) / connections; each > 200<<10 {
		t.Errorf("each connection takes %d bytes", each)
	}
}

func TestConnectionsWithoutATokenKeepNoLaptopOut(t *testing.T) {
	w := newTown(t, limits.Config{Anonymous: 20})
	w.withstand("unfinished", 200, limits.Anonymous)
	w.expectOpens()
}

// Cleo's own copy is by then too heavily marked for the fallback to read whole.
func TestAnOfflineEditOutlivesTheRestoreOfABookThatWasBuriedInComments(t *testing.T) {
	returnToARestoredBook(t, 4000, 0)
	returnToARestoredBook(t, 4000, text.UsualMarkLimit)
}

func TestALaptopWithoutAMarkLimitKeepsItsOfflineEditToABuriedBook(t *testing.T) {
	returnToARestoredBook(t, 500, 0)
}

func TestALaptopWithoutAMarkLimitCanAffordToLeaveABuriedBook(t *testing.T) {
	if testing.Short() {
		t.Skip("it nests 4,000 comments")
	}
	if took := returnToARestoredBook(t, 4000, 0); took > 1500 {
		t.Errorf("her return has allocated %d MiB", took)
	}
}

func TestARetiredLaptopBringsItsEditIntoABookThatIsStillBuried(t *testing.T) {
	if testing.Short() {
		t.Skip("it nests 4,000 comments")
	}
	const comments = 4000
	w := newTown(t, limits.Config{})
	laptop := w.Laptop(client.Options{Token: w.tokenOf("cleo"), Name: "desk", MarkLimit: text.UsualMarkLimit})
	m := w.Synced(laptop, book)
	w.ok(m.Insert(0, "A"))
	w.ok(m.WaitSynced(w.Ctx))
	w.attackOnce("nested-comments", comments)
	w.Eventually("Cleo has the comments", func() bool { return len(m.Marks()) == comments })
	laptop.SetOffline(true)
	w.ok(m.Insert(m.Len()/2, " Written offline."))
	w.Do(200, w.Admin, "DELETE", "laptops/cleo%2Fdesk", "")

	laptop.SetOffline(false)
	w.ok(m.WaitSaved(w.Ctx))
	w.Eventually("Ann has Cleo's text", func() bool { return w.attacked.Text() == m.Text() })
	if got := len(w.attacked.Marks()); got != comments || !strings.Contains(m.Text(), "Written offline.") {
		t.Errorf("there are %d marks on %.80q", got, m.Text())
	}
}

// returnToARestoredBook returns the MiB that Cleo's return has allocated.
func returnToARestoredBook(t *testing.T, comments, markLimit int) uint64 {
	w := newTown(t, limits.Config{})
	laptop := w.Laptop(client.Options{Token: w.tokenOf("cleo"), MarkLimit: markLimit})
	m := w.Synced(laptop, book)
	w.attackOnce("nested-comments", comments)
	w.Eventually("Cleo has the comments", func() bool { return len(m.Marks()) == comments })
	laptop.SetOffline(true)
	w.ok(m.Insert(m.Len(), " Written offline."))

	w.restore()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	laptop.SetOffline(false)
	w.Eventually("Ann has Cleo's edit", func() bool { return strings.Contains(w.attacked.Text(), "Written offline.") })
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}
