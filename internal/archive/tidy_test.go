package archive

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// skipping is an Env whose clocks can be put forward.
type skipping struct {
	host.Env
	skipped atomic.Int64
}

func (e *skipping) Now() time.Duration { return e.Env.Now() + time.Duration(e.skipped.Load()) }
func (e *skipping) Wall() time.Time    { return e.Env.Wall().Add(time.Duration(e.skipped.Load())) }

// supersede archives some words, and gives the shippers an empty store that may replace that archive.
func (r *rig) supersede() (words []byte) {
	words = noise(50)
	r.append(image(1), words)
	r.ok(r.pass())
	r.store = new(store.Memory)
	r.ok(Supersede(r.Context(), r.store))
	r.takeOver()
	r.mayTakeOver(r.store, func() error { return nil }) // as the witness asks
	return words
}

func TestAFastClockDoesNotKeepAnOldGeneration(t *testing.T) {
	r := newRig(t)
	words := r.supersede()
	env := &skipping{Env: r.shippers[0].env}
	r.shippers[0].env = env
	_, err := r.shippers[0].join(t.Context())
	r.ok(err)
	r.ok(changeSetting(t.Context(), r.store, func(s *setting) { s.Begun[0].Time = s.Begun[0].Time.AddDate(1, 0, 0) }))
	if r.ok(r.tidy()); !r.holds(words) {
		t.Fatal("the old generation went before its time")
	}
	env.skipped.Store(int64(r.shippers[0].eraseWithin))
	if r.ok(r.tidy()); r.holds(words) {
		t.Error("the old generation is still there")
	}
}

func TestNewOwnersGoOnWithTheWaitToDeleteAnOldGeneration(t *testing.T) {
	r := newRig(t)
	words := r.supersede()
	r.ok(second(r.shippers[0].join(t.Context())))
	r.ok(changeSetting(t.Context(), r.store, func(s *setting) { s.Begun[0].Time = s.Begun[0].Time.AddDate(1, 0, 0) }))
	for owner := 1; owner <= 4; owner++ {
		r.takeOver()
		env := &skipping{Env: r.shippers[0].env}
		r.shippers[0].env = env
		r.ok(r.pass())
		env.skipped.Store(int64(r.shippers[0].eraseWithin / 4))
		if r.ok(r.tidy()); r.holds(words) != (owner < 4) {
			t.Fatalf("after %d quarters of its time, the old generation is there: %v", owner, r.holds(words))
		}
	}
}

func TestANodeThatHasHeardNoClockLeavesAnOldGenerationItsTime(t *testing.T) {
	r := newRig(t)
	words := r.supersede()
	h := r.shippers[0].host
	h.CompareClocks(true)
	defer h.Stop()
	r.ok(r.pass())
	r.takeOver()
	if r.ok(r.tidy()); !r.holds(words) {
		t.Error("the old generation went before its time")
	}
}

func TestAnOldGenerationGoesWithTheCopiesOfRelease13(t *testing.T) {
	r := newRig(t)
	r.ok(r.pass())
	names := noise(50)
	r.ok(r.objects.Put(t.Context(), fmt.Sprintf("%v/1/copy", r.shippers[0].mirror.generation), names))
	r.supersede()
	env := &skipping{Env: r.shippers[0].env}
	r.shippers[0].env = env
	r.ok(r.tidy())
	env.skipped.Store(int64(r.shippers[0].eraseWithin))
	if r.ok(r.tidy()); r.holds(names) {
		t.Error("it is still there")
	}
}
