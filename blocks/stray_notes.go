package blocks

// A footnote may stand anywhere, but an editor keeps it below the block that cites it. A merge can part the two:
//
//	both have                    One.¶Two.
//	Ann moves the first's words  ¶Two.¶One.
//	Ben gives those a note       One.¹(Note.)Two.
//	merged                       (Note.)Two.¶One.¹
//	mended                       ¶Two.¶One.¹(Note.)

import (
	"slices"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A PlacedNote is a cited footnote, with its end marker, that is in no other container.
type PlacedNote struct {
	ID     string
	At     int
	IsHome bool // only other notes lie between it and a top-level block that cites it

	n, citedAt int
	home       int  // after the block that cites it first, and the notes of that one's earlier references
	canMove    bool // it is in one piece, and neither it nor a reference to it is suggested
}

// A topBlock is a top-level block or container.
type topBlock struct {
	at, end int
	note    string // its id, if it is a footnote
	isLoose bool   // it is suggested, or body text follows its end marker
}

func topBlocks(text delta.Delta) (all []topBlock) {
	var open pathStep
	for b := range storedBlocks(text) {
		if len(b.path) == 0 || b.path[0] != open {
			all, open = append(all, topBlock{at: b.at}), pathStep{}
		}
		top := &all[len(all)-1]
		if top.end = b.at + b.n; len(b.path) == 0 {
			continue
		}
		if open = b.path[0]; isNote(open) && top.note == "" {
			top.note = b.marker.Get("in."+open.id+".id", "")
		}
		closes := b.isEnd() && len(b.path) == 1
		if top.isLoose = top.isLoose || closes && b.n > 1 || slices.ContainsFunc(b.marker, IsSuggestion); closes {
			open = pathStep{}
		}
	}
	return all
}

// PlacedNotes returns a text's, in order.
func PlacedNotes(text delta.Delta) (notes []PlacedNote) {
	type reference struct{ top, at int }
	tops, cited, unsettled := topBlocks(text), map[string][]reference{}, map[string]bool{}
	pos, top := 0, 0
	for _, op := range text {
		for top+1 < len(tops) && tops[top].end <= pos {
			top++
		}
		if id := op.Attributes.Get("atom.id", ""); op.Attributes.Get("atom", "") == NoteReference && len(tops) > 0 && pos >= tops[0].at {
			cited[id] = append(cited[id], reference{top, pos})
			unsettled[id] = unsettled[id] || slices.ContainsFunc(op.Attributes, IsSuggestion)
		}
		pos += utf8.RuneCountInString(op.Insert)
	}
	pieces := map[string]int{}
	for _, t := range tops {
		pieces[t.note]++
	}
	above := 0 // the last block so far that is no note
	for i, t := range tops {
		references := cited[t.note]
		if t.note == "" {
			above = i
		}
		if t.note == "" || len(references) == 0 {
			continue
		}
		first := references[0]
		home := first.top
		for ; home+1 < len(tops) && tops[home+1].note != ""; home++ {
			if next := cited[tops[home+1].note]; len(next) == 0 || next[0].at >= first.at {
				break
			}
		}
		notes = append(notes, PlacedNote{
			ID: t.note, At: t.at, n: t.end - t.at, citedAt: first.at, home: tops[home].end,
			IsHome:  slices.ContainsFunc(references, func(r reference) bool { return above <= r.top && r.top <= i }),
			canMove: pieces[t.note] == 1 && !t.isLoose && !unsettled[t.note],
		})
	}
	return notes
}

// BringNotesHome calls move for each of a text's notes that has strayed from its reference, if it was at home before. Positions are in
// the text as the moves before have left it.
func BringNotesHome(notes []PlacedNote, wasHome map[string]bool, move func(at, n, to int)) {
	strays := slices.DeleteFunc(slices.Clone(notes), func(n PlacedNote) bool { return n.IsHome || !n.canMove || !wasHome[n.ID] })
	slices.SortFunc(strays, func(a, b PlacedNote) int { return a.citedAt - b.citedAt })
	for i, note := range strays {
		move(note.At, note.n, note.home)
		follow := func(pos int) (shift int) {
			if pos > note.At {
				shift -= note.n
			}
			if pos >= note.home {
				shift += note.n
			}
			return pos + shift
		}
		for j := i + 1; j < len(strays); j++ {
			strays[j].At, strays[j].home = follow(strays[j].At), follow(strays[j].home)
		}
	}
}
