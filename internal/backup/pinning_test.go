package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/store"
)

// A backup's file is whole and is the newest, but the last step failed, so the next backup begins. That one fails too,
// having moved some pins. A restore takes the newest file, and so that must still be exact.
func TestTheNewestWholeBackupKeepsItsPins(t *testing.T) {
	for _, retried := range []bool{false, true} { // the first is a control
		t.Run(fmt.Sprint("another backup fails: ", retried), func(t *testing.T) {
			p := startPress(t)
			ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
			p.add(ann, "\nOne.\nTwo.")
			p.backUp()
			p.add(ann, "\nA libel, since deleted.")
			p.cut(2)

			var newest bytes.Buffer
			p.ok(backup.Write(p.Ctx, &newest, p.store, p.Servers[0])) // stored, but its confirmation never arrives
			p.replace(ann, "\nA libel, since deleted.", "")
			p.cut(2)
			if retried {
				_ = backup.Write(p.Ctx, fullDiskWriter{}, p.store, p.Servers[0])
			}
			for _, words := range []string{" Three.", " Four."} {
				p.add(ann, words)
				p.cut(2)
			}
			p.Synced(ann.Laptop, "novel")
			want := ann.novel.Text()
			ann.SetOffline(true)
			ben.SetOffline(true)

			p.restore(newest.Bytes())
			cy := p.person("cy", auth.Write)
			p.replace(cy, "One.", "First.")
			want = strings.Replace(want, "One.", "First.", 1)
			if text := p.comeBack(ann, ben); text != want {
				t.Errorf("the novel reads %q, and not %q", text, want)
			}
		})
	}
}

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, fmt.Errorf("no space left on device") }

// slowFileStore is a store that takes a moment to read a manuscript's file, as one does under a backup's load.
type slowFileStore struct{ store.Store }

func (s slowFileStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log.Kind == store.Manuscript {
		time.Sleep(100 * time.Millisecond)
	}
	return s.Store.Read(ctx, log, from)
}

func (s slowFileStore) List(ctx context.Context, kind store.Kind) ([]string, error) {
	time.Sleep(300 * time.Millisecond) // as for some 100,000 manuscripts
	return s.Store.List(ctx, kind)
}

// One writer, within the default limits, keeps its manuscript being cut. A backup must still pin what it holds of it.
func TestABusyManuscriptIsBackedUpWithItsPin(t *testing.T) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "\nChapter one.")
	var stop atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop.Store(true)
	writer.Go(func() {
		for paste := strings.Repeat("All work and no play. ", 2000); !stop.Load(); time.Sleep(50 * time.Millisecond) {
			_ = ann.novel.Insert(0, paste)
			_ = ann.novel.Delete(0, len(paste))
			_ = ann.novel.WaitSaved(p.Ctx)
		}
	})

	var b bytes.Buffer
	began := time.Now()
	p.ok(backup.Write(p.Ctx, &b, slowFileStore{p.store}, p.Servers[0]))
	took := time.Since(began).Round(time.Second)
	_, found, err := backup.Check(p.Ctx, &b, true, func(int, int) {})
	p.ok(err)
	if len(found.Unpinned) > 0 {
		t.Errorf("the backup of one manuscript took %v, and holds no pin on %v", took, found.Unpinned)
	}
}
