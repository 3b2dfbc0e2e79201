package partition

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
)

// A stoppedEnv has only a clock, which only the test moves.
type stoppedEnv struct {
	host.Env
	now time.Duration
}

func (e *stoppedEnv) Now() time.Duration { return e.now }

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
		{"it made no versions", 0, began + wait, false, ended + host.StoreTimeout + 4*took},
		{"it failed", versioning, began + wait, true, ended + host.StoreTimeout + 4*took},
	} {
		s := &Set{cfg: Config{EraseWithin: DefaultEraseWithin}, Host: &host.Host{Env: &stoppedEnv{now: ended}}}
		m := &manuscript{partition: &partition{set: s}, cuts: cutState{eraseBy: c.eraseBy}}
		j := &compactor.Job{Versioning: c.versioning, Failed: c.failed}
		j.Computed.Store(int64(took))
		if m.restAfterCut(j, nil); m.cuts.notBefore != c.restsUntil || !m.cuts.slow {
			t.Errorf("%s: it rests for %v, and not %v; slow: %v", c.name, m.cuts.notBefore-ended, c.restsUntil-ended, m.cuts.slow)
		}
	}
}
