package textdiff

import "github.com/stetsync/stet/delta"

// A Stretch is Length characters that a patch deletes at From, in its first text, and inserts at To, in its second.
type Stretch struct {
	From   int `json:"from"`
	To     int `json:"to"`
	Length int `json:"length"`
}

// Stretches returns the characters of a text that a change's moved blocks keep. Neighbours that move together are one stretch.
// A move that the patch does not delete whole is ignored.
func (c Change) Stretches(text delta.Delta) (all []Stretch) {
	if len(c.Moves) == 0 {
		return nil
	}
	was, is, deletions := splitBlocks(text), splitBlocks(delta.Compose(text, c.Patch)), mappingOf(c.Patch)
	for _, m := range c.Moves {
		i, j, s := blockAt(was, m.From.Start), blockAt(is, m.To.Start), deletions.on(m.From.Start)
		if i == len(was) || j == len(is) || was[i].span() != m.From || is[j].span() != m.To || s.Format != nil || s.To < m.From.End {
			continue
		}
		from, to := m.From.Start, m.To.Start
		keep := func(n int) {
			if last := len(all) - 1; last >= 0 && all[last].From+all[last].Length == from && all[last].To+all[last].Length == to {
				all[last].Length += n
			} else if n > 0 {
				all = append(all, Stretch{from, to, n})
			}
		}
		for _, op := range InOrder(was[i].Text, is[j].Text) {
			keep(op.Retain)
			from, to = from+op.Retain+op.Delete, to+op.Len()-op.Delete
		}
		keep(m.From.End - from)
	}
	return all
}
