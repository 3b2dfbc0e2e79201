package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestACallWaitsForACutThatTakesOverHalfAMinute(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	st := &watchedStore{Store: new(store.Memory)}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A poem.")
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	stall := sync.OnceFunc(func() { time.Sleep(32 * time.Second) })
	st.watch(func(log store.Log) error {
		if log.Kind == store.Manuscript {
			stall()
		}
		return nil
	})
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
}
