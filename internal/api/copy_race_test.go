package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// An interruptedStore lets something happen just before the next read of an image.
type interruptedStore struct {
	store.Store
	meanwhile atomic.Pointer[func()]
}

func (s *interruptedStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	if log.Kind == store.Image {
		if f := s.meanwhile.Swap(nil); f != nil {
			(*f)()
		}
	}
	return s.Store.Last(ctx, log)
}

func TestACopyFailsIfItsOriginalIsDeletedAndMadeAgainMeanwhile(t *testing.T) {
	t.Parallel()
	st := &interruptedStore{Store: new(store.Memory)}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	writeOriginal(s)
	st.meanwhile.Store(new(func() {
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
		s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	}))
	s.Do(409, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
	if got := s.Do(200, s.Admin, "GET", "manuscripts/copy/content?format=text", ""); got != "" {
		t.Errorf("the copy reads %q", got)
	}
}
