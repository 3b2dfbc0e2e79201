package text

import "hash/crc32"

// A StoredStretch is one of StoredOrder's.
type StoredStretch struct {
	Stretch
	Slot uint32 // a checksum of the name of the move that holds it, or 0 if none does
}

// StoredOrder returns the stretches of the text, in the order that they would have if nothing had ever been moved. No edit or
// cut changes that order, so two readings that differ by moves alone are the same in it.
func (d *Doc) StoredOrder() (all []StoredStretch) {
	d.applyDeferred()
	o := d.arranged()
	if o == nil {
		return []StoredStretch{{Stretch: Stretch{0, d.Len()}}}
	}
	starts, slots, at := make([]int, len(o.stretches)), make([]uint32, len(o.stretches)), 0
	for _, i := range o.read {
		starts[i] = at
		at += int(o.stretches[i].size.visible)
	}
	for name, i := range o.slots {
		slots[i] = crc32.ChecksumIEEE([]byte(name)) >> 2
	}
	for i, st := range o.stretches {
		n, last := int(st.size.visible), len(all)-1
		if n == 0 {
			continue
		} else if last >= 0 && all[last].At+all[last].Len == starts[i] && all[last].Slot == slots[st.holder] {
			all[last].Len += n
		} else {
			all = append(all, StoredStretch{Stretch{starts[i], n}, slots[st.holder]})
		}
	}
	return all
}
