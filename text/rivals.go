package text

import (
	"encoding/json"
	"slices"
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

func rivalsKey(kind string) Key { return Key{Type: AnchorType, Name: rivalsPrefix + kind} }

// isAnchor reports whether an unseen mark is a lasting anchor's.
func (k Key) isAnchor() bool {
	return k.Type == AnchorType && !slices.Contains([]Key{markerKey, correctedKey, splitKey}, k) && !k.isOfUndo() && !k.isRecord() && !k.isOfErasure()
}

// isRecord reports whether an unseen mark is one that new text may take from its surroundings.
func (k Key) isRecord() bool {
	return k.isOfRivals() || k == rescueKey || k == suggestedKey || k == oldWordKey || strings.HasPrefix(k.Name, restoredPrefix)
}

func (k Key) isOfRivals() bool {
	return k.Type == AnchorType && strings.HasPrefix(k.Name, rivalsPrefix)
}

// FormatType returns the type of unnamed mark that an edit sets, or records the rivals for.
func (e *Edit) FormatType() (_ string, ok bool) {
	if e.Key.isOfRivals() {
		return strings.TrimPrefix(e.Key.Name, rivalsPrefix), true
	}
	return e.Key.Type, e.Kind == Mark && e.Key.Name == "" && !e.IsDetail()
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
func (d *Doc) rivalsIn(f format, kind string) (_ rivals, ok bool) {
	return parseRivals(d.value(f, &delta.Attribute{Type: AnchorType, Name: rivalsPrefix + kind}), kind)
}

// loggedRivalsIn is rivalsIn without the unsent edits.
func (d *Doc) loggedRivalsIn(f format, kind string) (_ rivals, ok bool) {
	if w, _ := d.writesFor(f, d.intern(attr{key: rivalsKey(kind)})); w != nil {
		return parseRivals(d.attrs[w.attr].Value, kind)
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
func (r rivals) mark(at, n int, kind string) []Marked {
	value, _ := json.Marshal(r) // it has only numbers and strings
	if !mayHaveRivals(kind) || checkAttr(attr{rivalsKey(kind), string(value)}) != nil {
		return nil
	}
	return []Marked{{at, n, delta.Attribute{Type: AnchorType, Name: rivalsPrefix + kind, Value: string(value)}}}
}

// forgetRivals goes with each mark that an author sets.
func (p *editWriter) forgetRivals(at, n int, kind string) {
	for l := range p.visibleRange(at, n) {
		if _, ok := p.rivalsIn(l.run().format, kind); ok {
			p.mark(at, n, rivalsKey(kind), "", false)
			return
		}
	}
}

// LookAtRivals is called before an undo turns some marks of a replica's into others. It returns what to set afterwards: the rival's
// value, where the undo has gone back to what both found, and the record anew until both have.
func (d *Doc) LookAtRivals(replica uint64, at, n int, from, to delta.Attributes) (values, records []Marked) {
	for i, back := range to {
		pos := at
		for l, k := range d.visibleRange(at, n) {
			r, ok := d.rivalsIn(l.run().format, back.Type)
			if own, other := r.sides(replica); ok && back.Name == "" && *own == from[i].Value {
				if *own = back.Value; r.startedFrom(*own) {
					values = append(values, Marked{pos, int(k), delta.Attribute{Type: back.Type, Value: *other}})
				}
				if !r.startedFrom(*own) || !r.startedFrom(*other) {
					records = append(records, r.mark(pos, int(k), back.Type)...)
				}
			}
			pos += int(k)
		}
	}
	return values, records
}
