package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A quickLibrary cuts and forgets its manuscripts within moments.
type quickLibrary struct {
	*apitest.Site
	t     *testing.T
	store store.Store
	names []string
	loads atomic.Int32 // readings of a file's head by the server
}

type countingStore struct {
	store.Store
	loads *atomic.Int32
}

func (s countingStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if log.Kind == store.Manuscript {
		s.loads.Add(1)
	}
	return s.Store.Last(ctx, log)
}

// newQuickLibrary has the names of some manuscripts, which do not exist yet.
func newQuickLibrary(t *testing.T) *quickLibrary {
	t.Parallel()
	l := &quickLibrary{Site: apitest.New(t, 1), t: t, store: new(store.Memory)}
	for i := range 6 {
		l.names = append(l.names, fmt.Sprint("book", i))
	}
	l.start()
	return l
}

func (l *quickLibrary) start() {
	l.Start(server.Config{Store: countingStore{l.store, &l.loads}, Partitions: 2, EraseWithin: 400 * time.Millisecond, Settle: 20 * time.Millisecond})
}

func (l *quickLibrary) restart() {
	l.Stop()
	l.start()
}

// write has a laptop add to some manuscripts, delete a letter for good and leave. A writer's Delete would hide it first, for some minutes.
func (l *quickLibrary) write(words string, names ...string) {
	laptop := l.Laptop(client.Options{})
	deleteFirst := func(m *replica.Manuscript) error {
		_, err := m.Delete(0, 1)
		return err
	}
	for _, name := range names {
		m := l.Synced(laptop, name)
		apitest.Must(0, errors.Join(m.Insert(0, words), inside.Do(m, deleteFirst)))
		apitest.Must(0, releasePins(l.Ctx, m))
	}
	apitest.Must(0, laptop.Close())
}

// releasePins leaves a manuscript, but does not mind if its copy must stay until the next backup.
func releasePins(ctx context.Context, m *client.Manuscript) error {
	err := m.Leave(ctx)
	if why, _ := errors.AsType[*client.Refusal](err); why != nil && why.Code == client.NotArchived {
		return nil
	}
	return err
}

// awaitIdle returns once no manuscript is in memory, nor in a partition's log.
func (l *quickLibrary) awaitIdle() {
	l.Eventually("all are idle", func() bool {
		for n := range 2 {
			if len(apitest.Must(catalog.FoldLog(apitest.Must(l.store.Read(l.Ctx, catalog.PartitionLog(n), 0))))) > 0 {
				return false
			}
		}
		return l.Servers[0].Totals().Manuscripts == 0
	})
}

func (l *quickLibrary) backUp() []byte {
	var b bytes.Buffer
	err := backup.Write(l.Ctx, &b, l.store, l.Servers[0])
	if err == nil {
		err = backup.Confirm(l.Ctx, l.store, l.Servers[0], verify(l.t, b.Bytes()).ID)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return b.Bytes()
}

// all reports whether something holds for every manuscript's file.
func (l *quickLibrary) all(holds func(*manuscriptlog.Ledger) bool) bool {
	return !slices.ContainsFunc(l.names, func(name string) bool {
		return !holds(apitest.Must(catalog.FileOf(l.store, name).Head(l.Ctx)).Ledger)
	})
}

func keepsOldText(l *manuscriptlog.Ledger) bool { return slices.ContainsFunc(l.Older(), l.Costs) }
func isTidy(l *manuscriptlog.Ledger) bool {
	return !keepsOldText(l) && !catalog.Erasable(l) && l.Sealed == l.Checkpoint
}

func (l *quickLibrary) awaitTidy() {
	l.Eventually("all are cut again", func() bool { return l.all(isTidy) })
	l.awaitIdle()
	l.Eventually("the lists are empty", func() bool {
		for n := range 2 {
			list, _, err := catalog.ReadDeferrals(l.Ctx, l.store, n)
			if err != nil || slices.ContainsFunc(list, func(d catalog.Deferral) bool { return len(d.Names) > 0 }) {
				return false
			}
		}
		return true
	})
}

func TestNoBackupLoadsAnIdleManuscript(t *testing.T) {
	l := newQuickLibrary(t)
	l.write("A first draft.", l.names...)
	l.awaitIdle()
	before := l.loads.Load()
	b := l.backUp()
	l.backUp()
	l.Stop()
	l.store = new(store.Memory)
	restore(t, b, l.store, 2)
	l.start()
	l.backUp()
	if loads := l.loads.Load() - before; loads > 0 {
		t.Errorf("%d manuscripts were loaded", loads)
	}
}

func TestIdleManuscriptsAreCutAgainWhenTheirPointIsReleased(t *testing.T) {
	for name, release := range map[string]func(*quickLibrary){
		"by the next backup": func(l *quickLibrary) { l.backUp() },
		"by an operator": func(l *quickLibrary) {
			l.Do(200, l.Admin, "DELETE", "laptops/backup", "")
			l.write("A third.", l.names...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLibrary(t)
			l.write("A first draft.", l.names...)
			l.backUp()
			l.write("The second one.", l.names...)
			l.awaitIdle()
			if !l.all(keepsOldText) {
				t.Fatal("nothing is kept for the backup")
			}
			l.restart()
			release(l)
			l.awaitTidy()
		})
	}
}

func TestDeletedTextWaitsOutARecoveryOutOfMemory(t *testing.T) {
	l := newQuickLibrary(t)
	l.write("A first draft.", l.names...)
	restoreFrom := func(b []byte) {
		l.Stop()
		l.store = new(store.Memory)
		restore(t, b, l.store, 2)
		l.start()
	}
	restoreFrom(l.backUp())
	l.write("The second one.", l.names[:3]...)
	l.awaitIdle()

	// Some have deleted text in the backup already, and the rest only since.
	b, before := l.backUp(), l.loads.Load()
	restoreFrom(b)
	if l.awaitIdle(); l.loads.Load() > before {
		t.Error("the recovery has loaded idle manuscripts")
	}
	l.write("The second one.", l.names[3:]...)
	l.awaitIdle()
	if !l.all(catalog.Erasable) {
		t.Fatal("some were cut during the recovery")
	}
	l.restart()
	l.Do(200, l.Admin, "DELETE", "recovery", "")
	l.Eventually("deleted text is erased", func() bool {
		return l.all(func(ledger *manuscriptlog.Ledger) bool { return !catalog.Erasable(ledger) })
	})
	l.backUp()
	l.awaitTidy()
}

// Releases 1.0 and 1.1 logged a backup's pin in each manuscript, and knew no backup points.
func TestThePinsOfABackupOfFormat3LastUntilTheNextBackup(t *testing.T) {
	l := newQuickLibrary(t)
	l.Stop()
	l.store, l.names = new(store.Memory), []string{"idle", "busy"}
	typed := text.Edit{Stamp: text.Stamp{Cut: 1, Era: 1, Tick: 1, Replica: 7}, Kind: text.Insert, Text: "Since the backup."}
	state, rows := manuscriptlog.NewState(), wire.Writer{}
	for _, e := range []manuscriptlog.Entry{
		{Kind: manuscriptlog.Term, Number: 3},
		{Kind: manuscriptlog.Cut},
		{Kind: manuscriptlog.BackupBegin, Cut: 1},
		{Kind: manuscriptlog.BackupEnd, Cut: 1},
		{Kind: manuscriptlog.Grant, ID: 1 << 40, Cut: 1},
		{Kind: manuscriptlog.Confirm, Member: 1, Replica: 7, Cut: 1},
		{Kind: manuscriptlog.Edits, Member: 1, Replica: 7, Edits: []text.Edit{typed}},
		{Kind: manuscriptlog.Leave, Member: 1, Replica: 7},
		{Kind: manuscriptlog.Cut},
		{Kind: manuscriptlog.Seal, Number: 9},
	} {
		e.Digest = state.Doc.Digest()
		e.Write(&rows)
		apitest.Must(0, state.Apply(&e))
	}
	file := manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{{Last: state.Ledger.Index, Data: rows}}}
	for _, name := range l.names {
		apitest.Must(catalog.FileOf(l.store, name).Write(l.Ctx, catalog.Head{}, file, state.Ledger))
	}
	apitest.Must(l.store.Append(l.Ctx, catalog.BackupsLog, store.Pos{}, []byte(`{"newest":{"id":"MONDAY","time":"2026-01-05T03:00:00Z"},"releasing":false}`)))
	l.start()

	for name, cut := range map[string]uint32{"busy": 1, "newer": 0} {
		l.names = []string{name}
		for _, words := range []string{"One draft.", "Another."} {
			l.write(words, l.names...)
			l.Do(200, l.Admin, "POST", "manuscripts/"+name+"/cut", "")
		}
		if l.awaitIdle(); !l.all(func(ledger *manuscriptlog.Ledger) bool { return slices.Equal(ledger.Held()[:1], []uint32{cut}) }) {
			t.Errorf("%s has dropped cut %d", name, cut)
		}
	}
	l.names = []string{"idle", "busy", "newer"}
	l.backUp()
	l.awaitTidy()
}

func TestDeletedTextIsErasedDuringARecovery(t *testing.T) {
	knownbug.Open(t, "KN155", "all still have their deleted text")
	l := newQuickLibrary(t)
	l.write("A first draft.", l.names...)
	b := l.backUp()
	l.Stop()
	l.store = new(store.Memory)
	restore(t, b, l.store, 2)
	l.start()
	l.write("The second one.", l.names...)
	if l.awaitIdle(); l.all(catalog.Erasable) {
		t.Error("they are at rest, and all still have their deleted text")
	}
}

// No cut comes during a recovery, so only the partition knows that the backup is newer than the edit.
func TestALeaverIsLetGoThoughItsBookHasLeftMemory(t *testing.T) {
	l := newQuickLibrary(t)
	l.write("Once upon a time", "book0")
	first := l.backUp()
	l.Stop()
	l.store = new(store.Memory)
	apitest.Must(backup.Restore(l.Ctx, bytes.NewReader(first), backup.Target{Store: l.store, Partitions: 2, Recovery: time.Hour}, func(int, int) {}))
	l.start()
	laptop := l.Laptop(client.Options{})
	m := l.Synced(laptop, "book0")
	if apitest.Must(0, m.Insert(0, "O")); m.Leave(l.Ctx) == nil {
		t.Fatal("the only copy has gone")
	}
	laptop.SetOffline(true)
	l.backUp()
	l.awaitIdle()
	laptop.SetOffline(false)
	if err := m.Leave(l.Ctx); err != nil {
		t.Error(err)
	}
}
