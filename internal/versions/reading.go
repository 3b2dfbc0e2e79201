package versions

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A Reading is a formatted text that stays small however its comments overlap.
//
// A Delta repeats a mark on each piece of text under it, so twenty comments on a whole book can take a gigabyte. Where
// that is too much, Text has each long comment on its first characters only, and Long says how far it really reaches:
//
//	the manuscript   [It was a dark and stormy night.]
//	Text             [It w]as a dark and stormy night.
//	Long             that comment: at 0, for 31 characters
type Reading struct {
	Text delta.Delta
	Long []text.Marked // by position. It has every stretch of each Key that it has at all, and is usually empty.
}

// A Key is a mark without its value.
type Key struct{ Type, Name string }

// KeyOf returns a mark's key.
func KeyOf(a delta.Attribute) Key { return Key{a.Type, a.Name} }

// Keys returns the keys that some marks have.
func Keys(marks []text.Marked) map[Key]bool {
	keys := map[Key]bool{}
	for _, m := range marks {
		keys[KeyOf(m.Attribute)] = true
	}
	return keys
}

// Pieces measures a text without writing it out; see text.Doc.Pieces.
type Pieces func(weigh func(delta.Attribute) int64) iter.Seq[text.Piece]

// A Budget says why a text's marks would cost too much as a Delta, if they would.
type Budget func(Pieces) error

// Read returns a document's reading. It fails if marks other than comments are over the budget.
func Read(doc *text.Doc, budget Budget) (Reading, error) {
	if budget(doc.Pieces) == nil {
		return Reading{Text: doc.Delta()}, nil
	}
	return shorten(doc.Text(), doc.Marks(), budget)
}

// ReadAnyhow is Read for what must not fail. If need be, it leaves all the marks to Long.
func ReadAnyhow(doc *text.Doc, budget Budget) Reading {
	r, err := Read(doc, budget)
	if err != nil {
		return Reading{delta.Delta{{Insert: doc.Text()}}, doc.Marks()}
	}
	return r
}

// Within returns the same reading, with its comments shortened further if a budget requires that.
func (r Reading) Within(budget Budget) (Reading, error) {
	if budget(PiecesOf(r.Text)) == nil {
		return r, nil
	}
	return shorten(r.Text.Text(), r.Marks(), budget)
}

// Whole returns the reading with every mark written out, if that is within a budget.
func (r Reading) Whole(budget Budget) (delta.Delta, error) {
	laid := lay(r.Text.Text(), r.Marks())
	if err := budget(laid.pieces); err != nil {
		return nil, err
	}
	return laid.delta(), nil
}

// shorten keeps as much of each comment as the budget allows. With one character for each, the cost is linear.
func shorten(words string, marks []text.Marked, budget Budget) (r Reading, err error) {
	for _, most := range []int{math.MaxInt, 1000, 50, 1} {
		short, long := slices.Clone(marks), map[Key]bool{}
		for i, m := range marks {
			if m.Len > most && protocol.IsAnchor(m.Attribute) {
				short[i].Len = most
				long[KeyOf(m.Attribute)] = true
			}
		}
		laid := lay(words, short)
		if err = budget(laid.pieces); err == nil {
			return Reading{laid.delta(), slices.DeleteFunc(marks, func(m text.Marked) bool { return !long[KeyOf(m.Attribute)] })}, nil
		}
	}
	return r, err
}

// Marks lists every mark of the reading in full, by position.
func (r Reading) Marks() []text.Marked {
	all, long := slices.Clone(r.Long), Keys(r.Long)
	open := map[delta.Attribute]int{} // where in all each mark's latest stretch is
	at := 0
	for _, op := range r.Text {
		n := op.Len()
		for _, a := range op.Attributes {
			if i, ok := open[a]; ok && all[i].At+all[i].Len == at {
				all[i].Len += n
			} else if !long[KeyOf(a)] {
				open[a] = len(all)
				all = append(all, text.Marked{At: at, Len: n, Attribute: a})
			}
		}
		at += n
	}
	slices.SortStableFunc(all, byPosition)
	return all
}

func byPosition(a, b text.Marked) int { return cmp.Compare(a.At, b.At) }

// WithoutDropped is blocks.WithoutDropped for a reading.
func (r Reading) WithoutDropped() (shown Reading, restore delta.Delta) {
	shown.Text, restore = blocks.WithoutDropped(r.Text)
	shown.Long = MoveMarks(r.Long, delta.Invert(restore, shown.Text))
	return shown, restore
}

// Undropped is blocks.Undropped for a reading.
func (r Reading) Undropped() Reading {
	isDropped := func(m text.Marked) bool { return m.Type == blocks.Dropped }
	if blocks.HasDropped(r.Text) {
		r.Text = blocks.Undropped(r.Text)
	}
	return Reading{r.Text, slices.DeleteFunc(slices.Clone(r.Long), isDropped)}
}

// MoveMarks returns where some marks are after a patch. They do not grow at their ends, and go if all their text does.
func MoveMarks(marks []text.Marked, patch delta.Delta) (moved []text.Marked) {
	type retained struct{ from, to, shift int } // in positions before the patch
	var kept []retained
	at, shift := 0, 0
	for _, op := range patch {
		if op.Retain > 0 {
			kept = append(kept, retained{at, at + op.Retain, shift})
		}
		at += op.Retain + op.Delete
		shift += utf8.RuneCountInString(op.Insert) - op.Delete
	}
	kept = append(kept, retained{at, math.MaxInt, shift})
	for _, m := range marks {
		end := m.At + m.Len
		first, _ := slices.BinarySearchFunc(kept, m.At+1, func(k retained, pos int) int { return cmp.Compare(k.to, pos) })
		beyond, _ := slices.BinarySearchFunc(kept, end, func(k retained, pos int) int { return cmp.Compare(k.from, pos) })
		if first < beyond {
			m.At = max(m.At, kept[first].from) + kept[first].shift
			m.Len = min(end, kept[beyond-1].to) + kept[beyond-1].shift - m.At
			moved = append(moved, m)
		}
	}
	return moved
}

// Without returns a text that lacks the marks with some keys.
func Without(d delta.Delta, keys map[Key]bool) delta.Delta {
	if len(keys) == 0 {
		return d
	}
	var out delta.Builder
	for _, op := range d {
		out.Insert(op.Insert, without(op.Attributes, keys))
	}
	return out.Delta()
}

func without(all delta.Attributes, keys map[Key]bool) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(all), func(a delta.Attribute) bool { return keys[KeyOf(a)] })
}

// Widen turns a patch to Text into one to the whole manuscript, which takes no long mark off. Text that it inserts
// within one, or in place of the start of one, comes under it.
func (r Reading) Widen(patch delta.Delta) (delta.Delta, error) {
	const maxWidened = 10_000_000 // marks on the inserts, which take half a gigabyte
	if len(r.Long) == 0 {
		return patch, nil
	}
	listed := 0
	var out delta.Builder
	var open []text.Marked
	next := 0 // the first op from here on that inserts nothing
	at, waiting, long := 0, r.Long, Keys(r.Long)
	for i, op := range patch {
		if op.Insert == "" {
			op.Attributes = without(op.Attributes, long)
			out.Push(op)
			at += op.Len()
			continue
		}
		for next = max(next, i); next < len(patch)-1 && patch[next].Insert != ""; {
			next++
		}
		replaces := patch[next].Delete > 0
		for len(waiting) > 0 && (waiting[0].At < at || replaces && waiting[0].At == at) {
			open, waiting = append(open, waiting[0]), waiting[1:]
		}
		open = slices.DeleteFunc(open, func(m text.Marked) bool { return m.At+m.Len <= at })
		var around delta.Attributes
		for _, m := range open {
			around = append(around, m.Attribute)
		}
		slices.SortFunc(around, byKey)
		out.Insert(op.Insert, around.Apply(op.Attributes))
		if listed += len(around); listed > maxWidened {
			return nil, errors.New("it inserts text in too many places under too many comments")
		}
	}
	return out.Delta(), nil
}

func byKey(a, b delta.Attribute) int {
	return cmp.Or(strings.Compare(a.Type, b.Type), strings.Compare(a.Name, b.Name))
}

// OneByOne divides a patch into small ones, each of which applies after the last. Where a long mark changes over many short
// ones that change too, a patch repeats it for each piece. Here it is changed once, so that it takes one edit.
func OneByOne(patch delta.Delta) iter.Seq[delta.Delta] {
	return func(yield func(delta.Delta) bool) {
		for at, rest := 0, patch; len(rest) > 0; {
			n, retains := 1, rest[0].Retain > 0
			for n < len(rest) && (rest[n].Retain > 0) == retains {
				n++
			}
			if retains {
				for _, change := range byStretch(Reading{Text: rest[:n]}.Marks()) {
					if change[0].Retain += at; !yield(change) {
						return
					}
				}
			} else if !yield(append(delta.Delta{{Retain: at}}, rest[:n]...)) {
				return
			}
			for _, op := range rest[:n] {
				at += op.Len() - op.Delete
			}
			rest = rest[n:]
		}
	}
}

// byStretch returns a patch for each stretch that some marks cover, which sets all of those.
func byStretch(marks []text.Marked) (patches []delta.Delta) {
	slices.SortStableFunc(marks, func(a, b text.Marked) int { return cmp.Or(a.At-b.At, a.Len-b.Len) })
	for i, m := range marks {
		if i == 0 || m.At != marks[i-1].At || m.Len != marks[i-1].Len {
			patches = append(patches, delta.Delta{{Retain: m.At}, {Retain: m.Len}})
		}
		op := &patches[len(patches)-1][1]
		op.Attributes = append(op.Attributes, m.Attribute)
	}
	return patches
}

// rangesType is no manuscript's type of mark, since it is not UTF-8. It sorts after all that are.
const rangesType = "\xffranges"

// Pack returns the reading as one Delta, for a Set to store. After Text comes one more character for each long mark. That
// has the mark itself, and one of rangesType, whose value lists the start and the length of each stretch.
func (r Reading) Pack() delta.Delta {
	var order []delta.Attribute
	ranges := map[delta.Attribute][]byte{}
	for _, m := range r.Long {
		if ranges[m.Attribute] == nil {
			order = append(order, m.Attribute)
		}
		ranges[m.Attribute] = fmt.Appendf(ranges[m.Attribute], "%d+%d ", m.At, m.Len)
	}
	packed := slices.Clip(r.Text)
	for _, a := range order {
		packed = append(packed, delta.Op{Insert: " ", Attributes: delta.Attributes{a, {Type: rangesType, Value: delta.Quote(string(ranges[a]))}}})
	}
	return packed
}

// Unpack is the inverse of Pack.
func Unpack(packed delta.Delta) (r Reading) {
	n := len(packed)
	for n > 0 && packed[n-1].Attributes.Get(rangesType, "") != "" {
		n--
	}
	r.Text = slices.Clip(packed[:n])
	for _, op := range packed[n:] {
		for stretch := range strings.FieldsSeq(strings.Trim(op.Attributes.Get(rangesType, ""), `"`)) {
			m := text.Marked{Attribute: op.Attributes[0]}
			if _, err := fmt.Sscanf(stretch, "%d+%d", &m.At, &m.Len); err == nil {
				r.Long = append(r.Long, m)
			}
		}
	}
	slices.SortStableFunc(r.Long, byPosition)
	return r
}

// PiecesOf measures a Delta.
func PiecesOf(d delta.Delta) Pieces {
	return func(weigh func(delta.Attribute) int64) iter.Seq[text.Piece] {
		return func(yield func(text.Piece) bool) {
			for _, op := range d {
				piece := text.Piece{Len: op.Len(), Breaks: breaksIn(op.Insert), Marks: len(op.Attributes)}
				for _, a := range op.Attributes {
					piece.Weight += weigh(a)
				}
				if !yield(piece) {
					return
				}
			}
		}
	}
}

// breaksIn counts the characters after which a file may have to repeat the marks.
func breaksIn(s string) int {
	return strings.Count(s, blocks.Marker) + strings.Count(s, blocks.LineBreak) + strings.Count(s, blocks.Placeholder)
}

// A layout is some words, and the places where marks start and end among them.
type layout struct {
	words  string
	events []event // by position, ends before starts
}

type event struct {
	at     int
	change int // 1 for a start, and -1 for an end
	mark   *delta.Attribute
}

func lay(words string, marks []text.Marked) layout {
	events := make([]event, 0, 2*len(marks))
	for i := range marks {
		m := &marks[i]
		events = append(events, event{m.At, 1, &m.Attribute}, event{m.At + m.Len, -1, &m.Attribute})
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(a.at-b.at, a.change-b.change) })
	return layout{words, events}
}

// all yields each piece of the words, with the events just before it.
func (l layout) all(yield func(piece string, events []event) bool) {
	for words, events, at := l.words, l.events, 0; words != ""; {
		n := 0
		for n < len(events) && events[n].at == at {
			n++
		}
		size := 0
		for ; size < len(words) && (n == len(events) || at < events[n].at); at++ {
			_, width := utf8.DecodeRuneInString(words[size:])
			size += width
		}
		if !yield(words[:size], events[:n]) {
			return
		}
		words, events = words[size:], events[n:]
	}
}

func (l layout) pieces(weigh func(delta.Attribute) int64) iter.Seq[text.Piece] {
	return func(yield func(text.Piece) bool) {
		var p text.Piece
		for piece, events := range l.all {
			for _, e := range events {
				p.Marks += e.change
				p.Weight += int64(e.change) * weigh(*e.mark)
			}
			p.Len, p.Breaks = utf8.RuneCountInString(piece), breaksIn(piece)
			if !yield(p) {
				return
			}
		}
	}
}

func (l layout) delta() delta.Delta {
	var out delta.Builder
	var open delta.Attributes
	for piece, events := range l.all {
		changes := map[Key]delta.Attribute{}
		for _, e := range events {
			a := *e.mark
			if e.change < 0 {
				a.Value = ""
			}
			changes[KeyOf(a)] = a
		}
		open = open.Apply(slices.SortedFunc(maps.Values(changes), byKey))
		out.Insert(piece, open)
	}
	return out.Delta()
}
