package text

import (
	"crypto/sha256"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A fingerprint is a hash of some of the records that a cut numbers: their content, their Hides, and the values of the
// marks on them and on their gaps. No pin changes those. Neighbours' fingerprints can be joined, so a Shelf hashes only the
// blocks that have changed, and a replica gets the same result without knowing where the blocks are.
//
// Both hashes are polynomials in a fixed x, modulo a prime. Like a checksum, they notice accidents and not forgeries.
type fingerprint struct {
	text           uint64 // the bytes are its coefficients, the first the highest
	marks          uint64 // the sum of v × (x^a − x^b), for each value v that holds from half-record a up to b
	bytes, records uint32
}

const (
	hashPrime = 1<<61 - 1
	hashPoint = 0x0B7E151628AED2A7
)

func addMod(a, b uint64) uint64 {
	if a += b; a >= hashPrime {
		a -= hashPrime
	}
	return a
}

func subMod(a, b uint64) uint64 { return addMod(a, hashPrime-b) }

func mulMod(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return addMod(high<<3|low>>61, low&hashPrime)
}

// timesPower returns v × x^n.
func timesPower(v uint64, n uint32) uint64 {
	for x := uint64(hashPoint); n > 0; n, x = n>>1, mulMod(x, x) {
		if n&1 != 0 {
			v = mulMod(v, x)
		}
	}
	return v
}

func (f *fingerprint) addText(text []byte) {
	for _, b := range text {
		f.text = addMod(mulMod(f.text, hashPoint), uint64(b))
	}
	f.bytes += uint32(len(text))
}

// extend adds the records that follow.
func (f *fingerprint) extend(next fingerprint) {
	f.text = addMod(timesPower(f.text, next.bytes), next.text)
	f.marks = addMod(f.marks, timesPower(next.marks, 2*f.records))
	f.bytes += next.bytes
	f.records += next.records
}

func (f *fingerprint) digest(cut uint32) Digest {
	if cut == 0 {
		return Digest{}
	}
	var c column
	for _, n := range []uint64{uint64(cut), uint64(f.records), uint64(f.bytes), f.text, f.marks} {
		c.uint(n)
	}
	sum := sha256.Sum256(c)
	return Digest(sum[:])
}

// A levelHash makes fingerprint.marks from a value that changes now and then.
type levelHash struct {
	sum, value, power uint64
	at                uint32
}

func newLevelHash() levelHash { return levelHash{power: 1} }

// set gives the value from a half-record on. The last must be 0.
func (h *levelHash) set(at uint32, value uint64) {
	if value != h.value {
		h.power, h.at = timesPower(h.power, at-h.at), at
		h.sum, h.value = addMod(h.sum, mulMod(h.power, subMod(value, h.value))), value
	}
}

// markHash returns what a mark adds to the value of each half-record that it is on.
func markHash(kind string, checksum uint64) uint64 {
	return mulMod(xxhash.Sum64String(kind)%hashPrime, checksum%hashPrime)
}

// hash returns what a fate adds to the value of both halves of its record.
func (f *fate) hash() uint64 {
	if !f.hidden() && f.slot == "" {
		return 0
	}
	c := make(column, 0, 64)
	c.string(string(f.slot))
	c.uint(uint64(f.age))
	c.uint(uint64(f.hidIn.number))
	c.uint(f.hidIn.replica)
	for h := range f.hides.all() {
		c.uint(h.number())
		c.uint(h.replica)
	}
	return xxhash.Sum64(c) % hashPrime
}

// topDigest returns the digest of a shelved cut, for a state that has just been compacted.
func (s *state) topDigest() Digest {
	checksums, sums := s.checksums(), make([]uint64, len(s.nodes))
	var sum func(format) uint64
	sum = func(f format) uint64 {
		if f != 0 && sums[f] == 0 {
			n := &s.nodes[f]
			if sums[f] = addMod(sum(n.left), sum(n.right)); !n.removal {
				sums[f] = addMod(sums[f], markHash(s.attrs[n.attr].Type, checksums[n.attr]))
			}
		}
		return sums[f]
	}
	var f fingerprint
	h := newLevelHash()
	for r := range s.all() {
		if s.lastNamed(r) != never {
			continue
		}
		fate := s.fate(r.fate).hash()
		h.set(2*f.records, addMod(fate, sum(r.format)))
		f.records += r.length
		h.set(2*f.records-1, addMod(fate, sum(r.gapFormat)))
		f.addText(s.content(r))
	}
	h.set(2*f.records, 0)
	f.marks = h.sum
	return f.digest(s.cut)
}
