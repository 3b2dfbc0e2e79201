package textdiff

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A Stretch is Length characters that a patch deletes at From, in its first text, and inserts at To, in its second.
type Stretch struct {
	From   int `json:"from"`
	To     int `json:"to"`
	Length int `json:"length"`
}

// Stretches returns the characters of a text that a change moves: those that its moved blocks keep, and those of some known
// stretches that it deletes and inserts. The known ones are from a view of the text to a view of the result.
func (c Change) Stretches(text, view, edited delta.Delta, known []Stretch) (all []Stretch) {
	result := delta.Compose(text, c.Patch)
	was, is := []rune(text.Text()), []rune(result.Text())
	deleted, inserted := changedBy(c.Patch)
	source := map[int]int{} // by a position in the result
	pair := func(from, to int) {
		if deleted[from] && inserted[to] && was[from] == is[to] {
			source[to], deleted[from], inserted[to] = from, false, false
		}
	}
	if len(deleted) == 0 || len(inserted) == 0 {
		return nil
	}
	c.eachMoved(splitBlocks(text), splitBlocks(result), pair)
	inText, inResult := mappingOf(Align(view, text)), mappingOf(Align(edited, result))
	for _, s := range known {
		for i := range s.Length {
			from, wasThere := inText.follow(s.From + i)
			if to, isThere := inResult.follow(s.To + i); wasThere && isThere {
				pair(from, to)
			}
		}
	}
	for _, to := range slices.Sorted(maps.Keys(source)) {
		if last := len(all) - 1; last >= 0 && all[last].From+all[last].Length == source[to] && all[last].To+all[last].Length == to {
			all[last].Length++
		} else {
			all = append(all, Stretch{source[to], to, 1})
		}
	}
	return all
}

// changedBy returns the positions that a patch deletes in its first text, and inserts in its second.
func changedBy(patch delta.Delta) (deleted, inserted map[int]bool) {
	deleted, inserted = map[int]bool{}, map[int]bool{}
	from, to := 0, 0
	for _, op := range patch {
		for i := range op.Len() - op.Retain {
			if op.Delete > 0 {
				deleted[from+i] = true
			} else {
				inserted[to+i] = true
			}
		}
		from, to = from+op.Retain+op.Delete, to+op.Len()-op.Delete
	}
	return deleted, inserted
}

// eachMoved calls f with both positions of each character that a moved block keeps.
func (c Change) eachMoved(was, is []Block, f func(from, to int)) {
	for _, m := range c.Moves {
		i, j := blockAt(was, m.From.Start), blockAt(is, m.To.Start)
		if i == len(was) || j == len(is) {
			continue
		}
		from, to := was[i].Start, is[j].Start
		for _, op := range append(InOrder(was[i].Text, is[j].Text), delta.Op{Retain: was[i].End}) {
			for n := range min(op.Retain, was[i].End-from) {
				f(from+n, to+n)
			}
			from, to = from+op.Retain+op.Delete, to+op.Len()-op.Delete
		}
	}
}
