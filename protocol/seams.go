package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A salvage leaves notes in the text, so that no cut and no further restore hides it from the next; see delta.Seam.
// The first letter of a note's name says what it covers.
const (
	noteGap   = "g" // the gaps that one part of a salvage has filled
	noteStart = "s" // such a gap that reaches the start of the text, before which no note can begin
	noteLayer = "l" // the copies that it has made of one layer; see layerNote
)

// A layerNote is what the name of a layer's note says.
type layerNote struct {
	id           string
	last         text.Stamp // of the edits that made the copies
	writer, item uint64     // if they are of unsent edits, the first of those
}

func readLayerNote(name string) (n layerNote, ok bool) {
	if ok = strings.HasPrefix(name, noteLayer); ok {
		_, _ = fmt.Sscanf(name, "%s %x %x %x %x %x", &n.id, &n.last.Replica, &n.last.Cut, &n.last.Tick, &n.writer, &n.item) // most name no writer
	}
	return n, ok
}

// made reports whether a character under the note is known to be one of the copies.
func (n layerNote) made(s text.Stamp) bool {
	return s.Tick != 0 && s.Replica == n.last.Replica && !later(s, n.last)
}

// seams returns what the notes say about the text under review, and about the next.
func (r *review) seams() (mine, theirs delta.Seams) {
	a, b := r.doc.Notes(), r.next.Doc.Notes()
	if r.doc.Len() != r.before.Len() {
		a = nil // the replay went wrong
	}
	mine, copiedHere := readSeams(a, b, r.held, r.before.Len())
	theirs, copiedThere := readSeams(b, a, r.seen, r.next.Doc.Len())
	otherBranch := func(s Stretch) bool { return s.Of != guesses && s.Proof == 0 && r.seen[s.Of] < s.Last }
	if slices.Contains(copiedHere, true) || slices.ContainsFunc(r.next.Ledger.restored, otherBranch) {
		return mine, theirs
	}
	// Every salvage was from this laptop's own branch. So typed text is in the right order, unless both logs got it.
	i := 0
	for s := range r.next.Doc.Stamps() {
		theirs[i].Alone = theirs[i].Alone || !copiedThere[i] && !r.seenUntil.has(s)
		i++
	}
	return mine, theirs
}

func reachOf(pasts []*past) (reach, clock) {
	r, c := reach{}, clock{}
	for _, p := range pasts {
		for of, last := range p.logged.Ledger.reach() {
			r.extend(of, last)
		}
		r.include(p.unsent())
		for _, m := range p.logged.Ledger.Members {
			for _, w := range m.writers {
				if later(m.Last, c[w.replica]) {
					c[w.replica] = m.Last
				}
			}
		}
	}
	return r, c
}

// readSeams reads the notes on a text of n characters. It also says which are copies that the other text lacks. A gap
// that both have is not loose, since both then have the same salvage's order.
func readSeams(notes, other delta.Delta, otherHas reach, n int) (seams delta.Seams, copied []bool) {
	shared := map[string]bool{}
	for _, o := range other {
		for _, a := range o.Attributes {
			shared[a.Name] = true
		}
	}
	seams, copied = make(delta.Seams, n), make([]bool, n)
	at, start := 0, 0
	for _, o := range notes {
		var s delta.Seam
		var own, known bool // known: the other text may have this too
		for _, a := range o.Attributes {
			switch n, layer := readLayerNote(a.Name); {
			case layer:
				s.Layer += xxhash.Sum64String(n.id)
				own, known = own || !shared[a.Name], known || otherHas[n.writer] >= n.item
			case shared[a.Name]:
			case strings.HasPrefix(a.Name, noteStart):
				start = at + o.Retain
			default:
				s.Loose = true
			}
		}
		s.Alone = s.Layer != 0 && !known
		for end := at + o.Retain; at < end; at++ {
			seams[at], copied[at] = s, own
		}
	}
	for i := range start {
		seams[i].Loose = true
	}
	return seams, copied
}

// apart gives what a patch inserts layers of its own, since another patch may not keep its order with that.
func apart(patch delta.Delta) delta.Delta {
	patch = slices.Clone(patch)
	for i, o := range patch {
		if o.Insert != "" {
			patch[i].Attributes = o.Attributes.Apply(delta.Attributes{{Type: delta.LayerType, Value: "-" + o.Attributes.Get(delta.LayerType, "")}})
		}
	}
	return patch
}

// write applies a patch, whose insertions carry their layers, to the next text, and notes where it has put them.
func (r *review) write(onto, layered delta.Delta, mine, theirs delta.Seams) {
	var plain, copies delta.Builder
	for _, o := range layered {
		layer := delta.Attributes{{Type: delta.LayerType, Value: cmp.Or(o.Attributes.Get(delta.LayerType, ""), "0")}}
		o.Attributes = slices.DeleteFunc(slices.Clone(o.Attributes), func(a delta.Attribute) bool { return a.Type == delta.LayerType })
		if plain.Push(o); o.Insert != "" {
			copies.Retain(o.Len(), layer)
		}
		copies.Retain(o.Retain, nil)
	}
	patch, step := plain.Delta(), fmt.Sprint(r.replica, len(r.parts), len(r.edits))
	by := text.Author{Replica: r.replica, Types: withTypesOf(patch, r.types)}
	keep := func(more []text.Edit, err error) { r.edits, r.err = append(r.edits, more...), cmp.Or(r.err, err) }
	if keep(r.next.Doc.Edit(by, patch)); r.err != nil || patch.Text() == "" {
		return
	}
	last := lastStamp(r.edits)
	note := func(from, to int, kind, of string) {
		name := fmt.Sprintf("%s%x", kind, uint32(xxhash.Sum64String(step+" "+of)))
		if kind == noteLayer {
			name += fmt.Sprintf(" %x %x %x", last.Replica, last.Cut, last.Tick)
		}
		if of == "0" && r.first.Of != 0 {
			name += fmt.Sprintf(" %x %x", r.first.Of, r.first.Last)
		}
		keep(r.next.Doc.Note(by, from, to-from, name, kind != noteLayer))
	}
	for _, gap := range delta.Filled(r.before, onto, patch, mine, theirs) {
		if gap[0] == 0 {
			note(0, gap[1], noteStart, "")
		} else {
			note(gap[0], gap[1], noteGap, "")
		}
	}
	at := 0
	for _, o := range copies.Delta() {
		if len(o.Attributes) > 0 {
			note(at, at+o.Retain, noteLayer, o.Attributes[0].Value)
		}
		at += o.Retain
	}
}
