package delta

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/timeslice"
)

// Len is the number of characters that the op inserts, keeps or deletes.
func (o Op) Len() int { return utf8.RuneCountInString(o.Insert) + o.Retain + o.Delete }

// Len is the length of a document. For a patch it is the sum of its ops' lengths.
func (d Delta) Len() (n int) {
	for _, o := range d {
		n += o.Len()
	}
	return n
}

// Text is all that d inserts, without its formatting.
func (d Delta) Text() string {
	var b strings.Builder
	for _, o := range d {
		b.WriteString(o.Insert)
	}
	return b.String()
}

// Equal reports whether d and e say the same, however they are split into ops.
func (d Delta) Equal(e Delta) bool {
	return slices.EqualFunc(d.Slice(0, math.MaxInt), e.Slice(0, math.MaxInt), func(a, b Op) bool {
		return a.Insert == b.Insert && a.Retain == b.Retain && a.Delete == b.Delete && a.Attributes.Equal(b.Attributes)
	})
}

// Slice returns the characters of a document from one position up to another. Both are clamped.
func (d Delta) Slice(from, to int) Delta {
	from = max(from, 0)
	it := iterator{rest: d}
	var b Builder
	it.each(from, func(Op, int) {})
	it.each(max(to, from)-from, func(o Op, _ int) { b.Push(o) })
	return b.Delta()
}

// Equal reports whether a and b hold the same marks.
func (a Attributes) Equal(b Attributes) bool { return slices.Equal(a, b) }

// Get returns the JSON value of a mark, or "" if there is none.
func (a Attributes) Get(typ, name string) string {
	if i, ok := slices.BinarySearchFunc(a, Attribute{Type: typ, Name: name}, compareKeys); ok {
		return a[i].Value
	}
	return ""
}

// Apply returns the format that a has after a change.
func (a Attributes) Apply(change Attributes) Attributes {
	if len(change) == 0 {
		return a
	}
	return combine(a, change, func(x, y *Attribute) *Attribute {
		if y != nil && y.Value == "" {
			return nil
		}
		return cmp.Or(y, x)
	})
}

// Diff returns the change that turns the format a into b.
func (a Attributes) Diff(b Attributes) Attributes {
	if a.Equal(b) {
		return nil
	}
	return combine(a, b, func(x, y *Attribute) *Attribute {
		switch {
		case y == nil:
			return &Attribute{Type: x.Type, Name: x.Name}
		case x != nil && x.Value == y.Value:
			return nil
		}
		return y
	})
}

// without returns the marks of a whose keys b lacks.
func (a Attributes) without(b Attributes) Attributes {
	return combine(a, b, func(x, y *Attribute) *Attribute {
		if y != nil {
			return nil
		}
		return x
	})
}

func compareKeys(a, b Attribute) int {
	return cmp.Or(strings.Compare(a.Type, b.Type), strings.Compare(a.Name, b.Name))
}

// combine calls pick for each key in a or b, with nil for a side that lacks it, and keeps what it returns.
func combine(a, b Attributes, pick func(x, y *Attribute) *Attribute) (out Attributes) {
	for len(a)+len(b) > 0 {
		var x, y *Attribute
		if len(a) > 0 && (len(b) == 0 || compareKeys(a[0], b[0]) <= 0) {
			x, a = &a[0], a[1:]
		}
		if len(b) > 0 && (x == nil || compareKeys(*x, b[0]) == 0) {
			y, b = &b[0], b[1:]
		}
		if p := pick(x, y); p != nil {
			out = append(out, *p)
		}
	}
	return out
}

// A Builder makes a Delta in its shortest form: empty ops are dropped, equal neighbours are joined, and an insert comes
// before a delete at the same place. The zero value is ready to use.
type Builder struct {
	ops     Delta
	joined  []byte // if not empty, the whole text of the last op, which is still growing
	deleted int    // a delete that is held back in case an insert follows
}

// Insert adds text with its whole format.
func (b *Builder) Insert(text string, format Attributes) *Builder {
	if text == "" {
		return b
	}
	if n := len(b.ops) - 1; n >= 0 && b.ops[n].Insert != "" && b.ops[n].Attributes.Equal(format) {
		if len(b.joined) == 0 {
			b.joined = append(b.joined, b.ops[n].Insert...)
		}
		b.joined = append(b.joined, text...)
		return b
	}
	b.add(Op{Insert: text, Attributes: format})
	return b
}

// Retain keeps n characters and makes a change, which may be nil, to their format.
func (b *Builder) Retain(n int, change Attributes) *Builder {
	if n <= 0 {
		return b
	}
	b.flushDelete()
	if last := len(b.ops) - 1; last >= 0 && b.ops[last].Retain > 0 && b.ops[last].Attributes.Equal(change) {
		b.ops[last].Retain += n
	} else {
		b.add(Op{Retain: n, Attributes: change})
	}
	return b
}

// Delete removes n characters.
func (b *Builder) Delete(n int) *Builder {
	b.deleted += max(n, 0)
	return b
}

// Push adds any op.
func (b *Builder) Push(o Op) *Builder {
	return b.Insert(o.Insert, o.Attributes).Retain(o.Retain, o.Attributes).Delete(o.Delete)
}

// Delta returns what was built, less a last retain that changes nothing, and empties the builder.
func (b *Builder) Delta() Delta {
	b.flushDelete()
	b.flushText()
	d := b.ops
	*b = Builder{}
	if n := len(d) - 1; n >= 0 && d[n].Retain > 0 && d[n].Attributes == nil {
		d = d[:n]
	}
	if len(d) == 0 {
		return nil
	}
	return d
}

func (b *Builder) add(o Op) {
	timeslice.Check()
	b.flushText()
	if len(o.Attributes) == 0 {
		o.Attributes = nil
	}
	b.ops = append(b.ops, o)
}

func (b *Builder) flushText() {
	if len(b.joined) > 0 {
		b.ops[len(b.ops)-1].Insert = string(b.joined)
		b.joined = b.joined[:0]
	}
}

func (b *Builder) flushDelete() {
	if b.deleted > 0 {
		b.add(Op{Delete: b.deleted})
		b.deleted = 0
	}
}

// An iterator hands out a Delta in pieces. Past the end it reads as an endless retain.
type iterator struct {
	rest Delta
	op   Op  // what is left of the current op
	left int // its length
}

// more moves to the next op that has anything left, and reports whether there is one.
func (it *iterator) more() bool {
	for it.left <= 0 && len(it.rest) > 0 {
		it.op = it.rest[0]
		it.rest = it.rest[1:]
		it.left = it.op.Len()
	}
	return it.left > 0
}

func (it *iterator) peek() (Op, int) {
	if !it.more() {
		return Op{Retain: math.MaxInt}, math.MaxInt
	}
	return it.op, it.left
}

// take returns the next n characters, which must lie in one op.
func (it *iterator) take(n int) Op {
	if !it.more() {
		return Op{Retain: n}
	}
	o := Op{Attributes: it.op.Attributes}
	switch s := it.op.Insert; {
	case s != "":
		end := len(s)
		if n < it.left {
			end = 0
			for i := 0; i < n && end < len(s); i++ {
				_, size := utf8.DecodeRuneInString(s[end:])
				end += size
			}
		}
		o.Insert = s[:end]
		it.op.Insert = s[end:]
	case it.op.Delete > 0:
		o.Delete = n
	default:
		o.Retain = n
	}
	it.left -= n
	return o
}

// each takes up to n characters and passes every piece, with its length, to f.
func (it *iterator) each(n int, f func(Op, int)) {
	for n > 0 && it.more() {
		k := min(n, it.left)
		f(it.take(k), k)
		n -= k
	}
}
