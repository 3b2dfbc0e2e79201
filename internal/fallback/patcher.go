package fallback

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A patcher collects changes to the current text in any order, and joins them into one patch. They must not overlap.
type patcher struct {
	current []paragraph
	starts  []int // where each paragraph starts, and then where the last one ends
	placed  []placedChange
}

type placedChange struct {
	at     int
	change delta.Delta
	length int // of the current text that it covers
}

func newPatcher(current []paragraph) *patcher {
	return &patcher{current: current, starts: startsOf(current)}
}

// place makes a change from an offset in the current text on.
func (p *patcher) place(at int, change delta.Delta) {
	length := 0
	for _, op := range change {
		length += op.Retain + op.Delete
	}
	p.placed = append(p.placed, placedChange{at, change, length})
}

// addRecovered inserts a paragraph with the mark, before the current paragraph that has the given index.
func (p *patcher) addRecovered(before int, par paragraph) {
	if par.placeholder {
		return
	}
	marked := slices.Clone(par.content)
	for i := range marked {
		marked[i].Attributes = marked[i].Attributes.Apply(setMark)
	}
	p.place(p.starts[before], marked)
}

// finish returns the patch. So far it applies to the text with the extra line break that split puts first. So that line
// break is inserted before the patch, and the result's first one is deleted after it, unless it has marks to carry.
func (p *patcher) finish() delta.Delta {
	slices.SortStableFunc(p.placed, func(a, b placedChange) int { return cmp.Or(a.at-b.at, a.length-b.length) })
	var joined delta.Builder
	done := 0
	for _, c := range p.placed {
		joined.Retain(c.at-done, nil)
		for _, op := range c.change {
			joined.Push(op)
		}
		done = c.at + c.length
	}
	whole := joined.Delta()
	patch := delta.Compose(delta.Delta{{Insert: "\n"}}, whole)
	if result := delta.Compose(join(p.current), whole); len(result) > 0 && len(result[0].Attributes) == 0 {
		patch = delta.Compose(patch, delta.Delta{{Delete: 1}})
	}
	return patch
}
