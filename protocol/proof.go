package protocol

import (
	"maps"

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

// proofs holds writers' stretches, by replica id and last number.
type proofs map[[2]uint64]Stretch

func (p proofs) include(list []Stretch) {
	for _, s := range list {
		p[[2]uint64{s.Of, s.Last}] = s
	}
}

// unsent returns the sum at each item of the outbox.
func (p *past) unsent() (list []Stretch) {
	m := p.logged.Ledger.member(p.id)
	var last writer
	if n := len(m.writers); n > 0 {
		last = m.writers[n-1]
	}
	for i, it := range p.outbox {
		if it.replica != last.replica {
			last = writer{replica: it.replica}
		}
		if it.kind == Edits {
			last.sum = addToSum(last.sum, it.edit)
		}
		list = append(list, Stretch{Of: it.replica, Last: m.Count + uint64(i) + 1, Proof: last.sum})
	}
	return list
}

// signature is the proof of those who have a writer's nonce, as only copies of its disk do. Unlike a sum, it can be
// checked by a copy that stopped at an earlier item.
func signature(nonce, last uint64) uint32 { return uint32(replicaID(nonce, last) >> 1) }

// proven returns how far others are known to have had the outboxes of some pasts: it was logged, or claimed with a proof.
func proven(next *Ledger, pasts []*past) reach {
	ledgers, r := []*Ledger{next}, reach{}
	for _, p := range pasts {
		ledgers = append(ledgers, p.logged.Ledger)
	}
	for _, l := range ledgers {
		r.include(l.writers())
	}
	r.include(withProof(pasts, ledgers...))
	return r
}

// withProof returns the claims in some ledgers whose proofs the pasts bear out.
func withProof(pasts []*past, ledgers ...*Ledger) (list []Stretch) {
	sums, nonces := proofs{}, map[uint64]uint64{}
	for _, p := range pasts {
		maps.Copy(sums, p.sums())
		for i := range p.outbox {
			nonces[p.outbox[i].replica] = p.outbox[i].nonce
		}
	}
	for _, l := range ledgers {
		for _, s := range l.restored {
			own, known := sums[[2]uint64{s.Of, s.Last}]
			nonce, mine := nonces[s.Of]
			if known && s.Proof == own.Proof || mine && s.Proof == signature(nonce, s.Last) {
				list = append(list, s)
			}
		}
	}
	return list
}

// sums returns the sum at each of the laptop's items that its own copy of the log still has, and in its outbox.
func (p *past) sums() proofs {
	sums := proofs{}
	sums.include(p.unsent())
	sums.include(p.logged.Ledger.writers())
	l, err := p.own.ledgerAt(p.own.Base)
	if err != nil {
		return sums
	}
	sums.include(l.writers())
	_ = p.own.each(l.Index, p.own.Last(), func(e *Entry) error { // with fewer sums, fewer claims are believed
		if e.Kind > Salvage || !l.fits(e) || l.Members[e.Member].ID != p.id {
			return l.Apply(e)
		}
		m := &l.Members[e.Member]
		s := Stretch{Of: e.Replica, Last: m.Count}
		if m.writer(m.Count) == e.Replica {
			s.Proof = m.writers[len(m.writers)-1].sum
		}
		for i := len(e.Edits) - e.items(); i < len(e.Edits); i++ {
			if s.Last++; i >= 0 {
				s.Proof = addToSum(s.Proof, e.Edits[i])
			}
			sums.include([]Stretch{s})
		}
		return l.Apply(e)
	})
	return sums
}

// belied reports whether some claim takes in edits that the laptop had saved, with a proof that is wrong or missing.
// One that ends before the laptop's copy of the log begins cannot be judged.
func (r *review) belied(p *past) bool {
	mine, shared := p.logged.Ledger, p.logged.Ledger.shared(r.held)
	base, err := p.own.ledgerAt(p.own.Base)
	if err != nil {
		return false
	}
	oldest, logged := base.written(), r.next.Ledger.written()
	for _, s := range mine.member(p.id).stretches() {
		if held := r.held[s.Of]; r.sure[s.Of] < min(held, s.Last) && held >= oldest[s.Of] {
			return true
		}
		if logged[s.Of] > 0 {
			break // so were the writers before it, though the ledger may have forgotten them
		}
	}
	if shared < p.own.Base || shared == mine.shared(r.sure) {
		return false
	}
	then, err := p.own.ledgerAt(shared)
	if err != nil {
		return false
	}
	for _, s := range then.member(p.id).stretches() {
		if s.Proof != 0 { // whoever has read its last edit has read them all
			return r.sure[s.Of] < s.Last
		}
	}
	return false
}

// vouched returns an index up to which the next log holds this one, or a claimant has shown that it had read it.
func (r *review) vouched(mine *Ledger) uint64 {
	index := mine.shared(r.sure)
	for _, m := range mine.Members {
		if pin := mine.pin(m.Last.Cut); pin != nil && len(m.writers) > 0 {
			if last := m.stretches()[0]; last.Proof != 0 && r.sure[last.Of] >= last.Last {
				index = max(index, pin.Index)
			}
		}
	}
	return index
}

// addRead adds, to each claim that goes beyond what a log holds of a writer, one that ends there. The longer one is
// passed on from an earlier salvage, and the writer's laptop may no longer be able to check it.
func (part *remake) addRead(l *Ledger) {
	read := l.written()
	for _, s := range part.lost {
		if last := read[s.Of]; s.Stamp.Replica == 0 && s.After < last && last < s.Last && len(part.lost) < keptStretches {
			part.lost = append(part.lost, Stretch{Of: s.Of, After: s.After, Last: last})
		}
	}
}

// prove adds to each claim of a salvage its proof, from the pasts that it was made of.
func (s *salvage) prove(pasts []*past) {
	known, nonces := proofs{}, map[[2]uint64]uint64{}
	for _, p := range pasts {
		known.include(p.logged.Ledger.restored)
		known.include(p.logged.Ledger.writers())
		count := p.logged.Ledger.member(p.id).Count
		for i, it := range p.outbox {
			known.include(it.lost)
			nonces[[2]uint64{it.replica, count + uint64(i) + 1}] = it.nonce
		}
	}
	for _, part := range s.parts {
		for i, claim := range part.lost {
			end := [2]uint64{claim.Of, claim.Last}
			if s := known[end]; s.Stamp.Replica == 0 && claim.Stamp.Replica == 0 {
				part.lost[i].Proof, part.lost[i].Stamp = s.Proof, s.Stamp
			}
			if nonce, mine := nonces[end]; mine {
				part.lost[i].Proof = signature(nonce, claim.Last)
			}
		}
	}
}
