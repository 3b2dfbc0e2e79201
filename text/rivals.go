package text

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/delta"
)

// If two writers change one format without having seen each other, the mark that loses leaves no trace. Yet once either of them
// undoes, the other's value is the right one. So the later laptop records both in an unseen mark, which lasts until the format is next set there.

// rivals is the value of that mark.
type rivals struct {
	Found   uint64 `json:"found"` // a hash of the value that both started from
	Replica uint64 `json:"later"`
	Earlier string `json:"theirs"`
	Later   string `json:"own"`
}

const rivalsPrefix = "rivals:"

func labelOf(a delta.Attribute) label { return label{a.Type, a.Name} }

func (l label) with(value string) delta.Attribute {
	return delta.Attribute{Type: l.kind, Name: l.name, Value: value}
}

// String gives a hash in place of the name, which may have to be erased.
func (l label) String() string {
	if l.name == "" {
		return l.kind
	}
	return l.kind + " #" + strconv.FormatUint(xxhash.Sum64String(l.name), 36)
}

// isUndoable is false of unseen marks, and of suggestions on text, which verdicts settle.
func (l label) isUndoable() bool {
	return l.name == "" || l.kind != AnchorType && l.kind != "dropped" && !isMergedElsewhere(l.kind)
}

func rivalsKey(l label) Key { return Key{Type: AnchorType, Name: rivalsPrefix + l.String()} }

// isAnchor reports whether an unseen mark is a lasting anchor's.
func (k Key) isAnchor() bool {
	return k.Type == AnchorType && !slices.Contains([]Key{markerKey, correctedKey, splitKey}, k) && !k.isOfUndo() && !k.isRecord() && !k.isOfErasure()
}

// isRecord reports whether an unseen mark is one that new text may take from its surroundings.
func (k Key) isRecord() bool {
	return k.isOfRivals() || k == rescueKey || k == suggestedKey || k == oldWordKey || k == styleKey || strings.HasPrefix(k.Name, restoredPrefix)
}

func (k Key) isOfRivals() bool {
	return k.Type == AnchorType && strings.HasPrefix(k.Name, rivalsPrefix)
}

// RecordsRivals reports whether an edit only says what two writers have wanted of a format.
func (e *Edit) RecordsRivals() bool { return e.Kind == Mark && e.Key.isOfRivals() }

// SetsFormat reports whether an edit sets a format that may have a rival, or records rivals.
func (e *Edit) SetsFormat() bool {
	_, ok := e.format()
	return ok
}

// format returns which that is. It leaves out the record of a named one, which does not have the name.
func (e *Edit) format() (_ label, ok bool) {
	if e.Key.isOfRivals() {
		kind := strings.TrimPrefix(e.Key.Name, rivalsPrefix)
		return label{kind: kind}, !strings.Contains(kind, " #")
	}
	l := label{e.Key.Type, e.Key.Name}
	return l, e.Kind == Mark && l.isUndoable() && !e.IsDetail()
}

// mayHaveRivals leaves out inline nodes, whose values hold words that must be erased.
func mayHaveRivals(kind string) bool {
	base, _, _ := strings.Cut(kind, ".")
	return base != "atom" && !isMergedElsewhere(kind)
}

// isMergedElsewhere is true of an inline node's content, which merges by its letters, and of suggestions, which verdicts settle.
func isMergedElsewhere(kind string) bool {
	last := kind[strings.LastIndexByte(kind, '.')+1:]
	return kind == "atom.$content" || last == "insertion" || last == "deletion" || last == "restyle"
}

// rivalsIn returns those that a format records for a type of mark.
func (d *Doc) rivalsIn(f format, l label) (_ rivals, ok bool) {
	return parseRivals(d.noted(f, rivalsKey(l)), l.kind)
}

// loggedRivalsIn is rivalsIn without the unsent edits.
func (d *Doc) loggedRivalsIn(f format, l label) (_ rivals, ok bool) {
	if w, _ := d.writesFor(f, d.intern(attr{key: rivalsKey(l)})); w != nil {
		return parseRivals(d.attrs[w.attr].Value, l.kind)
	}
	return rivals{}, false
}

func parseRivals(value, kind string) (r rivals, ok bool) {
	if value == "" || json.Unmarshal([]byte(value), &r) != nil {
		return r, false
	}
	return r, checkAttr(attr{Key{Type: kind}, r.Earlier}) == nil && checkAttr(attr{Key{Type: kind}, r.Later}) == nil
}

func (r rivals) startedFrom(value string) bool { return r.Found == xxhash.Sum64String(value) }

// sides returns a replica's value, and its rival's.
func (r *rivals) sides(replica uint64) (own, other *string) {
	if replica == r.Replica {
		return &r.Later, &r.Earlier
	}
	return &r.Earlier, &r.Later
}

// mark returns the unseen mark for some characters. It records nothing if the values are too long for one.
func (r rivals) mark(at, n int, l label) []Marked {
	value, _ := json.Marshal(r) // it has only numbers and strings
	if !mayHaveRivals(l.kind) || checkAttr(attr{rivalsKey(l), string(value)}) != nil {
		return nil
	}
	return []Marked{{at, n, delta.Attribute{Type: AnchorType, Name: rivalsKey(l).Name, Value: string(value)}}}
}

// forgetRivals goes with each mark that an author sets.
func (p *editWriter) forgetRivals(at, n int, l label) {
	if p.OnlyComments || !l.isUndoable() {
		return
	}
	for s := range p.visibleRange(at, n) {
		if _, ok := p.rivalsIn(s.run().format, l); ok {
			p.mark(at, n, rivalsKey(l), "", false)
			return
		}
	}
}

// LookAtRivals is called before an undo or a redo turns some marks of a replica's into others. It returns what to set afterwards: the rival's
// value, where the undo has gone back to what both found, and the record anew until both have.
//
// Where a co-editor has set the format since, an undo changes nothing, and becomes that one's rival. Their undo would otherwise
// bring back what has been taken back.
func (d *Doc) LookAtRivals(replica uint64, at, n int, from, to delta.Attributes, isUndo bool) (values, records []Marked) {
	for i, back := range to {
		pos := at
		for l, k := range d.visibleRange(at, n) {
			r, ok := d.rivalsIn(l.run().format, labelOf(back))
			if own, other := r.sides(replica); ok && *own == from[i].Value {
				if *own = back.Value; r.startedFrom(*own) {
					values = append(values, Marked{pos, int(k), labelOf(back).with(*other)})
				}
				if !r.startedFrom(*own) || !r.startedFrom(*other) {
					records = append(records, r.mark(pos, int(k), labelOf(back))...)
				}
			} else if has := d.value(l.run().format, &back); isUndo && !ok && has != from[i].Value && labelOf(back).isUndoable() && back.Type != "in" {
				r = rivals{Found: xxhash.Sum64String(from[i].Value), Replica: replica, Earlier: has, Later: back.Value}
				records = append(records, r.mark(pos, int(k), labelOf(back))...)
			}
			pos += int(k)
		}
	}
	return values, records
}
