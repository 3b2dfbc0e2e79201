package text

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A Delta lists every mark on every stretch of text. So if 3,000 comments are nested, which takes 74 kB to say, it
// lists nine million. This file has the two ways to read such a text: show only some of the marks, or list each once.

// UsualMarkLimit is a limit that honest texts stay well below, and that keeps reading in proportion.
const UsualMarkLimit = 64

// LimitMarks is for display. It bounds what Delta, Range and patches show on any one character: the first n marks that
// have a name, such as comments, and the first n that have none, in order of type and name. The others stay in the
// document, and show when there is room. Set it before reading or watching. It may be at most 254; 0 means no limit.
func (d *Doc) LimitMarks(n int) { d.markLimit = clampLimit(n) }

func clampLimit(n int) int { return max(0, min(n, 254)) }

// WatchLimited is Watch with a limit on the patches alone, for a watcher that cares little about formats.
func (d *Doc) WatchLimited(n int, f func(patch delta.Delta)) {
	d.watch, d.patchLimit = f, clampLimit(n)
}

// MarksHidden reports whether LimitMarks has ever kept a mark from showing.
func (d *Doc) MarksHidden() bool { return d.marksHidden }

// An ExactReader reads all marks whatever the limit, for a caller that will write back what it reads. It gives up once it
// has listed ten million marks, which take half a gigabyte. It is a delta.Source.
type ExactReader struct {
	doc    *Doc
	reader painter
}

// mostListed is when an ExactReader gives up. Tests lower it.
var mostListed = 10_000_000

// Exact returns a reader of the document as it is now.
func (d *Doc) Exact() *ExactReader {
	return &ExactReader{d, painter{palette: &d.palette, giveUpAt: mostListed}}
}

// Slice returns the text from one position up to another.
func (r *ExactReader) Slice(from, to int) delta.Delta {
	return r.doc.read(&r.reader, from, r.doc.clamp(to)-r.doc.clamp(from))
}

// SliceOfKeys is Slice, but may leave out every mark that does not have the type and name of one of keys.
func (r *ExactReader) SliceOfKeys(from, to int, keys delta.Attributes) delta.Delta {
	if len(keys) > UsualMarkLimit {
		return r.Slice(from, to)
	}
	r.reader.only = keys
	defer func() { r.reader.only = nil }()
	return r.Slice(from, to)
}

// Delta returns the whole text.
func (r *ExactReader) Delta() delta.Delta { return r.Slice(0, r.doc.Len()) }

// GaveUp reports whether some of what it has returned may lack marks.
func (r *ExactReader) GaveUp() bool { return r.reader.limit > 0 }

// A Marked is a stretch of the visible text that has one mark.
type Marked struct {
	At, Len int
	delta.Attribute
}

// Marks lists every mark on the visible text, whatever the limit, in order of position, type and name. It takes time
// and memory in proportion to their number, however they overlap.
func (d *Doc) Marks() []Marked {
	var (
		all        []Marked
		open       = map[Key]int{} // where in all
		gone, come []write
		pos        int
		previous   format
	)
	moveTo := func(f format) {
		gone, come = d.differences(gone[:0], come[:0], previous, f)
		for _, changed := range slices.Concat(gone, come) {
			key, w := d.key(changed.attr), d.winner(f, changed.attr)
			shown := w != nil && !w.removal
			if i, ok := open[key]; ok {
				if shown && all[i].Attribute == d.attrs[w.attr] {
					continue
				}
				all[i].Len = pos - all[i].At
				delete(open, key)
			}
			if shown {
				open[key] = len(all)
				all = append(all, Marked{At: pos, Attribute: d.attrs[w.attr]})
			}
		}
		previous = f
	}
	for r := range d.all() {
		if r.visible() {
			moveTo(r.on)
			pos += int(r.n)
		}
	}
	moveTo(0)
	slices.SortStableFunc(all, func(a, b Marked) int {
		return cmp.Or(cmp.Compare(a.At, b.At), compareLabels(&a.Attribute, &b.Attribute))
	})
	return all
}

// A census sums up a format, so that reading can pass over most of a large one. Counts stop at 255.
type census struct {
	writes         uint8
	named, unnamed uint8 // writes that show
	shows          bool  // the write at the root does: it is no removal, and no unsent write beats it
	startsUnsent   bool  // the first write is unsent
}

// census returns that of a format, after taking those of all formats made since the last call.
func (p *palette) census(f format) census {
	if len(p.censuses) == 0 {
		p.censuses = make([]census, 1, len(p.nodes))
	}
	for int(f) >= len(p.censuses) { // a node is made after its children
		p.censuses = append(p.censuses, p.takeCensus(&p.nodes[len(p.censuses)]))
	}
	return p.censuses[f]
}

func (p *palette) takeCensus(n *formatNode) census {
	add := func(a, b uint8) uint8 { return uint8(min(int(a)+int(b), 255)) }
	left, right := p.censuses[n.left], p.censuses[n.right]
	c := census{
		writes:       add(1, add(left.writes, right.writes)),
		named:        add(left.named, right.named),
		unnamed:      add(left.unnamed, right.unnamed),
		shows:        !n.removal && !(right.startsUnsent && p.compareKeys(n.attr, p.first(n.right).attr) == 0),
		startsUnsent: left.startsUnsent || n.left == 0 && n.unsent,
	}
	if c.shows && p.attrs[n.attr].Name != "" {
		c.named = add(c.named, 1)
	} else if c.shows {
		c.unnamed = add(c.unnamed, 1)
	}
	return c
}

func (p *palette) first(f format) *write {
	for p.nodes[f].left != 0 {
		f = p.nodes[f].left
	}
	return &p.nodes[f].write
}

// A painter turns formats into what a reader sees. What it returns shares a few large arrays.
type painter struct {
	*palette
	limit          int
	named, unnamed int // how many more of each there is room for
	block          delta.Attributes
	effort         int // that changes have taken, counted as a brush counts strokes

	hid              *bool // if not nil, is set when the limit hides a mark
	listed, giveUpAt int   // marks in all attributes so far; and if not 0, after how many it takes the usual limit

	only delta.Attributes // if not nil, the keys that matter to the caller

	lastChange struct {
		from, to format
		change   delta.Attributes
	}

	// Scratch space:
	ids, idsBefore         []uint32
	spelled, spelledBefore delta.Attributes
}

// painter returns one for readings.
func (d *Doc) painter() painter {
	return painter{palette: &d.palette, limit: d.markLimit, hid: &d.marksHidden}
}

// patchPainter returns one for the watcher's patches.
func (d *Doc) patchPainter() painter {
	if d.patchLimit > 0 {
		return painter{palette: &d.palette, limit: d.patchLimit}
	}
	return d.painter()
}

// crowded reports whether the limit might hide some of a format's marks.
func (p *painter) crowded(f format) bool { return p.limit > 0 && int(p.census(f).writes) > p.limit }

// shown returns the attrs that a reader sees, in order. They are valid until the next call.
func (p *painter) shown(f format) []uint32 {
	if !p.crowded(f) {
		p.ids = p.winners(p.ids[:0], f)
		return p.ids
	}
	p.ids, p.named, p.unnamed = p.ids[:0], p.limit, p.limit
	p.gather(f)
	if c := p.censuses[f]; p.hid != nil && int(max(c.named, c.unnamed)) > p.limit {
		*p.hid = true
	}
	return p.ids
}

func (p *painter) gather(f format) {
	for ; p.named > 0 && p.censuses[f].named > 0 || p.unnamed > 0 && p.censuses[f].unnamed > 0; f = p.nodes[f].right {
		n := &p.nodes[f]
		p.gather(n.left)
		room := &p.unnamed
		if p.attrs[n.attr].Name != "" {
			room = &p.named
		}
		if p.censuses[f].shows && *room > 0 {
			p.ids = append(p.ids, n.attr)
			*room--
		}
	}
}

// spell appends some attrs. Of keys that differ only in Since, the last gives the value.
func (p *painter) spell(to delta.Attributes, ids []uint32) delta.Attributes {
	for i, id := range ids {
		if i+1 == len(ids) || compareLabels(&p.attrs[id], &p.attrs[ids[i+1]]) != 0 {
			to = append(to, p.attrs[id])
		}
	}
	return to
}

func (p *painter) attributes(f format) delta.Attributes {
	if p.only != nil && p.census(f).writes > UsualMarkLimit {
		return p.lookUp(f, p.only)
	}
	if p.giveUpAt > 0 && p.listed > p.giveUpAt {
		p.limit = UsualMarkLimit
	}
	ids := p.shown(f)
	p.listed += len(ids)
	switch len(ids) {
	case 0:
		return nil
	case 1:
		return p.attrs[ids[0] : ids[0]+1 : ids[0]+1]
	}
	if cap(p.block)-len(p.block) < len(ids) {
		p.block = make(delta.Attributes, 0, max(len(ids), min(2*cap(p.block), 1024)))
	}
	from := len(p.block)
	p.block = p.spell(p.block, ids)
	return slices.Clip(p.block[from:])
}

// lookUp returns the marks that a format has for some keys.
func (p *painter) lookUp(f format, keys delta.Attributes) (found delta.Attributes) {
	for _, a := range keys {
		if a.Value = p.value(f, &a); a.Value != "" {
			found = append(found, a)
		}
	}
	return found
}

// takeBack frees what attributes has just returned, if the caller has no use for it.
func (p *painter) takeBack(a delta.Attributes) {
	if n := len(p.block) - len(a); len(a) > 0 && n >= 0 && &p.block[n] == &a[0] {
		p.block = p.block[:n]
	}
}

// scratch is attributes for a caller that is done with the result before the next call.
func (p *painter) scratch(f format) delta.Attributes {
	p.spelled = p.spell(p.spelled[:0], p.shown(f))
	return p.spelled
}

// change returns what a reader sees change between two formats.
func (p *painter) change(from, to format) delta.Attributes {
	if from == to {
		return nil
	}
	if last := &p.lastChange; from != last.from || to != last.to {
		p.idsBefore = append(p.idsBefore[:0], p.shown(from)...)
		was, now := p.trim(p.idsBefore, p.shown(to))
		p.effort += len(p.idsBefore) / 8
		p.spelledBefore, p.spelled = p.spell(p.spelledBefore[:0], was), p.spell(p.spelled[:0], now)
		last.from, last.to, last.change = from, to, p.spelledBefore.Diff(p.spelled)
	}
	return p.lastChange.change
}

// trim takes off what two lists of attrs have in common at each end, without parting attrs of one type and name.
func (p *painter) trim(a, b []uint32) (_, _ []uint32) {
	parts := func(ids []uint32, i int) bool {
		return i > 0 && i < len(ids) && compareLabels(&p.attrs[ids[i-1]], &p.attrs[ids[i]]) == 0
	}
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	for parts(a, n) || parts(b, n) {
		n--
	}
	a, b, n = a[n:], b[n:], 0
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	for n > 0 && (parts(a, len(a)-n) || parts(b, len(b)-n)) {
		n--
	}
	return a[:len(a)-n], b[:len(b)-n]
}

// changeOf is change for formats that differ only in the key of one attr.
func (p *painter) changeOf(from, to format, attr uint32) delta.Attributes {
	if from == to || from == p.lastChange.from && to == p.lastChange.to || p.crowded(from) || p.crowded(to) {
		return p.change(from, to)
	}
	a := p.attrs[attr]
	last := &p.lastChange
	last.from, last.to, last.change = from, to, nil
	if a.Value = p.value(to, &a); a.Value != p.value(from, &a) {
		last.change = delta.Attributes{a}
	}
	return last.change
}
