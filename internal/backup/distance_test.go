package backup_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// A farStore takes a round trip to read a log.
type farStore struct{ store.Store }

const roundTrip = 80 * time.Millisecond

func (s farStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	time.Sleep(roundTrip)
	return s.Store.Read(ctx, log, from)
}

func TestABackupFromAfarTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // whose clock moves only while all are waiting
		const manuscripts = 2000
		st := new(store.Memory)
		apitest.Must(0, catalog.CheckLayout(t.Context(), st, 1))
		for i := range manuscripts {
			apitest.Must(catalog.FileOf(st, fmt.Sprint(i)).Write(t.Context(), catalog.Head{}, manuscriptlog.StoredLog{}, manuscriptlog.NewLedger()))
		}
		began := time.Now()
		err := backup.Write(t.Context(), io.Discard, farStore{st}, nil)
		trips := int(time.Since(began) / roundTrip)
		if t.Log(trips, "round trips"); err != nil || trips > manuscripts/40 {
			t.Error(err)
		}
	})
}
