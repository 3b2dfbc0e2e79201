//go:build linux

package calls

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/text"
)

func rank(a, b text.Stamp) int {
	return cmp.Or(cmp.Compare(a.Cut, b.Cut), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.Tick, b.Tick))
}

// replay is Peritext over RGA with nothing ever discarded. It returns each character's place, the dead included, and
// the marks that cover it, highest first. Neither depends on which other edits a reader has.
func replay(edits []*edit) (place map[rune]int, covers map[rune][]*edit) {
	stamps, children := map[rune]text.Stamp{}, map[rune][]rune{}
	var marks []*edit
	for _, e := range edits {
		switch {
		case !e.sure:
		case e.Kind == "insert":
			parent, stamp := e.From, e.Stamp
			for _, c := range e.Text {
				stamps[c], children[parent] = stamp, append(children[parent], c)
				parent = c
				stamp.Tick++
			}
		case e.Kind == "mark":
			marks = append(marks, e)
		}
	}
	place, covers = map[rune]int{}, map[rune][]*edit{}
	var order []rune
	for stack := []rune{0}; len(stack) > 0; {
		c := stack[len(stack)-1]
		place[c], order = len(order), append(order, c)
		slices.SortFunc(children[c], func(a, b rune) int { return rank(stamps[a], stamps[b]) })
		stack = append(stack[:len(stack)-1], children[c]...)
	}
	slices.SortFunc(marks, func(a, b *edit) int { return rank(b.Stamp, a.Stamp) })
	for _, m := range marks {
		end := len(order)
		if m.Through {
			end = place[m.To] + 1
		} else if m.To != 0 {
			end = place[m.To]
		}
		for i := place[m.From]; i < end; i++ {
			covers[order[i]] = append(covers[order[i]], m)
		}
	}
	return place, covers
}
