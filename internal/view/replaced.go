package view

import (
	"slices"

	"github.com/stetsync/stet/text"
)

// withoutDeletedReplacements leaves out of an undo the replacements whose new words a co-editor has deleted. The old words would
// come back alone, where their passage used to be. The new words are left as they are, so that there is no hole if it returns.
func (s step) withoutDeletedReplacements(doc *text.Doc) step {
	isDeleted := func(a action) bool { return a.kind == restore && doc.IsHiddenByAnother(a.replacement, a.hider) }
	if !slices.ContainsFunc(s, isDeleted) {
		return s
	}
	var replacements []text.ID
	for _, a := range s {
		replacements = append(replacements, a.replacement)
	}
	slices.Sort(replacements)
	shown, deleted := map[int]bool{}, map[int]bool{} // by position: the ends of what may be left of new words, and those that are gone
	for _, a := range s {
		for place := range places(doc, a.ids) {
			i, _ := slices.BinarySearch(replacements, place.First)
			if isAnother := i < len(replacements) && replacements[i] <= place.Last(); a.kind == remove && place.Shown && !isAnother {
				shown[place.At], shown[place.At+place.Len] = true, true
			}
		}
	}
	for i, a := range s {
		if pos, _ := doc.PositionAfter(a.replacement); isDeleted(a) && !shown[pos] {
			s[i], deleted[pos] = action{kind: stay, after: a.replacement}, true
		}
	}
	for i, a := range s {
		if a.kind != remove {
			continue
		}
		rest := reader{rest: a.text}
		s[i].ids, s[i].text = nil, nil
		for place := range places(doc, a.ids) {
			if content := rest.read(place.Len); place.Shown || !deleted[place.At] {
				s[i].ids, s[i].text = text.AppendIDs(s[i].ids, place.IDSpan), append(s[i].text, content...)
			}
		}
	}
	return s
}
