package catalog

import (
	"context"
	"errors"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A relapsingStore goes back to an earlier state as soon as a file is read.
type relapsingStore struct {
	store.Store
	earlier store.Store
}

func (s *relapsingStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log.Kind == store.Manuscript {
		s.Store = s.earlier
	}
	return s.Store.Read(ctx, log, from)
}

// storeWith returns a store whose manuscript "a" has entries up to filed in its file, and up to logged in its partition's log.
func storeWith(t *testing.T, filed, logged uint64) store.Store {
	st, ledger := new(store.Memory), manuscriptlog.NewLedger()
	ledger.Index = filed
	_, errFile := FileOf(st, "a").Write(t.Context(), Head{}, manuscriptlog.StoredLog{Base: filed, Snapshot: []byte("a snapshot")}, ledger)
	var sections wire.Writer
	if ledger.Index = logged; logged > filed {
		Section{Name: "a", Entries: manuscriptlog.Segment{After: filed, Last: logged, Data: []byte("rows")}, Ledger: ledger.Encode()}.Write(&sections)
	}
	_, errLog := st.Append(t.Context(), PartitionLog(0), store.Pos{}, Record{Addr: "host:1", Epoch: 1, data: sections}.Encode())
	if err := errors.Join(errFile, errLog); err != nil {
		t.Fatal(err)
	}
	return st
}

func TestAReadThatSpansALossHasAllThatSurvived(t *testing.T) {
	for name, logged := range map[string]uint64{"the lost log had later entries": 9, "the lost log had filed them all": 7} {
		s := &relapsingStore{storeWith(t, 7, logged), storeWith(t, 3, 5)}
		if c, err := Read(t.Context(), s, 1, "a"); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if c.StoredLog.Last() != 5 {
			t.Errorf("%s: the copy ends at entry %d, but 5 survived", name, c.StoredLog.Last())
		}
	}
}
