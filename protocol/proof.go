package protocol

import (
	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Any writer can claim to have salvaged another's edits, and an owner cannot tell whether it has. So a laptop gives up
// an edit of its own only for a claim which proves that the claimant has seen it.

// addToSum continues the sum of a writer's edits, which starts at 0.
func addToSum(sum uint32, edits ...text.Edit) uint32 {
	w := make(wire.Writer, 0, 64)
	for i := range edits {
		w = w[:0]
		w.Uint(uint64(sum))
		writeEdit(&w, &edits[i], text.Stamp{})
		sum = uint32(xxhash.Sum64(w))
	}
	return sum
}

// key sums up all the edits so far, so that only those who have read them can know it.
func (l *Ledger) key() uint32 {
	var w wire.Writer
	w.Uint32(l.Newest().Key)
	for i := range l.Members {
		for _, writer := range l.Members[i].writers {
			w.Uint32(writer.sum)
		}
	}
	return uint32(xxhash.Sum64(w))
}

// signature is the proof of those who have a writer's nonce, as only copies of its disk do. Unlike a sum, it can be
// checked by a copy that stopped at an earlier item.
func signature(nonce, last uint64) uint32 { return uint32(replicaID(nonce, last) >> 1) }

// A milestone is a point in the laptop's own stream at which it can check a claim.
type milestone struct {
	replica, number uint64
	nonce           uint64 // of the writer, if the item was unsent
	sum             uint32
	stamp           text.Stamp // the laptop's last so far
}

// milestones returns those of the laptop's own copy of the log, and of its outbox.
func (l *Laptop) milestones() (list []milestone) {
	ends := func(m *Member) {
		for _, s := range m.stretches() {
			list = append(list, milestone{replica: s.Of, number: s.Last, sum: s.Proof, stamp: m.Last})
		}
	}
	var at milestone
	from := func(m *Member) {
		if at = (milestone{number: m.Count, stamp: m.Last}); len(m.writers) > 0 {
			at.replica, at.sum = m.writer(m.Count), m.writers[len(m.writers)-1].sum
		}
	}
	step := func(replica, nonce uint64, e *text.Edit) {
		if replica != at.replica {
			at.replica, at.sum = replica, 0
		}
		if at.number, at.nonce = at.number+1, nonce; e != nil {
			at.sum, at.stamp = addToSum(at.sum, *e), lastStamp(e)
		}
		list = append(list, at)
	}
	own := l.disk.all()
	if then, err := own.ledgerAt(own.Base); err == nil {
		ends(l.row(then))
		_ = own.each(then.Index, own.Last(), func(e *Entry) error { // with fewer milestones, fewer claims are believed
			if e.Kind <= Salvage && then.fits(e) && &then.Members[e.Member] == l.row(then) {
				if from(l.row(then)); e.Kind != Edits {
					step(e.Replica, 0, nil)
				}
				for i := range e.Edits {
					step(e.Replica, 0, &e.Edits[i])
				}
			}
			return then.Apply(e)
		})
	}
	ends(l.row(l.state.Ledger))
	from(l.row(l.state.Ledger))
	for i := range l.outbox {
		if it := &l.outbox[i]; it.kind == Edits {
			step(it.replica, it.nonce, &it.edit)
		} else {
			step(it.replica, it.nonce, nil)
		}
	}
	return list
}

func lastStamp(e *text.Edit) text.Stamp {
	return text.Stamp{Cut: e.Stamp.Cut, Tick: e.Stamp.Tick + e.Ticks() - 1}
}

// proven returns the reach of a log, in which the laptop's own writers go only as far as is logged or claimed with a
// proof. It also returns the stamps that they reach.
func proven(next *Ledger, own []milestone) (reach, clock) {
	sure, written, stamps := next.reach(), next.written(), clock{}
	sums, nonces := map[Stretch]bool{}, map[uint64]uint64{}
	for _, m := range own {
		sure[m.replica], stamps[m.replica] = written[m.replica], text.Stamp{}
		if sums[Stretch{Of: m.replica, Last: m.number, Proof: m.sum}] = true; m.nonce != 0 {
			nonces[m.replica] = m.nonce
		}
	}
	for _, s := range next.restored {
		nonce, known := nonces[s.Of]
		if s.After = 0; sums[s] || known && s.Proof == signature(nonce, s.Last) {
			sure.extend(s.Of, s.Last)
		}
	}
	for _, m := range own {
		if m.number <= sure[m.replica] && later(m.stamp, stamps[m.replica]) {
			stamps[m.replica] = m.stamp
		}
	}
	return sure, stamps
}

// prove adds to each claim of a salvage its proof.
func (l *Laptop) prove(parts []remake) {
	proofs := map[[2]uint64]uint32{}
	include := func(list []Stretch) {
		for _, s := range list {
			proofs[[2]uint64{s.Of, s.Last}] = s.Proof
		}
	}
	include(l.state.Ledger.restored)
	include(l.state.Ledger.writers())
	for i, it := range l.outbox {
		number := l.row(l.state.Ledger).Count + uint64(i) + 1
		include(it.lost)
		proofs[[2]uint64{it.replica, number}] = signature(it.nonce, number)
	}
	for _, part := range parts {
		for i, claim := range part.lost {
			part.lost[i].Proof = proofs[[2]uint64{claim.Of, claim.Last}]
		}
	}
}
