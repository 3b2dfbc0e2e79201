package text

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/timeslice"
)

// Text returns the visible text.
func (d *Doc) Text() string {
	text, _ := d.slice(0, d.Len())
	return text
}

// Delta returns the visible text with its formatting, equal neighbours joined.
func (d *Doc) Delta() delta.Delta { return d.Range(0, d.Len()) }

// A Piece is some visible text with one format. Its neighbours may have the same.
type Piece struct {
	Len, Breaks     int   // its characters, and the line breaks and inline objects (U+FFFC) among them
	Marks, Removals int   // on it; removals, among which moves and anchors are counted, do not show, but reading passes over them
	Weight          int64 // of the marks together
}

// Pieces measures what Delta would return, given each mark's weight. It takes linear time and memory however the marks
// overlap, whereas Delta takes the square of their number if they all do. So call it first on a text that is not trusted.
func (d *Doc) Pieces(weigh func(delta.Attribute) int64) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		weights := make([]int64, len(d.attrs))
		for id, a := range d.attrs {
			weights[id] = weigh(a)
		}
		type total struct {
			marks, removals int32
			weight          int64
		}
		totals := make([]total, len(d.nodes))
		for f := 1; f < len(totals); f++ { // a node is made after its children
			n := &d.nodes[f]
			left := totals[n.left]
			right := totals[n.right]
			t := total{left.marks + right.marks, left.removals + right.removals, left.weight + right.weight}
			if n.removal || n.isUnseen() {
				t.removals++
			} else {
				t.marks++
				t.weight = t.weight + weights[n.attr]
			}
			totals[f] = t
		}
		for r := range d.shown() {
			t := totals[r.format]
			breaks := countBreaks(d.content(r))
			if !yield(Piece{Len: int(r.length), Breaks: breaks, Marks: int(t.marks), Removals: int(t.removals), Weight: t.weight}) {
				return
			}
		}
	}
}

func countBreaks(content []byte) int {
	return bytes.Count(content, []byte("\n")) + bytes.Count(content, []byte("\u2028")) + bytes.Count(content, []byte("\ufffc"))
}

// Range is Delta for the n characters from position at, or as many of them as there are.
func (d *Doc) Range(at, n int) delta.Delta {
	p := d.displayReader()
	return d.read(&p, at, n)
}

func (d *Doc) read(p *formatReader, at, n int) delta.Delta {
	at = d.clamp(at)
	n = min(n, d.Len()-at)
	if n <= 0 {
		return nil
	}
	text, runs := d.slice(at, n)
	ops := make(delta.Delta, 0, runs)
	from, to, last := 0, 0, format(0)
	for s, k := range d.visibleRange(at, n) {
		timeslice.Check()
		if on := s.run().format; on != last || len(ops) == 0 {
			attrs := p.attributes(on)
			last = on
			if len(ops) == 0 || !slices.Equal(attrs, ops[len(ops)-1].Attributes) {
				ops = append(ops, delta.Op{Attributes: attrs})
				from = to
			} else {
				p.release(attrs)
			}
		}
		to += len(d.contentAt(s, k))
		ops[len(ops)-1].Insert = text[from:to]
	}
	return ops
}

// NumberedRuns is Delta without its garbage. It returns a table of marks, and yields each run of the visible text with the
// numbers of those that show on it, in Delta's order. Neighbours may have the same marks. Nothing that it gives may be
// changed, and what it yields holds only until the next run.
func (d *Doc) NumberedRuns() (marks []delta.Attribute, runs iter.Seq2[[]byte, []uint32]) {
	return d.attrs, func(yield func([]byte, []uint32) bool) {
		p := d.displayReader()
		var numbers []uint32
		for s, k := range d.visibleRange(0, d.Len()) {
			timeslice.Check()
			p.giveUpIfDue()
			ids := p.shown(s.run().format)
			p.listed += len(ids)
			numbers = numbers[:0]
			for i, id := range ids {
				if p.givesValue(ids, i) {
					numbers = append(numbers, id)
				}
			}
			if !yield(d.contentAt(s, k), numbers) {
				return
			}
		}
	}
}

// Slice is Range from one position up to another, which makes a Doc a delta.Source.
func (d *Doc) Slice(from, to int) delta.Delta { return d.Range(from, d.clamp(to)-d.clamp(from)) }

func (d *Doc) clamp(pos int) int { return max(0, min(pos, d.Len())) }

// slice returns the text of a range, and the number of runs that it lies in.
func (s *state) slice(at, n int) (text string, runs int) {
	var b strings.Builder
	b.Grow(n)
	for next, k := range s.visibleRange(at, n) {
		b.Write(s.contentAt(next, k))
		runs++
	}
	return b.String(), runs
}

// contentAt returns the content of n records of one run.
func (t *tree) contentAt(s location, n uint32) []byte {
	r := s.run()
	if n == r.length {
		return t.content(r)
	}
	from, _ := t.prefix(r, s.offset)
	to, _ := t.prefix(r, s.offset+n)
	return t.content(r)[from:to]
}

// UTF16 returns the number of UTF-16 code units before a position, which is clamped to the text.
func (d *Doc) UTF16(pos int) int {
	pos = d.clamp(pos)
	if pos == d.Len() || d.root.wide == 0 {
		return pos + int(d.root.wide)
	}
	_, wide := d.before(d.seek(pos))
	return pos + wide
}

// FromUTF16 is the inverse of UTF16. The middle of a surrogate pair counts as its start.
func (d *Doc) FromUTF16(units int) int {
	if units <= 0 || d.root.wide == 0 || units >= d.Len()+int(d.root.wide) {
		return d.clamp(units)
	}
	o := d.arranged()
	if o == nil {
		return d.storedFromUTF16(units)
	}
	stored := d.storedFromUTF16(o.toStored(units, 1))
	return o.toShown(uint32(o.focus), stored)
}

// storedFromUTF16 is FromUTF16 in stored order, for a position within the text.
func (d *Doc) storedFromUTF16(units int) int {
	n, pos := d.root, 0
	for n.children != nil {
		i := 0
		for ; units >= int(n.children[i].visible+n.children[i].wide); i++ {
			pos = pos + int(n.children[i].visible)
			units = units - int(n.children[i].visible+n.children[i].wide)
		}
		n = n.children[i]
	}
	for i := 0; ; i++ {
		r := &n.runs[i]
		if !r.visible() {
			continue
		}
		if size := int(r.length) + int(r.wide); units >= size {
			pos += int(r.length)
			units -= size
			continue
		}
		for text := d.content(r); ; pos++ {
			size, wide := measure(text, 1)
			text = text[size:]
			units = units - 1 - wide
			if units < 0 {
				return pos
			}
		}
	}
}
