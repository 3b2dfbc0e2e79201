package partition

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A tenure gives a partition's manuscripts their terms. A ledger keeps every term, so they should be few. But no two histories may
// share one, and there are four ways in which an index can come to be used again:
//
//   - The partition's log goes back. Its next commit then fails, and the next takeover has another tenure.
//   - The manuscript's file goes back while it is idle. That takes an election, so the file is then read in another epoch.
//   - The two are found to differ, and the owner goes on from the file. It renews the tenure for that.
//   - Every machine is resumed from a snapshot that has its memory too. Only the time of day shows that, so a jump in it renews
//     the tenure. One that has another cause costs a term.
type tenure struct {
	id   uint64
	seen int64 // the time of day at the last tick, in nanoseconds
}

const clockJump = 10 * time.Second

func (t *tenure) renew(random uint64, now time.Time) {
	t.seen = now.UnixNano()
	t.id = random ^ uint64(t.seen) // a snapshot has the generator's state too
}

// jumps reports whether the clock has, since the last call.
func (t *tenure) jumps(now time.Time) bool {
	last := t.seen
	t.seen = now.UnixNano()
	return time.Duration(t.seen-last).Abs() > clockJump
}

// term returns one for a manuscript that is being taken up. If its ledger is from its file, read is where the store stood as it gave that.
func (t *tenure) term(read store.History) uint64 {
	var w wire.Writer
	w.Fixed(t.id)
	for _, epoch := range slices.Sorted(maps.Keys(read)) {
		w.Fixed(epoch)
	}
	return max(xxhash.Sum64(w)>>30, 1) // the owner doubles it, and it then fits in five bytes
}

func (p *partition) renewTenure() { p.tenure.renew(p.set.Env.Random(), p.set.Env.Wall()) }

func (p *partition) watchClock() {
	if p.tenure.jumps(p.set.Env.Wall()) {
		p.renewTenure()
		p.set.node.RestartWatch()
	}
}
