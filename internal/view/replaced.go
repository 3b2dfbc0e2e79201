package view

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/text"
)

// A replacement is what the actions that remove and restore some old words know of the new ones.
type replacement struct {
	last          text.ID // of the new words
	inside        text.ID // the old character that they follow, if they follow one
	before, after text.ID // the characters on either side of it all
}

// withoutDeletedReplacements leaves out of an undo the replacements that are in a passage which a co-editor has deleted. The old words would
// come back alone, where that used to be. The new words are left as they are, so that there is no hole if it returns.
func (s step) withoutDeletedReplacements(doc *text.Doc) step {
	gone := s.deletedReplacements(doc)
	if len(gone) == 0 {
		return s
	}
	deleted := map[int]bool{} // by position
	for i, a := range s {
		if pos, _ := doc.PositionAfter(a.replaced.last); a.kind == restore && gone[a.replaced] {
			s[i], deleted[pos] = action{kind: stay, after: a.replaced.last}, true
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

// deletedReplacements returns those that a co-editor has hidden with both their neighbours, so that the old words would have gone too.
// One neighbour is enough in a Replace all, whose old words are the same everywhere. Whole blocks are never among them.
func (s step) deletedReplacements(doc *text.Doc) map[replacement]bool {
	old, times, gone := map[replacement]string{}, map[string]int{}, map[replacement]bool{}
	var hider uint64
	for _, a := range s {
		if a.kind == restore && a.replaced.last != 0 {
			old[a.replaced], hider = old[a.replaced]+a.text.Text(), a.hider
		}
	}
	for _, words := range old {
		times[words]++
	}
	for r, words := range old {
		pos, _ := doc.PositionAfter(r.last)
		isGone := func(id text.ID) bool {
			at, _ := doc.PositionAfter(id)
			return at == pos && doc.IsHiddenByAnother(id, hider)
		}
		before, after := isGone(r.before), isGone(r.after)
		if isGone(r.last) && (before && after || (before || after) && times[words] > 1) && !strings.Contains(words, blocks.Marker) {
			gone[r] = true
		}
	}
	return gone
}

// clearOldWords ends an undo. What co-editors had typed within a replacement is by then within the old word, and is moved after that.
func (d *doing) clearOldWords(s step) {
	isOldWord := func(a action) bool { return a.kind == restore && a.size == 1 && a.replaced.inside != 0 }
	if !slices.ContainsFunc(s, isOldWord) {
		return
	}
	var undone []text.IDSpan
	for _, a := range s {
		if a.kind == remove {
			undone = append(undone, a.ids...)
		}
	}
	slices.SortFunc(undone, func(a, b text.IDSpan) int { return cmp.Compare(a.First, b.First) })
	isUndone := func(id text.ID) bool {
		i := sort.Search(len(undone), func(i int) bool { return undone[i].Last() >= id })
		return i < len(undone) && undone[i].First <= id
	}
	for _, a := range s {
		if isOldWord(a) && d.err == nil {
			d.wrote(d.doc.NoteOldWord(d.by, a.replaced.inside, a.ids[len(a.ids)-1].Last(), a.replaced.last, isUndone))
		}
	}
	if d.err == nil {
		d.wrote(d.doc.ClearOldWords(d.by))
	}
}
