package partition_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// A slowLogStore can lose the group that has one manuscript's file. It reads partitions' logs at 100 kB a second, which is
// about 2,000 times slower than a real node, so that a megabyte stands in for two gigabytes.
type slowLogStore struct {
	store.Memory
	down atomic.Bool
}

func (s *slowLogStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if s.down.Load() && log == (store.Log{Kind: store.Manuscript, Name: "unlucky"}) {
		return store.Pos{}, errors.New("its group has no majority")
	}
	return s.Memory.Append(ctx, log, after, data)
}

func (s *slowLogStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	records, err := s.Memory.Read(ctx, log, from)
	if log.Kind != store.Partition {
		return records, err
	}
	var takes time.Duration
	for _, r := range records {
		takes += time.Duration(len(r.Data)) * time.Second / 100_000
	}
	select {
	case <-time.After(takes):
		return records, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// While one manuscript's file cannot be written, its partition's log is not trimmed. Then the owner dies.
// Once the store is whole again, another must take over.
func TestAPartitionWithALongLogIsTakenOver(t *testing.T) {
	st, secret := new(slowLogStore), auth.NewSecret()
	var leader atomic.Int32
	var servers []*server.Server
	var urls []string
	for number := range int32(2) {
		links, laptops := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
		s := server.Start(server.Config{
			Addr: links.Addr().String(), Store: st, Partitions: 1, Verify: secret.Verify, EraseWithin: 8 * time.Second,
			Leads: func(int) bool { return leader.Load() == number },
		}, links, secret.NodeTLS())
		web := &http.Server{Handler: http.HandlerFunc(s.ServeSync)}
		go web.Serve(socket.Listener(laptops))
		t.Cleanup(func() { s.Stop(); web.Close(); links.Close() })
		servers, urls = append(servers, s), append(urls, "http://"+laptops.Addr().String())
	}
	token := secret.Mint(auth.Claims{Subject: "ops", Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: urls, Token: token}))
	defer laptop.Close()
	save := func(name, text string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		m := must(laptop.Manuscript(name))
		return errors.Join(m.Insert(m.Len(), text), m.WaitSaved(ctx))
	}

	must(0, save("unlucky", "One.", time.Minute))
	st.down.Store(true)
	must(0, save("unlucky", "Two.", time.Minute))
	for i := 0; i < 13 && save("busy", strings.Repeat("x", 100_000), 2*time.Second) == nil; i++ {
		// To stop taking edits before the log is too long is right too.
	}
	servers[0].Stop()
	st.down.Store(false)
	leader.Store(1)
	if err := save("busy", "Three.", 45*time.Second); err != nil {
		t.Errorf("nothing is saved, though the store is whole: %v", err)
	}
}

// Lists go by the files, and a round is too long to wait for.
func TestANameThatIsMadeAgainAfterATakeoverIsSoonInItsFile(t *testing.T) {
	st, ctx := new(store.Memory), t.Context()
	const names = 8
	forEachName := func(s *server.Server, op link.Op) {
		for i := range names {
			must(s.Call(ctx, fmt.Sprint("novel", i), op, 0))
		}
	}
	first, _ := ownEverything(t, st, time.Second)
	forEachName(first, link.Create)
	time.Sleep(time.Second) // for some rounds
	first.Stop()

	second, _ := ownEverything(t, st, time.Hour)
	forEachName(second, link.Erase)
	second.Stop()

	third, _ := ownEverything(t, st, time.Hour)
	forEachName(third, link.Create)
	deadline := time.Now().Add(8 * time.Second)
	for i := 0; i < names; time.Sleep(10 * time.Millisecond) {
		if listed, _, _ := third.Peek(ctx, fmt.Sprint("novel", i)); listed {
			i++
		} else if time.Now().After(deadline) {
			t.Fatalf("the file of novel%d still shows it as deleted", i)
		}
	}
}
