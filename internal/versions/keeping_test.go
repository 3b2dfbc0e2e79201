package versions

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

func TestAServerWhoseClockIsAheadErasesNoVersionByAddingOne(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	chapter := must(add(ctx, log, Deletion, delta.Delta{{Insert: "The only copy of a chapter."}}))
	nextYear := noon.AddDate(1, 0, 0)
	err := log.Update(ctx, func(s *Set) error {
		_, err := s.Add(Version{Reason: Export, Time: nextYear, Expires: nextYear.Add(time.Hour)}, delta.Delta{{Insert: "The rest."}})
		return err
	})
	if _, kept := must(log.Load(ctx)).Get(chapter.ID); !kept || err != nil {
		t.Errorf("the chapter's version is gone (%v)", err)
	}
}

func TestAnExpiredVersionDoesNotStandInForANewOne(t *testing.T) {
	var s Set
	reading, later := delta.Delta{{Insert: "A chapter."}}, noon.Add(2*time.Minute)
	must(s.Add(Version{Reason: Import, Time: noon, Expires: noon.Add(time.Minute)}, reading))
	if v := must(s.Add(Version{Reason: Import, Time: later, Expires: later.Add(time.Minute)}, reading)); v.Expired(later) {
		t.Errorf("it gave %+v", v)
	}
}

// The manuscript is deleted just after its first base has passed the guard.
func TestAFirstBaseDoesNotOutliveADeletion(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	errDeleted, deleted := errors.New("deleted"), false
	guarded := log.Guarded(func(ctx context.Context) error {
		if deleted {
			return errDeleted
		}
		deleted = true
		return log.Clear(ctx)
	})
	base := manuscriptlog.Base{Ledger: manuscriptlog.NewLedger(), Text: func() (delta.Delta, error) { return delta.Delta{{Insert: "Confidential."}}, nil }}
	err := guarded.KeepBases(ctx, []manuscriptlog.Base{base}, noon, time.Hour)
	if left := must(log.Bases(ctx, noon)); len(left) > 0 || !errors.Is(err, errDeleted) {
		t.Errorf("keeping it gave %v, and %d bases are left", err, len(left))
	}
}
