package archive_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A press is a real server with an archive, which can be lost and restored.
type press struct {
	*apitest.Site
	t       *testing.T
	cfg     server.Config
	objects *outages
}

// outages are objects that take no uploads while they are down.
type outages struct {
	*archive.Memory
	isDown        atomic.Bool
	afterManifest atomic.Pointer[func()]
}

func (o *outages) Put(ctx context.Context, name string, data []byte) error {
	if o.isDown.Load() {
		return errors.New("the archive cannot be reached")
	}
	if f := o.afterManifest.Load(); f != nil && strings.Contains(name, "/manifests/") {
		defer (*f)()
	}
	return o.Memory.Put(ctx, name, data)
}

func startPress(t *testing.T, cfg server.Config) *press {
	t.Parallel()
	p := &press{t: t, cfg: cfg, objects: &outages{Memory: new(archive.Memory)}, Site: apitest.New(t, 1)}
	p.cfg.Archive = &archive.Config{Objects: p.objects, Every: 20 * time.Millisecond}
	if p.cfg.Store == nil {
		p.cfg.Store = new(store.Memory)
	}
	p.Start(p.cfg)
	p.awaitArchive()
	return p
}

func (p *press) ok(errs ...error) {
	if p.t.Helper(); errors.Join(errs...) != nil {
		p.t.Fatal(errors.Join(errs...))
	}
}

func (p *press) awaitArchive() {
	p.t.Helper()
	p.Eventually("the server owns every partition", func() bool { return len(p.Servers[0].Archiver.Status()) == p.cfg.Partitions })
	for partition := range p.cfg.Partitions {
		done := make(chan error, 1)
		p.Servers[0].Archiver.AfterArchived(partition, func(err error) { done <- err })
		select {
		case err := <-done:
			p.ok(err)
		case <-p.Ctx.Done():
			p.t.Fatalf("the archive does not catch up: %v", p.Servers[0].Archiver.Status())
		}
	}
}

func quiet(int, int) {}

// read returns the archive as a backup.
func (p *press) read() (*archive.Snapshot, *bytes.Buffer, error) {
	var stream bytes.Buffer
	objects := p.objects.Clone()
	snapshot, err := archive.Open(p.Ctx, objects, nil)
	if err == nil {
		err = snapshot.WriteBackup(p.Ctx, &stream)
	}
	return snapshot, &stream, err
}

func (p *press) archived(name string) backup.Excerpt {
	_, stream, err := p.read()
	p.ok(err)
	return apitest.Must(backup.Extract(p.Ctx, stream, name, quiet))
}

// loseAndRestore gives the new store one partition more.
func (p *press) loseAndRestore() {
	p.objects.isDown.Store(true)
	p.Stop()
	p.objects = &outages{Memory: p.objects.Clone()}
	snapshot, stream, err := p.read()
	p.ok(err)
	p.cfg.Store, p.cfg.Partitions = new(store.Memory), p.cfg.Partitions+1
	p.cfg.Archive = &archive.Config{Objects: p.objects, Every: p.cfg.Archive.Every}
	apitest.Must(backup.Restore(p.Ctx, stream, backup.Target{
		Store: p.cfg.Store, Partitions: p.cfg.Partitions, Recovery: backup.DefaultRecovery, Archived: true, BeforeFinish: snapshot.AllowNext,
	}, quiet))
	p.Start(p.cfg)
}

func (p *press) put(name, text string) {
	p.Do(200, p.Admin, "PUT", "manuscripts/"+name+"/content?force=true", text)
}

func (p *press) cut(name string) { p.Do(200, p.Admin, "POST", "manuscripts/"+name+"/cut", "") }

func imagePath(name, image string) string {
	return "manuscripts/" + name + "/images/" + strings.TrimPrefix(blocks.ImageSource([]byte(image)), blocks.ImagePrefix)
}

func TestAllIsRestoredThoughNoLaptopReturns(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 3})
	image := "GIF89a" + strings.Repeat("several pages ", 200_000)
	revoked := p.Token("ann", map[string]auth.Level{"*": auth.Read})
	p.put("novel", "An imported chapter.")
	p.put("draft", "To be deleted.")
	p.Do(204, p.Admin, "PUT", imagePath("novel", image), image)
	p.awaitArchive()
	p.Do(201, p.Admin, "POST", "manuscripts/novel/versions", `{"name":"Proofs"}`)
	p.Do(204, p.Admin, "DELETE", "manuscripts/draft", "")
	p.Do(201, p.Admin, "POST", "revocations", `{"subject":"ann"}`)
	laptop := p.Laptop(client.Options{})
	novel := p.Synced(laptop, "novel")
	p.ok(novel.Insert(1, "Typed. "), novel.WaitSaved(p.Ctx))
	laptop.SetOffline(true)

	for range 2 { // the second time from the generation that the first restore began
		p.awaitArchive()
		p.loseAndRestore()
		if text, _ := p.Export("novel"); !strings.Contains(text, "Typed. An imported chapter.") {
			t.Errorf("the novel reads %q", text)
		}
		if p.Do(200, p.Admin, "GET", imagePath("novel", image), "") != image {
			t.Error("the image has changed")
		}
		if list := p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", ""); !strings.Contains(list, "Proofs") {
			t.Errorf("the versions are %s", list)
		}
		p.Do(404, p.Admin, "GET", "manuscripts/draft", "")
		p.Do(401, revoked, "GET", "manuscripts/novel", "")
	}
}

func TestAServerThatIsStoppedArchivesItsLastChanges(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 2})
	p.put("novel", "Last words.")
	p.Servers[0].Drain()
	if p.archived("novel").Manuscript == nil {
		t.Error("the archive lacks the novel")
	}
}

// Ben's laptop has only what the archive has, and types on the restored text. Ann's is several cuts ahead of that.
func TestLaptopsBringBackExactlyWhatAnOutageKeptFromTheArchive(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 2})
	annsLaptop := p.Laptop(client.Options{})
	ann := p.Synced(annsLaptop, "novel")
	p.ok(ann.Insert(0, "one two three"), ann.WaitSaved(p.Ctx))
	p.cut("novel")
	p.awaitArchive()

	p.objects.isDown.Store(true)
	for i := range 4 {
		p.ok(ann.Delete(0, 1), ann.Insert(ann.Len(), fmt.Sprint(" ", i)), ann.WaitSaved(p.Ctx))
		p.cut("novel")
		p.ok(ann.WaitSynced(p.Ctx))
	}
	annsLaptop.SetOffline(true)
	p.loseAndRestore()

	bensLaptop := p.Laptop(client.Options{})
	ben := p.Synced(bensLaptop, "novel")
	p.ok(ben.Insert(len("one two"), " and a half"), ben.WaitSaved(p.Ctx))
	annsLaptop.SetOffline(false)
	const want = "two and a half three 0 1 2 3"
	p.Eventually("both read "+want, func() bool { return ann.Text() == want && ben.Text() == want })
	if copies := append(apitest.Must(annsLaptop.Copies()), apitest.Must(bensLaptop.Copies())...); len(copies) > 0 {
		t.Errorf("it took %d fallbacks", len(copies))
	}
}

// slowReads lets much happen within one pass. Only the archive reads by pages.
type slowReads struct{ store.Store }

func (s slowReads) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	time.Sleep(10 * time.Millisecond)
	return s.Store.ReadPage(ctx, log, from, bytes)
}

func TestTheArchivesCutIsKeptWhileCutsAndTrimsOvertakePasses(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 1, Store: slowReads{new(store.Memory)}, EraseWithin: time.Second})
	novel, typed := p.Synced(p.Laptop(client.Options{}), "novel"), ""
	for seen := map[uint32]bool{}; len(seen) < 8; {
		typed += "word "
		p.ok(novel.Insert(novel.Len(), "word x"), novel.Delete(novel.Len()-1, 1), novel.WaitSaved(p.Ctx))
		p.cut("novel")
		if len(typed)%100 == 0 { // however slow the machine, some passes end
			p.awaitArchive()
		}
		present := apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0)).Ledger
		m := p.archived("novel").Manuscript
		if m == nil {
			continue
		}
		cut := m.Ledger.Newest().Cut
		if seen[cut] = true; cut+1 < present.Newest().Cut && !slices.Contains(present.Held(), cut) {
			t.Fatalf("the archive is at cut %d, but cut %d keeps only %v", cut, present.Newest().Cut, present.Held())
		}
		if text := apitest.Must(m.StoredLog.At(m.Ledger.Index)).Doc.Text(); !strings.HasPrefix(typed, strings.TrimSuffix(text, "x")) {
			t.Fatalf("the archive reads %q", text)
		}
	}
}

// interrupted calls a function, once, when the archive next reads a partition's log up to its point.
type interrupted struct {
	store.Store
	asked atomic.Int32 // the group that the archive last asked for its changes
	by    atomic.Pointer[func()]
}

func (s *interrupted) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	s.asked.Store(int32(q.Group))
	return s.Store.Changes(ctx, q)
}

func (s *interrupted) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	if log.Kind == store.Partition && s.asked.Load() != 0 {
		if f := s.by.Swap(nil); f != nil {
			(*f)()
		}
	}
	return s.Store.ReadPage(ctx, log, from, bytes)
}

func TestADeletionJustAfterAPointTakesNoImageFromTheArchivedText(t *testing.T) {
	st := &interrupted{Store: new(store.Memory)}
	p := startPress(t, server.Config{Partitions: 1, Store: st})
	const image = "GIF89a of a swordfish"
	p.put("novel", "A chapter.")
	p.Do(204, p.Admin, "PUT", imagePath("novel", image), image)
	p.awaitArchive()

	hasImage := func(st store.Store) bool {
		_, err := images.Of(st, "novel").Get(p.Ctx, blocks.ImageSource([]byte(image)))
		return err == nil
	}
	p.objects.afterManifest.Store(new(func() {
		if novel := p.archived("novel"); novel.Manuscript != nil && !hasImage(novel.Attached) {
			t.Error("the archive has the text without its image")
		}
	}))
	marked, deleted := make(chan struct{}), make(chan struct{})
	st.by.Store(new(func() {
		close(marked)
		<-deleted
	}))
	other := p.Synced(p.Laptop(client.Options{}), "other")
	p.ok(other.Insert(0, "a reason to pass"))
	<-marked
	var deleting sync.WaitGroup
	deleting.Go(func() { p.Servers[0].Call(p.Ctx, "novel", link.Erase, 0) })
	p.Eventually("the image is cleared", func() bool { return !hasImage(st) })
	close(deleted)
	deleting.Wait()
	p.awaitArchive()
	if p.objects.afterManifest.Store(nil); p.archived("novel").Manuscript != nil {
		t.Error("the deletion is not archived")
	}
}

func TestErasedTextLeavesTheArchiveWhichThenRests(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 2, EraseWithin: time.Second})
	secret := rand.Text() + rand.Text()
	novel := p.Synced(p.Laptop(client.Options{}), "novel")
	p.ok(novel.Insert(0, secret), novel.WaitSaved(p.Ctx))
	p.awaitArchive()
	holders := slices.DeleteFunc(p.objects.Names(), func(name string) bool { return !archive.Holds(p.objects, name, []byte(secret)) })
	if len(holders) == 0 {
		t.Fatal("the search does not find the text that is there")
	}
	p.ok(novel.Delete(0, len(secret)), novel.WaitSaved(p.Ctx))
	p.Eventually("no object has the text", func() bool {
		return !slices.ContainsFunc(p.objects.Names(), func(name string) bool { return archive.Holds(p.objects, name, []byte(secret)) })
	})
	p.Eventually("nothing is uploaded over several tidyings", func() bool {
		before := p.Servers[0].Archiver.Totals()
		time.Sleep(p.cfg.EraseWithin)
		p.awaitArchive()
		return p.Servers[0].Archiver.Totals().Bytes == before.Bytes
	})
}

func TestACommitOfManyRecordsIsArchivedWhole(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 1, Store: noFiles{new(store.Memory)}})
	text := strings.Repeat(strings.Repeat("long ", 2000)+"words.\n\n", 3*store.MaxRecord/2/10_000)
	p.put("novel", text)
	p.awaitArchive()
	m := p.archived("novel").Manuscript
	if got := apitest.Must(m.StoredLog.At(m.Ledger.Index)).Doc.Text(); strings.Count(got, "long") != strings.Count(text, "long") {
		t.Errorf("the archive has %d characters of %d", len(got), len(text))
	}
}

var largest = flag.Bool("largest", false, "archive an entry of 63 MiB")

// No entry is larger than the adoption of a full manuscript.
func TestTheLargestEntryIsArchivedAndRestored(t *testing.T) {
	if !*largest {
		t.Skip("make largest-entry runs this")
	}
	p := startPress(t, server.Config{Partitions: 1})
	laptop := p.Laptop(client.Options{})
	ann := p.Synced(laptop, "novel")
	p.awaitArchive()
	p.objects.isDown.Store(true)
	noise := make([]byte, 3<<20/4)
	for range 63 {
		rand.Read(noise)
		p.ok(ann.Insert(ann.Len(), base64.StdEncoding.EncodeToString(noise)), ann.WaitSaved(p.Ctx))
	}
	want := ann.Text()
	laptop.SetOffline(true)
	p.loseAndRestore()
	laptop.SetOffline(false)
	p.ok(ann.WaitSynced(p.Ctx), laptop.Close())
	p.awaitArchive()
	p.loseAndRestore()
	if got := p.Synced(p.Laptop(client.Options{}), "novel").Text(); got != want {
		t.Errorf("the restored store has %d characters of %d", len(got), len(want))
	}
}

// noFiles keeps every entry in its partition's log.
type noFiles struct{ store.Store }

func (s noFiles) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Manuscript {
		return store.Pos{}, errors.New("no file can be written")
	}
	return s.Store.Append(ctx, log, after, data)
}
