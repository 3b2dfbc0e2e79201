// Package away works out what a returning writer should be told: what others changed, and which edits have strayed.
//
// To a manuscript, a move is a deletion and an insertion. So an edit to text that somebody else moves meanwhile stays
// where that text was:
//
//	both have    The cat sat. It rained.
//	Ann moves    It rained. The cat sat.
//	Ben changes  The dog sat. It rained.
//	merged       dogIt rained. The cat sat.
//
// That merge is right, and every replica reads it alike, but nobody meant it. "dog" is a stray. This package finds
// strays, and makes the patch that carries one to the moved text. It does no I/O and changes no text itself.
package away

import (
	"slices"

	"github.com/stetsync/stet/delta"
)

// A report is stored with every edit until it is dismissed, so its size is bounded.
const (
	mostChanges = 300
	mostStrays  = 100
	mostQuoted  = 300 // characters of one removed or added stretch
)

// A Report is what a writer has yet to dismiss. Its positions are in the present text, so every change to that must
// reach it once, by Seen or by Unseen. It is stored as JSON.
type Report struct {
	// Back is the patch that would take back others' unseen changes, without formatting and with long inserts shortened.
	// As a patch, it joins changes that touch, and forgets text that was added and then removed.
	Back   delta.Delta `json:",omitempty"`
	Strays []Stray     `json:",omitempty"`

	MoreChanges, MoreStrays bool // some were left out
	Revision                int  // rises when something is added or dismissed, but not when it only moves
}

// reformatted marks a retain in Report.Back.
var reformatted = delta.Attributes{{Type: "reformatted", Value: "true"}}

// Empty reports whether there is nothing to tell.
func (r *Report) Empty() bool { return len(r.Back) == 0 && len(r.Strays) == 0 }

// Seen notes a change that the writer made, or could watch.
func (r *Report) Seen(patch delta.Delta) {
	if len(r.Back) > 0 {
		r.Back = delta.Transform(withoutFormats(patch), r.Back, true)
	}
	r.moveStrays(patch)
}

// Unseen notes a change that others made while the writer was away, to the text before.
func (r *Report) Unseen(before []rune, patch delta.Delta) {
	var back delta.Builder
	at := 0
	for _, op := range patch {
		switch {
		case op.Insert != "":
			back.Delete(op.Len())
		case op.Delete > 0:
			back.Insert(shorten(before[at:at+op.Delete]), nil)
		case len(op.Attributes) > 0:
			back.Retain(op.Retain, reformatted)
		default:
			back.Retain(op.Retain, nil)
		}
		at += op.Retain + op.Delete
	}
	r.Back = r.bounded(delta.Compose(back.Delta(), r.Back))
	r.moveStrays(patch)
	r.Revision++
}

// bounded returns the first changes of a patch, with long inserts shortened.
func (r *Report) bounded(back delta.Delta) delta.Delta {
	var out delta.Builder
	changes := 0
	for _, op := range back {
		if op.Insert != "" {
			op = delta.Op{Insert: shorten([]rune(op.Insert))}
		}
		if op.Retain > 0 && changes >= mostChanges {
			r.MoreChanges = true
			break
		}
		if op.Retain == 0 || len(op.Attributes) > 0 {
			changes++
		}
		out.Push(op)
	}
	return out.Delta()
}

// DismissChanges forgets what others changed.
func (r *Report) DismissChanges() {
	r.Back, r.MoreChanges = nil, false
	r.Revision++
}

// DismissStray forgets a stray, and leaves the text as it is.
func (r *Report) DismissStray(id int) {
	r.Strays = slices.DeleteFunc(r.Strays, func(s Stray) bool { return s.ID == id })
	r.MoreStrays = r.MoreStrays && len(r.Strays) > 0
	r.Revision++
}

func (r *Report) moveStrays(patch delta.Delta) {
	for _, s := range slices.Clone(r.Strays) {
		for i := range s.Edits {
			s.Edits[i].move(patch)
		}
		if s.settled() {
			r.DismissStray(s.ID)
		}
	}
}

func withoutFormats(patch delta.Delta) delta.Delta {
	var out delta.Builder
	for _, op := range patch {
		op.Attributes = nil
		out.Push(op)
	}
	return out.Delta()
}

// Apply returns a plain text after a patch.
func Apply(text []rune, patch delta.Delta) []rune {
	out := make([]rune, 0, len(text))
	for _, op := range patch {
		out = append(out, []rune(op.Insert)...)
		out = append(out, text[:op.Retain]...)
		text = text[op.Retain+op.Delete:]
	}
	return append(out, text...)
}
