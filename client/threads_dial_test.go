package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

func TestThreadsWaitForTheNextServer(t *testing.T) {
	s, _ := writtenNovel(t)
	s.Do(201, s.Admin, "POST", "manuscripts/novel/threads", `{"at":1,"quote":"One","text":"Only?"}`)
	for _, c := range []struct{ failures, threads int }{{1, 1}, {1 << 30, 0}} {
		var dials atomic.Int64
		l := apitest.Must(client.Open(t.TempDir(), client.Options{
			Token: s.token("ben", auth.Write), Servers: slices.Repeat(s.URLs[:1], 8),
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if dials.Add(1) <= int64(c.failures) {
					return nil, errors.New("refused")
				}
				time.Sleep(100 * time.Millisecond)
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		}))
		m := apitest.Must(l.Manuscript("novel"))
		s.Eventually("a dial has failed", func() bool { return dials.Load() > 1 })
		if got := apitest.Must(m.Threads(t.Context())).List(); len(got) != c.threads {
			t.Errorf("with %d failures, it lists %v", c.failures, got)
		}
		check(t, l.Close())
	}
}
