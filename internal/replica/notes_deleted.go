package replica

// A deletion can leave a footnote sound for its writer, and not once it is merged:
//
//	both have               ¶A b¹ c(Note)¶D¶E
//	Ann deletes "A b¹ "     ¶c¶D¶E               Ann deletes "¶D"    ¶A b¹ c(Note)¶E
//	Ben moves "b¹"          ¶A  cb¹(Note)¶D¶E    Ben joins E to D    ¶A b¹ c(Note)¶DE
//	merged                  ¶cb¹¶D¶E                                 ¶A b¹ c(NoteE)
//	mended                  ¶cb¹(Note)¶D¶E                           ¶A b¹ c(Note)E

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func removesMarker(e text.Edit) bool { return e.Kind == text.Delete || e.NotesHiddenMarker() }
func mayCite(e text.Edit) bool {
	return e.Kind == text.Keep || e.Key.Type == "atom" && e.Value == blocks.NoteReference
}
func disturbsNote(e text.Edit) bool { return removesMarker(e) || mayCite(e) || reshapesNote(e) }

// A notedSide has a side's footnotes, and the ids that it cites.
type notedSide struct {
	side
	notes map[string][]blocks.StoredNote // by id
	cited map[string]bool
}

func withNotes(s side) notedSide {
	reading := s.Delta()
	return notedSide{s, blocks.NotesByID(reading), blocks.CitedNotes(reading)}
}

func (m *Manuscript) lookAtDeletedNotes() (mend func()) {
	var base *text.Doc // is needed if the log's side will have the laptop's edits too
	if m.arrivals.areOwnToo {
		base = m.state.Doc.Logged()
	} else if !m.state.Doc.MayHaveMark("atom") { // but the log may bring the first note
		return func() {
			if doc := m.state.Doc; doc.MayHaveMark("atom") {
				m.endNotes(withNotes(side{doc.Logged(), doc}))
			}
		}
	}
	sides := m.lookAtSides()
	return func() {
		if !m.state.Doc.MayHaveMark("atom") {
			return
		}
		both := sides()
		ours, theirs := withNotes(both[0]), withNotes(both[1])
		if base != nil {
			theirs.cited = nil
		}
		m.keepCitedNotes(ours, theirs)
		m.keepCitedNotes(theirs, ours)
		if base != nil {
			earlier := withNotes(side{base, m.state.Doc})
			m.keepCitedNotes(earlier, ours)
			m.endNotesAtJoins(earlier.side, ours)
			maps.DeleteFunc(theirs.notes, func(id string, _ []blocks.StoredNote) bool { return earlier.notes[id] == nil }) // no co-editor has seen ours
		}
		m.endNotes(ours, theirs)
	}
}

// keepCitedNotes brings back each note that went with what its deleter took for its last reference, if one still shows.
func (m *Manuscript) keepCitedNotes(keeper, deleter notedSide) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(keeper.notes)), func(id string) bool {
		return deleter.cited[id] || deleter.notes[id] != nil
	})
	if len(ids) == 0 {
		return
	}
	cited := blocks.CitedNotes(m.state.Doc.Delta())
	for _, id := range slices.DeleteFunc(ids, func(id string) bool { return !cited[id] }) {
		for _, note := range keeper.notes[id] {
			if _, shows := keeper.inMerge(note.At); !shows {
				m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) {
					return keptNote{keeper.side, note, id}.bringBack(by, deleter.side)
				})
			}
		}
	}
}

// endNotes writes an end marker wherever the marker after a note has gone, and other text runs on into the note.
func (m *Manuscript) endNotes(sides ...notedSide) {
	for _, s := range sides {
		for _, id := range slices.Sorted(maps.Keys(s.notes)) {
			for _, note := range s.notes[id] {
				if end, isOpen := s.openEnd(note); isOpen {
					m.endNote(id, end, sides)
				}
			}
		}
	}
}

// endNotesAtJoins is endNotes for when the log's side has the laptop's edits too. It looks wherever those have removed a marker.
func (m *Manuscript) endNotesAtJoins(base side, ours notedSide) {
	ourNotes := slices.Concat(slices.Collect(maps.Values(ours.notes))...)
	for pos, letter := range lettersOf(base.Doc, 0, base.Len()) {
		if letter != marker {
			continue
		}
		join, isKnown := ours.Locate(base.Anchor(pos + 1))
		_, shows := ours.Shows(base.Anchor(pos + 1))
		isWithin := func(n blocks.StoredNote) bool { return n.At < join && join < n.End }
		if shows || !isKnown || join == 0 || join == ours.Len() || slices.ContainsFunc(ourNotes, isWithin) {
			continue
		}
		last, hasLast := ours.inMerge(join - 1)
		end, hasNext := ours.inMerge(join)
		if !hasNext {
			end, _ = ours.merged.Locate(ours.Anchor(join + 1))
		}
		if hasLast && hasNext && end == last+1 || isEdge(ours.merged, end) {
			continue
		}
		for id, notes := range blocks.NotesByID(ours.merged.Delta()) {
			if slices.ContainsFunc(notes, func(n blocks.StoredNote) bool {
				return n.At < end && end < n.End && (!hasLast || last < n.At || !hasNext)
			}) {
				m.endNote(id, end, nil)
			}
		}
	}
}

// openEnd returns where the marker after a note was, if the merged text has the note, and words in that marker's place.
func (s side) openEnd(note blocks.StoredNote) (int, bool) {
	_, hasNote := s.inMerge(note.At)
	if _, hasMarker := s.inMerge(note.End); hasMarker || !hasNote || note.End == s.Len() {
		return 0, false
	}
	end, ok := s.merged.Locate(s.Anchor(note.End + 1))
	return end, ok && end < s.merged.Len() && s.merged.Range(end, 1).Text() != blocks.Marker
}

// endNote ends a note at a position, or after what any side has in it beyond that.
func (m *Manuscript) endNote(id string, end int, sides []notedSide) {
	pieces := blocks.NotesByID(m.state.Doc.Delta())[id]
	i := slices.IndexFunc(pieces, func(n blocks.StoredNote) bool { return n.At < end && end < n.End })
	if i < 0 {
		return
	}
	for _, s := range sides {
		for _, note := range s.notes[id] {
			for pos := note.At; pos < note.End; pos++ {
				if at, shows := s.inMerge(pos); shows && at < pieces[i].End {
					end = max(end, at+1)
				}
			}
		}
	}
	if end < pieces[i].End {
		m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
			return doc.Edit(by, delta.Delta{{Retain: end}, pieces[i].EndMarker()})
		})
	}
}
