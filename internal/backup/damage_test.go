package backup_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

func TestADamagedFileDoesNotStopTheBackupOfTheOthers(t *testing.T) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "\nA sound book.")
	head := append([]byte{wire.Version}, "not a head"...)
	apitest.Must(p.store.Append(p.Ctx, store.Log{Kind: store.Manuscript, Name: "damaged"}, store.Pos{}, head))

	b := p.backUp()
	_, found, err := backup.Check(p.Ctx, bytes.NewReader(b), true, func(int, int) {})
	if err != nil || len(found.Unreadable) != 1 || !strings.Contains(found.Unreadable[0], `"damaged"`) {
		t.Errorf("checking the backup gives %+v, %v", found, err)
	}
	p.ok(ann.Close())
	p.restore(b)
	if got := p.Synced(p.Laptop(client.Options{}), "novel").Text(); got != "\nA sound book." {
		t.Errorf("the other book reads %q", got)
	}
}

// spoilNotes ends the partitions' logs with a note whose ledger cannot be read. The servers must be stopped.
func (p *restorablePress) spoilNotes(manuscript string, last uint64) {
	record := wire.Writer{wire.Version} // see docs/formats.md
	record.Text("")
	record.Raw([]byte{1, 0, 0})
	record.Text(manuscript)
	record = manuscriptlog.Segment{After: last, Last: last}.Append(record)
	record.Bytes([]byte("not a ledger"))
	record.Raw([]byte{0, 0})
	for _, name := range apitest.Must(p.store.List(p.Ctx, store.Partition)) {
		log := store.Log{Kind: store.Partition, Name: name}
		apitest.Must(p.store.Append(p.Ctx, log, apitest.Must(p.store.Last(p.Ctx, log)).Pos, record))
	}
}

func TestNotesThatMakeNoSenseDoNotStopTheirPartition(t *testing.T) {
	p := startPress(t)
	p.add(p.person("ann", auth.Write), "\nA sound book.")
	p.Stop()

	const damaged = "damaged"
	p.spoilNotes(damaged, 0)
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if got := p.comeBack(); got != "\nA sound book." {
		t.Errorf("the other book reads %q", got)
	}
	p.backUp()
	aside := apitest.Must(p.store.Last(p.Ctx, store.Log{Kind: store.Setting, Name: "unreadable " + damaged}))
	if !bytes.Contains(aside.Data, []byte("not a ledger")) {
		t.Errorf("what is set aside is %q", aside.Data)
	}
}

// A frozenFiles store can refuse to write manuscripts' files, so that their last entries are only in a partition's log.
type frozenFiles struct {
	store.Store
	frozen atomic.Bool
}

func (s *frozenFiles) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Manuscript && s.frozen.Load() {
		return store.Pos{}, errors.New("not now")
	}
	return s.Store.Append(ctx, log, after, data)
}

// loseNotes has Ann save words that only the partition's log has, and makes that unreadable while she is offline.
func loseNotes(t *testing.T) (*restorablePress, *pressPerson, *frozenFiles) {
	p := &restorablePress{t: t, store: new(store.Memory)}
	files := &frozenFiles{Store: p.store}
	p.Site = apitest.New(t, 1).Start(server.Config{Store: files, Partitions: 1})
	ann := p.person("ann", auth.Write)
	p.add(ann, "In the file.")
	p.cut(1)
	files.frozen.Store(true)
	p.loseEdit(ann, files)
	return p, ann, files
}

func (p *restorablePress) loseEdit(ann *pressPerson, files *frozenFiles) {
	p.add(ann, " Only in the log.")
	last := apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0)).Ledger.Index
	p.ok(ann.novel.WaitSynced(p.Ctx))
	ann.SetOffline(true)
	p.Stop()
	p.spoilNotes("novel", last)
	p.Start(server.Config{Store: files, Partitions: 1})
}

func TestAManuscriptWithUnreadableEntriesAnswersNobodyUntilTheyAreBack(t *testing.T) {
	p, ann, files := loseNotes(t)
	files.frozen.Store(false)
	for range 2 { // by the second start, only the cluster's setting knows
		if _, err := p.Servers[0].Read(p.Ctx, "novel"); !errors.Is(err, catalog.ErrDamagedFile) {
			t.Fatalf("reading it from the store gives %v", err)
		}
		p.Eventually("the status names it", func() bool {
			loss := apitest.JSON[api.Cluster](p.Do(200, p.Admin, "GET", "cluster", "")).Loss
			return loss != nil && len(loss.Waiting) == 1 && loss.Waiting[0].Name == "novel"
		})
		p.Stop()
		log := store.Log{Kind: store.Partition, Name: "0"}
		end := apitest.Must(p.store.Last(p.Ctx, log)).Pos
		p.ok(p.store.Trim(p.Ctx, log, end.Number, end))
		p.Start(server.Config{Store: p.store, Partitions: 1})
	}
	_, found, err := backup.Check(p.Ctx, bytes.NewReader(p.backUp()), true, func(int, int) {})
	if err != nil || len(found.Unreadable) != 1 {
		t.Errorf("checking a backup gives %+v, %v", found, err)
	}
	reader := apitest.Must(p.Laptop(client.Options{ReadOnly: func(string) bool { return true }}).Manuscript("novel"))
	export := apitest.Must(http.NewRequest("GET", p.URLs[0]+"/v1/manuscripts/novel/content", nil))
	export.Header.Set("Authorization", "Bearer "+p.Admin)
	if answer, err := (&http.Client{Timeout: time.Second}).Do(export); err == nil {
		if answer.Body.Close(); answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("an export gives %s", answer.Status)
		}
	}
	if reader.Len() > 0 {
		t.Errorf("a reader is shown %q", reader.Text())
	}

	const want = "In the file. Only in the log."
	if got := p.comeBack(ann); got != want || len(ann.told()) > 0 {
		t.Errorf("it reads %q, and Ann is told %v", got, ann.told())
	}
	apitest.Must(p.Servers[0].Read(p.Ctx, "novel"))
	p.Eventually("the reader has it all", func() bool { return reader.Text() == want })
}

// A manuscript's first entries after any restore or loss begin a branch, of which its file then knows nothing.
func TestLaptopsFillAGapThatBeginsABranch(t *testing.T) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "In the file.")
	b := p.backUp()
	ann.SetOffline(true)
	p.Stop()
	p.store = new(store.Memory)
	apitest.Must(backup.Restore(p.Ctx, bytes.NewReader(b), backup.Target{Store: p.store, Partitions: 1}, func(int, int) {}))
	files := &frozenFiles{Store: p.store}
	files.frozen.Store(true)
	p.Start(server.Config{Store: files, Partitions: 1})
	ann.SetOffline(false)
	p.loseEdit(ann, files)

	files.frozen.Store(false)
	if got := p.comeBack(ann); got != "In the file. Only in the log." {
		t.Errorf("it reads %q", got)
	}
}

func TestAGapThatWasGivenUpStaysSoInTheNextRecovery(t *testing.T) {
	p, _, files := loseNotes(t)
	files.frozen.Store(false)
	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	p.Stop()
	p.Start(server.Config{Store: p.store, Partitions: 1, EraseWithin: 4 * time.Second}) // so that its file is soon written
	p.Eventually("the gap is forgotten", func() bool {
		setting, _, err := recovery.Read(p.Ctx, p.store)
		return err == nil && len(setting.Gaps) == 0
	})
	p.Stop()
	apitest.Must(recovery.Change(p.Ctx, p.store, func(r *recovery.Setting) { r.ID += 2 })) // as a laptop's proof of a loss does
	p.Start(server.Config{Store: p.store, Partitions: 1})
	if got := p.comeBack(); got != "In the file." {
		t.Errorf("it reads %q", got)
	}
}

func TestABackupHasWhatIsLeftOfAManuscriptWithAGap(t *testing.T) {
	p, ann, files := loseNotes(t)
	files.frozen.Store(false)
	apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0)) // so its owner has noted the gap
	p.restore(p.backUp())
	if got := p.comeBack(); got != "In the file." {
		t.Errorf("it is restored as %q", got)
	}
	if got := p.comeBack(ann); got != "In the file. Only in the log." {
		t.Errorf("with Ann back, it reads %q", got)
	}
}

func TestARecoveryThatHasRunOutIsEndedInTheSetting(t *testing.T) {
	p := startPress(t)
	p.add(p.person("ann", auth.Write), "A book.")
	p.ok(recovery.ReportLoss(p.Ctx, p.store, 1, time.Now().Add(-2*recovery.DefaultPeriod)))
	p.Eventually("the setting ends with the recovery's end", func() bool {
		r, _, err := recovery.Read(p.Ctx, p.store)
		return err == nil && !r.Loss && r.Until.Equal(r.Began)
	})
}

// The notes that were set aside are still in the partition's log, before those of the later edit.
func TestEditsAfterUnreadableEntriesWereGivenUpAreKept(t *testing.T) {
	p, _, files := loseNotes(t)
	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	ben := p.person("ben", auth.Write)
	p.add(ben, " Later.")
	p.ok(ben.Close())
	p.Stop()
	p.Start(server.Config{Store: files, Partitions: 1})
	if got := texts(p.Ctx, p.store)["novel"]; got != "In the file. Later." || p.comeBack() != got {
		t.Errorf("it reads %q", got)
	}
}

// The novel's file knows nothing of the cluster's recovery, and a loss gives it an id of its own.
func TestGapsGoByAManuscriptsOwnRecoveryID(t *testing.T) {
	t.Parallel()
	p := &restorablePress{t: t, store: new(store.Memory)}
	files := &frozenFiles{Store: p.store}
	p.Site = apitest.New(t, 1).Start(server.Config{Store: files, Partitions: 1})
	ann := p.person("ann", auth.Write)
	p.add(ann, "In the file.")
	p.cut(1)
	files.frozen.Store(true)
	p.Stop()
	p.reportLoss()
	p.Start(server.Config{Store: files, Partitions: 1})
	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	p.add(ann, " Given up.")
	last := apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0)).Ledger.Index
	p.ok(ann.Close())
	p.Stop()
	p.spoilNotes("novel", last)
	p.reportLoss()
	files.frozen.Store(false)
	p.Start(server.Config{Store: files, Partitions: 1})

	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	if _, err := p.Servers[0].Read(p.Ctx, "novel"); err != nil {
		t.Error("with its gap given up, reading it gives:", err)
	}

	ben := p.person("ben", auth.Write)
	for range last { // so that the next gap ends later than the first
		p.add(ben, "!")
	}
	p.cut(0)
	files.frozen.Store(true)
	p.loseEdit(ben, files)
	files.frozen.Store(false)
	p.Eventually("the status names it", func() bool {
		loss := apitest.JSON[api.Cluster](p.Do(200, p.Admin, "GET", "cluster", "")).Loss
		return loss != nil && len(loss.Waiting) == 1
	})
	if got := p.comeBack(ben); !strings.HasSuffix(got, "! Only in the log.") || len(ben.told()) > 0 {
		t.Errorf("it reads %q, and Ben is told %v", got, ben.told())
	}
}
