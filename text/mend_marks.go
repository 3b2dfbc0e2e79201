package text

import (
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"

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
func (d *Doc) values(f format, kind string) (logged, shown string) {
	l, u := d.writesFor(f, d.intern(attr{key: Key{Type: kind}}))
	if l != nil {
		logged = d.attrs[l.attr].Value
	}
	if u != nil {
		return logged, d.attrs[u.attr].Value
	}
	return logged, logged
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

const undonePrefix = "undone:"

// undoneKey is that of an unseen removal, which says that a format of some type has been undone there. Like any removal, it is kept
// for just as long as some laptop may send an edit that has not seen it.
func undoneKey(kind string) Key { return Key{Type: AnchorType, Name: undonePrefix + kind} }

func (k Key) isOfUndo() bool { return k.Type == AnchorType && strings.HasPrefix(k.Name, undonePrefix) }

// NoteUndo records that some marks of the n characters from position at have been undone, and returns the unsent edits that do so.
func (d *Doc) NoteUndo(by Author, at, n int, marks delta.Attributes) ([]Edit, error) {
	p := d.writerFor(by)
	for _, mark := range marks {
		if key := undoneKey(mark.Type); mark.Name == "" && checkAttr(attr{key: key}) == nil {
			p.mark(at, n, key, "", true)
		}
	}
	return p.edits, p.err
}

// NotesUndo reports whether NoteUndo has made the edit.
func (e *Edit) NotesUndo() bool { return e.Kind == Mark && e.Key.isOfUndo() }

type formatOfRun struct {
	run  *run
	kind string
}

// unsentUndos lists the formats that the outbox undoes, and says of each whether nothing there sets it afterwards.
func (d *Doc) unsentUndos() map[formatOfRun]bool {
	undos := map[formatOfRun]bool{}
	for e := range d.outbox.all() {
		if e.NotesUndo() {
			for at := range d.shownUnder(e) {
				undos[formatOfRun{at.run(), strings.TrimPrefix(e.Key.Name, undonePrefix)}] = true
			}
		} else if e.Kind == Mark && e.Key.Name == "" && !e.IsDetail() && len(undos) > 0 {
			for at := range d.shownUnder(e) {
				if f := (formatOfRun{at.run(), e.Key.Type}); undos[f] {
					undos[f] = false
				}
			}
		}
	}
	return undos
}

// LookAtUndoneFormats is for the undo of a format, which is a newer mark, and so may beat a co-editor's that it has not seen.
// Where one side's undo has left a format as both had found it, the mend sets the other side's again. Where both have changed it, the
// mend records them as rivals, and an undo yields to what is none.
func (d *Doc) LookAtUndoneFormats() Mend {
	type marked struct {
		Span
		kind, found, mine string
		rivals            rivals

		hasUndo, endsInUndo bool
	}
	var all []marked
	d.applyDeferred()
	cut, listed, undos := d.cut, map[marked]bool{}, d.unsentUndos()
	for e := range d.outbox.all() {
		kind, ok := e.FormatType()
		if !ok {
			continue
		}
		for at, n := range d.shownUnder(e) {
			m := marked{Span: Span{d.name(at), uint32(n)}, kind: kind}
			m.rivals, _ = d.rivalsIn(at.run().format, kind)
			m.endsInUndo, m.hasUndo = undos[formatOfRun{at.run(), kind}]
			if m.found, m.mine = d.values(at.run().format, m.kind); !listed[m] {
				all, listed[m] = append(all, m), true
			}
		}
	}
	return func(by Author) ([]Edit, error) {
		var marks, records []Marked
		d.applyDeferred()
		for _, m := range all {
			for at, n := range d.shownOf(m.Span, cut) {
				f, pos := at.run().format, d.position(at)
				theirs, shown := d.values(f, m.kind)
				r, areRivals := d.rivalsIn(f, m.kind)
				own, other := r.sides(by.Replica)
				logged, _ := d.loggedRivalsIn(f, m.kind)
				_, theirSide := logged.sides(by.Replica)
				mySide, _ := m.rivals.sides(by.Replica)
				want := delta.Attribute{Type: m.kind}
				switch theirUndo, _ := d.writesFor(f, d.intern(attr{key: undoneKey(m.kind)})); {
				case m.rivals.startedFrom(*mySide) && logged.startedFrom(*theirSide): // each has given way to the other
					want.Value = *mySide
				case areRivals && m.hasUndo && r.startedFrom(m.mine):
					want.Value = *other
				case areRivals && theirUndo != nil && r.startedFrom(shown):
					want.Value = *own
				case theirUndo != nil && theirs == m.found:
					want.Value = m.mine
				case m.hasUndo && m.mine == m.found:
					want.Value = theirs
				case theirs != m.found && m.mine != m.found:
					if !areRivals || r.Replica != by.Replica {
						r.Found = xxhash.Sum64String(m.found)
					}
					records = append(records, rivals{r.Found, by.Replica, theirs, m.mine}.mark(pos, n, m.kind)...)
					if isMergedElsewhere(m.kind) || m.kind == "in" || !m.endsInUndo && theirUndo == nil { // a path is several containers in one value
						continue
					} else if want.Value = m.mine; m.endsInUndo {
						want.Value = theirs
					}
				default:
					continue
				}
				marks = append(marks, Marked{pos, n, want})
			}
		}
		return d.EnsureMarks(by, append(marks, records...))
	}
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
					if old := max(0, int(arrival.firstIn(at.run()))-int(at.offset)); at.run().born != never && old < n {
						at.offset += uint32(old)
						remove(e.Key, at, n-old)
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
