package manuscriptlog

import (
	"slices"

	"github.com/stetsync/stet/text"
)

// Thawed is a stored log that a laptop can follow, made from one that holds a shelf.
type Thawed struct {
	StoredLog
	Pins []uint32 // of its snapshot

	HasGrafts bool // its entries have edits under other pins, with their grafts
}

// A ThawOrder says whom a thaw is for.
type ThawOrder struct {
	End uint64   // the index at which their answers end. No checkpoint may follow it
	Own []uint32 // the cold pins that laptops hold, each one. With none, it is for those that hold none

	Together bool // one laptop needs them all, whatever they weigh

	// Grafts says that such laptops can take the stored log's grafts, so that the snapshot may come before their batches. That is far less work.
	Grafts bool
}

// Thaw returns stored logs that have the hot pins. Each of the order's pins is in one of them. Their
// snapshots follow the newest checkpoint, and every edit that one of them could not take.
func (a StoredLog) Thaw(order ThawOrder, memory Memory) ([]Thawed, error) {
	ledger, cold, err := a.coldEdits(order.End)
	if err != nil {
		return nil, err
	}
	keeps, index := a.share(order.Own, ledger), max(a.Base, ledger.Checkpoint)
	if order.Together {
		keeps = [][]uint32{slices.Compact(slices.Sorted(slices.Values(slices.Concat(keeps...))))}
	}
	var shared Thawed // all but the snapshot
	for _, c := range cold {
		switch isKept := len(keeps) == 1 && slices.Contains(keeps[0], c.cut); {
		case c.end <= index || isKept:
		case c.isGrafted && order.Grafts && len(order.Own) == 0:
			shared.HasGrafts = true
		default:
			index, shared = c.end, Thawed{}
		}
	}
	w, err := a.wholeWith(index, packing{loose: true, formats: memory.Formats})
	if err != nil {
		return nil, err
	}
	if shared.StoredLog, err = a.between(index, order.End, nil); err != nil {
		return nil, err
	}

	all, asStored := make([]Thawed, len(keeps)), effort()
	if asStored.Loose = ledger.Loose; len(keeps) > 1 { // each is for one laptop, and many wait
		asStored = text.Effort{Loose: true}
	}
	head := snapshotParts{ledger: w.ledger, trail: w.trail}.head()
	pack := func(i int, doc *text.Doc) error {
		all[i] = shared
		all[i].Pins = doc.Pins()
		all[i].Snapshot = withText(head, doc.SnapshotWith(asStored))
		return nil
	}
	if len(keeps) > 1 && w.shelf != nil {
		return all, w.shelf.ThawEach(w.window, keeps, memory.Spare, w.effort(), pack)
	}
	doc, err := w.thaw(keeps[0])
	if err != nil {
		return nil, err
	}
	return all[:1], pack(0, doc)
}

// A coldEntry is one with edits under a cold pin.
type coldEntry struct {
	cut       uint32
	end       uint64 // the index of its batch's Graft, or else its own
	isGrafted bool
}

// coldEdits returns the ledger at an index, and the cold entries since its checkpoint.
func (a StoredLog) coldEdits(last uint64) (l *Ledger, cold []coldEntry, err error) {
	if l, _, err = a.start(); err != nil {
		return nil, nil, err
	}
	apply := func(e *Entry) error {
		if l.IsCold(e) {
			cold = append(cold, coldEntry{cut: e.Edits[0].Stamp.Cut, end: l.Index + 1})
		}
		err := l.Apply(e)
		if l.Checkpoint == l.Index {
			cold = nil
		}
		return err
	}
	err = l.Walk(a, last, apply, func(b Batch) error {
		first := len(cold)
		err := b.Each(apply)
		for i := range cold[first:] {
			cold[first+i].end, cold[first+i].isGrafted = l.Index, true
		}
		return err
	})
	return l, cold, err
}

// share returns the pins of each snapshot. Those cold pins share one that together at most double what a laptop holds.
func (a StoredLog) share(own []uint32, l *Ledger) (keeps [][]uint32) {
	hot, own := l.Hot(l.Kept()), slices.Compact(slices.Sorted(slices.Values(among(own, l.Kept()))))
	_, encoded, _ := a.start()
	if shelf, err := text.OpenShelf(encoded); err == nil { // or else the snapshot has them all anyway
		most := 2 * shelf.Weights(l.Shelving.HotFrom).Content
		for ; len(own) > 1 && shelf.Weights(own[0]).Content > most; own = own[1:] {
			keeps = append(keeps, append([]uint32{own[0]}, hot...))
		}
	}
	return append(keeps, slices.Compact(slices.Concat(own, hot)))
}
