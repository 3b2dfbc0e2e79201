package replica

// Typing inside a suggested deletion keeps the passage from a concurrent verdict; see view/suggestions.go. A writer who had not
// seen the suggestion wrote no Keep then, so the later of the two laptops does.

import (
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A typedBlock is a block in which the laptop has unsent text, as it was before the merge.
type typedBlock struct {
	start   int
	ids     []text.IDSpan
	letters []rune
	typed   []int // where each insertion starts
	struck  []int // those of them that were struck already, perhaps by their writer
}

// strikesAt returns the deletions that are suggested on a character, other than those of a move's copy.
func strikesAt(doc *text.Doc, pos int) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(doc.Range(pos, 1)[0].Attributes), func(a delta.Attribute) bool {
		return a.Type != "deletion" || a.Name == "" || strings.Contains(a.Name, `"move":`)
	})
}

func (m *Manuscript) lookAtTypedBlocks() (mend func()) {
	doc := m.state.Doc
	var typed []int
	for _, e := range slices.DeleteFunc(m.Unsent(), func(e text.Edit) bool { return !inserts(e) }) {
		if pos, ok := doc.Shows(text.Anchor{Cut: e.Stamp.Cut, Name: text.Name{Stamp: e.Stamp}}); ok {
			typed = append(typed, pos)
		}
	}
	slices.Sort(typed)
	var all []typedBlock
	start, end := 0, 0
	for _, pos := range typed {
		if pos >= end {
			start, end = view.BlockAround(doc, pos)
			all = append(all, typedBlock{start: start, ids: doc.IDs(start, end-start), letters: []rune(doc.Slice(start, end).Text())})
		}
		b := &all[len(all)-1]
		if b.typed = append(b.typed, pos-start); len(strikesAt(doc, pos)) > 0 {
			b.struck = append(b.struck, pos-start)
		}
	}
	var before *text.Doc
	if m.arrivals.mayClose {
		before = doc.Clone()
	}
	return func() {
		if m.state.Doc.MayHaveMark("deletion") {
			for _, b := range all {
				m.keepStruckAround(b, before)
			}
		}
	}
}

// lookAtOwnVerdicts is for the laptop whose verdict is the later.
func (m *Manuscript) lookAtOwnVerdicts() (mend func()) {
	before := m.state.Doc.Logged()
	return func() {
		logged := m.state.Doc.Logged()
		now := map[int]int{} // where each dropped letter is, by where it was
		for a := range m.droppedByVerdicts() {
			was, showed := before.Shows(a)
			pos, shows := logged.Shows(a)
			if _, isKept := m.state.Doc.Shows(a); showed && shows && !isKept {
				now[was] = pos
			}
		}
		isDropped := func(was int) bool { _, ok := now[was]; return ok }
		last := 0
		for _, first := range slices.Sorted(maps.Keys(now)) {
			gap := now[first] + 1
			if first < last || now[first+1] <= gap {
				continue
			}
			if pos, ok := m.state.Doc.Shows(logged.Anchor(gap + 1)); !ok || len(strikesAt(m.state.Doc, pos)) == 0 {
				continue
			}
			start, _ := view.BlockAround(logged, now[first])
			_, end := view.BlockAround(logged, now[first+1]-1)
			for last = first; isDropped(last+1) && now[last] < now[last+1] && now[last+1] < end; {
				last++
			}
			for isDropped(first-1) && start <= now[first-1] && now[first-1] < now[first] {
				first--
			}
			m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
				return doc.Unhide(by, logged.Passage(now[first], now[last]+1-now[first]), 0, asVerdict)
			})
		}
	}
}

// keepStruckAround keeps what has been dropped around typing that has taken a strike. If that has closed, only the text before the
// merge has names for it. If it is too late even so, the typing stands alone, and so loses the strike.
func (m *Manuscript) keepStruckAround(b typedBlock, before *text.Doc) {
	doc := m.state.Doc
	var ids []text.IDSpan
	for _, span := range b.ids {
		for i := range span.Len {
			ids = append(ids, text.IDSpan{First: span.From(i).First, Len: 1})
		}
	}
	isGone := func(id text.IDSpan) bool { return !doc.Place(id).Shown }
	to := 0
	for _, from := range b.typed {
		if from < to || isGone(ids[from]) {
			continue
		}
		strikes, wasStruck := strikesAt(doc, doc.Place(ids[from]).At), slices.Contains(b.struck, from)
		belongs := func(i int) bool {
			return 0 <= i && i < len(ids) && (isGone(ids[i]) || strikesAt(doc, doc.Place(ids[i]).At).Equal(strikes))
		}
		if len(strikes) == 0 {
			continue
		}
		for to = from; belongs(to); {
			to++
		}
		for belongs(from - 1) {
			from--
		}
		passage := ids[from:to]
		if !isGone(passage[0]) || !isGone(passage[len(passage)-1]) {
			continue
		}
		length := doc.Len()
		if before != nil && before.Cut() == m.heldCut && m.mayMend() {
			edits, _ := before.Keep(text.Author{Replica: m.replica}, b.start+from, to-from, asVerdict) // it fails only if no stamps are left
			m.queueMend(before, edits)
		} else {
			m.mendBy(func(_ *text.Doc, by text.Author) ([]text.Edit, error) {
				return doc.Unhide(by, doc.PassageOf(passage, string(b.letters[from:to])), 0, asVerdict)
			})
		}
		if doc.Len() == length && !wasStruck {
			m.unstrike(slices.DeleteFunc(slices.Clone(passage), isGone), strikes)
		}
	}
}

func (m *Manuscript) unstrike(letters []text.IDSpan, strikes delta.Attributes) {
	m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		var patches []delta.Delta
		for _, id := range letters {
			patches = append(patches, new(delta.Builder).Retain(doc.Place(id).At, nil).Retain(1, strikes.Diff(nil)).Delta())
		}
		return doc.Edit(by, delta.ComposeAll(patches))
	})
}
