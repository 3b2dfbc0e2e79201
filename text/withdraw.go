package text

import "sort"

// Withdraw returns what one writer's last unsent edits would be, had it never typed the n characters from position at.
// Each edit that stays keeps its place in the list, with its ticks closed up, and one that goes leaves the zero Edit.
//
// A mark that starts in the passage goes with it, if it reaches no further than position reach. Withdraw reports false if
// any other mark names the passage, or if these edits have not typed all of it apart from the text around it. It also does if
// an era would be left out, which the service refuses.
func (d *Doc) Withdraw(edits []Edit, at, n, reach int) (kept []Edit, ok bool) {
	d.applyDeferred()
	w := withdrawal{Doc: d, passage: map[Stamp]bool{}, gone: map[Stamp]bool{}, reach: reach}
	for s, k := range d.visibleRange(at, n) {
		for i := range k {
			w.passage[s.run().stampAt(s.offset+i)] = true
		}
	}
	kept = make([]Edit, len(edits))
	var last, lastKept Stamp
	for i, e := range edits {
		if i == 0 || e.Stamp.Cut != last.Cut {
			lastKept.Era = e.Stamp.Era - 1 // that is logged, or in an earlier edit
		}
		skipsEra := last.Era > lastKept.Era && e.Stamp.Era > lastKept.Era+1
		last = e.Stamp
		stays, ok := w.takeOut(&e)
		if !ok || stays && skipsEra {
			return nil, false
		}
		if stays {
			lastKept = e.Stamp
			e.Stamp, e.At.Stamp, e.End.Stamp = w.closeUp(e.Stamp), w.closeUp(e.At.Stamp), w.closeUp(e.End.Stamp)
			kept[i] = e
		} else {
			w.gaps = append(w.gaps, tickGap{e.Stamp, e.Stamp.Tick - w.closeUp(e.Stamp).Tick + e.Ticks()})
		}
	}
	return kept, n > 0 && w.found == n
}

type withdrawal struct {
	*Doc
	passage map[Stamp]bool
	reach   int
	found   int            // how many of the passage's characters the edits so far have typed
	gone    map[Stamp]bool // those, and the deleted ones that were typed with them
	gaps    []tickGap      // in order
}

// A tickGap is where an edit has gone, and how many ticks have gone under its cut up to its end.
type tickGap struct {
	at    Stamp
	ticks uint32
}

// takeOut takes the passage out of an edit, and reports whether any of the edit stays.
func (w *withdrawal) takeOut(e *Edit) (stays, ok bool) {
	switch e.Kind {
	case Insert:
		return w.takeOutOfInsert(e)
	case Delete:
		e.Spans = w.spansLeft(e.Spans)
		return len(e.Spans) > 0, len(e.Spans) <= MaxSpans
	}
	if !w.gone[e.At.Stamp] {
		return true, !w.gone[e.End.Stamp]
	}
	end, found := w.named(e.End, e.Stamp.Cut, false)
	switch {
	case !found:
		return false, false
	case e.End == Name{}:
		return false, w.Len() <= w.reach
	case e.Through:
		return false, w.positionAfter(end) <= w.reach
	}
	return false, w.position(end) <= w.reach
}

func (w *withdrawal) takeOutOfInsert(e *Edit) (stays, ok bool) {
	first, ticks, inPassage := Name{Stamp: e.Stamp}, e.Ticks(), 0
	for i := range ticks {
		if w.passage[first.Plus(i).Stamp] {
			inPassage++
		}
	}
	if inPassage == 0 && !w.gone[e.At.Stamp] {
		return true, true
	}
	for i := range ticks {
		name := first.Plus(i)
		if at, found := w.named(name, e.Stamp.Cut, false); !found || at.run().visible() && !w.passage[name.Stamp] {
			return false, false
		}
		w.gone[name.Stamp] = true
	}
	w.found += inPassage
	return false, true
}

func (w *withdrawal) spansLeft(spans []Span) (left []Span) {
	for _, span := range spans {
		if span.From.Number != 0 {
			left = append(left, span)
			continue
		}
		for i := range span.Len {
			if s := span.From.Plus(i).Stamp; !w.gone[s] {
				left = appendSpan(left, Span{Name{Stamp: w.closeUp(s)}, 1})
			}
		}
	}
	return left
}

// closeUp returns the stamp that takes the place of one that stays.
func (w *withdrawal) closeUp(s Stamp) Stamp {
	i := sort.Search(len(w.gaps), func(i int) bool { return !w.gaps[i].at.less(s) })
	if i > 0 && w.gaps[i-1].at.Cut == s.Cut && w.gaps[i-1].at.Replica == s.Replica {
		s.Tick -= w.gaps[i-1].ticks
	}
	return s
}
