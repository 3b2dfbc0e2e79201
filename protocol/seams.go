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
	noteLayer = "l" // the copies that it has made of one layer; if of unsent edits, then the writer and number of the first
)

// seams returns what the notes say about the text under review, and about the next.
func (r *review) seams() (mine, theirs delta.Seams) {
	a, b := r.doc.Notes(), r.next.Doc.Notes()
	if r.doc.Len() != r.before.Len() {
		a = nil // the replay went wrong
	}
	mine, theirs = readSeams(a, b, r.held), readSeams(b, a, r.seen)
	// If this laptop holds no copies, and every salvage was from its own branch, what was typed here since is new to it.
	otherBranch := func(s Stretch) bool { return s.Of != guesses && s.Proof == 0 && r.seen[s.Of] < s.Last }
	if !slices.ContainsFunc(mine, func(s delta.Seam) bool { return s.Layer != 0 }) && !slices.ContainsFunc(r.next.Ledger.restored, otherBranch) {
		theirs = append(theirs, make(delta.Seams, r.next.Doc.Len()-len(theirs))...)
		for i := range theirs {
			theirs[i].Alone = theirs[i].Alone || theirs[i].Layer == 0
		}
	}
	return mine, theirs
}

func reachOf(pasts []*past) reach {
	r := reach{}
	for _, p := range pasts {
		for of, last := range p.logged.Ledger.reach() {
			r.extend(of, last)
		}
		r.include(p.unsent())
	}
	return r
}

// readSeams leaves out the notes that the other text has too, since both then have the same salvage's order.
func readSeams(notes, other delta.Delta, otherHas reach) (seams delta.Seams) {
	shared := map[string]bool{}
	for _, o := range other {
		for _, a := range o.Attributes {
			shared[a.Name] = true
		}
	}
	start := 0
	for _, o := range notes {
		var s delta.Seam
		known := false // the other text may have this too
		for _, a := range o.Attributes {
			switch {
			case shared[a.Name]:
			case strings.HasPrefix(a.Name, noteLayer):
				var id string
				var writer, item uint64
				_, _ = fmt.Sscanf(a.Name, "%s %x %x", &id, &writer, &item) // most name no writer
				s.Layer += xxhash.Sum64String(id)
				known = known || otherHas[writer] >= item
			case strings.HasPrefix(a.Name, noteStart):
				start = len(seams) + o.Retain
			default:
				s.Loose = true
			}
		}
		s.Alone = s.Layer != 0 && !known
		seams = append(seams, slices.Repeat([]delta.Seam{s}, o.Retain)...)
	}
	for i := range start {
		seams[i].Loose = true
	}
	return seams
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
	note := func(from, to int, kind, of string) {
		name := fmt.Sprintf("%s%x", kind, uint32(xxhash.Sum64String(step+" "+of)))
		if of == "0" && r.first.Of != 0 {
			name += fmt.Sprintf(" %x %x", r.first.Of, r.first.Last)
		}
		keep(r.next.Doc.Note(by, from, to-from, name, kind != noteLayer))
	}
	if keep(r.next.Doc.Edit(by, patch)); r.err != nil || patch.Text() == "" {
		return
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
