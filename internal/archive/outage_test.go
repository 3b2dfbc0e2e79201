package archive_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A muteStore can keep a group from telling of its changes. That still takes writes, as one may do just before it fails.
type muteStore struct {
	store.Store
	group  int
	isMute atomic.Bool
	copied atomic.Uint64 // the shipper has read the partition's log so far
	kept   atomic.Uint64 // and that is trimmed so far
	log    store.Log
}

func (s *muteStore) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	if s.isMute.Load() && q.Group == s.group {
		return store.Changes{}, errors.New("no quorum")
	}
	return s.Store.Changes(ctx, q)
}

func (s *muteStore) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	page, err := s.Store.ReadPage(ctx, log, from, bytes)
	if log == s.log && len(page) > 0 {
		s.copied.Store(max(s.copied.Load(), page[len(page)-1].Number))
	}
	return page, err
}

// Trim never overtakes the shipper, however busy the machine is.
func (s *muteStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	if log == s.log && keep > s.copied.Load() {
		return errors.New("not yet")
	} else if log == s.log {
		defer s.kept.Store(keep)
	}
	return s.Store.Trim(ctx, log, keep, end)
}

func TestEditsAreArchivedWhileAGroupOfFilesIsDown(t *testing.T) {
	st := &muteStore{Store: new(store.Memory), group: 1, log: catalog.PartitionLog(0)}
	p := startPress(t, server.Config{Partitions: 1, Store: st, EraseWithin: 8 * time.Second})
	p.put("novel", "Before.")
	p.awaitArchive()
	st.isMute.Store(true)
	var isConfirmed atomic.Bool
	p.Servers[0].Archiver.AfterArchived(0, func(error) { isConfirmed.Store(true) })
	for i := range 3 {
		text := fmt.Sprint("Draft ", i)
		p.put("novel", text)
		end := apitest.Must(st.Last(p.Ctx, st.log)).Number
		p.Eventually("the archive has "+text+", which only its file has in the store", func() bool {
			m := p.archived("novel").Manuscript
			return st.kept.Load() > end && strings.Contains(apitest.Must(m.StoredLog.At(m.Ledger.Index)).Doc.Text(), text)
		})
	}
	if isConfirmed.Load() || p.Servers[0].Archiver.Status()[0].Err == nil {
		t.Error("the archive is said to have everything")
	}
	st.isMute.Store(false)
	p.Eventually("the archive has everything", isConfirmed.Load)
}
