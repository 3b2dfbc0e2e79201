package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPassDoesNotCountInAPlaceThatLacksTheOneBefore(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.tidy())
	for _, name := range r.objects.Names() {
		r.ok(r.objects.Delete(t.Context(), name))
	}
	r.fill(20)
	for _, s := range r.shippers {
		s.mirror.verified, s.mirror.readBackAt = s.env.Now()+time.Hour, s.env.Now()+time.Hour // however slow the machine, neither is due
	}
	r.ok(r.pass())
	r.wantArchived(r.stored())
}

func TestAnIdleStoreMendsTheNamesOfItsGenerationAndItsManifests(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.tidy())
	all := r.objects.Names()
	first := slices.IndexFunc(all, func(name string) bool { return strings.Contains(name, "/packs/") })
	for _, name := range slices.Delete(all, first, first+1) { // one pack shows that the place is the same
		r.ok(r.objects.Delete(t.Context(), name))
	}
	for _, s := range r.shippers {
		s.mirror.verified, s.mirror.readBackAt = -time.Hour, -time.Hour
	}
	r.ok(r.pass())
	r.wantArchived(r.stored())
	if names, _ := r.objects.List(t.Context(), generationsDir); len(names) != 2 {
		t.Errorf("the generations are %v", names)
	}
}

func TestAnotherWriterIsReported(t *testing.T) {
	r := newRig(t)
	r.ok(r.tidy())
	m := r.shippers[0].mirror
	r.ok(r.objects.Put(t.Context(), m.manifestName(m.pass+1), m.published))
	r.fill(20)
	if err := r.pass(); !errors.Is(err, errOtherWriter) {
		t.Errorf("the pass gives %v", err)
	}
}

func TestANewOwnerDoesNotClaimThatTheArchiveIsUpToDate(t *testing.T) {
	r := newRig(t)
	r.ok(r.tidy())
	r.shippers[0].current -= time.Hour
	r.ok(r.shippers[0].noteLag())
	r.takeOver()
	s := r.shippers[0]
	s.shippers[0] = s
	if s.Status()[0].Unfinished == nil {
		t.Error("all is said to be well before the first pass")
	}
	r.objects.fails = func(string) bool { return true }
	r.fill(20)
	if err := s.pass(); err == nil || s.Status()[0].Lag < 59*time.Minute {
		t.Errorf("after %v, the status is %+v", err, s.Status()[0])
	}
}

func TestAnArchiveIsAsOldAsItsOldestPartition(t *testing.T) {
	r := newRig(t)
	later := &skipping{Env: r.shippers[1].env}
	later.skipped.Add(int64(time.Hour))
	r.shippers[1].env = later
	r.ok(r.pass())
	snapshot, err := Open(t.Context(), r.objects, nil)
	if r.ok(err); snapshot.Time.After(time.Now()) || snapshot.Latest.Before(time.Now()) {
		t.Errorf("it is as of %v, and at the latest %v", snapshot.Time, snapshot.Latest)
	}
}
