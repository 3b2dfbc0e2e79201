package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// meanwhile is an Env that does some work in place of sleeping.
type meanwhile struct {
	host.Env
	work func()
}

func (e meanwhile) Sleep(time.Duration) { e.work() }

func TestADrillDoesNotReplaceTheArchiveOfAnIdleCluster(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.tidy())
	for range 3 { // the second knocks before the first knock has been deleted
		snapshot, err := Open(t.Context(), r.objects, nil)
		r.ok(err)
		env, drill := meanwhile{host.Real(nil), func() { r.ok(r.pass()) }}, new(store.Memory)
		r.ok(snapshot.AllowNext(t.Context(), drill))
		err = Knock(env, drill, r.shippers[0].cfg, func(step func(context.Context) error) error { return step(t.Context()) })
		if !errors.Is(err, ErrForeign) {
			t.Fatalf("the drill is told %v", err)
		}
	}
	r.ok(r.pass())
	if n := r.uploadedBy(r.tidy); n > 0 {
		t.Errorf("having answered, the cluster still uploads %d bytes", n)
	}
	r.wantArchived(r.stored())
}
