// Package text is Stet's engine: formatted text that many replicas edit at once, with compaction that never changes
// how it reads. It is Peritext over RGA. It does no I/O and reads no clock.
//
// A manuscript has one log of edits and cuts, and a [Doc] is one replica of it:
//
//   - [Doc.Insert], [Doc.Delete], [Doc.Mark] and [Doc.Edit] change it at once and return the edits to send. Those are
//     unsent until the log has them.
//   - [Doc.Apply] takes the log's edits, the replica's own included.
//   - [Doc.Compact] takes the log's cuts. A cut renumbers the text and discards what is dead, except for what a
//     replica that still writes under an older cut, a pin, could tell. [Doc.StartCut] does the same in the background.
//   - [Doc.Snapshot] and [Load] save and restore the logged state, and [Doc.Overlay] puts unsent edits back on it.
//
// Package protocol keeps the log and the pins. Package replay is the specification of what a log reads as.
//
// An insert costs O(log n) in the size of the document, under any pin. A deletion also costs in proportion to the runs
// that it kills, and a mark to the runs that it covers. Within a [Doc.Batch], any number of marks cost at most a few
// passes over the document. [Doc.LimitMarks] bounds the cost of reading marks that overlap.
package text

import (
	"encoding/hex"
	"slices"

	"github.com/stetsync/stet/delta"
)

// A Doc is one replica of a manuscript: what its log holds, with any unsent edits laid over that. Positions and
// lengths count Unicode code points. A Doc is not safe for concurrent use.
type Doc struct {
	state
	watch   func(delta.Delta)
	cursors []*Cursor
	held    held

	markLimit, patchLimit int
	marksHidden           bool
}

// A state is all of a Doc that is replaced at a cut.
type state struct {
	history
	tree
	palette
	names
	outbox outbox
	seen   clock // as history.clock, but with the unsent edits too

	cutting *Cut // the newest cut, until it is finished

	showing                []int // by attr, if it has a name: how many visible characters it wins on; built when needed
	sweptNodes, sweptAttrs int   // the palette's size when it last held nothing unused
}

// A history is what the log says besides the text.
type history struct {
	cut    uint32
	pins   pins  // ends with cut; shared, so never changed in place
	clock  clock // of the edits logged under cut
	digest Digest
}

// A Digest is a hash of the logged state at a cut. Replicas with the same log have the same digest.
type Digest [16]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

func newState(h history, b *builder, p palette) state {
	h.clock = h.clock.clone()
	return state{history: h, tree: b.build(), palette: p, seen: h.clock.clone(), sweptNodes: len(p.nodes), sweptAttrs: len(p.attrs)}
}

// New returns an empty document at cut 0.
func New() *Doc {
	return &Doc{state: newState(history{pins: pins{0}}, newBuilder(0, nil), newPalette(attrTable{}, 0))}
}

// Cut returns the newest cut, which local edits are written under.
func (d *Doc) Cut() uint32 { return d.cut }

// Pins returns the cuts under which edits can still be applied, ascending. The last is the current cut.
func (d *Doc) Pins() []uint32 { return slices.Clone(d.pins) }

// Digest returns the digest of the newest cut. That of cut 0 is all zeros.
func (d *Doc) Digest() Digest {
	if d.cutting != nil {
		return d.cutting.result().digest
	}
	return d.digest
}

// Era returns the highest era that the log holds under the current cut.
func (d *Doc) Era() uint32 { return d.clock.highest.Era }

// Len returns the number of visible characters.
func (d *Doc) Len() int { return int(d.root.visible) }

// Unsent returns the number of edits laid over the logged state.
func (d *Doc) Unsent() int { return d.outbox.waiting }

// Watch has f called with a patch after each visible change, local or remote. It may read the document but must not
// change it. A nil f stops the calls.
func (d *Doc) Watch(f func(patch delta.Delta)) { d.WatchLimited(0, f) }

// Clone returns an independent copy, with the unsent edits but without the watcher or cursors.
func (d *Doc) Clone() *Doc {
	d.paintHeld()
	if d.cutting != nil {
		c := d.Logged()
		c.seen = d.seen.clone()
		d.layOver(c)
		return c
	}
	b := newBuilder(d.countRuns(), slices.Clip(d.text))
	for r := range d.all() {
		b.add(r)
	}
	c := &Doc{state: newState(d.history, b, d.share()), markLimit: d.markLimit}
	c.seen = d.seen.clone()
	c.outbox = outbox{edits: slices.Clone(d.outbox.edits), waiting: d.outbox.waiting, stale: d.outbox.stale}
	c.sweptNodes, c.sweptAttrs = d.sweptNodes, d.sweptAttrs
	return c
}

// Logged returns an independent copy without the unsent edits.
func (d *Doc) Logged() *Doc {
	d.paintHeld()
	if d.cutting != nil {
		c := d.cutting.result().Clone()
		c.markLimit = d.markLimit
		return c
	}
	c := d.recolour(d.share().attrTable, func(w write) (write, bool) { return w, !w.unsent })
	b := newBuilder(d.countRuns(), slices.Clip(d.text))
	for old := range d.all() {
		if old.born == never {
			continue
		}
		r := *old
		if r.on, r.gap = c.format(r.on), c.format(r.gap); r.died == unsent {
			r.died = never
		}
		b.add(&r)
	}
	return &Doc{state: newState(d.history, b, c.to), markLimit: d.markLimit}
}

// logged returns the state without unsent edits, for reading only.
func (d *Doc) logged() *state {
	d.paintHeld()
	if d.cutting != nil {
		return &d.cutting.result().state
	}
	if d.outbox.waiting == 0 {
		return &d.state
	}
	return &d.Logged().state
}

// Stats counts what the logged state holds.
type Stats struct {
	Live       int // visible characters
	Tombstones int // records of deleted characters that some pin can still name
	Roots      int // further such records, kept only for the format of text that lands after them
	MarkRuns   int // stretches over which one mark or removal wins
}

// Stats takes one pass over the document.
func (d *Doc) Stats() Stats {
	s := d.logged()
	stats := Stats{Live: int(s.root.visible), MarkRuns: s.counts().marks}
	for r := range s.all() {
		switch {
		case r.visible():
		case s.pins.within(int32(r.stamp.Cut), r.died):
			stats.Tombstones += int(r.n)
		default:
			stats.Roots += int(r.n)
		}
	}
	return stats
}
