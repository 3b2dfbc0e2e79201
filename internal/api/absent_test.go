package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

func allSucceed(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// Somebody who may only comment lays very many comments over the text. The writers must still be able to save their
// edits, and to export their book.
func TestACommenterCannotStopTheWriters(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{})
	laptopOf := func(subject string, level auth.Level) *client.Laptop {
		return s.Laptop(client.Options{Token: s.Token(subject, map[string]auth.Level{"novel": level}), MarkLimit: text.UsualMarkLimit})
	}
	ann := s.Synced(laptopOf("ann", auth.Write), "novel")
	allSucceed(t, ann.Insert(0, strings.Repeat("\nIt was a dark night.", 300)))
	allSucceed(t, ann.WaitSaved(s.Ctx))

	guest := laptopOf("guest", auth.Comment)
	eve := s.Synced(guest, "novel")
	for batch := range 40 {
		var comments delta.Attributes
		for i := range 1000 {
			comments = append(comments, delta.Attribute{Type: "comment", Name: fmt.Sprintf("c%02d%03d", batch, i), Value: "true"})
		}
		_ = eve.Edit(new(delta.Builder).Retain(eve.Len(), comments).Delta()) // it may be refused
	}
	patience, cancel := context.WithTimeout(s.Ctx, 30*time.Second)
	defer cancel()
	t.Log("the commenter waits until that is saved:", eve.WaitSaved(patience))
	allSucceed(t, guest.Close())
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")

	allSucceed(t, ann.Insert(ann.Len(), " And stormy."))
	if err := ann.WaitSaved(s.Ctx); err != nil {
		t.Errorf("the writer's edit is not saved: %v", err)
	}
	s.Do(200, s.Admin, "GET", "manuscripts/novel/content?format=markdown", "")
}

// One laptop is away. Images that were added and deleted after it left are nothing to it, and must go.
func TestAnAbsentLaptopKeepsNoImageThatItNeverSaw(t *testing.T) {
	for _, away := range []bool{false, true} { // the first is a control
		t.Run(fmt.Sprint("a laptop is away: ", away), func(t *testing.T) {
			s := apitest.New(t, 1).Start(server.Config{})
			writer, other := s.Laptop(client.Options{}), s.Laptop(client.Options{})
			m := s.Synced(writer, "novel")
			allSucceed(t, m.Insert(0, "\nThe cover: "))
			allSucceed(t, m.WaitSaved(s.Ctx))
			s.Synced(other, "novel")
			other.SetOffline(away)

			now := time.Now()
			aWeekPasses := func() {
				s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
				s.Synced(writer, "novel")
				if !away {
					s.Synced(other, "novel")
				}
				time.Sleep(20 * time.Millisecond) // for the confirmations
				now = now.Add(images.Grace)
				s.Servers[0].SweepImages(now, func(string) bool { return true })
			}
			aWeekPasses()
			const drafts = 3
			for i := range drafts {
				src := apitest.Must(m.AddImage([]byte("\x89PNG\r\n\x1a\n" + strings.Repeat(fmt.Sprint(i), 100_000))))
				allSucceed(t, m.EditTree(func(doc *blocks.Node) error {
					doc.Content[0].Content = append(doc.Content[0].Content, blocks.New("image").Set("src", src))
					return nil
				}))
				allSucceed(t, m.WaitSaved(s.Ctx))
				aWeekPasses()
				allSucceed(t, m.Delete(m.Len()-1, 1))
				allSucceed(t, m.WaitSaved(s.Ctx))
			}
			left := func() int64 {
				return int64(apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).ImageBytes)
			}
			for week := 0; week < 52 && left() > 0; week++ {
				aWeekPasses()
			}
			if left() > 0 {
				t.Errorf("a year after the last of %d images was deleted, %d bytes of them are stored", drafts, left())
			}
		})
	}
}

// Ben is away, and may move the images that he has seen. One was uploaded before he left. Of the other he has seen only
// the reference. Those stay for him, while a hundred that come and go afterwards leave nothing.
func TestAnAbsentLaptopKeepsTheImagesThatItSaw(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{})
	ann, ben := s.Laptop(client.Options{}), s.Laptop(client.Options{})
	m := s.Synced(ann, "novel")
	now := time.Now()
	aWeekPasses := func() {
		s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
		s.Eventually("Ann has confirmed the cut", func() bool {
			cut := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).Cut
			return slices.ContainsFunc(pins(s, "novel"), func(p api.Pin) bool { return p.Cut == cut })
		})
		now = now.Add(images.Grace)
		s.Servers[0].SweepImages(now, func(string) bool { return true })
	}
	picture := func(i int) []byte { return fmt.Appendf(nil, "\x89PNG\r\n\x1a\n%01000d", i) }
	show := func(i int) {
		allSucceed(t, m.EditTree(func(doc *blocks.Node) error {
			doc.Content[0].Content = append(doc.Content[0].Content, blocks.New("image").Set("src", blocks.ImageSource(picture(i))))
			return nil
		}))
		allSucceed(t, m.WaitSaved(s.Ctx))
	}
	upload := func(i int) {
		apitest.Must(m.AddImage(picture(i)))
		allSucceed(t, m.WaitSaved(s.Ctx))
	}
	deleteLast := func() {
		allSucceed(t, m.Delete(m.Len()-1, 1))
		allSucceed(t, m.WaitSaved(s.Ctx))
	}
	expectStored := func(want int) {
		t.Helper()
		for range 3 {
			aWeekPasses()
		}
		if got := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).ImageBytes; got != want*len(picture(0)) {
			t.Fatalf("%d bytes are stored, and not those of %d images", got, want)
		}
	}

	allSucceed(t, m.Insert(0, "\nThe cover: "))
	aWeekPasses()
	upload(0)
	show(0)
	show(1)
	s.Synced(ben, "novel")
	ben.SetOffline(true)
	aWeekPasses()
	aWeekPasses()
	upload(1)
	aWeekPasses()
	deleteLast()
	deleteLast()
	for i := 2; i < 102; i++ {
		upload(i)
		show(i)
		deleteLast()
		if i%25 == 1 {
			expectStored(2)
		}
	}
	ben.SetOffline(false)
	allSucceed(t, s.Synced(ben, "novel").Leave(s.Ctx))
	expectStored(0)
}

// Ben sees a reference whose image has not arrived, leaves, and copies it. Whenever the image arrives and the reference
// is deleted, with no sweep in between, the image must be there when he returns.
func TestAnImageThatCameAfterItsReferenceIsKeptForWhoeverSawThat(t *testing.T) {
	for _, steps := range []string{"cut upload delete", "cut delete cut upload", "delete cut cut upload", "cut retype cut upload delete"} {
		t.Run(steps, func(t *testing.T) {
			g := newGallery(t)
			const late = pngMagic + "a tortoise"
			reference := "![](" + sourceOf(late) + ")"
			g.setText(reference)
			ben := g.Laptop(client.Options{})
			m := g.Synced(ben, "book")
			ben.SetOffline(true)
			allSucceed(t, m.Edit(m.Delta()))
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "cut":
					g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")
				case "upload":
					g.Do(204, g.Admin, "PUT", imagePath("book", late), late)
				case "delete", "retype":
					g.Do(200, g.Admin, "PUT", "manuscripts/book/content?force=true", "Some text.")
				}
				if step == "retype" {
					g.Do(200, g.Admin, "PUT", "manuscripts/book/content?force=true", "Some text. "+reference)
				}
			}
			g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")
			g.weeksPass(4)
			g.Do(200, g.Admin, "GET", imagePath("book", late), "")

			ben.SetOffline(false)
			g.Synced(ben, "book")
			allSucceed(t, m.Delete(0, m.Len()))
			allSucceed(t, m.Leave(g.Ctx))
			g.Eventually("it goes once nobody can want it", func() bool {
				g.weeksPass(1)
				_, err := g.Servers[0].Images("book").Get(g.Ctx, sourceOf(late))
				return err == images.ErrNotFound
			})
		})
	}
}

// An owner of release 1.0 notes nothing of the references that its cuts drop. Here a store stands for it that ignores the note,
// and the file's word that it was made.
func TestAnImageIsKeptForAReferenceThatACutOfRelease1Dropped(t *testing.T) {
	st := &noteless{Store: new(store.Memory)}
	g := &gallery{t: t, now: time.Now(), Site: apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})}
	const late = pngMagic + "a tortoise"
	g.setText("![](" + sourceOf(late) + ")")
	ben := g.Laptop(client.Options{})
	m := g.Synced(ben, "book")
	ben.SetOffline(true)
	allSucceed(t, m.Edit(m.Delta()))
	g.setText("")
	g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")

	st.upgraded.Store(true)
	g.Do(204, g.Admin, "PUT", imagePath("book", late), late)
	g.weeksPass(4)
	g.Do(200, g.Admin, "GET", imagePath("book", late), "")

	ben.SetOffline(false)
	g.Synced(ben, "book")
	allSucceed(t, m.Delete(0, m.Len()))
	allSucceed(t, m.WaitSaved(g.Ctx))
	g.Eventually("it goes once Ben has moved on", func() bool {
		g.weeksPass(1)
		_, err := g.Servers[0].Images("book").Get(g.Ctx, sourceOf(late))
		return err == images.ErrNotFound
	})
}

func TestAnImageIsKeptForAReferenceThatACutHadNoRoomToNote(t *testing.T) {
	st := new(store.Memory)
	g := &gallery{t: t, now: time.Now(), Site: apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})}
	const late = pngMagic + "a tortoise"
	g.setText("![](" + sourceOf(late) + ")")
	ben := g.Laptop(client.Options{})
	g.Synced(ben, "book")
	ben.SetOffline(true)
	usage := store.Log{Kind: store.Image, Name: "book"}
	full := apitest.Must(json.Marshal(images.Usage{Notes: 2 * images.MaxCount}))
	apitest.Must(st.Append(g.Ctx, usage, apitest.Must(st.Last(g.Ctx, usage)).Pos, full))
	g.setText("")
	g.Do(200, g.Admin, "POST", "manuscripts/book/cut", "")

	g.Do(204, g.Admin, "PUT", imagePath("book", late), late)
	g.weeksPass(4)
	g.Do(200, g.Admin, "GET", imagePath("book", late), "")
}

type noteless struct {
	store.Store
	upgraded atomic.Bool
}

func (s *noteless) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	saysNoted := log.Kind == store.Manuscript && len(data) == 2 && data[0] == 0
	if (log.Kind == store.Image || saysNoted) && !s.upgraded.Load() {
		return after, nil
	}
	return s.Store.Append(ctx, log, after, data)
}

// A laptop holds more manuscripts than one connection may open. An edit to any of them must still be saved.
func TestEveryManuscriptOfALaptopIsSynced(t *testing.T) {
	slow.Test(t)
	s := apitest.New(t, 1).Start(server.Config{})
	l := s.Laptop(client.Options{})
	var all []*client.Manuscript
	for i := range 4096 {
		all = append(all, apitest.Must(l.Manuscript(fmt.Sprint("book ", i))))
	}
	for _, m := range all {
		allSucceed(t, m.WaitSynced(s.Ctx))
	}

	m := apitest.Must(l.Manuscript("one more"))
	allSucceed(t, m.Insert(0, "Let it stand."))
	allSucceed(t, m.WaitAcknowledged(s.Ctx))
	for end := time.Now().Add(35 * time.Second); m.Status().Unsaved > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) { // a refused laptop tries again in 30 s
			t.Fatalf("the edit is not saved: %v", m.Status().Refusal)
		}
	}
}
