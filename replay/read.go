package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
)

// Read returns the text and its formatting, given every edit of the history.
func (d *Doc) Read() delta.Delta {
	return d.read(reader{anyEdit, int32(len(d.cuts) - 1)})
}

// ReadHaving returns what a reader sees who holds the first has[name] edits of each laptop.
// The reader is taken to have every cut that comes before the first edit that it lacks.
func (d *Doc) ReadHaving(has map[string]int) (delta.Delta, error) {
	counts := make([]int32, len(d.laptops))
	for name, n := range has {
		l := cmp.Or(d.laptops[name], &laptop{})
		if n < 0 || n > int(l.edits) {
			return nil, fmt.Errorf("the reader holds %d edits by %q, but the history has %d", n, name, l.edits)
		}
		if n > 0 {
			counts[l.index] = int32(n)
		}
	}
	r := reader{func(i int32) bool { return d.edits[i].nth < counts[d.edits[i].laptop] }, int32(len(d.cuts) - 1)}
	for i, e := range d.edits {
		if !r.holds(int32(i)) {
			r.cut = e.window
			break
		}
	}
	return d.read(r), nil
}

// A reader holds some of the edits, and has taken the cuts up to one.
type reader struct {
	holds func(edit int32) bool
	cut   int32
}

// A cover is a mark laid over the shown characters and the slots, in stored order, from one position up to another.
type cover struct {
	*mark
	id         Stamp
	start, end int32
}

// read relies on two characters keeping their order whatever else is typed, so that one tree serves every reader.
func (d *Doc) read(r reader) delta.Delta {
	shown := make([]bool, len(d.tree.nodes))
	for i, e := range d.edits {
		if r.holds(int32(i)) {
			for c := range e.len {
				shown[e.first+c] = !d.hidden(e.first+c, r.holds)
			}
		}
	}
	for _, run := range d.deletes {
		if r.holds(run.edit) {
			clear(shown[run.first:][:run.len])
		}
	}

	var stored []char
	position := make([]int32, len(d.tree.nodes)) // how many shown characters come before each
	for p := range d.tree.inOrder {
		for _, c := range p.chars {
			position[c] = int32(len(stored))
			if shown[c] {
				stored = append(stored, c)
			}
		}
	}
	position[root] = int32(len(stored)) // in a mark, the edge is the end

	var covers []cover
	for i := range d.marks {
		m := &d.marks[i]
		c := cover{m, d.edits[m.edit].id, position[m.from], position[m.to]}
		if m.through && shown[m.to] {
			c.end++
		}
		if r.holds(m.edit) && c.start < c.end && (m.key.slot == root || shown[m.key.slot]) {
			covers = append(covers, c)
		}
	}

	var out delta.Delta
	var text []rune
	rewording := d.newRewording(r)
	for _, p := range d.arrange(d.divide(stored, covers)) {
		for i, c := range p.chars {
			if i == 0 || i == len(p.chars)-1 { // a mark ends on a character with wording, so it is the last of its part
				if attributes := rewording.apply(c, p.attributes); len(out) == 0 || !slices.Equal(out[len(out)-1].Attributes, attributes) {
					out, text = append(endOp(out, text), delta.Op{Attributes: attributes}), text[:0]
				}
			}
			text = append(text, d.letter(c, r))
		}
	}
	return endOp(out, text)
}

// endOp gives the last op its text.
func endOp(out delta.Delta, text []rune) delta.Delta {
	if len(out) > 0 {
		out[len(out)-1].Insert = string(text)
	}
	return out
}

// rank orders marks from the weakest to the strongest. Only a hostile laptop gives two the same stamp, and then the one
// that the log has first wins. Of one move's pieces, the first does.
func (a cover) rank(b cover) int {
	return cmp.Or(a.id.compare(b.id), cmp.Compare(b.edit, a.edit), cmp.Compare(b.piece, a.piece))
}

// A part is one slot, or some characters that are neighbours in stored order and have the same marks.
type part struct {
	chars      []char
	attributes delta.Attributes
	heldBy     char  // the slot that shows it, or root
	piece      int64 // its place there
}

// divide splits the stored order at each mark's boundary, and around each slot.
func (d *Doc) divide(stored []char, covers []cover) (parts []part) {
	bounds := []int32{0, int32(len(stored))}
	for i, c := range stored {
		if d.tree.nodes[c].slot {
			bounds = append(bounds, int32(i), int32(i+1))
		}
	}
	for _, c := range covers {
		bounds = append(bounds, c.start, c.end)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	slices.SortFunc(covers, func(a, b cover) int { return cmp.Or(cmp.Compare(a.start, b.start), a.rank(b)) })

	open := map[key][]cover{} // the marks that have started, lowest stamp first
	for n, at := range bounds[:len(bounds)-1] {
		for ; len(covers) > 0 && covers[0].start == at; covers = covers[1:] {
			c := covers[0]
			i, _ := slices.BinarySearchFunc(open[c.key], c, cover.rank)
			open[c.key] = slices.Insert(open[c.key], i, c)
		}
		formats, moves := winners(open, at)
		p := part{chars: stored[at:bounds[n+1]], attributes: format(formats)}
		p.heldBy, p.piece = d.holder(moves)
		parts = append(parts, p)
	}
	return parts
}

// winners returns the marks at a position: for each key, the highest that has not ended, unless that is a removal.
func winners(open map[key][]cover, at int32) (formats, moves []*mark) {
	for k, stack := range open {
		for len(stack) > 0 && stack[len(stack)-1].end <= at {
			stack = stack[:len(stack)-1]
		}
		if len(stack) == 0 {
			delete(open, k)
			continue
		}
		open[k] = stack
		if top := stack[len(stack)-1]; top.value != "" && k.typ != "" {
			formats = append(formats, top.mark)
		} else if top.value != "" {
			moves = append(moves, top.mark)
		}
	}
	return formats, moves
}

// format returns marks as attributes. Of keys that differ only in their since, the latest speaks for all.
func format(won []*mark) (attributes delta.Attributes) {
	slices.SortFunc(won, func(a, b *mark) int {
		return cmp.Or(cmp.Compare(a.key.typ, b.key.typ), cmp.Compare(a.key.name, b.key.name), cmp.Compare(b.key.since, a.key.since))
	})
	for i, m := range won {
		if m.key.typ == "stet:anchor" {
			continue // no reading shows an anchor
		}
		if i == 0 || m.key.typ != won[i-1].key.typ || m.key.name != won[i-1].key.name {
			attributes = append(attributes, delta.Attribute{Type: m.key.typ, Name: m.key.name, Value: m.value})
		}
	}
	return attributes
}
