package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// These tests run the replicated store on disks that stall, or cannot keep up. A wait that has run out must cause no more of the same work.

const megabyte = 1 << 20

// stallOften has a disk hang for 3 s in each 15, so many times.
func (w *world) stallOften(h *host, times int) {
	for i := range times {
		w.after(time.Duration(i)*15*time.Second, nil, func() { h.data.hangs = w.now + 3*time.Second })
	}
}

func onFixedSeeds(t *testing.T, run func(seed uint64) error) {
	if testing.Short() {
		t.Skip("simulates minutes, in one thread")
	}
	t.Parallel()
	for seed := *from; seed < *from+*placementSeeds; seed++ {
		if err := run(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestANodeWhoseDiskKeepsStallingRests(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runBusyStore(seed, "---", 12, func(s *busyStore) {
			s.offer(0.05, s.nodes...)
			s.w.stallOften(s.nodes[0], 6)
			s.during(90 * time.Second)
			s.expectTakeovers("while it kept stalling", 4, 6)
			if s.expectWaits("while it kept stalling", 1, 0, time.Second); !s.nodes[0].data.node.Status().Slow {
				s.w.fail("it does not say that others lead for it")
			}
			s.during(40 * time.Second)
			s.expectApart(2 * time.Second)
			s.expectAllAtHome()
		})
	})
}

func TestDisksThatStallInTurnDoNotPassThePartitionsRound(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runBusyStore(seed, "---", 12, func(s *busyStore) {
			s.offer(0.05, s.nodes...)
			for i := range 18 {
				s.w.after(time.Duration(i)*3500*time.Millisecond, nil, func() { s.nodes[i%3].data.hangs = s.w.now + 3*time.Second })
			}
			s.during(63 * time.Second)
			s.expectTakeovers("while they stalled in turn", 0, 12)
			s.expectWaits("while they stalled in turn", 1, 0, time.Second)

			last := s.leaders[0]
			last.data.hangs = s.w.now + time.Hour
			if s.during(12 * time.Second); slices.Contains(s.leaders, last) {
				s.w.fail("a node whose disk is stuck still leads")
			}
		})
	})
}

// A library is three nodes with one partition, and programs that append long records to the bulk lane.
type library struct {
	*site
	appended int
}

func runLibrary(seed uint64, story func(*library)) error {
	return runLibraryKeeping(75*time.Second, seed, story)
}

func runLibraryKeeping(retain time.Duration, seed uint64, story func(*library)) error {
	w := newWorld(seed, Options{})
	return w.run(func() {
		w.latency = time.Millisecond
		c := w.newCluster(3, 3, 1)
		w.cluster, c.retain, c.onCommit = c, retain, func(*machine, store.Log, store.Record) {}
		for _, h := range c.nodes {
			h.data.sync, h.rate = time.Millisecond, 1
			h.start()
		}
		l := &library{site: &site{cluster: c}}
		l.settle()
		story(l)
	})
}

// keepAppending adds a program that waits so long between its records, until the time is up.
func (l *library) keepAppending(size int, pause, lasts time.Duration) {
	e, end := l.w.newClientMachine("importer"), l.w.now+lasts
	client, log := l.newClient(e, ""), store.Log{Kind: store.Manuscript, Name: fmt.Sprint("book ", len(l.w.others))}
	e.Go(func() {
		for at := (store.Pos{}); l.w.now < end; e.Sleep(pause) {
			ctx, _ := e.Timeout(settleWithin)
			next, err := client.Append(ctx, log, at, make([]byte, size))
			if err != nil || next.Number != at.Number+1 {
				l.w.fail("the append after %d gave %d, and %v", at.Number, next.Number, err)
			}
			at, l.appended = next, l.appended+size
		}
	})
}

func (l *library) leaderOfBulk() *host {
	return l.nodes[slices.IndexFunc(l.nodes, func(h *host) bool { return h.data.node.Status().Leads[raftstore.Bulk] > 0 })]
}

func TestARepeatedAppendIsLoggedOnce(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runLibrary(seed, func(l *library) {
			const lasts, rate = 30 * time.Second, megabyte / 4
			for _, h := range l.nodes {
				h.data.perByte = time.Second / rate
			}
			for range 32 { // so each waits for longer than a node keeps a request
				l.keepAppending(50_000, 0, lasts)
			}
			l.w.pass(lasts + 10*time.Second)
			for _, h := range l.nodes {
				if written := h.data.written; written > l.appended*11/10 || l.appended < rate*int(lasts/time.Second)*3/4 {
					l.w.fail("%s has written %d bytes, for %d", h.name, written, l.appended)
				}
			}
		})
	})
}

func TestACopyIsNotBegunAgain(t *testing.T) {
	for name, trouble := range map[string]func(l *library, taker *host){
		"its disk is slow":   func(*library, *host) {},
		"and keeps stalling": func(l *library, taker *host) { l.w.stallOften(taker, 10) },
		"the leader changes": func(l *library, _ *host) {
			for _, at := range []time.Duration{10 * time.Second, 20 * time.Second, 30 * time.Second} {
				l.w.after(at, nil, func() { l.leaderOfBulk().data.node.StepAside(2 * time.Second) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onFixedSeeds(t, func(seed uint64) error {
				return runLibrary(seed, func(l *library) {
					w, taker := l.w, l.nodes[2]
					l.keepAppending(megabyte/2, 100*time.Millisecond, 8*time.Second)
					w.pass(10 * time.Second)
					l.exit(taker)
					taker.data.disks, taker.data.perByte = [raftstore.Lanes]contents{}, time.Second/(2*megabyte)
					taker.start()
					l.keepAppending(megabyte/4, 300*time.Millisecond, time.Minute)
					trouble(l, taker)
					w.pass(time.Minute)
					if problem := taker.data.node.Status().Problem; w.paths[copiedGroup] != raftstore.Lanes {
						w.fail("it has taken %d copies of %d groups; its problem: %q", w.paths[copiedGroup], raftstore.Lanes, problem)
					}
					w.within(10*time.Second, l.unsettled)
				})
			})
		})
	}
}

func TestAMemberThatFallsBehindInALargeGroupNeedsNoCopy(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runLibrary(seed, func(l *library) {
			l.keepAppending(megabyte/2, 100*time.Millisecond, 12*time.Second)
			l.w.pass(6 * time.Second)
			l.nodes[2].data.hangs = l.w.now + 4*time.Second
			l.w.pass(7 * time.Second)
			if l.w.within(5*time.Second, l.unsettled); l.w.paths[copiedGroup] > 0 {
				l.w.fail("the group was copied")
			}
		})
	})
}

// VC1. The member can never catch up, so it must not count as taking one copy for ever.
func TestAMemberThatIsTooSlowDoesNotKeepTrimmedDataOnTheOthers(t *testing.T) {
	onFixedSeeds(t, func(seed uint64) error {
		return runLibraryKeeping(2*time.Second, seed, func(l *library) {
			const size, every = 50_000, 100 * time.Millisecond
			w, e := l.w, l.w.newClientMachine("importer")
			client, log := l.newClient(e, ""), store.Log{Kind: store.Manuscript, Name: "book"}
			l.nodes[2].data.perByte = 2 * every / size
			e.Go(func() {
				for at := (store.Pos{}); ; e.Sleep(every) {
					ctx, _ := e.Timeout(settleWithin)
					at, _ = client.Append(ctx, log, at, make([]byte, size))
					_ = client.Trim(ctx, log, at.Number, at)
				}
			})
			for range 90 {
				w.pass(time.Second)
				records := 0
				for _, held := range l.nodes[0].data.disks[raftstore.Bulk] {
					records += len(held.Value) / size
				}
				if kept := time.Duration(records) * every; kept > 15*time.Second {
					w.fail("a sound node has the trimmed records of %v", kept)
				}
			}
			if w.paths[copiedGroup] == 0 {
				w.fail("no copy was taken")
			}
		})
	})
}
