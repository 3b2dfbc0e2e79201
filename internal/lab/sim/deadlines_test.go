package sim

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
)

// restartOwner kills the node that owns the only partition, and waits until that node is a full member again.
func (s *site) restartOwner() {
	for _, h := range s.nodes {
		if h.data.node.Leads(0) {
			s.restartIn(h, h.data.zone)
			return
		}
	}
}

func TestAChangeOfOwnerChangesNoDeadline(t *testing.T) {
	const eraseWithin, due, changes = 320 * time.Second, 160 * time.Second, 16
	for _, c := range []struct {
		name           string
		skews          [3]time.Duration
		soonest, later time.Duration
	}{
		{"right clocks", [3]time.Duration{}, due - 5*time.Second, 0},
		{"clocks that differ a little", [3]time.Duration{0, 10 * time.Second, 20 * time.Second}, due - 25*time.Second, 20 * time.Second},
		{"a slow clock", [3]time.Duration{-time.Hour, 0, 0}, 0, 0},
		{"a fast clock", [3]time.Duration{0, time.Hour, 0}, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			cfg := server.Config{Partitions: 1, Verify: verify, EraseWithin: eraseWithin, CutMin: 1 << 30, Settle: time.Hour}
			err := runOwnerChangeUnder(cfg, 1, func(s *site, _ *host, books []*book) {
				w, book := s.w, books[0]
				for i, h := range s.nodes {
					h.skew = c.skews[i]
				}
				for !catalog.Erasable(book.Ledger()) {
					book.editSoon()
					w.pass(100 * time.Millisecond)
				}
				deleted, before := w.now, book.Ledger().Checkpoint // the first deletion is up to 4 s older
				for turn := 0; book.Ledger().Checkpoint == before && w.now < deleted+eraseWithin; w.pass(time.Second) {
					if turn++; turn%4 == 0 && turn <= 4*changes {
						s.restartOwner()
					}
				}
				if took := w.now - deleted; took < c.soonest || took > due+c.later+3*time.Second {
					w.fail("it was cut after %v and %d takeovers, and was due after %v", took, w.paths["server: took over"], due)
				}
				if c.soonest > 0 && w.paths["server: took over"] < changes {
					w.fail("there were only %d takeovers", w.paths["server: took over"])
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
