package text

import (
	"hash/maphash"
	"slices"
)

// An idIndex finds the ids of things that a slice holds, by their hashes. A map would hold each thing a second time, with
// pointers for the garbage collector to follow, and take five times as long to build. A book may have 100,000 labels,
// and each cut indexes them again.
type idIndex struct {
	slots []idSlot // a power of two, and at most half full
	count int
}

type idSlot struct{ hash, idPlus1 uint32 }

// labelSeed keeps writers from choosing labels that collide.
var labelSeed = maphash.MakeSeed()

func hashString(s string) uint32 {
	if s == "" {
		return 0
	}
	return uint32(maphash.String(labelSeed, s))
}

func (k *Key) hash() uint32 {
	h := hashString(k.Type)*0x9E3779B1 + hashString(k.Name)
	if k.Since != 0 {
		h += uint32(maphash.Comparable(labelSeed, k.Since))
	}
	return h
}

func (s Stamp) hash() uint32 { return uint32(maphash.Comparable(labelSeed, s)) }

func (a *attr) hash() uint32 { return a.key.hash()*0x85EBCA6B + hashString(a.value) }

// find returns the first id with the hash that matches.
func (x *idIndex) find(hash uint32, matches func(id uint32) bool) (id uint32, found bool) {
	mask := uint32(len(x.slots) - 1)
	for i := hash & mask; x.count > 0 && x.slots[i].idPlus1 != 0; i = (i + 1) & mask {
		if s := x.slots[i]; s.hash == hash && matches(s.idPlus1-1) {
			return s.idPlus1 - 1, true
		}
	}
	return 0, false
}

func (x *idIndex) clone() idIndex { return idIndex{slices.Clone(x.slots), x.count} }

func (x *idIndex) add(hash, id uint32) {
	x.reserve(1)
	x.put(idSlot{hash, id + 1})
	x.count++
}

func (x *idIndex) put(s idSlot) {
	mask := uint32(len(x.slots) - 1)
	i := s.hash & mask
	for x.slots[i].idPlus1 != 0 {
		i = (i + 1) & mask
	}
	x.slots[i] = s
}

// reserve makes room for so many more.
func (x *idIndex) reserve(n int) {
	if 2*(x.count+n) <= len(x.slots) {
		return
	}
	old, size := x.slots, max(16, len(x.slots))
	for size < 2*(x.count+n) {
		size *= 2
	}
	x.slots = make([]idSlot, size)
	for _, s := range old {
		if s.idPlus1 != 0 {
			x.put(s)
		}
	}
}
