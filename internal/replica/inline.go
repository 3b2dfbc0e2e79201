package replica

// The children of an inline node are one value, so of two concurrent changes only one would stay. The later laptop merges them.

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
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
				m.setInlineContent(c.node, mergeContent(c.base, c.ours, theirs), c.ours, theirs)
			}
		}
	}
}

// lookAtInlineValues is for an answer that has some of the laptop's own edits. Those may hide co-editors' values, so the mend merges
// each that the entries have. With fromOwnEdit, it is given the mends that have dealt with those before the laptop's first.
func (m *Manuscript) lookAtInlineValues(archive manuscriptlog.Archive, fromOwnEdit bool) (mend func(earlier []text.Edit)) {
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
	read := min(max(m.state.Ledger.Index, archive.Base), archive.Last())
	_ = archive.Each(read, archive.Last(), func(e *manuscriptlog.Entry) error { // they have been read once already
		fromOwnEdit = fromOwnEdit && !(e.Kind == manuscriptlog.Edits && writers[e.Replica])
		for _, edit := range e.Edits {
			if setsInlineContent(edit) && !fromOwnEdit && !writers[e.Replica] {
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

// A token is a word or another character, with the JSON of its text node less the text; or the JSON of any other node.
type token struct{ text, node string }

var wordOrOther = regexp.MustCompile(`(?s)[\p{Latin}\p{Greek}\p{Cyrillic}\p{M}\p{N}]+|.`)

func tokensOf(value string) (tokens []token) {
	var spelled string
	var children []blocks.Node
	_ = json.Unmarshal([]byte(value), &spelled) // what is malformed reads as empty
	_ = json.Unmarshal([]byte(strings.TrimPrefix(spelled, "json:")), &children)
	for _, child := range children {
		words := wordOrOther.FindAllString(child.Text, -1)
		if child.Text = ""; len(words) == 0 {
			words = []string{""}
		}
		node, _ := json.Marshal(&child)
		for _, word := range words {
			tokens = append(tokens, token{word, string(node)})
		}
	}
	return tokens
}

// mergeContent returns the base less what either side has deleted, with what either has added. It compares words only if a
// program has written a value without ids.
func mergeContent(base, ours, theirs string) string {
	if merged, ok := blocks.MergeInline(base, ours, theirs); ok {
		return merged
	}
	codes := map[token]int32{}
	encode := func(tokens []token) (encoded []int32) {
		for _, t := range tokens {
			if codes[t] == 0 {
				codes[t] = int32(len(codes) + 1)
			}
			encoded = append(encoded, codes[t])
		}
		return encoded
	}
	old := tokensOf(base)
	deleted, added := make([]bool, len(old)), make([][]token, len(old)+1)
	for _, side := range [][]token{tokensOf(theirs), tokensOf(ours)} {
		a, b := encode(old), encode(side)
		align.Each(align.Whole(a, b), align.All(a, b), func(g align.Gap, _ align.Match) {
			for i := g.A0; i < g.A1; i++ {
				deleted[i] = true
			}
			if fresh := side[g.B0:g.B1]; !slices.Equal(added[g.A0], fresh) {
				added[g.A0] = append(added[g.A0], fresh...)
			}
		})
	}
	var merged []token
	for i := range added {
		if merged = append(merged, added[i]...); i < len(old) && !deleted[i] {
			merged = append(merged, old[i])
		}
	}
	return spellContent(merged)
}

func spellContent(tokens []token) string {
	if len(tokens) == 0 {
		return ""
	}
	var children []*blocks.Node
	for i, t := range tokens {
		if i == 0 || t.text == "" || tokens[i-1].node != t.node {
			children = append(children, new(blocks.Node))
			_ = json.Unmarshal([]byte(t.node), children[len(children)-1]) // it was marshalled from one
		}
		children[len(children)-1].Text += t.text
	}
	spelled, _ := json.Marshal(children)
	value, _ := json.Marshal("json:" + string(spelled))
	return string(value)
}
