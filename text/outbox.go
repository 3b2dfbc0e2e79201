package text

import (
	"iter"
	"slices"
)

// An outbox holds the unsent edits in order of stamp. That is a causal order, since an edit outranks all that it names.
type outbox struct {
	edits        []outgoing // the first is never done
	array        []outgoing // the whole of the array under edits, to be used again once that is empty
	count        int        // how many of edits are not done
	staleFormats bool       // some unsent runs may lack logged writes; see Doc.logRun
	lends        bool       // an unsent Keep may have brought wording back; see Doc.bring
}

type outgoing struct {
	Edit
	done bool // logged, but behind one that is not
}

func (o *outbox) search(stamp Stamp) (int, bool) {
	switch n := len(o.edits); {
	case n == 0 || o.edits[n-1].Stamp.less(stamp):
		return n, false
	case o.edits[0].Stamp == stamp:
		return 0, true
	}
	return slices.BinarySearchFunc(o.edits, stamp, func(e outgoing, s Stamp) int { return e.Stamp.Compare(s) })
}

// find returns the unsent edit with the given stamp, or nil.
func (o *outbox) find(stamp Stamp) *outgoing {
	if i, ok := o.search(stamp); ok && !o.edits[i].done {
		return &o.edits[i]
	}
	return nil
}

func (o *outbox) isOldest(e *outgoing) bool { return e != nil && e == &o.edits[0] }

func (o *outbox) add(e *Edit) {
	i, _ := o.search(e.Stamp)
	grows := len(o.edits) == cap(o.edits)
	o.edits = append(o.edits, outgoing{})
	if grows {
		o.array = o.edits
	}
	copy(o.edits[i+1:], o.edits[i:])
	o.edits[i].Edit = *e
	o.edits[i].done = false
	o.edits[i].unshare()
	o.count++
}

// remove takes out an edit whose echo has come.
func (o *outbox) remove(e *outgoing) {
	*e = outgoing{Edit{Stamp: e.Stamp}, true}
	o.count--
	if o.count == 0 {
		if cap(o.array) > 2048 {
			o.array = nil
		}
		o.edits = o.array[:0]
		o.staleFormats, o.lends = false, false
	}
	for len(o.edits) > 0 && o.edits[0].done {
		o.edits = o.edits[1:]
	}
}

func (o *outbox) all() iter.Seq[*Edit] {
	return func(yield func(*Edit) bool) {
		for i := range o.edits {
			if !o.edits[i].done && !yield(&o.edits[i].Edit) {
				return
			}
		}
	}
}

func (o *outbox) hasKeep() bool {
	return slices.ContainsFunc(o.edits, func(e outgoing) bool { return e.Kind == Keep })
}

func (e *Edit) equal(o *Edit) bool {
	return e.Stamp == o.Stamp && e.Kind == o.Kind && e.Through == o.Through && e.At == o.At && e.End == o.End &&
		e.Text == o.Text && slices.Equal(e.Spans, o.Spans) && e.Key == o.Key && e.Value == o.Value &&
		e.Claim == o.Claim && e.Undoes == o.Undoes && e.Generation == o.Generation &&
		slices.Equal(e.Ranges, o.Ranges) && slices.Equal(e.Seen, o.Seen)
}

// unshare gives the edit its own copies of its lists, so that it can be kept.
func (e *Edit) unshare() {
	e.Spans, e.Ranges, e.Seen = slices.Clone(e.Spans), slices.Clone(e.Ranges), slices.Clone(e.Seen)
}
