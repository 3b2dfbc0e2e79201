package importer

import (
	"context"
	"slices"
	"sort"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// In a suggested move the inserted words are the original characters, and the struck ones are a copy. A file that rejects it deletes
// the first and keeps the second, which would lose what co-editors have done to them offline. So the two change places first.

// rejectedMoves returns the struck and the inserted half of each that a patch rejects.
func rejectedMoves(current, patch delta.Delta) (all [][2]text.Marked) {
	unstrikes := func(op delta.Op) bool {
		return slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == "deletion" && a.Value == "" })
	}
	if !slices.ContainsFunc(patch, unstrikes) {
		return nil
	}
	halves := map[string][]text.Marked{}
	for _, m := range (versions.Reading{Text: current}).Marks() {
		if id := versions.SuggestedMove(delta.Attributes{m.Attribute}); id != "" && m.Name != "" {
			halves[id] = append(halves[id], m)
		}
	}
	patch = slices.DeleteFunc(slices.Clone(patch), func(op delta.Op) bool { return op.Insert != "" })
	starts := []int{0}
	for _, op := range patch {
		starts = append(starts, starts[len(starts)-1]+op.Len())
	}
	throughout := func(m text.Marked, does func(delta.Op) bool) bool {
		from, to := sort.SearchInts(starts, m.At+1)-1, sort.SearchInts(starts, m.At+m.Len)
		return to <= len(patch) && !slices.ContainsFunc(patch[from:to], func(op delta.Op) bool { return !does(op) })
	}
	for _, both := range halves {
		if both[0].Type == "insertion" {
			slices.Reverse(both)
		}
		settles := func(m text.Marked, op delta.Op) bool {
			return slices.Contains(op.Attributes, delta.Attribute{Type: m.Type, Name: m.Name})
		}
		keeps := func(op delta.Op) bool { return settles(both[0], op) }
		drops := func(op delta.Op) bool { return op.Delete > 0 || settles(both[1], op) } // it may keep a space at one end for that at the other
		if len(both) == 2 && both[1].Type == "insertion" && throughout(both[0], keeps) && throughout(both[1], drops) {
			all = append(all, [2]text.Marked(both))
		}
	}
	return all[:min(len(all), textdiff.MaxShifts/2)]
}

// exchangeRejected comes before a patch to what the laptop has read. The text reads the same afterwards.
func (v *Laptop) exchangeRejected(ctx context.Context, patch delta.Delta) error {
	doc := v.Doc()
	for _, halves := range rejectedMoves(v.reading.Text, patch) {
		first, second, n := min(halves[0].At, halves[1].At), max(halves[0].At, halves[1].At), halves[0].Len
		was := map[int]delta.Delta{first: doc.Range(first, n), second: doc.Range(second, n)}
		if halves[1].Len != n || first+n > second || was[first].Text() != was[second].Text() || ctx.Err() != nil {
			continue
		}
		for _, shift := range []textdiff.Shift{{At: second, N: n, To: first}, {At: first + n, N: n, To: second + n}} {
			if _, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return doc.Shift(by, shift.At, shift.N, shift.To) }); err != nil {
				return err
			}
		}
		for at, wanted := range was {
			marks := append(delta.Delta{{Retain: at}}, delta.Diff(doc.Range(at, n), wanted)...)
			if _, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return doc.Edit(by, marks) }); err != nil {
				return err
			}
		}
	}
	return nil
}
