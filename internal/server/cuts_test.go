package server

import (
	"testing"
	"time"
)

// A stoppedEnv has only a clock, which stands still.
type stoppedEnv struct {
	Env
	now time.Duration
}

func (e stoppedEnv) Now() time.Duration { return e.now }

// A hostile writer's cut has taken 204 s, nearly all for versions, and the next will too.
func TestTheRestAfterManyVersionsEndsWhenTextMustBeErased(t *testing.T) {
	const began, took, versioning = time.Hour, 204 * time.Second, 200 * time.Second
	const ended, wait = began + took, DefaultEraseWithin / 2
	for _, c := range []struct {
		name                string
		versioning, eraseBy time.Duration
		failed              bool
		restsUntil          time.Duration
	}{
		{"text was deleted as it began", versioning, began + wait, false, began + wait},
		{"text may be deleted as it ends", versioning, 0, false, ended + wait},
		{"text is overdue, but it rests for its other work", versioning, began, false, ended + took - versioning},
		{"it made no versions", 0, began + wait, false, ended + storeTimeout + 4*took},
		{"it failed", versioning, began + wait, true, ended + storeTimeout + 4*took},
	} {
		s := &Server{cfg: Config{EraseWithin: DefaultEraseWithin}, env: stoppedEnv{now: ended}}
		m := &manuscript{partition: &partition{server: s}, cuts: cutState{eraseBy: c.eraseBy}}
		j := &job{versioning: c.versioning, failed: c.failed}
		j.computed.Store(int64(took))
		if m.restAfterCut(j, nil); m.cuts.notBefore != c.restsUntil || !m.cuts.slow {
			t.Errorf("%s: it rests for %v, and not %v; slow: %v", c.name, m.cuts.notBefore-ended, c.restsUntil-ended, m.cuts.slow)
		}
	}
}
