package text

// StoredOrder returns the stretches of the text, in the order that they would have if nothing had ever been moved. No edit or
// cut changes that order, so two readings that differ by moves alone are the same in it.
func (d *Doc) StoredOrder() (all []Stretch) {
	d.applyDeferred()
	o := d.arranged()
	if o == nil {
		return []Stretch{{0, d.Len()}}
	}
	starts, at := make([]int, len(o.stretches)), 0
	for _, i := range o.read {
		starts[i] = at
		at += int(o.stretches[i].size.visible)
	}
	for i, st := range o.stretches {
		n, last := int(st.size.visible), len(all)-1
		if last >= 0 && all[last].At+all[last].Len == starts[i] {
			all[last].Len += n
		} else if n > 0 {
			all = append(all, Stretch{starts[i], n})
		}
	}
	return all
}
