package away

import (
	"hash/crc32"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// A Range is the characters from one position up to another.
type Range struct {
	From int `json:"from"`
	To   int `json:"to"`
}

func (r Range) empty() bool { return r.From == r.To }

// after returns where a range is after a patch. Text that is inserted at either end stays outside it.
func (r Range) after(patch delta.Delta) Range {
	to := delta.TransformPosition(patch, r.To, true)
	return Range{min(delta.TransformPosition(patch, r.From, false), to), to}
}

// A Stray is some neighbouring edits to a passage that another writer deleted or moved meanwhile.
type Stray struct {
	ID    int
	Mine  bool   // or else they are a co-editor's, and this writer deleted or moved the passage
	Was   []Part // the edits in their old surroundings
	Edits []Edit
}

// An Edit is one replacement or change of format.
type Edit struct {
	Typed  bool
	Left   Range            // where what was typed has been left
	Target *Range           `json:",omitempty"` // in the moved passage, what it should replace or format
	Old    string           // what that said, shortened,
	OldSum uint32           // and the checksum of all of it
	Format delta.Attributes `json:",omitempty"`

	// Unjudged says that what was typed had no verdict before the merge. If it has one now, that was meant for the
	// passage around it.
	Unjudged bool `json:",omitempty"`

	// Before and After make the typed text into whole words, for when it is carried alone. Somebody who changes "stool"
	// to "suitcase" may have typed only "uitcase".
	Before, After string
}

func checksum(s string) uint32 { return crc32.ChecksumIEEE([]byte(s)) }

func (e *Edit) move(patch delta.Delta) {
	e.Left = e.Left.after(patch)
	if e.Target != nil {
		*e.Target = e.Target.after(patch)
	}
}

// settled reports whether somebody has removed what was typed, or else what was to be deleted or formatted.
// They may have carried it, on another laptop.
func (e Edit) settled() bool { return e.Typed && e.Left.empty() || !e.Typed && e.Target.empty() }

func (s Stray) unsettled() []Edit { return slices.DeleteFunc(slices.Clone(s.Edits), Edit.settled) }

func (s Stray) settled() bool { return len(s.unsettled()) == 0 }

// asItStands returns the edit as it can be made now. If its target has been rewritten since, it deletes none of that.
func (e Edit) asItStands(now delta.Source) Edit {
	if e.Format == nil && checksum(read(now, *e.Target)) != e.OldSum {
		e.Target, e.Old = &Range{e.Target.To, e.Target.To}, ""
	}
	return e
}

// toCarry returns what was typed, without an accepted deletion that it only took on by landing in it.
func (e Edit) toCarry(now delta.Source) delta.Delta {
	var typed delta.Builder
	for _, op := range now.Slice(e.Left.From, e.Left.To) {
		if e.Unjudged && blocks.HasDropped(delta.Delta{op}) {
			op.Attributes = slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool {
				return a.Type == blocks.Dropped || a.Type == "deletion"
			})
		}
		typed.Push(op)
	}
	return typed.Delta()
}

func (r *Report) stray(id int) []Edit {
	if i := slices.IndexFunc(r.Strays, func(s Stray) bool { return s.ID == id }); i >= 0 {
		return r.Strays[i].unsettled()
	}
	return nil
}

// Carry returns the patch that makes a stray's edits in the moved passage, and removes what they left behind.
// It is empty if there is no such stray or passage.
func (r *Report) Carry(id int, now delta.Source) (patch delta.Delta) {
	for _, e := range r.stray(id) {
		if e.Target == nil {
			return nil
		}
		e = e.asItStands(now)
		if e.Format != nil {
			patch = together(patch, new(delta.Builder).Retain(e.Target.From, nil).Retain(e.Target.To-e.Target.From, e.Format).Delta())
			continue
		}
		patch = together(patch, replacing(*e.Target, e.toCarry(now)))
		patch = together(patch, replacing(e.Left, nil))
	}
	return patch
}

// CarryTo returns the patch that moves what a stray typed to a position.
func (r *Report) CarryTo(id, position int, now delta.Source) (patch delta.Delta) {
	var typed delta.Delta
	for _, e := range r.stray(id) {
		piece := e.toCarry(now)
		if len(piece) == 0 {
			continue
		}
		typed = append(typed, delta.Op{Insert: e.Before, Attributes: piece[0].Attributes})
		typed = append(typed, piece...)
		typed = append(typed, delta.Op{Insert: e.After, Attributes: piece[len(piece)-1].Attributes})
		patch = together(patch, replacing(e.Left, nil))
	}
	return together(patch, replacing(Range{position, position}, typed))
}

func replacing(r Range, with delta.Delta) delta.Delta {
	patch := new(delta.Builder).Retain(r.From, nil)
	for _, op := range with {
		patch.Push(op)
	}
	return patch.Delete(r.To - r.From).Delta()
}

// together returns the one patch that does two patches to the same text.
func together(a, b delta.Delta) delta.Delta { return delta.Compose(a, delta.Transform(a, b, true)) }
