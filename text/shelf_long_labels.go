package text

// A block decodes alone, so it spells every label that is in force at its start. Long comments over a whole book would be
// stored, and weighed, once for each block. So no block starts under very many bytes of labels.

// labelBytes adds to each size the bytes of the labels that a track has in force after so many records. It passes over those
// that have been counted there already.
func (y *symbols) labelBytes(t track, ends []uint32, sizes []int, counted map[change]bool) {
	inForce := map[uint32]uint32{}
	for i, end := range ends {
		for ; len(t) > 0 && t[0].place <= 2*end; t = t[1:] {
			if y.tells(t[0]) {
				inForce[t[0].key] = t[0].value
			} else {
				delete(inForce, t[0].key)
			}
		}
		for key, value := range inForce {
			if label := (change{uint32(i), key, ink{value: value}}); !counted[label] {
				counted[label] = true
				sizes[i] += len(y.keys.all[key].Name) + len(y.values.all[value])
			}
		}
	}
}

// withoutLongLabels returns those of some ends, in a pile's newest plane, at which a block may start. The last always stays.
func (p *plan) withoutLongLabels(whole pile, ends []uint32) (good []uint32) {
	last := len(ends) - 1
	sizes, counted, living := make([]int, len(ends)), map[change]bool{}, ends
	for at := len(whole.sheets) - 1; at >= 0; at-- {
		var all []uint32
		all, living = endsAfterLiving(whole.sheets[at].strips, living, p.groups[at].pins[0])
		whole.labelBytes(whole.sheets[at].writes, all[:last], sizes, counted)
	}
	whole.labelBytes(whole.floor.marks, living[:last], sizes, counted)
	for i, end := range ends {
		if sizes[i] <= p.effort.size().inherited/2 {
			good = append(good, end)
		}
	}
	return good
}

// joinedUnderLongLabels joins each block to the one before, if a window would leave too many bytes of labels on both.
func (s *Shelf) joinedUnderLongLabels(w *window, effort Effort) (*Shelf, error) {
	inherited := func(block int) int {
		b, size := w.blocks[block], []int{0}
		b.labelBytes(b.fresh.writes, []uint32{0}, size, map[change]bool{})
		for i := 0; i < len(s.layers) && size[0] > 0; i++ {
			size[0] += int(s.layers[i].cells[block].inherited)
		}
		return size[0]
	}
	p := s.unchanged(effort)
	p.undivided = true
	var blocks []stack
	for first, end := 0, 1; first < len(s.blocks); first, end = end, end+1 {
		for end < len(s.blocks) && inherited(end) > effort.size().inherited {
			end++
		}
		next, err := []stack{p.kept(first)}, error(nil)
		if end > first+1 {
			next, err = p.merged(first, end)
		}
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, next...)
	}
	if len(blocks) == len(s.blocks) {
		return s, nil
	}
	return p.shelve(blocks)
}
