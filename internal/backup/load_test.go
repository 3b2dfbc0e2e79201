package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/ports"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

// narrowLink passes connections on to an address. What comes back is counted, and limited to so many bytes a second.
func narrowLink(l net.Listener, to string, rate int, count func(n int)) {
	var wire sync.Mutex
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		go func() { io.Copy(far, near); far.Close() }()
		go func() {
			defer near.Close()
			for buffer := make([]byte, 64<<10); ; {
				n, err := far.Read(buffer)
				wire.Lock()
				time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
				wire.Unlock()
				count(n)
				if _, failed := near.Write(buffer[:n]); err != nil || failed != nil {
					return
				}
			}
		}()
	}
}

// This is 96 images of 10 MB on a link of 320 Mbit/s, scaled down 20 times. The verdict rests on bytes, not on time.
func TestABackupFetchesEachImageAboutOnce(t *testing.T) {
	slow.Test(t)
	const count, size, rate = 96, 500_000, 2_000_000
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	link, block, secret := apitest.Must(net.Listen("tcp", "127.0.0.1:0")), apitest.Must(ports.ReserveAny()), auth.NewSecret()
	defer link.Close()
	defer block.Release()
	node := apitest.Must(datanode.Start(ctx, datanode.Config{
		Dir: t.TempDir(), Secret: secret, Peers: []string{link.Addr().String()}, Listen: block.Address(0), Partitions: 2,
	}))
	defer node.Close()
	if err := node.Ready(ctx); err != nil {
		t.Fatal(err)
	}
	if err := catalog.CheckLayout(ctx, node.Client(), 2); err != nil {
		t.Fatal(err)
	}
	for range count {
		picture := make([]byte, size)
		rand.Read(picture)
		copy(picture, "GIF89a")
		if err := images.Of(node.Client(), "book").Put(ctx, picture); err != nil {
			t.Fatal(err)
		}
	}

	var sent atomic.Int64
	go narrowLink(link, block.Address(0), rate, func(n int) {
		if sent.Add(int64(n)) > count*size*3/2 {
			cancel()
		}
	})
	remote := apitest.Must(datanode.Dial(ctx, []string{link.Addr().String()}, secret))
	defer remote.Close()
	var out bytes.Buffer
	if err := backup.Write(ctx, &out, remote, nil); err != nil {
		t.Errorf("the store has sent %d MB for %d MB of images, and the backup has got only %d MB of them (%v)",
			sent.Load()/1e6, int(count*size/1e6), out.Len()/1e6, err)
	}
}

// busyCatalogStore calls a function whenever the catalog is opened, which takes seconds in a large or loaded cluster.
type busyCatalogStore struct {
	store.Store
	meanwhile func()
}

func (s busyCatalogStore) List(ctx context.Context, kind store.Kind) ([]string, error) {
	if kind == store.Manuscript {
		s.meanwhile()
	}
	return s.Store.List(ctx, kind)
}

// While the backup opens its catalog, a writer corrects a word, and the service has a second in which to cut by itself.
func TestABackupPinsAManuscriptThatIsCutOftenWithinAFewPasses(t *testing.T) {
	st := memory()
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, EraseWithin: 200 * time.Millisecond})
	m := s.Synced(s.Laptop(client.Options{}), "book")
	sealed := func() uint64 { return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Stat, 0)).Ledger.Sealed }
	catalogs := 0
	busy := busyCatalogStore{st, func() {
		catalogs++
		before := sealed()
		m.Insert(0, "ab")
		m.Delete(0, 1)
		for until := time.Now().Add(time.Second); sealed() == before && time.Now().Before(until); {
			time.Sleep(10 * time.Millisecond)
		}
	}}

	var out bytes.Buffer
	if err := backup.Write(s.Ctx, &out, busy, s.Servers[0]); err != nil {
		t.Fatal(err)
	}
	_, found, err := backup.Check(s.Ctx, &out, true, quiet)
	if err != nil || len(found.Unpinned) > 0 || catalogs > 5 {
		t.Errorf("the backup listed the whole cluster %d times, and left %q without a pin (%v)", catalogs, found.Unpinned, err)
	}
}

// slowAppendStore takes 5 ms for each append, as a majority's sync may. Repeated appends go through Raft too.
type slowAppendStore struct{ store.Store }

func (s slowAppendStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	time.Sleep(5 * time.Millisecond)
	if err := ctx.Err(); err != nil {
		return store.Pos{}, err
	}
	return s.Store.Append(ctx, log, after, data)
}

// The clock is simulated, so this takes no real time.
func TestABackupWithManyRevocationsCanBeRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := memory()
		if err := catalog.CheckLayout(t.Context(), old, 1); err != nil {
			t.Fatal(err)
		}
		var end store.Pos
		for i := range 15_000 {
			revocation := fmt.Appendf(nil, `{"id":"token%d","time":"2027-01-05T09:00:00Z"}`, i)
			end = apitest.Must(old.Append(t.Context(), backup.Revocations, end, revocation))
		}
		var b bytes.Buffer
		if err := backup.Write(t.Context(), &b, old, nil); err != nil {
			t.Fatal(err)
		}
		verify(t, b.Bytes())

		var err error
		fresh := slowAppendStore{memory()}
		for range 5 { // "If it is interrupted, run the same command again."
			if _, err = backup.Restore(t.Context(), bytes.NewReader(b.Bytes()), into(fresh, 1), quiet); err == nil {
				return
			}
		}
		t.Errorf("five tries at restoring a sound backup all failed: %v", err)
	})
}
