package replica

// The children of an inline node are one value, so of two concurrent changes only one would stay. The later laptop merges them.

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

const inlineContent = blocks.InlineContent

func setsInlineContent(e text.Edit) bool { return e.Key.Type == inlineContent }

// marksOn returns the position and the marks of a character, if it shows.
func marksOn(doc *text.Doc, a text.Anchor) (pos int, marks delta.Attributes, ok bool) {
	if pos, ok = doc.Shows(a); ok {
		marks = doc.Range(pos, 1)[0].Attributes
	}
	return pos, marks, ok
}

func (m *Manuscript) lookAtInlineContent() (mend func()) {
	type change struct {
		node       text.Anchor
		base, ours string
	}
	var changes []change
	logged, seen := m.state.Doc.Logged(), map[int]bool{}
	for _, e := range m.Unsent() {
		if !setsInlineContent(e) {
			continue
		}
		node := text.Anchor{Cut: e.Stamp.Cut, Name: e.At}
		if pos, base, ok := marksOn(logged, node); ok && !seen[pos] {
			_, ours, _ := marksOn(m.state.Doc, node)
			changes, seen[pos] = append(changes, change{node, base.Get(inlineContent, ""), ours.Get(inlineContent, "")}), true
		}
	}
	return func() {
		logged := m.state.Doc.Logged()
		for _, c := range changes {
			_, marks, ok := marksOn(logged, c.node)
			switch theirs := marks.Get(inlineContent, ""); {
			case !ok || theirs == c.ours:
			case theirs == c.base: // it may have been written again, and so outrank ours
				m.setInlineContent(c.node, c.ours, c.ours, theirs)
			default:
				m.setInlineContent(c.node, blocks.MergeInlineEdits(c.base, c.ours, theirs), c.ours, theirs)
			}
		}
	}
}

// lookAtInlineValues is for an answer that has some of the laptop's own edits. Those may hide co-editors' values, so the mend merges
// each that the entries have before the last of those. A later one is its own writer's to merge, if that had not seen the laptop's. With fromOwnEdit, it is given the mends that have dealt with those before the laptop's first.
func (m *Manuscript) lookAtInlineValues(storedLog manuscriptlog.StoredLog, fromOwnEdit bool) (mend func(earlier []text.Edit)) {
	nodeOf := func(e text.Edit) text.Anchor { return text.Anchor{Cut: e.Stamp.Cut, Name: e.At} }
	writers, ours := map[uint64]bool{}, map[text.Anchor]string{}
	var nodes []text.Anchor
	for _, it := range m.outbox.items {
		writers[it.replica] = true
		if node := nodeOf(it.edit); it.kind == manuscriptlog.Edits && setsInlineContent(it.edit) {
			if _, isListed := ours[node]; !isListed {
				nodes = append(nodes, node)
			}
			ours[node] = it.edit.Value
		}
	}
	if len(nodes) == 0 {
		return func([]text.Edit) {}
	}
	var theirs []text.Edit
	unread := map[text.Stamp]bool{} // the laptop's own values, which the entries so far lack
	for _, e := range m.Unsent() {
		if setsInlineContent(e) {
			unread[e.Stamp] = true
		}
	}
	read := min(max(m.state.Ledger.Index, storedLog.Base), storedLog.Last())
	_ = storedLog.Each(read, storedLog.Last(), func(e *manuscriptlog.Entry) error { // they have been read once already
		fromOwnEdit = fromOwnEdit && !(e.Kind == manuscriptlog.Edits && writers[e.Replica])
		for _, edit := range e.Edits {
			if delete(unread, edit.Stamp); setsInlineContent(edit) && !fromOwnEdit && !writers[e.Replica] && len(unread) > 0 {
				edit.Value = strings.Clone(edit.Value)
				theirs = append(theirs, edit)
			}
		}
		return nil
	})
	return func(earlier []text.Edit) {
		theirs = append(theirs, slices.DeleteFunc(slices.Clone(earlier), func(e text.Edit) bool { return !setsInlineContent(e) })...)
		for _, node := range nodes {
			pos, marks, ok := marksOn(m.state.Doc, node)
			merged, isCrossed := marks.Get(inlineContent, ""), false
			add := func(value string) {
				if both, ok := blocks.MergeInline("", merged, value); ok && len(both) <= text.MaxValue {
					merged = both
				}
			}
			for _, e := range theirs {
				if at, shows := m.state.Doc.Shows(nodeOf(e)); ok && shows && at == pos {
					add(e.Value)
					isCrossed = true
				}
			}
			if isCrossed {
				add(ours[node])
				m.setInlineContent(node, merged, "", "")
			}
		}
	}
}

// setInlineContent stores a node's merged content. If that is too large, each side's stays in a node of its own.
func (m *Manuscript) setInlineContent(node text.Anchor, merged, ours, theirs string) {
	pos, marks, ok := marksOn(m.state.Doc, node)
	if !ok || marks.Get(inlineContent, "") == merged {
		return
	}
	setting := func(value string) delta.Op {
		return delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: inlineContent, Value: value}}}
	}
	var patch delta.Builder
	patch.Retain(pos, nil)
	if len(merged) <= text.MaxValue {
		patch.Push(setting(merged))
	} else {
		patch.Push(setting(theirs))
		patch.Push(delta.Compose(m.state.Doc.Range(pos, 1), delta.Delta{setting(ours)})[0])
	}
	m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Edit(by, patch.Delta()) })
}
