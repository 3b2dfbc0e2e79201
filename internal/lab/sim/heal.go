package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/store"
)

// settleWithin is how long laptops may take to agree once the faults stop. It allows for the last of the faults to
// run out, and then for the longest wait of a laptop's: that after its manuscript was refused.
const settleWithin = 60 * time.Second

// heal ends the faults, and demands that all comes right in a bounded time.
func (w *world) heal() {
	w.count(nil, "the faults stop")
	w.healed, w.luck, w.network = true, luck{}, nil
	for _, h := range w.hosts() {
		h.start()
	}
	for _, l := range w.laptops {
		l.full = 0
		l.start()
		l.setOffline(false)
	}
	if w.Archive {
		w.within(3*settleWithin, func() error {
			if w.restoring {
				return fmt.Errorf("the archive has not been restored; refused: %v", !w.mustRefuse)
			}
			return nil
		})
	}
	w.finishRecovery()
	w.within(settleWithin, w.disagreement)
	w.pass(max(0, w.lastFault-w.now)) // a request that was held up may still arrive
	for _, l := range w.laptops {
		l.do(func() {
			for _, c := range l.books {
				if c.Manuscript == nil {
					c.open()
				}
			}
		})
	}
	w.within(settleWithin, w.disagreement)
	w.within(settleWithin+w.timeToRepeatLeaveRecords(), w.strayPin)

	// A cut may be due for the deleted words, and another once that is confirmed. Each may wait for a clock that is
	// slow, and the partition's log takes two more rounds to forget it.
	tidyWithin := 2 * (w.config.EraseWithin + 2*w.config.Settle)
	if w.Moves {
		w.awaitClosing(tidyWithin + settleWithin/2)
	}
	w.within(tidyWithin+settleWithin/2, func() error { return first(w.disagreement, w.untidiness) })

	// One more cut may be taken, for the confirmations' sake. Then nothing more is written.
	w.pass(2 * w.config.Settle)
	w.within(tidyWithin, func() error { return first(w.disagreement, w.untidiness) })
	cuts := w.paths["entry: cut"]
	w.pass(w.config.EraseWithin*2/3 + w.config.Settle)
	if w.paths["entry: cut"] > cuts {
		w.fail("cuts go on with nothing left to free")
	}
	w.within(settleWithin, w.disagreement)
	for _, h := range w.histories {
		h.checkEnd()
	}
	w.checkLoss()

	for _, l := range w.laptops {
		l.setOffline(true)
	}
	w.within(tidyWithin+settleWithin/2, func() error {
		for _, h := range w.hosts() {
			if h.process != nil && h.inMemory() > 0 {
				return fmt.Errorf("%s still has idle manuscripts in memory", h.name)
			}
		}
		return nil
	})
	if w.Archive {
		w.settleArchive()
	}
}

func first(checks ...func() error) error {
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// within lets time pass until nothing is wrong.
func (w *world) within(limit time.Duration, wrong func() error) {
	for end := w.now + limit; ; {
		w.pass(time.Second)
		w.letLeaversGo()
		if err := wrong(); err == nil {
			return
		} else if w.now > end {
			w.fail("%v after the faults stopped, %v", limit.Round(time.Second), err)
		}
	}
}

// letLeaversGo has an operator release the backups' points sooner than strayPin would, if a laptop waits for the next backup.
func (w *world) letLeaversGo() {
	for _, h := range w.histories {
		for _, c := range w.books(h) {
			if why := c.Status().Refusal; w.healed && why != nil && why.Reason == owner.NotBackedUp && len(w.backupPoints()) > 0 {
				w.setBackupPoints()
			}
		}
	}
}

func (w *world) books(h *history) (open []*book) {
	for _, l := range w.laptops {
		if c := l.book(h.name); c.Manuscript != nil {
			open = append(open, c)
		}
	}
	return open
}

// disagreement says which laptop has something left to say or to hear.
func (w *world) disagreement() error {
	for _, l := range w.laptops {
		if l.process == nil {
			return fmt.Errorf("%s is down", l.name)
		}
	}
	for _, h := range w.histories {
		if h.ledger.Erased {
			w.operate(h.name, link.Create, 0, func(link.Report) {})
			return fmt.Errorf("%s is deleted", h.name)
		}
	}
	for _, h := range w.histories {
		for _, c := range w.books(h) {
			if status := c.Status(); !status.Settled || c.log() != h.tip {
				return fmt.Errorf("%v is at entry %d of %d, with %+v", c, c.Ledger().Index, h.tip.at.Index, status)
			}
		}
	}
	return nil
}

// timeToRepeatLeaveRecords is how long laptops take to say once more all that they have left, if the store has gone back in time
// and has begun no recovery that would prompt them.
func (w *world) timeToRepeatLeaveRecords() time.Duration {
	if !w.forgot || w.storedRecovery().ID != w.recoveryAtLoss {
		return 0
	}
	return time.Duration(w.paths["a laptop has left"]) * (replica.RepeatPause + settleWithin)
}

// strayPin says who holds a pin without being a laptop. An operator releases the backups' points, and retires the keys that were lost with a
// laptop's disk, which are to any service as a laptop that stays away.
func (w *world) strayPin() error {
	if len(w.backupPoints()) > 0 {
		w.setBackupPoints()
	}
	for _, h := range w.histories {
		for _, m := range h.ledger.Members {
			isFree := !m.IsLaptop() && !h.ledger.Costs(m.Oldest()) // such a row goes at the next cut
			if m.Gone() || isFree || slices.ContainsFunc(w.books(h), func(c *book) bool { return c.ID() == m.ID }) {
				continue
			}
			if w.disaster == OldDisk || w.disaster == Clone || m.IsImporter() {
				w.operate(h.name, link.Retire, m.ID, func(link.Report) {})
			}
			return fmt.Errorf("%s keeps a pin for a copy of %s's that is gone", h.name, m.Name)
		}
	}
	return nil
}

// untidiness says what the store holds that it should not.
func (w *world) untidiness() error {
	for _, h := range w.histories {
		err := catalog.EachSection(w.store.logs[h.partition], func(_ uint64, n catalog.Section) error {
			return fmt.Errorf("the log of partition %s still tells of %s", h.partition.Name, n.Name)
		})
		if n := len(w.store.logs[h.partition]); err == nil && n > 2 {
			err = fmt.Errorf("the log of partition %s still has %d records", h.partition.Name, n)
		}
		if err != nil {
			return err
		}
	}
	for _, h := range w.histories {
		if err := h.untidiness(w.store.logs[h.file]); err != nil {
			return fmt.Errorf("the file of %s %w", h.name, err)
		}
	}
	return nil
}

// untidiness judges the manuscript's file. It must be a snapshot without tombstones, and then nothing but typing.
// Snapshots hold no deleted text, so no record then has a deleted word.
func (h *history) untidiness(records []store.Record) error {
	a := h.stored()
	if a.Last() != h.tip.at.Index {
		return fmt.Errorf("ends at entry %d of %d", a.Last(), h.tip.at.Index)
	}
	if len(a.Snapshot) > 0 {
		if _, err := catalog.ReadFile(records[1:]); err == nil && len(records) > 1 {
			return fmt.Errorf("has record %d, which it does not need", records[0].Number)
		}
	}
	for e := h.tip; e.at.Index > a.Base; e = e.parent {
		if e.Kind == manuscriptlog.Erase || slices.ContainsFunc(e.Edits, removes) {
			return fmt.Errorf("still has the words that entry %d deleted", e.at.Index)
		}
	}
	s, err := a.At(a.Last())
	if err != nil {
		h.w.fail("the file of %s cannot be loaded: %v", h.name, err)
	}
	if stats := s.Doc.Stats(); stats.Tombstones+stats.Roots > 0 {
		return fmt.Errorf("has %d tombstones and %d roots, with cuts %v kept", stats.Tombstones, stats.Roots, s.Doc.Pins())
	}
	if got, want := s.Doc.Delta(), h.read(h.tip, nil); !got.Equal(want) {
		h.w.fail("the file of %s reads\n%.1000s\nbut the replay reads\n%.1000s", h.name, got, want)
	}
	return nil
}

// checkEnd checks that nothing is lost or doubled.
func (h *history) checkEnd() {
	w := h.w
	for _, c := range w.books(h) {
		c.checkReading()
		c.checkArrived()
	}
	if !w.words {
		return
	}
	end, times := h.read(h.tip, nil).Text(), map[string]int{}
	w.say(nil, "%s ends as %.2000q", h.name, end)
	for _, s := range wordsIn(end) {
		if times[s]++; times[s] > 1+h.copies[s] {
			w.fail("%s has a word %d times, which no fallback explains: %s", h.name, times[s], s)
		}
	}
	for _, s := range slices.Sorted(maps.Keys(h.words)) {
		if word := h.words[s]; times[s] == 0 && len(word.keepers) > 0 && !word.deleted && !word.erased {
			w.fail("%s has lost a word of %s's: %s", h.name, word.keepers[0].laptop.name, s)
		}
	}
}
