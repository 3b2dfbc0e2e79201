package document

import (
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// A NoteMatch says which footnotes of an earlier tree those of a file are. Word keeps no ids, and other programs renumber them.
type NoteMatch struct {
	ids      map[string]string // that each is to have, by the one in the file
	Doubtful map[string]bool   // by the earlier ids

	// Renumbered says that some id has passed from one footnote to another.
	Renumbered bool

	// Overwritten is the text of a footnote whose label has gone though its reference stays, and in whose place is an empty
	// one or a copy of another. LibreOffice 7.4 does that to some files.
	Overwritten string
}

// MatchNotes knows a footnote by its blocks' labels, by an id that is more than its number, by the words before its
// reference, or by its text. Many may say "Ibid.".
func MatchNotes(tree, earlier *blocks.Node) NoteMatch {
	old, was := noteItems(earlier)
	notes, is := noteItems(tree)
	m := NoteMatch{ids: map[string]string{}, Doubtful: map[string]bool{}, Overwritten: overwritten(was, is)}
	matches, doubtful := textdiff.Pair(was, is)
	for _, pair := range matches {
		i, j := pair.A.Start, pair.B.Start
		m.ids[notes[j].ID] = old[i].ID
		// One that has only its text to show for it, in another place, may be a new one that says the same.
		byText := len(is[j].Labels) == 0 && (is[j].Names[0] == "" || is[j].Names[0] != was[i].Names[0]) && is[j].Names[1] != was[i].Names[1]
		doubtful[i] = doubtful[i] || byText && (len(was[i].Labels) > 0 || len(matches) < len(is))
	}
	taken := map[string]bool{}
	for i, note := range old {
		if taken[note.ID] = true; doubtful[i] {
			m.Doubtful[note.ID] = true
		}
	}
	for _, note := range notes {
		if m.ids[note.ID] == "" { // it is new, and must not pass for an old one
			id := note.ID
			for taken[id] {
				id = NewID(id, len(taken))
			}
			m.ids[note.ID] = id
		}
	}
	for id, oldID := range m.ids {
		m.Renumbered = m.Renumbered || id != oldID && taken[oldID] && (taken[id] || m.ids[oldID] != "")
	}
	return m
}

func overwritten(was, is []textdiff.Item) string {
	holders, doubled, byPlace := map[string]int{}, false, map[string][]textdiff.Item{}
	for _, it := range is {
		for _, label := range slices.Compact(slices.Sorted(slices.Values(it.Labels))) {
			holders[label]++
			doubled = doubled || holders[label] > 1
		}
		byPlace[it.Names[1]] = append(byPlace[it.Names[1]], it)
	}
	for _, old := range was {
		if old.Text == "" || len(old.Labels) == 0 || slices.ContainsFunc(old.Labels, func(label string) bool { return holders[label] > 0 }) {
			continue
		}
		if slices.ContainsFunc(byPlace[old.Names[1]], func(it textdiff.Item) bool { return it.Text == "" || doubled && len(it.Labels) > 0 }) {
			return old.Text
		}
		delete(byPlace, old.Names[1])
	}
	return ""
}

// Apply gives the file's footnotes, and their references, the earlier ids.
func (m NoteMatch) Apply(tree *blocks.Node) *blocks.Node {
	for n := range tree.All() {
		if id := m.ids[n.Attrs.String("id")]; id != "" && (n.Type == "footnote" || n.Type == "footnoteReference") {
			n.Set("id", id)
		}
	}
	return tree
}

func noteItems(tree *blocks.Node) (notes []Note, items []textdiff.Item) {
	body, notes := SplitNotes(tree)
	before := wordsBefore(body)
	for i, note := range notes {
		id, text := note.ID, note.PlainText()
		if strings.TrimLeft(id, "fnote-_") == strconv.Itoa(i+1) { // such as 1, fn1 or note-1
			id = ""
		}
		both := before[note.ID] + "\n" + text
		it := textdiff.Item{Names: []string{id, before[note.ID], text, both}, Text: text, Gist: both}
		for n := range note.All() {
			it.Labels = append(it.Labels, strings.Fields(n.Attrs.String(textdiff.LabelAttr))...)
		}
		items = append(items, it)
	}
	return notes, items
}

// wordsBefore returns the last words that a block has before each note's first reference.
func wordsBefore(tree *blocks.Node) map[string]string {
	const enough = 30 // bytes
	before, last := map[string]string{}, ""
	for n := range tree.All() {
		if _, seen := before[n.Attrs.String("id")]; n.Type == "footnoteReference" && !seen {
			before[n.Attrs.String("id")] = last
		} else if len(n.Content) > 0 {
			last = ""
		} else {
			last += n.Text[max(len(n.Text)-enough, 0):]
			last = last[max(len(last)-enough, 0):]
		}
	}
	return before
}

// WithOwnNotes returns mine with another id for each new footnote whose id the current text has given to another, as
// happens when two people each call theirs "1". The id follows from the note, so merging again adds nothing.
func WithOwnNotes(base, mine, current delta.Delta) delta.Delta {
	myNotes := notesIn(mine)
	if len(myNotes) == 0 {
		return mine
	}
	oldNotes, theirNotes := notesIn(base), notesIn(current)
	renamed := map[string]string{}
	for id, note := range myNotes {
		own := NewID(id, note)
		_, old := oldNotes[id]
		_, renamedBefore := theirNotes[own]
		if theirs, taken := theirNotes[id]; !old && (renamedBefore || taken && theirs != note) {
			renamed[delta.Quote(id)] = delta.Quote(own)
		}
	}
	var out delta.Builder
	for _, op := range mine {
		marks := op.Attributes
		for _, a := range op.Attributes {
			if a.Value = renamed[a.Value]; a.Value != "" && isNoteID(a, marks) {
				marks = marks.Apply(delta.Attributes{a})
			}
		}
		out.Insert(op.Insert, marks)
	}
	return out.Delta()
}

// A noteIdentity tells a footnote from another with the same id: by its text, and by the word that refers to it.
type noteIdentity struct{ text, after string }

func notesIn(text delta.Delta) map[string]noteIdentity {
	if !slices.ContainsFunc(text, func(op delta.Op) bool { return isNoteReference(op.Attributes) }) {
		return nil
	}
	body, notes := SplitNotes(blocks.Read(text))
	before, identities := wordsBefore(body), map[string]noteIdentity{}
	for _, note := range notes {
		words := strings.TrimSpace(before[note.ID])
		identities[note.ID] = noteIdentity{note.PlainText(), words[strings.LastIndexByte(words, ' ')+1:]}
	}
	return identities
}

func isNoteReference(marks delta.Attributes) bool {
	return marks.Get("atom", "") == `"footnoteReference"`
}

// isNoteID reports whether one of a character's marks is the id of a footnote, or of a reference to one.
func isNoteID(a delta.Attribute, marks delta.Attributes) bool {
	if a.Type == "atom.id" {
		return isNoteReference(marks)
	}
	container, isID := strings.CutSuffix(strings.TrimPrefix(a.Type, "in."), ".id")
	return isID && slices.Contains(strings.Split(strings.Trim(marks.Get("in", ""), `"`), "/"), "footnote:"+container)
}
