package api_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

const (
	timeInTrash = time.Minute
	reprieve    = manuscriptlog.Reprieve * time.Second
)

// A clockedSite is a mortalSite whose wall clock moves only when it is told to.
type clockedSite struct {
	*mortalSite
	disk   *store.Memory
	now    atomic.Int64 // in Unix seconds
	leader atomic.Int32 // the server that owns all, if there is such a one
}

func startClocked(t *testing.T, servers int) *clockedSite {
	s := &clockedSite{mortalSite: &mortalSite{Site: apitest.New(t, servers), ids: map[string]string{}}}
	s.now.Store(time.Now().Unix())
	started := 0
	s.Prepare = func(cfg *server.Config, _ *api.Access) {
		i := int32(started % servers)
		started++
		cfg.Wall = func() time.Time { return time.Unix(s.now.Load(), 0) }
		cfg.Leads = func(int) bool { return s.leader.Load() == i }
		cfg.KeepDeleted, cfg.EraseWithin, cfg.Settle, cfg.KeepVersions = timeInTrash, 4*time.Second, 10*time.Millisecond, time.Hour
	}
	s.startOn(new(store.Memory))
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Let it stand END")
	s.Do(201, s.Admin, "POST", "manuscripts/book/threads", `{"at":1,"quote":"Let","text":"Why?"}`)
	return s
}

func (s *clockedSite) startOn(disk *store.Memory) {
	s.disk = disk
	s.start(disk)
}

func (s *clockedSite) pass(d time.Duration) { s.now.Add(int64(d.Seconds())) }

// restore replaces the cluster with a backup. A recovery that lasts no time is over at once.
func (s *clockedSite) restore(file string, recovery time.Duration) {
	s.Stop()
	disk := new(store.Memory)
	apitest.Must(backup.Restore(s.Ctx, strings.NewReader(file), backup.Target{Store: disk, Partitions: 1, Recovery: recovery}, func(int, int) {}))
	s.startOn(disk)
}

// stored returns a ledger without asking its owner, which would look at it again.
func (s *clockedSite) stored(name string) *manuscriptlog.Ledger {
	for {
		if c, err := catalog.Open(s.Ctx, s.disk); err != nil {
			panic(err)
		} else if l, err := c.Ledger(s.Ctx, name); err == nil || s.Ctx.Err() != nil {
			return apitest.Must(l, err)
		}
	}
}

// cutOff makes a call, and kills the servers at the given write of it, or else at its end.
func (s *clockedSite) cutOff(call string, writes int64) {
	ctx, hangUp := context.WithCancel(s.Ctx)
	req, answered := requestOf(call).WithContext(ctx), make(chan struct{})
	req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}}
	s.store.left.Store(writes)
	handler := s.Handler(0)
	go func() {
		handler.ServeHTTP(httptest.NewRecorder(), req)
		close(answered)
	}()
	select {
	case <-s.store.dead:
	case <-answered:
	}
	s.Stop()
	s.store.left.Store(-1)
	hangUp()
	<-answered
	s.startOn(s.disk.Clone())
}

// The clock only ever leaps over a book's date, so the service sees none come.
func playTrash(t *testing.T, seed uint64) error {
	random, s := rand.New(rand.NewPCG(seed, 3)), startClocked(t, 1)
	oldDisk, file := s.disk.Clone(), s.Do(200, s.Admin, "POST", "backups", "")
	var story []string
	for step := range 14 {
		either := []string{"POST /trash", "POST /trash", "POST /untrash"}[random.IntN(3)]
		var notBefore time.Time
		act := []string{"call", "call", "cut off", "race", "race", "copy", "stop", "jump", "old disk", "restore"}[random.IntN(10)]
		switch story = append(story, act); act {
		case "call":
			if got := s.send(0, "", either); got[:3] != "204" {
				return fmt.Errorf("after %q, %s gets %s", story, either, got)
			}
		case "cut off":
			s.cutOff(either, 1+random.Int64N(4))
		case "race":
			if err := s.raceTheTrash(random, fmt.Sprintf("w%dx", step)); err != nil {
				return fmt.Errorf("after %q, %w", story, err)
			}
		case "copy":
			s.send(0, "", either)
			oldDisk, file = s.disk.Clone(), s.Do(200, s.Admin, "POST", "backups", "")
		case "stop", "old disk":
			if s.Stop(); act == "old disk" {
				s.disk = oldDisk
			}
			s.pass(timeInTrash + time.Second)
			s.startOn(s.disk.Clone())
		case "jump":
			s.pass(timeInTrash + time.Second)
		case "restore":
			notBefore = time.Now().Add(reprieve).Truncate(time.Second)
			s.restore(file, 0)
		}
		var book *manuscriptlog.Ledger
		s.Eventually(fmt.Sprintf("after %q, the date is ahead and the comments are with the book", story), func() bool {
			book = s.stored("book")
			hasDate := int64(book.TrashedUntil) >= max(s.now.Load(), min(notBefore.Unix(), s.now.Load()+manuscriptlog.Reprieve))
			return book.TrashedUntil <= manuscriptlog.Doomed || hasDate && s.stored("book/comments").InTrash()
		})
		if !book.Exists() || book.TrashedUntil == manuscriptlog.Doomed {
			return fmt.Errorf("after %q, the book is erased", story)
		} else if got := s.send(0, "", "GET /threads"); !book.InTrash() && !strings.Contains(got, "Why?") {
			return fmt.Errorf("after %q, the book is in use, and its comments read %s", story, got)
		}
	}
	return nil
}

// raceTheTrash makes a call while the book goes to the trash, which must change nothing if it is refused.
func (s *clockedSite) raceTheTrash(random *rand.Rand, word string) error {
	call := strings.ReplaceAll([]string{
		`POST /edits {"edits":[{"suffix":"END","replace":"WORD "}]}`, "PUT /content?force=true Let WORD stand END", `PATCH  {"title":"WORD"}`,
		`POST /threads {"id":"WORD","at":1,"quote":"Let","text":"Hm."}`,
	}[random.IntN(4)], "WORD", word)
	s.send(0, "", "POST /untrash")
	answered, after := make(chan string), s.store.left.Load()-random.Int64N(8)
	go func() { answered <- s.send(0, "", call) }()
	var got string
	for got == "" && s.store.left.Load() > after {
		select {
		case got = <-answered:
		case <-time.After(20 * time.Microsecond):
		}
	}
	if s.send(0, "", "POST /trash"); got == "" {
		got = <-answered
	}
	s.send(0, "", "POST /untrash")
	all := s.send(0, "", "GET") + s.send(0, "", "GET /content?format=delta") + s.send(0, "", "GET /threads")
	if isThere := strings.Contains(all, word); got[0] == '4' && isThere || got[0] == '2' && !isThere {
		return fmt.Errorf("%s gets %s, and the book has %s", call, got, all)
	}
	return nil
}

func TestTheTrashKeepsItsLaw(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, playTrash(t, seed))
		})
	}
}

func TestTheLawOfTheTrashCatchesADateThatIsBelieved(t *testing.T) {
	defer flaw.Plant(t, flaw.BelieveTrashDate)()
	if err := playTrash(t, 29); err == nil || !strings.Contains(err.Error(), "the book is erased") {
		t.Errorf("it finds %v", err)
	}
}

func TestNoWriteThatTheTrashRefusesIsSaved(t *testing.T) {
	t.Parallel()
	random, s := rand.New(rand.NewPCG(1, 1)), startClocked(t, 1)
	for i := range 100 {
		check(t, s.raceTheTrash(random, fmt.Sprintf("w%dx", i)))
	}
}

func (s *clockedSite) awaitErasure() {
	for _, name := range []string{"book", "book/comments"} {
		s.Eventually(name+" is erased", func() bool { return s.stored(name).Erased })
	}
}

func TestAFailoverChangesNoDateInTheTrash(t *testing.T) {
	t.Parallel()
	s := startClocked(t, 2)
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	s.leader.Store(-1)
	s.Eventually("nobody owns it", func() bool { return len(s.Servers[0].Epochs()) == 0 })
	s.pass(timeInTrash + time.Second)
	s.leader.Store(1)
	s.awaitErasure()
}

// Nothing asks for the book, so its owner has only its partition's list to go by.
func TestABookThatNobodyOpensIsErasedOnADateThatIsSeenToCome(t *testing.T) {
	for _, meanwhile := range []string{"a stop before the date", "a stop over the date", "a restore"} {
		t.Run(meanwhile, func(t *testing.T) {
			t.Parallel()
			s := startClocked(t, 1)
			s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
			s.Eventually("the partition's log has forgotten it", func() bool {
				return len(apitest.Must(catalog.FoldLog(apitest.Must(s.disk.Read(s.Ctx, catalog.PartitionLog(0), 0))))) == 0
			})
			date := s.now.Load() + int64(timeInTrash.Seconds())
			if meanwhile != "a stop before the date" {
				if meanwhile == "a restore" {
					s.restore(s.Do(200, s.Admin, "GET", "backup", ""), 0)
				} else {
					s.Stop()
					s.now.Store(date + 1)
					s.startOn(s.disk.Clone())
				}
				s.Eventually("it has 14 more days", func() bool {
					date = int64(s.stored("book").TrashedUntil)
					return date >= s.now.Load()+manuscriptlog.Reprieve
				})
			}
			s.Stop()
			s.now.Store(date - 2)
			s.startOn(s.disk.Clone())
			s.pass(5 * time.Second)
			s.awaitErasure()
		})
	}
}

func TestALaptopBringsABookAndItsCommentsOutOfTheTrash(t *testing.T) {
	for _, disaster := range []string{"an old disk", "a restore"} {
		t.Run(disaster, func(t *testing.T) {
			t.Parallel()
			s := startClocked(t, 1)
			s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
			file := s.Do(200, s.Admin, "POST", "backups", "")
			oldDisk := s.disk.Clone()
			s.Do(204, s.Admin, "POST", "manuscripts/book/untrash", "")
			l := s.Laptop(client.Options{})
			m := s.Synced(l, "book")
			check(t, m.Insert(m.Len(), " More."), m.WaitSynced(s.Ctx))
			l.SetOffline(true)
			if s.Stop(); disaster == "a restore" {
				s.restore(file, time.Hour)
				ledgerOf(s.Site, "book")
			} else {
				s.pass(timeInTrash + time.Second)
				s.startOn(oldDisk)
			}
			s.Eventually("it has 14 more days", func() bool { return int64(s.stored("book").TrashedUntil) >= s.now.Load()+manuscriptlog.Reprieve })
			l.SetOffline(false)
			s.Eventually("both are in use", func() bool { return s.stored("book").InUse() && s.stored("book/comments").InUse() })
			if got := readBook(s.Site).Text(); got != "\nLet it stand END More." {
				t.Errorf("it reads %q", got)
			}
		})
	}
}

func TestALaptopThatTheTrashRefusesCountsAsBack(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "One.")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	check(t, m.Insert(m.Len(), " Two."), m.WaitSynced(s.Ctx))
	l.SetOffline(true)
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	backUpSite(s)()
	away := func() int {
		return len(apitest.JSON[api.Recovery](s.Do(200, s.Admin, "GET", "recovery", "")).LaptopsAway)
	}
	row := apitest.JSON[api.Page](s.Do(200, s.Admin, "GET", "manuscripts?trashed=true", "")).Manuscripts[0]
	if away() != 1 || time.Until(row.EraseTime) < reprieve-time.Hour {
		t.Fatalf("%d are away, and it is listed as %+v", away(), row)
	}
	l.SetOffline(false)
	s.Eventually("it is back", func() bool { return away() == 0 })
}

func TestOnlyABookInTheTrashIsDeletedFromThere(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	if got := s.send(0, "", "DELETE ?trashed=true"); !strings.HasPrefix(got, "409") || !strings.Contains(got, `"not_in_trash"`) {
		t.Errorf("it gets %s", got)
	}
	if got := s.send(0, "", "GET /threads"); !strings.Contains(got, "Clouds.") {
		t.Errorf("its comments read %s", got)
	}
	s.Do(204, s.Admin, "POST", "manuscripts/book/trash", "")
	for range 2 {
		s.Do(204, s.Admin, "DELETE", "manuscripts/book?trashed=true", "")
	}
	if !ledgerOf(s.Site, "book").Erased || !ledgerOf(s.Site, "book/comments").Erased {
		t.Error("it is still there")
	}
}
