package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
)

// Read returns the text and its formatting, given every edit of the history.
func (d *Doc) Read() delta.Delta {
	return d.read(func(int32) bool { return true })
}

// ReadHaving returns what a reader sees who holds the first has[name] edits of each laptop.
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
	return d.read(func(i int32) bool { return d.edits[i].nth < counts[d.edits[i].laptop] }), nil
}

// A cover is a mark laid over the visible text, from one position up to another.
type cover struct {
	*mark
	id         Stamp
	start, end int32
}

// read relies on two characters keeping their order whatever else is typed, so that one tree serves every reader.
func (d *Doc) read(holds func(edit int32) bool) delta.Delta {
	shown := make([]bool, len(d.tree.nodes))
	for i, e := range d.edits {
		if holds(int32(i)) {
			for c := range e.len {
				shown[e.first+c] = true
			}
		}
	}
	for _, run := range d.deletes {
		if holds(run.edit) {
			clear(shown[run.first:][:run.len])
		}
	}

	var text []rune
	position := make([]int32, len(d.tree.nodes)) // how many shown characters come before each
	for p := range d.tree.inOrder {
		for _, c := range p.chars {
			position[c] = int32(len(text))
			if shown[c] {
				text = append(text, d.tree.nodes[c].letter)
			}
		}
	}
	position[root] = int32(len(text)) // in a mark, the edge is the end

	var covers []cover
	for i := range d.marks {
		m := &d.marks[i]
		c := cover{m, d.edits[m.edit].id, position[m.from], position[m.to]}
		if m.through && shown[m.to] {
			c.end++
		}
		if holds(m.edit) && c.start < c.end {
			covers = append(covers, c)
		}
	}
	return format(text, covers)
}

// rank orders marks from the weakest to the strongest. Only a hostile laptop gives two the same stamp, and then the one
// that the log has first wins.
func (a cover) rank(b cover) int { return cmp.Or(a.id.compare(b.id), cmp.Compare(b.edit, a.edit)) }

// format walks the text from one mark's boundary to the next, and joins the stretches that are formatted alike.
func format(text []rune, covers []cover) (out delta.Delta) {
	bounds := []int32{0, int32(len(text))}
	for _, c := range covers {
		bounds = append(bounds, c.start, c.end)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	slices.SortFunc(covers, func(a, b cover) int { return cmp.Or(cmp.Compare(a.start, b.start), a.rank(b)) })

	open := map[key][]cover{} // the marks that have started, lowest stamp first
	var starts []int32        // of each op
	for _, at := range bounds[:len(bounds)-1] {
		for ; len(covers) > 0 && covers[0].start == at; covers = covers[1:] {
			c := covers[0]
			i, _ := slices.BinarySearchFunc(open[c.key], c, cover.rank)
			open[c.key] = slices.Insert(open[c.key], i, c)
		}
		if attributes := winners(open, at); len(out) == 0 || !slices.Equal(out[len(out)-1].Attributes, attributes) {
			out, starts = append(out, delta.Op{Attributes: attributes}), append(starts, at)
		}
	}
	starts = append(starts, int32(len(text)))
	for i := range out {
		out[i].Insert = string(text[starts[i]:starts[i+1]])
	}
	return out
}

// winners returns the formatting at a position: for each key, the highest mark that has not ended, unless that is
// a removal. Of keys that differ only in their since, the latest speaks for all.
func winners(open map[key][]cover, at int32) (attributes delta.Attributes) {
	var won []*mark
	for k, stack := range open {
		for len(stack) > 0 && stack[len(stack)-1].end <= at {
			stack = stack[:len(stack)-1]
		}
		if len(stack) == 0 {
			delete(open, k)
			continue
		}
		open[k] = stack
		if top := stack[len(stack)-1]; top.value != "" {
			won = append(won, top.mark)
		}
	}
	slices.SortFunc(won, func(a, b *mark) int {
		return cmp.Or(cmp.Compare(a.key.typ, b.key.typ), cmp.Compare(a.key.name, b.key.name), cmp.Compare(b.key.since, a.key.since))
	})
	for i, m := range won {
		if i == 0 || m.key.typ != won[i-1].key.typ || m.key.name != won[i-1].key.name {
			attributes = append(attributes, delta.Attribute{Type: m.key.typ, Name: m.key.name, Value: m.value})
		}
	}
	return attributes
}
