package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// These seeds have failed; journal/simulator.md says how. Any change to the code sends a seed down another path, and
// hardly any still meets its bug. journal/audits.md lists the direct tests that do.
var onceFailed = []uint64{
	4, 27, 63, // a laptop leaves during a cut
	439, 971, 322, 4871, 2278, // an idle owner has been fenced, or its log has gone back
	632, 1952, // a twin's echo
	7641,  // more restarts while away than the ledger remembers
	5084,  // a repeated hello
	10091, // an idle manuscript's file has gone back
	35901, // a laptop hears that it has left while its ask is on the way
	9930,  // a leaving laptop sends what its last run had not synced
	90912, // it finds its Leave in the answer to a later ask
	53783, // a Leave is lost, and that is noticed late
}

func TestSeedsThatOnceFailed(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	for _, seed := range onceFailed {
		if r := Run(seed, Options{}); r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
	}
}

// A new block's words followed old ones that were only deleted, and a tie's mend then took a letter of their new neighbour's back with them.
func TestNewWordsFollowNoDeletedParagraph(t *testing.T) {
	if r := Run(9402083, Options{Archive: true, Imports: true}); r.Err != nil {
		t.Error(r.Err)
	}
}

// idle runs f once every laptop has caught up and the owners have nothing to do. Then it heals.
func idle(t *testing.T, f func(w *world, h *history)) {
	w := newWorld(0, Options{})
	err := w.run(func() {
		w.build(verify)
		w.keepWorking(100 * time.Millisecond)
		w.pass(5 * time.Second)
		w.healed = true
		w.within(settleWithin, func() error { return first(w.disagreement, w.untidiness) })
		f(w, w.histories[0])
		w.heal()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Relays go to the server that the log names, so the fenced owner gets no edit that would tell it.
func TestAnIdleOwnerNoticesThatItIsFenced(t *testing.T) {
	idle(t, func(w *world, _ *history) {
		ghost := &host{machine: w.newMachine("ghost"), w: w}
		w.servers = append(w.servers, ghost)
		w.config.Alone = true // it takes every partition, and tells nobody
		ghost.start()
		w.pass(20 * w.latency)
		w.kill(ghost.machine, false)
		w.config.Alone = false
		w.after(30*time.Second, nil, ghost.start)

		for _, h := range w.servers[:len(w.servers)-1] {
			for _, link := range h.process.pipes {
				link.sever()
			}
		}
		w.pass(time.Second)
		w.within(10*time.Second, w.disagreement)
	})
}

func TestAnIdleFileThatGoesBackIsNoticed(t *testing.T) {
	idle(t, func(w *world, h *history) {
		old := w.store.logs[h.file]
		w.operate(h.name, link.Cut, 0, func(link.Report) {})
		w.pass(w.config.EraseWithin)
		w.within(settleWithin, w.untidiness)
		w.store.overwrite(h.file, old)
		w.wentBack()
		w.within(2*w.config.EraseWithin, func() error { return first(w.disagreement, w.untidiness) })
	})
}

// The lost log had a laptop's Leave, so its pin is back. That shows only once the owner has looked at the file.
func TestALostLeaveIsMadeUpForByRetiring(t *testing.T) {
	for wait := range 4 { // so that some of them come just after a look
		loseALeave(t, time.Duration(wait)*2*time.Second)
	}
}

func loseALeave(t *testing.T, wait time.Duration) {
	idle(t, func(w *world, h *history) {
		old, books := w.store.logs[h.file], w.books(h)
		books = slices.DeleteFunc(books, func(c *book) bool { return c.laptop.reader })
		leaver, stayer, gone := books[0], books[1], books[0].ID()
		leaver.laptop.do(func() {
			leaver.leaving = true
			leaver.Leave()
			leaver.laptop.replica.Touch(h.name)
		})
		w.pass(time.Second)
		leaver.laptop.do(leaver.open) // as a new member
		for range 20 {
			stayer.laptop.do(func() {
				stayer.edit()
				stayer.laptop.replica.Touch(h.name)
			})
			w.pass(w.latency)
		}
		w.within(settleWithin, func() error { return first(w.disagreement, w.untidiness) })
		if !h.ledger.Members[h.ledger.Find(gone)].Gone() {
			w.fail("the laptop has not left")
		}
		w.pass(wait)
		w.store.overwrite(h.file, old)
		w.wentBack()
		w.heal()
		want := 1
		if w.paths["entry: adopt"] > 0 {
			want = 0 // a laptop's state has brought the Leave back
		}
		if w.paths["entry: retire"] != want {
			w.fail("%d laptops were retired, not just the one that had left", w.paths["entry: retire"])
		}
	})
}

// A store that goes back only a little has all of the entries, so no laptop notices.
func TestWhatTheStoreForgetsOfACutIsDoneAgain(t *testing.T) {
	for _, forgets := range []string{"the file's trim", "the snapshot", "the partition's trim"} {
		t.Run(forgets, func(t *testing.T) {
			idle(t, func(w *world, h *history) {
				log, old := h.file, w.store.logs[h.file]
				w.operate(h.name, link.Cut, 0, func(link.Report) {})
				for w.store.logs[log][0].Pos == old[0].Pos {
					old = w.store.logs[log]
					w.pass(w.latency / 16)
				}
				switch forgets {
				case "the snapshot":
					old = old[:len(old)-len(w.store.logs[log])]
					base, sealed := h.stored().Base, false
					for !sealed {
						w.pass(w.latency / 16)
						for e := h.tip; e.at.Index > base; e = e.parent {
							sealed = sealed || e.Kind == manuscriptlog.Seal
						}
					}
					for _, s := range w.servers { // the next owners have the entries from the partition's log
						s.crash()
					}
					defer w.within(2*w.config.EraseWithin, func() error {
						if got := h.stored().Base; got < base {
							return fmt.Errorf("the file's snapshot is that of entry %d, not %d", got, base)
						}
						return nil
					})
				case "the partition's trim":
					log, old = h.partition, nil
					for range 4000 {
						for _, r := range w.store.logs[log] {
							if len(old) == 0 || r.Number > old[len(old)-1].Number {
								old = append(old, r)
							}
						}
						w.pass(w.config.EraseWithin / 2000)
					}
				}
				w.store.overwrite(log, old)
				w.wentBack()
				w.within(2*w.config.EraseWithin, func() error { return first(w.disagreement, w.untidiness) })
			})
		})
	}
}

// The laptop's note of leaving is sealed with a key that the store has lost. A change to the code may send the seed down another path.
func TestALeaversPinIsReleasedThoughTheStoreGoesBackToAnotherKey(t *testing.T) {
	knownbug.Sometimes(t, "ZS2", "keeps a pin for a copy")
	if r := Run(6562, Options{Raft: true, Disaster: Rollback}); r.Err != nil {
		t.Error(r.Err)
	}
}

func TestALaptopThatHasOftenRestartedIsNotToldThatItWasForgotten(t *testing.T) {
	if r := Run(68398, Options{}); r.Err != nil {
		t.Error(r.Err)
	}
}

func TestACopyOfALaptopThatTakesANewKeyRaisesNoAlarm(t *testing.T) {
	if r := Run(54120, Options{Raft: true}); r.Err != nil {
		t.Error(r.Err)
	}
}
