package partition_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/partition"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// ownEverything starts a server with one partition, and opens a manuscript on a new laptop of it.
func ownEverything(t *testing.T, st store.Store, eraseWithin time.Duration) (*server.Server, *client.Manuscript) {
	secret := auth.NewSecret()
	links, laptops := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	s := server.Start(server.Config{
		Addr: links.Addr().String(), Store: st, Partitions: 1, Verify: secret.Verify, EraseWithin: eraseWithin,
		Leads: func(int) bool { return true },
	}, links, secret.NodeTLS())
	web := &http.Server{Handler: http.HandlerFunc(s.ServeSync)}
	go web.Serve(socket.Listener(laptops))
	token := secret.Mint(auth.Claims{Subject: "ops", Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{"http://" + laptops.Addr().String()}, Token: token}))
	t.Cleanup(func() { laptop.Close(); s.Stop(); web.Close(); links.Close() })
	return s, must(laptop.Manuscript("book"))
}

func appendWithin(t *testing.T, d time.Duration, m *client.Manuscript, text string) error {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	return errors.Join(m.Insert(m.Len(), text), m.WaitSaved(ctx))
}

// An untrimmableStore can refuse to trim partitions' logs.
type untrimmableStore struct {
	store.Memory
	refuses atomic.Bool
}

func (s *untrimmableStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	if s.refuses.Load() && log.Kind == store.Partition {
		return errors.New("not now")
	}
	return s.Memory.Trim(ctx, log, keep, end)
}

func TestEditsWaitWhileAPartitionsLogIsFull(t *testing.T) {
	const bound, edit = 100_000, 10_000
	partition.BoundLogs(t, bound)
	st := new(untrimmableStore)
	st.refuses.Store(true)
	_, m := ownEverything(t, st, 8*time.Second)
	must(0, appendWithin(t, time.Minute, m, "One."))
	for appendWithin(t, 3*time.Second, m, strings.Repeat("x", edit)) == nil {
		if m.Len() > 2*bound {
			t.Fatal("the log grows without bound")
		}
	}
	st.refuses.Store(false)
	if err := appendWithin(t, time.Minute, m, "Two."); err != nil {
		t.Errorf("nothing is saved, though the log can be trimmed: %v", err)
	}
}

// The store may have come back with old disks. After a cut, the laptops that can show that could not be adopted.
func TestCutsWaitForLaptopsAfterAStart(t *testing.T) {
	const hold = 3 * time.Second
	st := new(store.Memory)
	first, m := ownEverything(t, st, 8*hold)
	must(0, appendWithin(t, time.Minute, m, "One."))
	first.Stop()

	started := time.Now()
	second, _ := ownEverything(t, st, 8*hold)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if report := must(second.Call(ctx, "book", link.Cut, 0)); report.Ledger.Newest().Cut == 0 {
		t.Error("it was not cut")
	} else if took := time.Since(started); took < hold {
		t.Errorf("it was cut %v after the start", took)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
