package view

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// This file carries out the actions that set marks, and takes them back.

func (d *doing) format(a action) {
	if a.plain && !d.wrote(d.doc.Mark(d.by, 0, 0, a.set[0])) {
		return
	}
	if removesSuggestion(a.set) && a.text != nil && len(d.hiddenParts(a)) > 0 { // perhaps by a co-editor's verdict
		d.unhide(a, text.Claim{Verdict: true})
	}
	if a.was != nil { // what co-editors have typed under the mark has it too
		a.ids, a.text = d.doc.WithTyped(d.by, a.ids, a.newest, a.was[0], a.atBlockEnd), nil
		a.ids = appendAll(a.ids, d.heirsOf(a))
	}
	d.formatHidden(a)
	for _, s := range stretches(d.doc, a.ids) {
		patches := make([]delta.Builder, len(a.set)) // one for each mark, so that it is not cut in pieces where another starts or ends
		for i := range patches {
			patches[i].Retain(s.at, nil)
		}
		ids, done := newView(s.ids), 0
		var back step
		var kept []interval
		for _, op := range d.doc.Exact().SliceOfKeys(s.at, s.at+s.n, a.set) {
			n, set := op.Len(), a.settable(op.Attributes)
			rest := set
			for i, mark := range a.set {
				if len(rest) > 0 && rest[0] == mark {
					patches[i].Retain(n, rest[:1])
					rest = rest[1:]
				} else {
					patches[i].Retain(n, nil)
				}
			}
			if now := op.Attributes.Apply(set); !now.Equal(op.Attributes) {
				b := action{kind: format, ids: ids.IDs(done, n), set: now.Diff(op.Attributes), was: op.Attributes.Diff(now)}
				b.newest, b.atBlockEnd = d.doc.NewestID(), d.placeOf(format, stretch{at: s.at + done, n: n}).atBlockEnd
				b.styled = d.styledBlocks(slices.Concat(b.set, b.was), s.at+done, n)
				if removesSuggestion(b.set) {
					b.text = delta.Delta{{Insert: op.Insert}}
				}
				if removesSuggestion(b.was) {
					kept = appendInterval(kept, interval{s.at + done, s.at + done + n})
				}
				back = back.with(b)
			}
			done += n
		}
		for _, in := range kept {
			d.keep(in)
		}
		giveWay := d.lookAtRivals(a, s)
		for i := 0; i < len(patches) && d.err == nil; i++ {
			d.wrote(d.doc.Edit(d.by, patches[i].Delta()))
		}
		if d.err == nil && len(back) > 0 {
			d.back = append(d.back, back...)
			d.ends = append(d.ends, s.ids[len(s.ids)-1].Last())
		}
		if giveWay(); d.err == nil && len(back) > 0 { // last, since giving way is a part of the undo, and yields as that does
			d.wrote(d.doc.NoteUndo(d.by, s.at, s.n, a.was))
		}
	}
}

// lookAtRivals is called before a format is undone. It returns what then sets the marks that co-editors had made at the same time.
func (d *doing) lookAtRivals(a action, s stretch) (giveWay func()) {
	if a.was == nil || d.by.OnlyComments {
		return func() {}
	}
	values, records := d.doc.LookAtRivals(d.by.Replica, s.at, s.n, a.was, a.set, d.undoes)
	return func() {
		for _, m := range values {
			d.do(action{kind: format, ids: d.doc.IDs(m.At, m.Len), set: delta.Attributes{m.Attribute}})
		}
		if d.err == nil {
			d.wrote(d.doc.EnsureMarks(d.by, records))
		}
	}
}

// settable returns the marks that a format sets on a character that has the given ones.
func (a action) settable(has delta.Attributes) (set delta.Attributes) {
	if a.was == nil { // where it changes nothing, it must beat nothing
		return slices.DeleteFunc(slices.Clone(a.set), func(mark delta.Attribute) bool { return mark.Name == "" && has.Get(mark.Type, "") == mark.Value })
	}
	// If a verdict has taken off the suggestion that it would take back, it brings back no earlier one.
	for _, mark := range a.was {
		if mark.Value != "" && blocks.IsSuggestion(mark) && has.Get(mark.Type, mark.Name) == "" {
			return nil
		}
	}
	for i, mark := range a.set {
		if has.Get(mark.Type, mark.Name) == a.was[i].Value {
			set = append(set, mark)
		}
	}
	return set
}
