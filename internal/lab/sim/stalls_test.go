package sim

import (
	"flag"
	"testing"
	"time"
)

var stallClusters = flag.Int("stall-clusters", 1, "in how many clusters to time each single fault")

// longestStall has every writer type for so long, and returns the longest time that an edit waited to be saved.
func (w *world) longestStall(d time.Duration) (longest time.Duration) {
	typedAt := map[*book]time.Duration{}
	for end := w.now + d; w.now < end; w.pass(50 * time.Millisecond) {
		for _, c := range w.books(w.histories[0]) {
			if at, hasTyped := typedAt[c]; hasTyped && c.Status().Unsaved > 0 {
				longest = max(longest, w.now-at)
			} else if !c.laptop.reader && w.now > at+500*time.Millisecond {
				typedAt[c] = w.now
				c.editSoon()
			}
		}
	}
	return longest
}

// The simulator charges nothing for processor time, so these are the times of an idle cluster. They include the host's return.
func TestOneFaultStallsSavingNoLongerThanIsGuaranteed(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes, in one thread")
	}
	for name, fault := range map[string]func(s *site, h *host, lasts time.Duration){
		"killed":  func(s *site, h *host, lasts time.Duration) { s.exit(h); s.w.after(lasts, nil, h.start) },
		"paused":  func(s *site, h *host, lasts time.Duration) { h.resumes = s.w.now + lasts },
		"cut off": func(s *site, h *host, lasts time.Duration) { s.cutOff(lasts, h) },
		"deaf": func(s *site, h *host, lasts time.Duration) {
			for _, other := range s.w.machines() {
				s.w.cut(other, h.machine, lasts)
			}
		},
		"mute": func(s *site, h *host, lasts time.Duration) {
			for _, other := range s.w.machines() {
				s.w.cut(h.machine, other, lasts)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, left := *from, *stallClusters; left > 0; seed++ {
				w := newWorld(seed, Options{Raft: true, Disaster: None})
				err := w.run(func() {
					if w.build(verify); len(w.servers) != 2 || len(w.cluster.nodes) != 3 || w.latency > 5*time.Millisecond {
						return
					}
					left--
					w.config.EraseWithin = time.Minute // or a node that restarts shortens its wait for proof of a loss
					w.longestStall(10 * time.Second)
					for _, h := range w.hosts() {
						limit := 2 * time.Second
						if fault(&site{cluster: w.cluster}, h, w.between(0, 5*time.Second)); h.data != nil {
							limit = 3 * time.Second
						}
						stall := w.longestStall(16 * time.Second)
						if t.Logf("seed %d, %s: %v", seed, h.name, stall); stall > limit {
							w.fail("that is over %v", limit)
						}
					}
				})
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
