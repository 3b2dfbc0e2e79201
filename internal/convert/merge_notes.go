package convert

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

// withOwnNotes returns mine with another id for each new footnote whose id the current text has given to another, as
// happens when two people each call theirs "1". The id follows from the note, so merging again adds nothing.
func withOwnNotes(base, mine, current delta.Delta) delta.Delta {
	myNotes := notesIn(mine)
	if len(myNotes) == 0 {
		return mine
	}
	oldNotes, theirNotes := notesIn(base), notesIn(current)
	renamed := map[string]string{}
	for id, note := range myNotes {
		own := document.NewID(id, note)
		_, old := oldNotes[id]
		_, renamedBefore := theirNotes[own]
		if theirs, taken := theirNotes[id]; !old && (renamedBefore || taken && theirs != note) {
			renamed[delta.Quote(id)] = delta.Quote(own)
		}
	}
	if len(renamed) == 0 {
		return mine
	}
	var out delta.Builder
	for _, op := range mine {
		marks := slices.Clone(op.Attributes)
		for i, a := range marks {
			if id := renamed[a.Value]; id != "" && isNoteID(a, marks) {
				marks[i].Value = id
			}
		}
		out.Insert(op.Insert, marks)
	}
	return out.Delta()
}

// checkNotes refuses their change to a footnote, if two of mine may as well be that one.
func checkNotes(base, mine, current delta.Delta) error {
	if !hasNotes(base) {
		return nil
	}
	if note := document.DisputedNote(blocks.Read(base), blocks.Read(mine), blocks.Read(current)); note != nil {
		return &Conflict{Near: excerpt([]rune(note.PlainText()), 0)}
	}
	return nil
}

func hasNotes(text delta.Delta) bool {
	return slices.ContainsFunc(text, func(op delta.Op) bool { return isNoteReference(op.Attributes) })
}

// A noteIdentity tells a footnote from another with the same id: by its text, and by the words that refer to it.
type noteIdentity struct{ text, after string }

func notesIn(text delta.Delta) map[string]noteIdentity {
	if !hasNotes(text) {
		return nil
	}
	notes := map[string]noteIdentity{}
	lastWord := ""
	for n := range blocks.Read(text).All() {
		id := n.Attrs.String("id")
		note := notes[id]
		switch {
		case n.Type == "text":
			words := strings.TrimSpace(n.Text)
			lastWord = words[strings.LastIndexByte(words, ' ')+1:]
		case n.Type == "footnote":
			notes[id] = noteIdentity{n.PlainText(), note.after}
		case n.Type == "footnoteReference" && note.after == "":
			notes[id] = noteIdentity{note.text, lastWord}
		}
	}
	return notes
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
	return isID && slices.Contains(strings.Split(stringOf(marks.Get("in", "")), "/"), "footnote:"+container)
}
