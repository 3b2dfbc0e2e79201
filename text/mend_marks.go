package text

import (
	"cmp"
	"iter"

	"github.com/stetsync/stet/delta"
)

// A mark is a range, and the highest stamp wins. Some things that writers mean cannot be said in those terms, so the laptop that
// reads a co-editor's edit while its own is unsent adds them. Each function here is called before such edits are applied.

// A Mend is called afterwards, and returns the unsent edits that it has made.
type Mend func(Author) ([]Edit, error)

// EnsureMarks writes marks where the text lacks them, joining those that carry on from each other, and returns the unsent edits.
func (d *Doc) EnsureMarks(by Author, marks []Marked) ([]Edit, error) {
	p := d.writerFor(by)
	p.SparesHidden = true
	for len(marks) > 0 {
		m := marks[0]
		for marks = marks[1:]; len(marks) > 0 && marks[0].Attribute == m.Attribute && marks[0].At == m.At+m.Len; marks = marks[1:] {
			m.Len += marks[0].Len
		}
		if m.Type != AnchorType {
			p.ensure(m.At, m.Len, m.Attribute)
		} else if !p.reads(m.At, m.Len, m.Attribute) {
			p.mark(m.At, m.Len, Key{Type: m.Type, Name: m.Name}, m.Value, true)
		}
	}
	return p.edits, p.err
}

func (d *Doc) writeAll(by Author, edits []Edit) ([]Edit, error) {
	p := d.writerFor(by)
	for _, e := range edits {
		p.write(e)
	}
	return p.edits, p.err
}

// values returns what the log gives a type of mark in a format, and what shows with the unsent edits.
func (d *Doc) values(f format, l label) (logged, shown string) {
	if a := l.with(""); l.name != "" {
		return d.loggedValue(f, &a), d.value(f, &a)
	}
	w, u := d.writesFor(f, d.intern(attr{key: Key{Type: l.kind}}))
	if w != nil {
		logged = d.attrs[w.attr].Value
	}
	if u != nil {
		return logged, d.attrs[u.attr].Value
	}
	return logged, logged
}

// loggedValue is value without the unsent edits. A named mark has a key for each cut under which it was set.
func (p *formatTable) loggedValue(f format, a *delta.Attribute) string {
	if f == 0 {
		return ""
	}
	switch n := &p.nodes[f]; {
	case compareLabels(a, &p.attrs[n.attr]) < 0:
		return p.loggedValue(n.left, a)
	case compareLabels(a, &p.attrs[n.attr]) > 0:
		return p.loggedValue(n.right, a)
	case n.unsent || n.removal:
		return cmp.Or(p.loggedValue(n.right, a), p.loggedValue(n.left, a))
	default:
		return cmp.Or(p.loggedValue(n.right, a), p.attrs[n.attr].Value)
	}
}

// shownUnder yields the first record and the length of each visible run that a mark covers.
func (d *Doc) shownUnder(mark *Edit) iter.Seq2[location, int] {
	return func(yield func(location, int) bool) {
		at, ok := d.named(mark.At, mark.Stamp.Cut, false)
		end, _ := d.named(mark.End, mark.Stamp.Cut, false)
		for ; ok && at.leaf != nil; at = at.following() {
			to := at.run().length
			if mark.End != (Name{}) && end.leaf != nil && at.run() == end.run() {
				to, ok = end.offset+uint32(one(mark.Through)), false
			}
			if at.run().visible() && to > at.offset && !yield(at, int(to-at.offset)) {
				return
			}
		}
	}
}

// shownOf is shownUnder for a span under some cut.
func (d *Doc) shownOf(span Span, cut uint32) iter.Seq2[location, int] {
	return func(yield func(location, int) bool) {
		if !d.pins.has(cut) {
			return
		}
		x, first := d.lookup(span.From, span.Len, cut)
		for seg := range x.within(first, span.Len) {
			for at, n := range d.locations(seg) {
				if at.run().visible() && !yield(at, int(n)) {
					return
				}
			}
		}
	}
}

// within returns those of n records in one run that have arrived.
func (a Arrival) within(at location, n int) (location, int) {
	if at.run().born == never {
		return at, 0
	}
	old := min(n, max(0, int(a.firstIn(at.run()))-int(at.offset)))
	at.offset += uint32(old)
	return at, n - old
}

// LookAtAnchors is for lasting anchors. The mend takes each off the text that was typed among its words by somebody who had not
// seen it, and that its maker had not seen.
func (d *Doc) LookAtAnchors() Mend {
	arrival := d.NextArrival()
	return func(by Author) ([]Edit, error) {
		var removals []Edit
		remove := func(key Key, at location, n int) {
			if w := d.winner(at.run().format, d.intern(attr{key: key})); w != nil && !w.removal && w.unsent != (at.run().born == never) {
				removals = append(removals, Edit{Kind: Mark, Key: key, Through: true, At: d.name(at), End: d.name(at).Plus(uint32(n - 1))})
			}
		}
		d.applyDeferred()
		for e := range d.outbox.all() {
			if e.Kind == Insert {
				for at, n := range d.shownOf(Span{Name{Stamp: e.Stamp}, e.Ticks()}, e.Stamp.Cut) {
					for _, key := range d.anchorsOn(nil, at.run().format) {
						remove(key, at, n)
					}
				}
			} else if e.AddsAnchor() {
				for at, n := range d.shownUnder(e) {
					if at, n = arrival.within(at, n); n > 0 {
						remove(e.Key, at, n)
					}
				}
			}
		}
		return d.writeAll(by, removals)
	}
}

// AddsAnchor reports whether the edit puts a lasting anchor on some text.
func (e *Edit) AddsAnchor() bool {
	return e.Kind == Mark && e.Key.isAnchor() && e.Value != ""
}
