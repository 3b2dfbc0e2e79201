package sim

import (
	"testing"
	"time"
)

// SS3. A pause closes nothing, so it is what a proxy makes of a closed lid. The others only listen, and so have no cause to ping.
func TestASilentLaptopLeavesTheRosterWithinAMinuteAndReturns(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runOwnerChange(seed, func(s *site, _ *host, books []*book) {
			w, typist, sleeper := s.w, books[0], books[1]
			for _, h := range w.servers {
				h.rate = 1
			}
			for _, c := range books {
				c.laptop.do(func() {
					c.laptop.replica.Announce(c.history.name, []byte("here"))
					c.Select(0, 0)
				})
			}
			expect := func(when string, shown int) {
				others, _ := typist.CoEditors()
				for _, other := range others {
					if !other.Cursor.IsSet {
						w.fail("%s, a co-editor has no cursor", when)
					}
				}
				if len(others) != shown {
					w.fail("%s, %d co-editors are shown", when, len(others))
				}
			}
			typeFor := func(d time.Duration, check func()) {
				for end := w.now + d; w.now < end; check() {
					typist.editSoon()
					w.pass(200 * time.Millisecond)
				}
			}
			w.pass(time.Second)
			typeFor(70*time.Second, func() { expect("while they only listen", len(books)-1) })

			sleeper.laptop.resumes = w.now + time.Minute
			typeFor(59*time.Second, func() {})
			expect("while one sleeps", len(books)-2)
			typeFor(3*time.Second, func() {})
			expect("once it has woken", len(books)-1)
		})
	})
}
