package witness

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// verdicts is a Node that notes what it is told.
type verdicts struct{ vouched, refused bool }

func (v *verdicts) NeedsWitness() bool  { return !v.vouched }
func (v *verdicts) Vouch(store.History) { v.vouched = true }
func (v *verdicts) Refuse(string)       { v.refused = true }
func (v *verdicts) Unheard(string)      {}

// A slowStore lets something happen while the answer to one of its reads is on the way.
type slowStore struct {
	store.Store
	reads     int // until then
	meanwhile func()
}

func (s *slowStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	last, err := s.Store.Last(ctx, log)
	if s.reads--; s.reads == 0 {
		s.meanwhile()
	}
	return last, err
}

// hearOnce has a store heard beside an archive that another has begun.
func hearOnce(t *testing.T, st store.Store, node *verdicts) {
	objects := new(archive.Memory)
	if err := objects.Put(t.Context(), "generations/00000001-0000000000000001-1", nil); err != nil {
		t.Fatal(err)
	}
	w := &Witness{
		Host:    &host.Host{Env: host.Real(nil), Store: st, Log: slog.New(slog.DiscardHandler)},
		Archive: archive.Config{Objects: objects}, Node: func() Node { return node },
	}
	w.conclude(w.hear())
}

func TestARestoreThatEndsDuringAHearingIsNotRefused(t *testing.T) {
	for reads := 1; ; reads++ {
		disk, node := new(store.Memory), new(verdicts)
		st := &slowStore{disk, reads, func() {
			restore, err := catalog.BeginRestore(t.Context(), disk, 1, "backup")
			if err := errors.Join(err, archive.Supersede(t.Context(), disk), restore.Finish(t.Context())); err != nil {
				t.Fatal(err)
			}
		}}
		if hearOnce(t, st, node); st.reads > 0 {
			if node.vouched {
				t.Error("an empty store is vouched for")
			}
			return
		}
		if hearOnce(t, st, node); node.refused || !node.vouched {
			t.Errorf("with a restore after read %d: %+v", reads, *node)
		}
	}
}

func TestAnotherClustersStoreIsRefused(t *testing.T) {
	disk, node := new(store.Memory), new(verdicts)
	err := catalog.CheckLayout(t.Context(), disk, 1)
	if hearOnce(t, disk, node); err != nil || !node.refused || node.vouched {
		t.Errorf("%+v, %v", *node, err)
	}
}
