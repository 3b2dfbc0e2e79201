package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// hookedOwners calls a function before each request that it passes on.
type hookedOwners struct {
	backup.Owners
	before func() error
}

func (h hookedOwners) Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
	if err := h.before(); err != nil {
		return link.Report{}, err
	}
	return h.Owners.Call(ctx, name, op, id)
}

// A library is a cluster with three manuscripts, which are cut only on request.
type library struct {
	*apitest.Site
	t     *testing.T
	store store.Store
}

var books = []string{"a", "b", "c"}

func newLibrary(t *testing.T) *library {
	t.Parallel()
	l := &library{t: t, store: memory()}
	l.Site = apitest.New(t, 1).Start(server.Config{Store: l.store, Partitions: 2})
	for _, name := range books {
		l.Do(201, l.Admin, "PUT", "manuscripts/"+name, "")
	}
	return l
}

func (l *library) cut(names ...string) {
	for _, name := range names {
		l.Do(200, l.Admin, "POST", "manuscripts/"+name+"/cut", "")
	}
}

func (l *library) write(owners backup.Owners) (id string, b []byte) {
	var out bytes.Buffer
	if err := backup.Write(l.Ctx, &out, l.store, owners); err != nil {
		l.t.Fatal(err)
	}
	return verify(l.t, out.Bytes()).ID, out.Bytes()
}

// expectPins takes the cut that each point keeps of each manuscript, as in "0/2 0/1 0/0".
func (l *library) expectPins(want string) {
	l.t.Helper()
	got := ""
	for _, name := range books {
		report := apitest.Must(l.Servers[0].Call(l.Ctx, name, link.Stat, 0))
		var cuts []string
		for _, point := range report.BackupPoints {
			cut := report.Ledger.CutOf(point.ID)
			if cuts = append(cuts, fmt.Sprint(cut)); report.Ledger.Pin(cut) == nil {
				l.t.Fatalf("%s does not keep cut %d", name, cut)
			}
		}
		got += " " + cmp.Or(strings.Join(cuts, "/"), "-")
	}
	if got[1:] != want {
		l.t.Fatalf("the pins are %s, not %s", got[1:], want)
	}
}

func (l *library) confirm(status int, id string) {
	l.t.Helper()
	l.Do(status, l.Admin, "POST", "backups/"+id+"/confirm", "")
}

func TestABackupReleasesThePinsOfTheLastOnlyOnceItIsConfirmed(t *testing.T) {
	l := newLibrary(t)
	l.write(nil)
	l.expectPins("- - -")
	monday, _ := l.write(l.Servers[0])
	l.expectPins("0 0 0")
	l.confirm(204, monday)
	l.expectPins("0 0 0")

	l.cut("a", "b")
	abandoned, _ := l.write(l.Servers[0])
	l.expectPins("0/1 0/1 0/0")
	l.cut("a")
	var calls atomic.Int32
	tuesday, _ := l.write(afterPin{l.Servers[0], func() { calls.Add(1) }})
	if calls.Load() != 0 {
		t.Errorf("%d manuscripts were pinned, though none was cut during the backup", calls.Load())
	}
	l.confirm(409, abandoned)
	l.confirm(204, monday)
	l.expectPins("0/1/2 0/1/1 0/0/0")
	l.confirm(204, tuesday)
	l.confirm(204, tuesday)
	l.confirm(409, monday)
	l.expectPins("2 1 0")
}

func TestAnInterruptedConfirmationIsFinishedByTheNextBackup(t *testing.T) {
	l := newLibrary(t)
	id, _ := l.write(l.Servers[0])
	if backup.Confirm(l.Ctx, l.store, hookedOwners{l.Servers[0], func() error { return io.EOF }}, id) == nil {
		t.Fatal("the failure was not reported")
	}
	l.cut(books...)
	l.write(l.Servers[0])
	l.expectPins("0/1 0/1 0/1")
}

func TestAManuscriptThatIsCutAfterItsPinIsPinnedAgain(t *testing.T) {
	l := newLibrary(t)
	l.cut("b", "c")
	l.write(l.Servers[0])
	var cuts atomic.Int32
	_, b := l.write(afterPin{l.cuttingAfterPoints("a"), func() {
		if cuts.Add(1) <= 3 {
			l.cut("a")
		}
	}})
	l.expectPins("0/4 1/1 1/1")
	expectPinned(t, b)
}

// cuttingAfterPoints returns owners that cut a manuscript as soon as its partition has logged a point, so that it must be pinned again.
func (l *library) cuttingAfterPoints(book string) backup.Owners {
	return ownersFunc(func(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
		if op == link.ReadBackupPoints && catalog.PartitionOf(name, 2) == catalog.PartitionOf(book, 2) {
			defer l.cut(book)
		}
		return l.Servers[0].Call(ctx, name, op, id)
	})
}

type ownersFunc link.Caller

func (f ownersFunc) Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
	return f(ctx, name, op, id)
}

// afterPin calls a function after each request for a pin.
type afterPin struct {
	backup.Owners
	after func()
}

func (a afterPin) Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
	if op == link.PinAgain {
		defer a.after()
	}
	return a.Owners.Call(ctx, name, op, id)
}

func expectPinned(t *testing.T, b []byte) {
	t.Helper()
	if _, found, err := backup.Check(t.Context(), bytes.NewReader(b), false, quiet); err != nil || len(found.Unpinned) > 0 {
		t.Errorf("the backup has no pin on %v: %v", found.Unpinned, err)
	}
}

// cuttingOwners cut one manuscript right after each time that it is pinned.
type cuttingOwners struct {
	backup.Owners
	restless string
}

func (c cuttingOwners) Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
	report, err := c.Owners.Call(ctx, name, op, id)
	if err == nil && name == c.restless {
		_, err = c.Owners.Call(ctx, name, link.Cut, 0)
	}
	return report, err
}

func TestAManuscriptThatIsCutWithoutPauseStopsNoBackup(t *testing.T) {
	l := newLibrary(t)
	var out bytes.Buffer
	if err := backup.Write(l.Ctx, &out, l.store, cuttingOwners{l.cuttingAfterPoints("b"), "b"}); err != nil {
		t.Fatal(err)
	}
	summary, found, err := backup.Check(l.Ctx, &out, true, quiet)
	if err != nil || summary.Manuscripts != len(books) || fmt.Sprint(found.Unpinned) != "[b]" {
		t.Fatal(summary, found, err)
	}
	l.confirm(204, summary.ID)
}

func TestOfTwoBackupsAtOnceTheEarlierFails(t *testing.T) {
	l := newLibrary(t)
	var later atomic.Value
	var started atomic.Bool
	err := backup.Write(l.Ctx, io.Discard, l.store, afterPin{l.cuttingAfterPoints("a"), func() {
		if !started.Swap(true) {
			id, _ := l.write(l.Servers[0])
			later.Store(id)
		}
	}})
	if !errors.Is(err, backup.ErrSuperseded) {
		t.Fatal(err)
	}
	l.confirm(204, later.Load().(string))
	l.expectPins("1 0 0")
}

func TestAnOperatorFollowsAndEndsARecovery(t *testing.T) {
	l := newLibrary(t)
	expect := func(method, path, want string) {
		t.Helper()
		r := apitest.JSON[api.Recovery](l.Do(200, l.Admin, method, path, ""))
		got := fmt.Sprintf("open %v, %d manuscripts, %d adopted, %d waiting, %d back", r.Open, r.Manuscripts, r.Adopted, r.Waiting, r.LaptopsBack)
		for _, away := range r.LaptopsAway {
			got += fmt.Sprintf(", %s away from %d", away.Name, away.Manuscripts)
		}
		if got != want {
			t.Fatalf("%s %s\ngot  %s\nwant %s", method, path, got, want)
		}
	}
	expect("GET", "recovery", "open false, 0 manuscripts, 0 adopted, 0 waiting, 0 back")
	ann, ben := l.Laptop(client.Options{Name: "ann"}), l.Laptop(client.Options{Name: "ben"})
	annsA := l.Synced(ann, "a")
	l.Synced(ben, "b")
	l.Synced(ben, "c")
	_, b := l.write(l.Servers[0])
	annsA.Insert(0, "Lost, and found.")
	l.cut("a")
	l.Synced(ann, "a")
	ann.SetOffline(true)
	ben.SetOffline(true)
	l.Stop()

	time.Sleep(time.Second) // the ledger's times are whole seconds
	l.store = memory()
	restore(t, b, l.store, 3)
	l.Start(server.Config{Store: l.store, Partitions: 3})
	l.Do(409, l.Admin, "POST", "manuscripts/a/cut", "")
	expect("GET", "manuscripts/a/recovery", "open true, 1 manuscripts, 0 adopted, 1 waiting, 0 back, root/ann away from 1")
	ann.SetOffline(false)
	l.Synced(ann, "a")
	expect("GET", "recovery", "open true, 3 manuscripts, 1 adopted, 2 waiting, 1 back, root/ben away from 2")
	if got := l.Do(200, l.Admin, "GET", "manuscripts/a/content", ""); got != "Lost, and found.\n" {
		t.Errorf("got %q", got)
	}

	expect("DELETE", "manuscripts/b/recovery", "open false, 0 manuscripts, 0 adopted, 0 waiting, 0 back")
	l.Do(404, l.Admin, "DELETE", "manuscripts/nothing/recovery", "")
	l.cut("b")
	expect("GET", "recovery", "open true, 2 manuscripts, 1 adopted, 1 waiting, 1 back, root/ben away from 1")
	ben.SetOffline(false) // he has nothing that the backup lacks
	l.Synced(ben, "c")
	expect("GET", "recovery", "open true, 2 manuscripts, 1 adopted, 0 waiting, 2 back")

	expect("DELETE", "recovery", "open false, 0 manuscripts, 0 adopted, 0 waiting, 0 back")
	l.Eventually("cuts begin again", func() bool { return apitest.Must(l.Servers[0].Call(l.Ctx, "a", link.Cut, 0)).Done })
}

func TestEachRestoreBeginsItsOwnRecoveryUnderTheOldKey(t *testing.T) {
	l := newLibrary(t)
	_, b := l.write(l.Servers[0])
	setting := func(st store.Store) recovery.Setting {
		r, _, err := recovery.Read(l.Ctx, st)
		return apitest.Must(r, err)
	}
	one, other := memory(), memory()
	restore(t, b, one, 1)
	restore(t, b, other, 1)
	first := setting(one)
	restore(t, b, one, 1)
	if first.ID == 0 || first.ID == setting(other).ID || first.ID != setting(one).ID {
		t.Errorf("the ids are %d, then %d; and elsewhere %d", first.ID, setting(one).ID, setting(other).ID)
	}
	if len(first.Key) == 0 || !bytes.Equal(first.Key, setting(l.store).Key) {
		t.Error("the key was not carried over")
	}
}

func TestThePinsOfUnconfirmedBackupsStayUntilALaterOneIsConfirmed(t *testing.T) {
	l := newLibrary(t)
	expectHeld := func(want string) {
		t.Helper()
		if got := fmt.Sprint(apitest.Must(l.Servers[0].Call(l.Ctx, "a", link.Stat, 0)).Ledger.Held()); got != want {
			t.Fatalf("the cuts %s are held, not %s", got, want)
		}
	}
	id, _ := l.write(l.Servers[0])
	l.confirm(204, id)
	for range 3 {
		l.cut("a")
		id, _ = l.write(l.Servers[0])
	}
	l.cut("a")
	expectHeld("[0 1 2 3]")
	l.confirm(204, id)
	l.cut("a")
	expectHeld("[3]")
}

func TestCutsGoOnIfABackupDiesWhileItHoldsThem(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{Partitions: 1, EraseWithin: 200 * time.Millisecond})
	m := s.Synced(s.Laptop(client.Options{}), "book")
	before := apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.HoldCuts, 1)).Ledger.Newest().Cut
	m.Insert(0, "ab")
	m.Delete(0, 1)
	s.Eventually("the book is cut", func() bool {
		return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Stat, 0)).Ledger.Newest().Cut > before
	})
}

// A deletingStore calls a function just before the versions of manuscript "a" are first read.
type deletingStore struct {
	store.Store
	meanwhile func()
}

func (s deletingStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log == (store.Log{Kind: store.Version, Name: "a"}) {
		s.meanwhile()
	}
	return s.Store.Read(ctx, log, from)
}

// The images are too large to be held back, and the deletion comes once they are written.
func TestABackupFailsRatherThanPairATextWithClearedVersions(t *testing.T) {
	l := newLibrary(t)
	l.Do(200, l.Admin, "PUT", "manuscripts/a/content", "As it went to the publisher.")
	l.Do(201, l.Admin, "POST", "manuscripts/a/versions", `{"name": "Final"}`)
	if err := l.Servers[0].Images("a").Put(l.Ctx, append([]byte("GIF89a"), make([]byte, 9<<20)...)); err != nil {
		t.Fatal(err)
	}
	out := &announcingWriter{large: make(chan struct{})}
	st := deletingStore{l.store, sync.OnceFunc(func() {
		<-out.large
		l.Do(204, l.Admin, "DELETE", "manuscripts/a", "")
	})}
	err := backup.Write(l.Ctx, out, st, l.Servers[0])
	if _, _, unsound := backup.Check(l.Ctx, &out.written, false, quiet); !errors.Is(err, catalog.ErrErased) || unsound == nil {
		t.Errorf("writing gave %v, and checking %v", err, unsound)
	}
	_, again := l.write(l.Servers[0])
	verify(t, again)
}

// An announcingWriter closes large when it is first given over a megabyte at once.
type announcingWriter struct {
	written bytes.Buffer
	large   chan struct{}
	once    sync.Once
}

func (w *announcingWriter) Write(data []byte) (int, error) {
	if len(data) > 1<<20 {
		w.once.Do(func() { close(w.large) })
	}
	return w.written.Write(data)
}

func TestAManuscriptThatIsDeletedWhileItIsReadIsReadAgain(t *testing.T) {
	l := newLibrary(t)
	l.Do(200, l.Admin, "PUT", "manuscripts/a/content", "As it went to the publisher.")
	l.Do(201, l.Admin, "POST", "manuscripts/a/versions", `{"name": "Final"}`)
	var out bytes.Buffer
	st := deletingStore{l.store, sync.OnceFunc(func() { l.Do(204, l.Admin, "DELETE", "manuscripts/a", "") })}
	if err := backup.Write(l.Ctx, &out, st, l.Servers[0]); err != nil {
		t.Fatal(err)
	}
	if apitest.Must(backup.Extract(l.Ctx, &out, "a", quiet)).Manuscript != nil {
		t.Error("the backup has the text, though its versions had been erased")
	}
}
