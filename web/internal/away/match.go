package away

import (
	"cmp"
	"iter"
	"slices"

	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A Range is the characters from one position up to another.
type Range struct {
	From int `json:"from"`
	To   int `json:"to"`
}

func (r Range) len() int { return r.To - r.From }

func byStart(a, b Range) int { return cmp.Compare(a.From, b.From) }

// A Reading is a text as it was at one moment.
type Reading struct {
	plain  []rune
	ids    []text.IDSpan
	newest text.ID // a character with this ID or a lower one was there, if only hidden

	suggested []text.IDSpan // the characters that had a suggestion
	formats   []formatRun
}

// Read returns a text as it is now.
func Read(doc *text.Doc) *Reading {
	r := &Reading{plain: []rune(doc.Text()), ids: doc.IDs(0, doc.Len()), newest: doc.NewestID(), formats: formatsOf(doc)}
	for _, where := range suggestionsIn(doc) {
		r.suggested = append(r.suggested, doc.IDs(where.From, where.len())...)
	}
	return r
}

// A matching says which characters of one text are which of a later one.
type matching struct {
	all, moved    []view.Move // both in the order of the earlier text
	before, after int         // the two lengths
}

// since matches a reading with what its Doc has become.
func since(was *Reading, doc *text.Doc) matching {
	stay, moved := view.Compare(was.ids, doc.IDs(0, doc.Len()))
	all := slices.SortedFunc(slices.Values(append(stay, moved...)), func(a, b view.Move) int { return cmp.Compare(a.From, b.From) })
	return matching{all, moved, len(was.plain), doc.Len()}
}

// between matches two states of a text that are in different Docs. It changes neither.
func between(earlier, later *text.Doc) matching {
	doc := earlier.Clone()
	was := &Reading{plain: make([]rune, doc.Len()), ids: doc.IDs(0, doc.Len())}
	doc.Replace(later.Clone())
	return since(was, doc)
}

// inverse swaps the two texts.
func (m matching) inverse() matching {
	swap := func(list []view.Move) (swapped []view.Move) {
		for _, x := range list {
			swapped = append(swapped, view.Move{From: x.To, To: x.From, Length: x.Length})
		}
		slices.SortFunc(swapped, func(a, b view.Move) int { return cmp.Compare(a.From, b.From) })
		return swapped
	}
	return matching{swap(m.all), swap(m.moved), m.after, m.before}
}

// lost yields the stretches of the earlier text that the later lacks, each with the place in the later that follows the
// character before it.
func (m matching) lost() iter.Seq2[Range, int] {
	return func(yield func(Range, int) bool) {
		from, place := 0, 0
		for _, x := range append(slices.Clip(m.all), view.Move{From: m.before}) {
			if from < x.From && !yield(Range{from, x.From}, place) {
				return
			}
			from, place = x.From+x.Length, x.To+x.Length
		}
	}
}

// gone is the position of a character that a text lacks.
const gone = -1

// positions returns where the later text has each character of the earlier.
func (m matching) positions() []int32 {
	at := slices.Repeat([]int32{gone}, m.before)
	for _, x := range m.all {
		for i := range x.Length {
			at[x.From+i] = int32(x.To + i)
		}
	}
	return at
}

// movedPassages returns what has been moved, in the later text. A passage is one though it has been edited.
func (m matching) movedPassages() (passages []Range) {
	back := m.inverse()
	origin, wasMoved := 0, false
	for _, x := range back.all {
		isMoved := len(back.moved) > 0 && back.moved[0] == x
		if isMoved {
			back.moved = back.moved[1:]
			if !wasMoved || x.To < origin {
				passages = append(passages, Range{From: x.From})
			}
			passages[len(passages)-1].To = x.From + x.Length
		}
		origin, wasMoved = x.To, isMoved
	}
	return passages
}

// A place is some characters of the present text, or a point between two. It follows them wherever they go.
type place struct {
	ids   []text.IDSpan // empty for a point
	after text.ID       // the character before a point
	at    int           // where that point last was, for when a cut has dropped the character
}

func placeOf(doc *text.Doc, r Range) place {
	r.To = min(max(r.To, 0), doc.Len())
	if r.From = min(max(r.From, 0), r.To); r.len() == 0 {
		return place{after: doc.IDBefore(r.From), at: r.From}
	}
	return place{ids: doc.IDs(r.From, r.len())}
}

// ranges returns where a place shows now, in order. A point always has one.
func (p *place) ranges(doc *text.Doc) (list []Range) {
	if len(p.ids) == 0 {
		if at, isKept := doc.PositionAfter(p.after); isKept {
			p.at = at
		}
		*p = placeOf(doc, Range{p.at, p.at})
		return []Range{{p.at, p.at}}
	}
	for _, span := range p.ids {
		for part := range doc.Places(span) {
			if part.Shown {
				list = append(list, Range{part.At, part.At + part.Len})
			}
		}
	}
	return joined(list)
}

// joined sorts ranges, and makes one of those that touch.
func joined(list []Range) (out []Range) {
	slices.SortFunc(list, byStart)
	for _, r := range list {
		if last := len(out) - 1; last >= 0 && r.From <= out[last].To {
			out[last].To = max(out[last].To, r.To)
		} else {
			out = append(out, r)
		}
	}
	return out
}

// without returns the parts of a range that none of some joined ones covers.
func without(r Range, others []Range) (rest []Range) {
	first, _ := slices.BinarySearchFunc(others, r.From, func(o Range, from int) int { return cmp.Compare(o.To, from) })
	for _, o := range others[first:] {
		if o.From >= r.To {
			break
		}
		if r.From < o.From {
			rest = append(rest, Range{r.From, o.From})
		}
		r.From = max(r.From, o.To)
	}
	if r.From < r.To {
		rest = append(rest, r)
	}
	return rest
}

// groupBy splits a list wherever two neighbours do not belong together.
func groupBy[T any](list []T, together func(a, b T) bool) (groups [][]T) {
	start := 0
	for i := range list {
		if i+1 == len(list) || !together(list[i], list[i+1]) {
			groups = append(groups, list[start:i+1])
			start = i + 1
		}
	}
	return groups
}
