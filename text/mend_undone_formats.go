package text

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/delta"
)

const undonePrefix = "undone:"

// undoneKey is that of an unseen removal, which says that a format of some type has been undone there. Like any removal, it is kept
// for just as long as some laptop may send an edit that has not seen it.
func undoneKey(kind label) Key { return Key{Type: AnchorType, Name: undonePrefix + kind.String()} }

// withdrawnKey is that of another, which says which value has been undone. The undo itself may lose to a rival's mark, and leave no trace.
func withdrawnKey(l label, value string) Key {
	return Key{Type: AnchorType, Name: undoneKey(l).Name + "=" + strconv.FormatUint(xxhash.Sum64String(value), 36)}
}

// withdrawal returns the stamp with which the log last says that a value was undone, if it does.
func (d *Doc) withdrawal(f format, l label, value string) Stamp {
	if w, _ := d.writesFor(f, d.intern(attr{key: withdrawnKey(l, value)})); w != nil {
		return w.stamp
	}
	return Stamp{}
}

func (k Key) isOfUndo() bool { return k.Type == AnchorType && strings.HasPrefix(k.Name, undonePrefix) }

// NoteUndo records that some marks of the n characters from position at have been undone, and returns the unsent edits that do so.
func (d *Doc) NoteUndo(by Author, at, n int, marks delta.Attributes) ([]Edit, error) {
	p := d.writerFor(by)
	for _, mark := range marks {
		if key := undoneKey(labelOf(mark)); labelOf(mark).isUndoable() && !by.OnlyComments && checkAttr(attr{key: key}) == nil {
			p.mark(at, n, key, "", true)
			if key = withdrawnKey(labelOf(mark), mark.Value); checkAttr(attr{key: key}) == nil {
				p.mark(at, n, key, "", true)
			}
		}
	}
	return p.edits, p.err
}

// NotesUndo reports whether NoteUndo has made the edit.
func (e *Edit) NotesUndo() bool { return e.Kind == Mark && e.Key.isOfUndo() }

type formatOfRun struct {
	run  *run
	kind string // see label.String
}

// unsentUndos lists the formats that the outbox undoes, and says of each whether nothing there sets it afterwards.
func (d *Doc) unsentUndos() map[formatOfRun]bool {
	undos := map[formatOfRun]bool{}
	for e := range d.outbox.all() {
		if e.NotesUndo() {
			for at := range d.shownUnder(e) {
				undos[formatOfRun{at.run(), strings.TrimPrefix(e.Key.Name, undonePrefix)}] = true
			}
		} else if kind, ok := e.format(); ok && !e.Key.isOfRivals() && len(undos) > 0 {
			for at := range d.shownUnder(e) {
				if f := (formatOfRun{at.run(), kind.String()}); undos[f] {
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
		format      label
		found, mine string
		rivals      rivals

		hasUndo, endsInUndo bool
		withdrawn           Stamp // see withdrawal; it is of mine
	}
	type undo struct {
		Edit
		marked
	}
	var all []marked
	var undone []undo // the marks that undos have written, each with the first text that it covers
	d.applyDeferred()
	arrival, listed, undos := d.NextArrival(), map[marked]bool{}, d.unsentUndos()
	for e := range d.outbox.all() {
		kind, ok := e.format()
		if !ok {
			continue
		}
		for at, n := range d.shownUnder(e) {
			m := marked{Span: Span{d.name(at), uint32(n)}, format: kind}
			m.rivals, _ = d.rivalsIn(at.run().format, kind)
			m.endsInUndo, m.hasUndo = undos[formatOfRun{at.run(), kind.String()}]
			if m.found, m.mine = d.values(at.run().format, m.format); m.hasUndo {
				m.withdrawn = d.withdrawal(at.run().format, kind, m.mine)
			}
			if !listed[m] {
				all, listed[m] = append(all, m), true
			}
			if n := len(undone); m.endsInUndo && e.Key.Type == kind.kind && e.Value == m.mine && (n == 0 || undone[n-1].Stamp != e.Stamp) {
				undone = append(undone, undo{*e, m})
			}
		}
	}
	return func(by Author) ([]Edit, error) {
		var marks, records []Marked
		d.applyDeferred()
		look := func(m marked, at location, n int) {
			f, pos := at.run().format, d.position(at)
			withdrawn := d.withdrawal(f, m.format, m.mine)
			theirs, shown := d.values(f, m.format)
			r, areRivals := d.rivalsIn(f, m.format)
			own, other := r.sides(by.Replica)
			logged, _ := d.loggedRivalsIn(f, m.format)
			_, theirSide := logged.sides(by.Replica)
			mySide, _ := m.rivals.sides(by.Replica)
			want := m.format.with("")
			switch theirUndo, _ := d.writesFor(f, d.intern(attr{key: undoneKey(m.format)})); {
			case m.rivals.startedFrom(*mySide) && logged.startedFrom(*theirSide): // each has given way to the other
				want.Value = *mySide
			case areRivals && m.hasUndo && r.startedFrom(m.mine):
				if want.Value, *own = *other, m.mine; !r.startedFrom(*other) { // so that the rival's undo does not give way to it in turn
					records = append(records, r.mark(pos, n, m.format)...)
				}
			case areRivals && m.hasUndo && r.startedFrom(*own) && withdrawn != m.withdrawn && d.withdrawal(f, m.format, *own).less(withdrawn):
				want.Value = *own // it has given way to one that is undone too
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
				records = append(records, rivals{r.Found, by.Replica, theirs, m.mine}.mark(pos, n, m.format)...)
				if isMergedElsewhere(m.format.kind) || m.format.kind == "in" || !m.endsInUndo && theirUndo == nil { // a path is several containers in one value
					return
				} else if want.Value = m.mine; m.endsInUndo {
					want.Value = theirs
				}
			default:
				return
			}
			marks = append(marks, Marked{pos, n, want})
		}
		for _, m := range all {
			for at, n := range d.shownOf(m.Span, arrival.Cut) {
				look(m, at, n)
			}
		}
		for _, u := range undone { // it also covers what has arrived within it
			for at, n := range d.shownUnder(&u.Edit) {
				if at, n = arrival.within(at, n); n > 0 {
					look(u.marked, at, n)
				}
			}
		}
		return d.EnsureMarks(by, append(marks, records...))
	}
}
