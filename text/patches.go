package text

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
)

// This file makes the watcher's patches where the reading order is not the stored order. A patch cannot say that text
// has moved, so it deletes the text in one place and inserts it in another.

// A restyling makes the patch for changes of format, given each visible run in stored order.
type restyling struct {
	order   *order
	stored  int // the position of the next run in stored order
	patch   delta.Builder
	changes []restyled // only if there is an order
}

type restyled struct {
	pos, n int
	change delta.Attributes
}

// restylingFrom starts a restyling at a record. It must be called before any format changes.
func (d *Doc) restylingFrom(at location) (p restyling) {
	if d.watch == nil {
		return p
	}
	p.stored, _ = d.storedBefore(at)
	if p.order = d.arranged(); p.order == nil {
		p.patch.Retain(p.stored, nil)
	}
	return p
}

func (p *restyling) add(r *run, change delta.Attributes) {
	if p.order == nil {
		p.patch.Retain(int(r.length), change)
	} else if len(change) > 0 {
		p.changes = append(p.changes, restyled{p.order.toShown(r.stretch, p.stored), int(r.length), change})
	}
	p.stored += int(r.length)
}

func (p *restyling) delta() delta.Delta {
	slices.SortFunc(p.changes, func(a, b restyled) int { return cmp.Compare(a.pos, b.pos) })
	done := 0
	for _, c := range p.changes {
		p.patch.Retain(c.pos-done, nil)
		p.patch.Retain(c.n, c.change)
		done = c.pos + c.n
	}
	return p.patch.Delta()
}

// rearrange is called when moves have changed, and tells the watcher what that has done to the text.
func (d *Doc) rearrange() {
	was := d.order
	d.order = nil
	if d.watch == nil || was == nil {
		return
	}
	d.deferred.effort += shortMark * len(d.leaves) / 4
	reader := d.patchReader()
	patch := patcher{to: d, reader: &reader}
	for _, m := range keptInOrder(matchStretches(was, d.arranged())) {
		patch.retain(m, nil)
	}
	d.notify(patch.finish(d.Len()))
}

// A match is n characters that two readings both have in a row.
type match struct {
	was, now, n int32  // its position in each
	from, to    format // its format in each, if that matters
}

// matchStretches compares two orders of the same characters. The matches are in the order of the first.
func matchStretches(was, now *order) []match {
	wasAt, nowAt := was.starts(), now.starts()
	var all []match
	i, j := -1, -1
	for next, inWas, inNow := (match{}), int32(0), int32(0); ; {
		for ; inWas == 0 && i+1 < len(wasAt); inWas, next.was = was.stretches[i].size.visible, wasAt[i] {
			i++
		}
		for ; inNow == 0 && j+1 < len(nowAt); inNow, next.now = now.stretches[j].size.visible, nowAt[j] {
			j++
		}
		if next.n = min(inWas, inNow); next.n == 0 {
			break
		}
		all = append(all, next)
		next.was, next.now, inWas, inNow = next.was+next.n, next.now+next.n, inWas-next.n, inNow-next.n
	}
	slices.SortFunc(all, func(a, b match) int { return cmp.Compare(a.was, b.was) })
	joined := all[:0]
	for _, m := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].now+joined[last].n == m.now {
			joined[last].n += m.n
		} else {
			joined = append(joined, m)
		}
	}
	return joined
}

// starts returns the position at which each stretch is read.
func (o *order) starts() []int32 {
	starts := make([]int32, len(o.stretches))
	pos := int32(0)
	for _, i := range o.read {
		starts[i] = pos
		pos += o.stretches[i].size.visible
	}
	return starts
}

// keptInOrder takes matches in the order of the first reading. Of those it returns the ones that have the most characters
// together, and are in order in the second reading too.
func keptInOrder(all []match) []match {
	if slices.IsSortedFunc(all, func(a, b match) int { return int(a.now) - int(b.now) }) {
		return all
	}
	return align.Chain(all, func(m match) int { return int(m.now) }, func(m match) int64 { return int64(m.n) })
}

// A patcher makes the patch that leads to a document, given in order the matches that it is to retain.
type patcher struct {
	to       *Doc
	reader   *formatReader // of its formats
	patch    delta.Builder
	was, now int // how much of each reading the patch has covered
}

func (p *patcher) retain(m match, change delta.Attributes) {
	if int(m.was) < p.was || int(m.now) < p.now {
		return // only two histories that contradict each other can overlap
	}
	p.skipTo(int(m.was), int(m.now))
	p.patch.Retain(int(m.n), change)
	p.was, p.now = int(m.was+m.n), int(m.now+m.n)
}

func (p *patcher) skipTo(was, now int) {
	for _, op := range p.to.read(p.reader, p.now, now-p.now) {
		p.patch.Insert(op.Insert, op.Attributes)
	}
	p.patch.Delete(was - p.was)
}

// finish returns the patch, given the length of the first reading.
func (p *patcher) finish(length int) delta.Delta {
	p.skipTo(length, p.to.Len())
	return p.patch.Delta()
}
