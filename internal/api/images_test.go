package api_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

const pngMagic = "\x89PNG\r\n\x1a\n"

func sourceOf(image string) string { return blocks.ImageSource([]byte(image)) }

func imagePath(name, image string) string {
	return "manuscripts/" + name + "/images/" + strings.TrimPrefix(sourceOf(image), blocks.ImagePrefix)
}

func TestImagesBelongToTheirManuscript(t *testing.T) {
	s := start(t, 2)
	large := pngMagic + strings.Repeat("0123456789", 300_000)
	s.Do(404, s.Admin, "PUT", imagePath("book", large), large)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/other", "")
	var uploads sync.WaitGroup
	for range 4 {
		uploads.Go(func() { s.Do(204, s.Admin, "PUT", imagePath("book", large), large) })
	}
	uploads.Wait()

	reader := s.Token("ann", grants{"book": auth.Read})
	if s.Do(200, reader, "GET", imagePath("book", large), "") != large {
		t.Error("it has changed")
	}
	s.Do(403, reader, "PUT", imagePath("book", large), large)
	stranger := s.Token("ben", grants{"other": auth.Admin})
	s.Do(403, stranger, "GET", imagePath("book", large), "")
	s.Do(404, stranger, "GET", imagePath("other", large), "")

	svg, huge := `<svg onload="alert(1)"/>`, pngMagic+strings.Repeat("x", blocks.MaxImage)
	s.Do(415, s.Admin, "PUT", imagePath("book", svg), svg)
	s.Do(413, s.Admin, "PUT", imagePath("book", huge), huge)
	s.Do(400, s.Admin, "PUT", imagePath("book", large), pngMagic+"another")

	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	s.Do(404, s.Admin, "GET", imagePath("book", large), "")
	if got := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", "")); got.ImageBytes != 0 {
		t.Errorf("%d bytes of images are left", got.ImageBytes)
	}
}

// A gallery is a book with one image in its text.
type gallery struct {
	*apitest.Site
	t     *testing.T
	store *store.Memory
	now   time.Time
}

const picture = pngMagic + "a swordfish"

func newGallery(t *testing.T) *gallery {
	t.Parallel()
	g := &gallery{t: t, store: new(store.Memory), now: time.Now()}
	g.Site = apitest.New(t, 1).Start(server.Config{Store: g.store, Partitions: 1})
	g.setText("")
	g.Do(204, g.Admin, "PUT", imagePath("book", picture), picture)
	g.setText("![](" + sourceOf(picture) + ")")
	return g
}

func (g *gallery) setText(more string) {
	g.Do(200, g.Admin, "PUT", "manuscripts/book/content?force=true", "Some text. "+more)
	g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")
}

// weeksPass sweeps once a week.
func (g *gallery) weeksPass(weeks int) {
	for range weeks {
		g.now = g.now.Add(images.Grace)
		g.Servers[0].SweepImages(g.now, func(string) bool { return true })
	}
}

// expectAfterWeeks then looks for the image on the store's disks.
func (g *gallery) expectAfterWeeks(weeks int, kept bool, why string) {
	g.t.Helper()
	g.weeksPass(weeks)
	held := ""
	for _, log := range apitest.Must(images.List(g.Ctx, g.store))["book"] {
		for _, record := range apitest.Must(g.store.Read(g.Ctx, log, 0)) {
			held += string(record.Data)
		}
	}
	if strings.Contains(held, picture) != kept {
		g.t.Fatalf("kept should be %v, since %s", kept, why)
	}
}

func TestAnImageIsRemovedOnceNothingRefersToIt(t *testing.T) {
	g := newGallery(t)
	g.expectAfterWeeks(3, true, "the text shows it")
	g.Do(201, g.Admin, "POST", "manuscripts/book/versions", `{"name":"with the picture"}`)
	g.setText("")
	g.expectAfterWeeks(3, true, "a version shows it")
	g.Do(204, g.Admin, "DELETE", "manuscripts/book/versions/1", "")
	g.expectAfterWeeks(1, true, "it has only just been found unused")
	g.Do(200, g.Admin, "POST", "manuscripts/book/images", fmt.Sprintf(`{"images":[%q]}`, sourceOf(picture)))
	g.expectAfterWeeks(1, true, "somebody has claimed it since")
	g.expectAfterWeeks(1, false, "nothing can refer to it")

	g.Do(404, g.Admin, "GET", imagePath("book", picture), "")
	g.Do(204, g.Admin, "PUT", imagePath("book", picture), picture)
	g.Do(200, g.Admin, "GET", imagePath("book", picture), "")
}

func TestAnAbsentLaptopKeepsTheImagesThatItHasSeen(t *testing.T) {
	g := newGallery(t)
	l := g.Laptop(client.Options{})
	m := g.Synced(l, "book")
	l.SetOffline(true)
	copied := m.Delta()
	g.setText("")
	g.expectAfterWeeks(50, true, "a laptop that saw it is away")

	m.Edit(copied)
	l.SetOffline(false)
	g.Synced(l, "book")
	g.expectAfterWeeks(3, true, "that laptop has pasted it")

	m.Delete(0, m.Len())
	g.Eventually("the laptop's pins have moved on", func() bool {
		g.Synced(l, "book")
		g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")
		g.now = g.now.Add(images.Grace)
		g.Servers[0].SweepImages(g.now, func(string) bool { return true })
		_, err := g.Servers[0].Images("book").Get(g.Ctx, sourceOf(picture))
		return err == images.ErrNotFound
	})
}

// abandonImport leaves an import's pin in the book, as a server that dies does. It returns the import's id.
func (g *gallery) abandonImport() uint64 {
	dead := g.Importer("book")
	dead.HangUp()
	return dead.ID()
}

func TestADeadImportKeepsNoImageForGood(t *testing.T) {
	g := newGallery(t)
	id := g.abandonImport()
	l := g.Laptop(client.Options{})
	m := g.Synced(l, "book")
	allSucceed(t, m.Delete(0, m.Len()))
	allSucceed(t, m.Leave(g.Ctx))
	g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")
	g.Servers[0].SweepImages(g.now, func(string) bool { return true })
	if apitest.Must(g.Servers[0].Call(g.Ctx, "book", link.Stat, 0)).Ledger.Member(id).Gone() {
		t.Fatal("an import that may be reconnecting was retired")
	}
	g.expectAfterWeeks(3, false, "only a dead import has seen it")
}

func TestARecoveryDoesNotListADeadImportAsAway(t *testing.T) {
	g := newGallery(t)
	g.abandonImport()
	g.Stop()
	allSucceed(t, recovery.ReportLoss(g.Ctx, g.store, 7, time.Now()))
	g.Start(server.Config{Store: g.store, Partitions: 1})
	if r := apitest.JSON[api.Recovery](g.Do(200, g.Admin, "GET", "recovery", "")); r.Manuscripts != 1 || r.Waiting > 0 || len(r.LaptopsAway) > 0 {
		t.Errorf("the recovery is %+v", r)
	}
}

func TestNoImageIsRemovedDuringARecovery(t *testing.T) {
	g := newGallery(t)
	g.setText("")
	recoverUntil := func(until time.Time) {
		apitest.Must(recovery.Change(g.Ctx, g.store, func(r *recovery.Setting) { r.ID, r.Until = 7, until }))
	}
	recoverUntil(time.Now().Add(time.Hour))
	g.expectAfterWeeks(3, true, "a laptop may bring back a text that shows it")
	recoverUntil(time.Now())
	g.expectAfterWeeks(2, false, "the recovery is over")
}

func TestALaptopSendsItsImagesAfterARestartAndAgainIfTheServiceLosesThem(t *testing.T) {
	s := start(t, 1)
	dir, options := t.TempDir(), client.Options{Servers: s.URLs, Token: s.Admin, Offline: true}
	l := apitest.Must(client.Open(dir, options))
	m := apitest.Must(l.Manuscript("book"))
	src := apitest.Must(m.AddImage([]byte(picture)))
	err := m.EditTree(func(doc *blocks.Node) error {
		doc.Content = append(doc.Content, blocks.New("paragraph", blocks.New("image").Set("src", src)))
		return nil
	})
	if err := errors.Join(err, l.Close()); err != nil {
		t.Fatal(err)
	}

	l = apitest.Must(client.Open(dir, options))
	defer l.Close()
	m = apitest.Must(l.Manuscript("book"))
	if got := apitest.Must(m.Image(s.Ctx, src)); string(got) != picture || m.Status().UnsentImages != 1 {
		t.Fatalf("offline, it has %q and %+v", got, m.Status())
	}
	l.SetOffline(false)
	if err := m.WaitSaved(s.Ctx); err != nil {
		t.Fatal(err)
	}
	other := s.Laptop(client.Options{})
	theirs := s.Synced(other, "book")
	if err := theirs.FetchImages(s.Ctx); err != nil {
		t.Fatal(err)
	}
	other.SetOffline(true)
	apitest.Must(theirs.Image(s.Ctx, src))

	stored := func(name string) func() bool {
		return func() bool { _, err := s.Servers[0].Images(name).Get(s.Ctx, src); return err == nil }
	}
	s.Synced(l, "copy").Edit(m.Delta())
	s.Eventually("it has followed a paste into another manuscript", stored("copy"))
	l.SetOffline(true)
	s.Do(204, s.Admin, "DELETE", imagePath("book", picture), "")
	other.SetOffline(false)
	s.Eventually("a co-editor has given it back", stored("book"))
}

func TestAnHTMLExportTakesItsImagesToAnotherManuscript(t *testing.T) {
	g := newGallery(t)
	g.Do(200, g.Admin, "PUT", "manuscripts/copy/content?format=html", g.Do(200, g.Admin, "GET", content+"html", ""))
	g.Do(200, g.Admin, "GET", imagePath("copy", picture), "")

	answer := g.Do(200, g.Admin, "PUT", "manuscripts/bare/content", g.Do(200, g.Admin, "GET", content+"markdown", ""))
	if lost := apitest.JSON[api.Imported](answer).Lost; len(lost) != 1 || !strings.Contains(lost[0], "images") {
		t.Errorf("lost: %q", lost)
	}
}

func TestAnUnusedImageStaysForSevenDays(t *testing.T) {
	g := newGallery(t)
	g.setText("")
	g.expectAfterWeeks(1, true, "it has only just been found unused")
	g.Servers[0].SweepImages(g.now.Add(7*24*time.Hour-time.Minute), func(string) bool { return true })
	g.expectAfterWeeks(0, true, "seven days have not passed")
	g.expectAfterWeeks(1, false, "they have now")
}

func TestABackupKeepsTheImagesThatItHasSeen(t *testing.T) {
	g := newGallery(t)
	backUp := func() {
		file := strings.NewReader(g.Do(200, g.Admin, "POST", "backups", ""))
		summary, _, err := backup.Check(g.Ctx, file, true, func(int, int) {})
		g.Do(204, g.Admin, "POST", "backups/"+apitest.Must(summary, err).ID+"/confirm", "")
	}
	backUp()
	g.setText("")
	g.expectAfterWeeks(3, true, "the newest backup shows it")
	backUp()
	g.setText("More.")
	g.expectAfterWeeks(3, false, "the newest backup does not")
}
