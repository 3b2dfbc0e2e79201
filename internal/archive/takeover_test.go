package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store"
)

// meanwhile is an Env that does some work in place of sleeping.
type meanwhile struct {
	host.Env
	work func()
}

func (m meanwhile) Sleep(time.Duration) { m.work() }

// mayTakeOver has a store send a challenge while the rig's cluster does some work.
func (r *rig) mayTakeOver(st store.Store, work func() error) bool {
	s := r.shippers[0]
	r.ok(ChallengeToTakeOver(meanwhile{s.env, func() { r.ok(work()) }}, st, s.cfg, s.call))
	_, err := Check(r.Context(), r.objects, st, "here")
	if !errors.Is(err, ErrForeign) {
		r.ok(err)
	}
	return err == nil
}

func TestAnAnswerTakesTheOperatorsWordBack(t *testing.T) {
	for _, source := range []string{"archive", "backup"} {
		t.Run(source, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.tidy())
			restored := new(store.Memory)
			allow := func() {
				snapshot, err := Open(t.Context(), r.objects, nil)
				if r.ok(err); source == "archive" {
					r.ok(snapshot.AllowNext(t.Context(), restored))
				} else {
					r.ok(Supersede(t.Context(), restored))
				}
			}
			if allow(); r.mayTakeOver(restored, r.pass) {
				t.Error("it may take over from an idle cluster that answers")
			}
			if allow(); !r.mayTakeOver(restored, func() error { return nil }) {
				t.Error("told so again, it may not take over from one that has stopped")
			}
		})
	}
}

func TestAClusterAnswersDuringItsFirstUpload(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.objects.fails = func(name string) bool { return strings.Contains(name, "/packs/") }
	if r.pass() == nil {
		t.Fatal("the upload was not to end")
	}
	s := r.shippers[0]
	copied, err := r.store.History(t.Context())
	r.ok(errors.Join(err, second(Challenge(t.Context(), s.cfg, s.writing)), s.answerMeanwhile()))
	head, err := ReadHead(t.Context(), r.objects, s.writing, 0)
	if r.ok(err); copied.Includes(head.History) {
		t.Error("a copy of the disk still has all that the archive has")
	}
	restored := new(store.Memory)
	if r.ok(Supersede(t.Context(), restored)); r.mayTakeOver(restored, s.answerMeanwhile) {
		t.Error("a restored store may take over")
	}
}

func TestACopyOfAStoppedStoreIsKeptOut(t *testing.T) {
	knownbug.Open(t, "OT3", "the copy passes for the original")
	r := newRig(t)
	r.ok(r.pass())
	s := r.shippers[0]
	copied, err := r.store.History(t.Context())
	r.ok(errors.Join(err, second(Challenge(t.Context(), s.cfg, s.writing))))
	head, err := ReadHead(t.Context(), r.objects, s.writing, 0)
	if r.ok(err); copied.Includes(head.History) {
		t.Error("the copy passes for the original")
	}
}

func TestAStoreMayTakeOverAfterATrialWithAnArchiveOfItsOwn(t *testing.T) {
	r := newRig(t)
	r.ok(r.pass())
	snapshot, err := Open(t.Context(), r.objects, nil)
	r.store = new(store.Memory)
	r.takeOver()
	trial := Config{Objects: new(Memory), Location: "trial", Every: time.Microsecond}
	s := New(r.shippers[0].host, trial, time.Hour).newShipper(0, r.points[0], trial)
	r.ok(errors.Join(err, s.pass(), snapshot.AllowNext(t.Context(), r.store), second(Check(t.Context(), trial.Objects, r.store, "trial"))))
	r.points[0].sealed = nil
	r.fill(20)
	r.ok(r.pass())
	r.wantArchived(r.stored())
}

func TestASuccessorGoesOnUploadingWhatHasVanished(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.tidy())
	for _, name := range r.objects.Names() {
		if strings.Contains(name, "/1/") {
			r.ok(r.objects.Delete(t.Context(), name))
		}
	}
	m := r.shippers[1].mirror
	if m.readBackAt = -readBackWhileIdle; !errors.Is(m.catchUp(), errVanished) {
		t.Fatal("nothing is missed")
	}
	r.takeOver()
	r.ok(r.pass())
	r.wantArchived(r.stored())
}

func TestASuccessorThatFindsNoManifestUploadsEverything(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(errors.Join(r.tidy(), r.objects.Delete(t.Context(), r.shippers[1].mirror.manifestName(1))))
	r.takeOver()
	r.ok(r.tidy())
	r.wantArchived(r.stored())
}

func TestARestoredStoreTakesOverAPlaceThatHasOnlyDrafts(t *testing.T) {
	r := newRig(t)
	isOver := false
	r.objects.fails = func(name string) bool { return !isOver && strings.Contains(name, "/packs/") }
	if r.pass() == nil {
		t.Fatal("the upload was not to end")
	}
	elsewhere := &Snapshot{Generation: r.shippers[0].writing}
	elsewhere.Generation.ID++
	restored := new(store.Memory)
	r.ok(elsewhere.AllowNext(t.Context(), restored))
	if !r.mayTakeOver(restored, func() error { return nil }) {
		t.Error("it is kept out")
	}
	isOver = true
	r.ok(r.pass())
	if _, err := Check(t.Context(), r.objects, restored, "here"); !errors.Is(err, ErrForeign) {
		t.Error("it may replace a whole archive from which it was not restored")
	}
}

func TestOnlyTheMovingClustersHeirTakesOverItsDrafts(t *testing.T) {
	r, fresh := newRig(t), new(faulty)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "new": {Objects: fresh, Location: "new"}}}
	stall(fresh, "")
	c.restartInTurn("old", "new")
	r.await("the upload has begun", func() bool { return isBegun(fresh) })
	other := &rig{T: t, store: new(store.Memory), objects: new(faulty)}
	other.takeOver()
	other.ok(other.pass())
	for from, want := range map[*faulty]error{r.objects: nil, other.objects: ErrForeign} {
		snapshot, err := Open(t.Context(), from, nil)
		r.ok(err)
		restored := new(store.Memory)
		r.ok(snapshot.AllowNext(t.Context(), restored))
		if _, err := Check(t.Context(), fresh, restored, "new"); !errors.Is(err, want) {
			t.Errorf("a restored store is told %v, and not %v", err, want)
		}
	}
}

func TestARestoreCanTellThatAPlaceWhoseFirstUploadIsHalfDoneWouldRefuseIt(t *testing.T) {
	r := newRig(t)
	stall(r.objects, "")
	if r.fill(20); r.pass() == nil {
		t.Fatal("the upload was not to end")
	}
	own := r.shippers[0].writing
	elsewhere := own
	elsewhere.ID++
	for from, want := range map[Generation]bool{own: false, elsewhere: true} {
		restored := new(store.Memory)
		r.ok((&Snapshot{Generation: from, newest: from}).AllowNext(t.Context(), restored))
		_, refusal := Check(t.Context(), r.objects, restored, "here")
		foretold, err := IsAnothers(t.Context(), r.objects, from.String())
		if r.ok(err); foretold != want || errors.Is(refusal, ErrForeign) != want {
			t.Errorf("restored from %v, a store is told %v; the restore had been told %v", from, refusal, foretold)
		}
	}
}
