package archive

import (
	"errors"
	"testing"

	"github.com/stetsync/stet/internal/store"
)

func TestAnIdleClusterAnswersEachChallenge(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.tidy())
	s := r.shippers[0]
	for range 3 { // the second comes before the first challenge has been deleted
		copied, err := r.store.History(t.Context())
		r.ok(errors.Join(err, second(Challenge(t.Context(), s.cfg, s.mirror.generation)), r.pass()))
		head, err := ReadHead(t.Context(), r.objects, s.mirror.generation, 0)
		if r.ok(err); copied.Includes(head.History) {
			t.Fatal("a copy of the disk still has all that the archive has")
		}
	}
	r.ok(r.pass())
	if n := r.uploadedBy(r.tidy); n > 0 {
		t.Errorf("having answered, the cluster still uploads %d bytes", n)
	}
	r.wantArchived(r.stored())
}

func TestOfTwoRestoredStoresOnlyTheFirstTakesOver(t *testing.T) {
	r := newRig(t)
	r.ok(r.pass())
	snapshot, err := Open(t.Context(), r.objects, nil)
	r.ok(err)
	late := new(store.Memory)
	r.store = new(store.Memory)
	r.ok(errors.Join(snapshot.AllowNext(t.Context(), r.store), snapshot.AllowNext(t.Context(), late)))
	r.takeOver()
	r.ok(r.shippers[0].pass()) // so its generation is not whole
	if _, err := Check(t.Context(), r.objects, late, "here"); !errors.Is(err, ErrForeign) {
		t.Errorf("the second is told %v", err)
	}
}
