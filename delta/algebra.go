package delta

import (
	"cmp"

	"github.com/stetsync/stet/internal/timeslice"
)

// Compose returns the one delta that does a and then b. So Compose(doc, patch) applies a patch, which must fit the
// document, and returns the new document.
func Compose(a, b Delta) Delta {
	x := iterator{rest: a}
	y := iterator{rest: b}
	out := Builder{ops: make(Delta, 0, len(a)+len(b))}
	for x.more() || y.more() {
		timeslice.Check()
		p, m := x.peek()
		q, n := y.peek()
		switch {
		case q.Insert != "":
			out.Push(y.take(n))
		case p.Delete > 0:
			out.Push(x.take(m))
		default:
			n = min(m, n)
			p = x.take(n)
			q = y.take(n)
			switch {
			case q.Delete > 0:
				out.Delete(p.Retain)
			case p.Insert != "":
				out.Insert(p.Insert, p.Attributes.Apply(q.Attributes))
			default:
				out.Retain(n, combine(p.Attributes, q.Attributes, func(x, y *Attribute) *Attribute { return cmp.Or(y, x) }))
			}
		}
	}
	return out.Delta()
}

// ComposeAll composes any number of deltas. It works by halves, so that a long list does not take quadratic time.
func ComposeAll(all []Delta) Delta {
	switch half := len(all) / 2; len(all) {
	case 0:
		return nil
	case 1:
		return all[0]
	default:
		return Compose(ComposeAll(all[:half]), ComposeAll(all[half:]))
	}
}

// Transform takes two patches to the same document and returns b as it applies after a. If aWins, a's text comes first
// where both insert, and a's value stands where both set a mark.
func Transform(a, b Delta, aWins bool) Delta {
	x := iterator{rest: a}
	y := iterator{rest: b}
	var out Builder
	for y.more() {
		p, m := x.peek()
		q, n := y.peek()
		switch {
		case p.Insert != "" && (aWins || q.Insert == ""):
			x.take(m)
			out.Retain(m, nil)
		case q.Insert != "":
			out.Push(y.take(n))
		default:
			n = min(m, n)
			p = x.take(n)
			q = y.take(n)
			if aWins {
				q.Attributes = q.Attributes.without(p.Attributes)
			}
			if p.Delete == 0 {
				out.Push(q)
			}
		}
	}
	return out.Delta()
}

// TransformPosition returns where a position is after a patch. If stay is set, text that is inserted just there goes
// after it; otherwise the position moves on.
func TransformPosition(patch Delta, pos int, stay bool) int {
	at := 0
	for _, o := range patch {
		if at > pos {
			break
		}
		n := o.Len()
		if o.Delete > 0 {
			pos -= min(n, pos-at)
			continue
		}
		if o.Insert != "" && (at < pos || !stay) {
			pos += n
		}
		at += n
	}
	return pos
}

// A Source is a document that can be read in parts. A Delta is one.
type Source interface {
	Slice(from, to int) Delta
}

// A narrowSource can read a part with only the marks that have given keys, which is cheaper where many overlap.
type narrowSource interface {
	SliceOfKeys(from, to int, keys Attributes) Delta
}

// Invert returns the patch that undoes a patch to base. It reads only what the patch deletes or reformats.
func Invert(patch Delta, base Source) Delta {
	var out Builder
	whole, isDelta := base.(Delta)
	it, at := iterator{rest: whole}, 0
	for _, o := range patch {
		n := o.Len()
		if o.Insert != "" {
			out.Delete(n)
			continue
		}
		if o.Delete == 0 && len(o.Attributes) == 0 {
			it.each(n, func(Op, int) {})
			out.Retain(n, nil)
		} else {
			if narrow, ok := base.(narrowSource); ok && o.Delete == 0 {
				it = iterator{rest: narrow.SliceOfKeys(at, at+n, o.Attributes)}
			} else if !isDelta { // a Delta is read in one pass instead, as slicing it takes linear time
				it = iterator{rest: base.Slice(at, at+n)}
			}
			it.each(n, func(old Op, k int) {
				if o.Delete > 0 {
					out.Push(old)
				} else {
					out.Retain(k, old.Attributes.Apply(o.Attributes).Diff(old.Attributes))
				}
			})
		}
		at += n
	}
	return out.Delta()
}
