package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A heldBooksStore can keep each cut of a "book…" from reading its file, for as long as the test lasts.
type heldBooksStore struct {
	store.Memory
	holding atomic.Bool
	held    atomic.Int32
	ended   <-chan struct{}
}

func (s *heldBooksStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if s.holding.Load() && log.Kind == store.Manuscript && strings.HasPrefix(log.Name, "book") {
		s.held.Add(1)
		<-s.ended
	}
	return s.Memory.Read(ctx, log, from)
}

func TestAPartitionIsCutThoughAnotherHoldsEveryPlace(t *testing.T) {
	const partitions, places = 4, 2
	st := &heldBooksStore{ended: t.Context().Done()}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: partitions, Cutters: places})
	laptop := s.Laptop(client.Options{})
	write := func(name string) {
		m := s.Synced(laptop, name)
		check(t, m.Insert(0, "Dear Sir."), m.WaitSaved(s.Ctx))
		s.Do(200, s.Admin, "POST", "manuscripts/"+name+"/cut", "")
	}
	write("letter")
	var books []string
	for i := 0; len(books) < places; i++ {
		if name := fmt.Sprint("book", i); catalog.PartitionOf(name, partitions) == (catalog.PartitionOf("letter", partitions)+1)%partitions {
			books = append(books, name)
			write(name)
		}
	}

	st.holding.Store(true)
	for _, name := range books {
		go s.Servers[0].Call(t.Context(), name, link.Cut, 0)
	}
	s.Eventually("their cuts have every place", func() bool { return st.held.Load() >= places })
	write("letter")
}

// The node has one core for cuts, as any with fewer than eight has. Ben, within the default limits, keeps pasting and deleting
// a chapter in 24 full-size books of one partition. Ann deletes a sentence from a short manuscript in another.
func TestOnePartitionDoesNotKeepEveryPlaceForCuts(t *testing.T) {
	slow.Test(t)
	const partitions, eraseWithin = 4, 6 * time.Second
	s := apitest.New(t, 1).Start(server.Config{CutCores: 1, Cutters: 4, EraseWithin: eraseWithin})
	write := map[string]auth.Level{"*": auth.Write}
	letter := s.Synced(s.Laptop(client.Options{Token: s.Token("ann", write)}), "letter")
	check(t, letter.Insert(0, "Dear Sir. A secret."), letter.WaitSaved(s.Ctx))
	cuts := func(name string) uint32 {
		return apitest.Must(s.Servers[0].Call(s.Ctx, name, link.Stat, 0)).Ledger.Newest().Cut
	}

	ben, chapter := s.Laptop(client.Options{Token: s.Token("ben", write)}), noiseText(0, fullSizeBytes/3)
	ctx, stop := context.WithCancel(s.Ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop()
	var books []string
	for i := 1; len(books) < 24; i++ {
		name := fmt.Sprint("book", i)
		if catalog.PartitionOf(name, partitions) != (catalog.PartitionOf("letter", partitions)+1)%partitions {
			continue
		}
		books = append(books, name)
		m := s.Synced(ben, name)
		check(t, m.Insert(0, noiseText(i, fullSizeBytes)), m.WaitSaved(s.Ctx))
		writing.Go(func() {
			for m.Insert(0, chapter) == nil && m.Delete(0, len(chapter)) == nil && m.WaitSaved(ctx) == nil && ctx.Err() == nil {
				time.Sleep(3 * time.Second)
			}
		})
	}
	bensCuts := func() (n uint32) {
		for _, name := range books {
			n += cuts(name)
		}
		return n
	}
	time.Sleep(2 * time.Second)

	check(t, letter.Delete(10, 9), letter.WaitSaved(s.Ctx))
	began, before, bensBefore := time.Now(), cuts("letter"), bensCuts()
	for cuts("letter") == before {
		if waited := time.Since(began); waited > 5*eraseWithin {
			t.Fatalf("with --erase-within %v, her manuscript has had no cut for %v, while his have had %d; stuck: %v",
				eraseWithin, waited.Round(time.Second), bensCuts()-bensBefore, s.Servers[0].Stuck())
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("it was cut after %v", time.Since(began))
}
