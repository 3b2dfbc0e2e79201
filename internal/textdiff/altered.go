package textdiff

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// DiffLabelled is Diff for a text that a program has altered. The labels are given by the positions of the blocks' markers.
// Unlike a file's they are never wrong, and each is in both texts.
func DiffLabelled(a, b delta.Delta, labelsA, labelsB map[int][]string) Change {
	labelled := func(text delta.Delta, labels map[int][]string) []Block {
		all := splitBlocks(text)
		for i := range all {
			all[i].labels = labels[all[i].Start]
		}
		return all
	}
	was := labelled(a, labelsA)
	d := differ{Change: Change{from: a, to: b}, byIDs: true, target: labelled(b, labelsB)}
	c := d.compare(was)
	if len(labelsA) > 0 {
		c.moveStrays(was, d.target)
	}
	return c
}

// strangers reports whether such labels say that one block has not become another.
func (d *differ) strangers(a, b Block) bool {
	return d.byIDs && len(a.labels)+len(b.labels) > 0 &&
		!slices.ContainsFunc(a.labels, func(label string) bool { return slices.Contains(b.labels, label) })
}

// sameLabels reports whether such labels allow that some blocks were split or joined into some others.
func (d *differ) sameLabels(a, b []Block) bool {
	return !d.byIDs || slices.Equal(slices.Compact(labelsOf(a)), slices.Compact(labelsOf(b)))
}

// moveStrays adds a move for each labelled block that the patch deletes and inserts, such as one that has left its cell.
func (c *Change) moveStrays(was, is []Block) {
	whole := func(m mapping, b Block) bool {
		s := m.on(b.Start)
		return s.Format == nil && s.To >= b.End
	}
	deleted, inserted := mappingOf(c.Patch), mappingOf(delta.Invert(c.Patch, c.from))
	left, arrived := map[Span]bool{}, map[Span]bool{}
	for _, m := range c.Moves {
		left[m.From], arrived[m.To] = true, true
	}
	gone := map[string]Span{}
	for _, b := range was {
		if len(b.labels) > 0 && !left[b.span()] && whole(deleted, b) {
			gone[b.labels[0]] = b.span()
		}
	}
	for _, b := range is {
		if len(b.labels) == 0 || arrived[b.span()] || !whole(inserted, b) {
			continue
		}
		if from, ok := gone[b.labels[0]]; ok {
			c.Moves = append(c.Moves, Move{from, b.span()})
			delete(gone, b.labels[0])
		}
	}
	slices.SortFunc(c.Moves, func(x, y Move) int { return x.From.Start - y.From.Start })
}
