package text

import "fmt"

// Era returns the highest era that the log holds under the current cut.
func (d *Doc) Era() uint32 { return d.clock.highest.Era }

// SmallEffort returns an Effort that divides even a short text into blocks, layers and volumes of the given sizes.
func SmallEffort(cores, block, lightLayer, volume, inherited int) Effort {
	return Effort{Cores: cores, sizes: &shelfSizes{block, lightLayer, 1, volume, inherited, block % 2}}
}

// Cells returns the bytes of each cell, by layer and block. The last layer is the top.
func (s *Shelf) Cells() (all [][]string) {
	for _, l := range s.layers {
		var cells []string
		for _, c := range l.cells {
			cells = append(cells, string(c.bytes))
		}
		all = append(all, cells)
	}
	return all
}

// Records describes each record on a line, for finding where two states differ.
func (d *Doc) Records() (lines []string) {
	describe := func(f format) (s string) {
		for _, w := range d.writes(nil, f) {
			s += fmt.Sprintf("%s%x=%s%v ", d.attrs[w.attr].Type, uint8(d.checksums()[w.attr]), d.attrs[w.attr].Value, w.stamp)
		}
		return s
	}
	for r := range d.all() {
		for i := range r.length {
			f, on, gap := d.fate(r.fate).shifted(i), r.format, r.format
			if i+1 == r.length {
				gap = r.gapFormat
			}
			if r.deletionLogged() {
				on = 0
			}
			lines = append(lines, fmt.Sprint(r.stampAt(i), r.born, r.died, f.hides.slice(), f.keeps.slice(), f.lapses.slice(), f.aliases.slice(),
				f.age, f.hidIn, f.blank, " on ", describe(on), "gap ", describe(gap)))
		}
	}
	return append(lines, "the end")
}

// CountAttrs returns how many keys with values the document holds in memory.
func (d *Doc) CountAttrs() int { return len(d.attrs) }
