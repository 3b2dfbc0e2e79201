package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func isRefusedAsDeleted(m *client.Manuscript) bool {
	why := m.Status().Refusal
	return why != nil && why.Code == client.Deleted
}

func TestNoCallReadsOrChangesABookInTheTrash(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	s.fill("$image $anchors $retraction $laptop")
	before := s.send(0, "", "GET /content?format=delta") + s.send(0, "", "GET /threads") + s.send(0, "", "GET /versions")
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")

	var calls []string
	for _, writing := range writingCalls {
		calls = append(calls, writing[0])
	}
	for level := auth.Read; level <= auth.Admin; level++ {
		for _, call := range callsFrom[level] {
			if path, isRead := strings.CutPrefix(call, "GET ~"); isRead {
				calls = append(calls, "GET "+strings.NewReplacer("{id}", "1", "/images/{hash}", smallestImagePath).Replace(path))
			}
		}
	}
	for _, call := range calls {
		// The claim of images keeps those of a laptop's unsent edits, and a recovery is the operator's.
		passes := []string{" /v1/", "trash", "PUT 2", "POST /images ", " /recovery"}
		if call == "DELETE" || slices.ContainsFunc(passes, func(part string) bool { return strings.Contains(call, part) }) {
			continue
		}
		want := "404"
		if strings.HasPrefix(call, "PUT /content") {
			want = "409"
		}
		if got := s.send(0, "", call); !strings.HasPrefix(got, want) || !strings.Contains(got, `"in_trash"`) {
			t.Errorf("%s gets %.200s", call, got)
		}
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/other/content", "Another.")
	s.Do(409, s.Admin, "POST", "manuscripts/other/copy", `{"to":"book"}`)
	s.Do(409, s.Admin, "PUT", "manuscripts/book", "")
	s.Do(404, s.Admin, "GET", "manuscripts/book%2Fcomments/content", "")
	s.Do(400, s.Admin, "POST", "manuscripts/book%2Fcomments/untrash", "")
	s.Do(404, s.Admin, "POST", "manuscripts/never/trash", "")
	s.Do(404, s.Admin, "POST", "manuscripts/never/untrash", "")

	s.Eventually("it is listed only in the trash", func() bool {
		return fmt.Sprint(list(s.Site, s.Admin, ""), list(s.Site, s.Admin, "trashed=true")) == "[other] [book]"
	})
	row := apitest.JSON[api.Page](s.Do(200, s.Admin, "GET", "manuscripts?trashed=true", "")).Manuscripts[0]
	if time.Until(row.EraseTime).Round(time.Hour) != api.DefaultKeepDeleted || list(s.Site, s.Token("ann", grants{"*": auth.Write}), "trashed=true") != nil {
		t.Errorf("it is listed as %+v, or to a mere writer", row)
	}

	s.Do(204, s.Admin, "POST", "manuscripts/book/untrash", "")
	if after := s.send(0, "", "GET /content?format=delta") + s.send(0, "", "GET /threads") + s.send(0, "", "GET /versions"); after != before {
		t.Errorf("it was\n%s\nand is\n%s", before, after)
	}
	s.Do(200, s.Admin, "GET", imagePath("book", smallestImage), "")
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(404, s.Admin, "POST", "manuscripts/book/untrash", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A new book.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/threads", `{"at":1,"quote":"A","text":"Hm."}`)
}

// Each laptop changes only its own paragraph, so the exact merge is known.
func TestTimeInTheTrashIsTimeOffline(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, cfg := rand.New(rand.NewPCG(seed, 64)), server.Config{Store: new(store.Memory), Partitions: 4}
			s := apitest.New(t, 2).Start(cfg)
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A:\n\nB:\n\nC:")
			want, laptops, books := make([]string, 3), []*client.Laptop{}, []*client.Manuscript{}
			for range want {
				laptops = append(laptops, s.Laptop(client.Options{}))
				books = append(books, s.Synced(laptops[len(books)], "book"))
			}
			notes := s.Synced(laptops[0], "book/comments")
			typeSome := func() {
				for range 6 {
					i := random.IntN(len(books))
					word := fmt.Sprint(" ", random.IntN(1000))
					laptops[i].SetOffline(true) // so that its text stands still
					at := strings.Index(books[i].Text(), string(rune('A'+i))+":") + 2
					if n := min(len(want[i]), random.IntN(3)); n > 0 {
						check(t, books[i].Delete(at, n))
						want[i] = want[i][n:]
					}
					check(t, books[i].Insert(at, word))
					want[i] = word + want[i]
					laptops[i].SetOffline(i == 2)
				}
			}
			typeSome()
			check(t, laptops[0].Trash(s.Ctx, "book"))
			s.Eventually("laptops are told", func() bool { return isRefusedAsDeleted(books[0]) && isRefusedAsDeleted(notes) })
			check(t, notes.Insert(0, "A note."))
			for range 3 {
				typeSome()
				apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Cut, 0))
				if random.IntN(2) == 0 {
					s.Stop()
					s.Start(cfg)
				}
			}
			if seed%2 == 1 {
				backUpSite(s)()
			}
			s.Do(404, s.Admin, "GET", "manuscripts/book/content", "")
			check(t, laptops[0].Trash(s.Ctx, "book"), laptops[0].Untrash(s.Ctx, "book"))

			for _, l := range laptops[1:] {
				l.SetOffline(false)
				l.SetToken(s.Admin) // it tries again at once, as the first does by itself
			}
			whole := fmt.Sprintf("\nA:%s\nB:%s\nC:%s", want[0], want[1], want[2])
			for _, m := range books {
				s.Eventually("all read "+whole, func() bool { return m.Text() == whole && m.Status().Unsaved == 0 })
			}
			s.Eventually("the note is saved", func() bool { return notes.Status().Unsaved == 0 })
			if all := s.Do(200, s.Admin, "GET", "manuscripts/book/versions", ""); strings.Contains(all, "fallback") {
				t.Errorf("a laptop fell back: %s", all)
			}
		})
	}
}

func TestATrashingSinceARestoreOutlastsAnAdoption(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Saved.")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	restore := backUpSite(s)
	check(t, m.Insert(m.Len(), " Lost."), m.WaitSynced(s.Ctx))
	l.SetOffline(true)
	restore()
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	l.SetOffline(false)
	s.Eventually("the laptop is told", func() bool { return isRefusedAsDeleted(m) })
	s.Do(404, s.Admin, "GET", "manuscripts/book/content", "")
	s.Do(204, s.Admin, "POST", "manuscripts/book/untrash", "")
	if got := readBook(s).Text(); got != "\nSaved. Lost." {
		t.Errorf("it reads %q", got)
	}
}

// The servers die at each write in turn, and an untrash comes as they start again.
func TestTheTrashErasesABookWhollyOrNotAtAll(t *testing.T) {
	for writes := range int64(10) {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			t.Parallel()
			s := startMortal(t, 1)
			s.Stop()
			s.Start(server.Config{Store: s.store, Partitions: 1, KeepDeleted: time.Second})
			s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
			s.store.left.Store(writes + 1)
			s.Eventually("the store dies, or the book is gone", func() bool {
				return s.store.left.Load() <= 0 || apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)).Count == 0
			})
			s.Stop()
			s.store.left.Store(-1)
			s.start(s.store.Store)
			if answer := s.send(0, "", "POST /untrash"); strings.HasPrefix(answer, "204") {
				if all := s.send(0, "", "GET /threads") + s.send(0, "", "GET /versions"); !strings.Contains(all, "Clouds.") || !strings.Contains(all, "First") {
					t.Errorf("it has come back with %s", all)
				}
				return
			}
			s.Eventually("both are erased", func() bool { return ledgerOf(s.Site, "book").Erased && ledgerOf(s.Site, "book/comments").Erased })
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A new book.")
			if all := s.send(0, "", "GET /threads") + s.send(0, "", "GET /versions"); strings.Contains(all, "Clouds.") || strings.Contains(all, "First") {
				t.Errorf("the next book has %s", all)
			}
		})
	}
}

func TestTrashingsThatCrossLeaveABookAndItsCommentsAlike(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for range 30 {
		s.atOnce("", "POST /trash", "POST /untrash")
		if book, notes := ledgerOf(s.Site, "book"), ledgerOf(s.Site, "book/comments"); book.InTrash() != notes.InTrash() {
			t.Fatalf("the book has %d, and its comments %d", book.TrashedUntil, notes.TrashedUntil)
		}
	}
}

func TestACallThatMeetsTheTrashSaysSoThoughTheBookIsBackAtOnce(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	var readers sync.WaitGroup
	var done atomic.Bool
	for _, call := range []string{"GET", "GET /content", "GET /outline", "GET /versions", "GET /threads", `POST /edits {"edits":[{"quote":"?","replace":""}]}`} {
		readers.Go(func() {
			for ; !done.Load(); time.Sleep(time.Millisecond) {
				if got := s.send(1, "", call); got[:3] == "404" && !strings.Contains(got, `"in_trash"`) {
					t.Errorf("%s gets %s", call, got)
					return
				}
			}
		})
	}
	for range 30 {
		s.send(0, "", "POST /trash")
		s.send(0, "", "POST /untrash")
	}
	done.Store(true)
	readers.Wait()
}

// leaveInTheTrash has a laptop write in a book, and leave it while it is in the trash. The book then comes back.
func leaveInTheTrash(t *testing.T) (*apitest.Site, *client.Laptop) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "One.")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	check(t, m.Insert(m.Len(), " Two."), m.WaitSynced(s.Ctx), l.Trash(s.Ctx, "book"))
	s.Eventually("the laptop is told", func() bool { return isRefusedAsDeleted(m) })
	check(t, m.Leave(s.Ctx), l.Untrash(s.Ctx, "book"))
	return s, l
}

func TestALaptopThatLeftABookInTheTrashCanWriteInItAgain(t *testing.T) {
	s, l := leaveInTheTrash(t)
	m := s.Synced(l, "book")
	check(t, m.Insert(m.Len(), " Three."), m.WaitSynced(s.Ctx))
	if got := readBook(s).Text(); got != "\nOne. Two. Three." {
		t.Errorf("it reads %q", got)
	}
}

func TestALaptopThatLeftABookInTheTrashHoldsNoPin(t *testing.T) {
	s, _ := leaveInTheTrash(t)
	s.Eventually("its pin has gone", func() bool {
		return len(apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", "")).Pins) == 0
	})
}
