package replica

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// The fallback compares Deltas, and a Delta repeats a mark on each piece of text under it. So 4,000 nested comments take
// gigabytes. The fallback therefore sets the costliest marks of a crowded text aside: it neither reads nor changes them.
// They stay as the service has them, and take in what is inserted under them, just as when somebody types.

const (
	freePieces  = 8         // that any mark may cover, since that costs in proportion to their number
	maxRepeated = 128 << 20 // bytes that all marks may take on further pieces
)

// A markKey is a mark without its value.
type markKey struct{ typ, name string }

func keyOf(a delta.Attribute) markKey { return markKey{a.Type, a.Name} }

// A use says how much a mark matters to the fallback. The lowest are set aside first.
type use int

const (
	longComment use = iota
	otherMark
	takenOff // somewhere, by the laptop's unsent edits
	putOn    // by those; it is never set aside, as it would be lost
)

// asideMarks are those that the fallback has set aside.
type asideMarks map[markKey]bool

func (aside asideMarks) has(a delta.Attribute) bool { return aside[keyOf(a)] }

// readings are what the fallback compares.
type readings struct {
	base    delta.Delta // the laptop's text without its unsent edits
	change  delta.Delta // just what those do to it
	shared  []view.Move // the characters that base and mine both have, if those edits have moved any
	mine    delta.Delta
	current delta.Delta
	alike   bool // mine and current are the same, even in what is set aside
	aside   asideMarks
	leftOut bool // the laptop's unsent edits have taken off some mark that is set aside
	unshown
}

// read returns the readings, given the service's text and how many items of the outbox have been logged.
func (m *Manuscript) read(current *text.Doc, logged int) (r readings) {
	unsent := m.outbox.items[logged:]
	doc := m.state.Doc.Logged()
	doc.LimitMarks(0)
	_ = overlay(doc, m.outbox.items[:logged]) // they all show already, so they fit

	own := map[markKey]use{}
	for _, it := range unsent {
		if e := &it.edit; it.kind == manuscriptlog.Edits && e.Kind == text.Mark {
			key := markKey{e.Key.Type, e.Key.Name}
			own[key] = max(own[key], takenOff)
			if e.Value != "" {
				own[key] = putOn
			}
		}
	}
	r.aside = asideMarks{}
	for _, crowded := range []*text.Doc{current, doc, m.state.Doc} {
		r.aside.makeRoomIn(crowded, own)
	}
	for key := range r.aside {
		r.leftOut = r.leftOut || own[key] == takenOff
	}
	r.current, r.base, r.mine = r.aside.read(current), r.aside.read(doc), r.aside.read(m.state.Doc)
	r.alike = r.mine.Equal(r.current) && (len(r.aside) == 0 || slices.Equal(m.state.Doc.Marks(), current.Marks()))

	// This follows each character, so a deletion or a move that has been undone is no change.
	doc.WatchLimited(min(len(r.aside), 1), func(patch delta.Delta) { r.change = patch })
	before, newest := doc.IDs(0, doc.Len()), doc.NewestID()
	doc.Replace(m.state.Doc.Clone())
	r.unshown = readUnshown(doc, editsIn(unsent), before, newest)
	if stay, moved := view.Compare(before, doc.IDs(0, doc.Len())); len(moved) > 0 {
		r.shared = append(stay, moved...)
	}
	if len(r.aside) > 0 { // the patches have listed only some marks
		var words delta.Builder
		for _, op := range r.change {
			op.Attributes = nil
			words.Push(op)
		}
		r.change = words.Delta()
		r.change = delta.Compose(r.change, delta.Diff(delta.Compose(r.base, r.change), r.mine))
	}
	return r
}

func bytesOf(a delta.Attribute) int64 { return int64(48 + len(a.Type) + len(a.Name) + len(a.Value)) }

// makeRoomIn sets marks aside if a text is too crowded to read. All its long comments go, or a recovered paragraph would
// bring back those that a restore has cleared away. Then others go until there is room.
func (aside asideMarks) makeRoomIn(doc *text.Doc, own map[markKey]use) {
	var total int64
	for piece := range doc.Pieces(bytesOf) {
		total += piece.Weight
	}
	if total <= maxRepeated {
		return
	}
	marks := slices.DeleteFunc(doc.Marks(), func(m text.Marked) bool { return aside.has(m.Attribute) })
	edges := edgesOf(marks)
	costs, rank := map[markKey]int64{}, map[markKey]use{}
	total = 0
	for _, m := range marks {
		first, _ := slices.BinarySearch(edges, m.At)
		end, _ := slices.BinarySearch(edges, m.At+m.Len)
		key := keyOf(m.Attribute)
		if end-first <= freePieces || own[key] == putOn {
			continue
		}
		cost := int64(end-first-freePieces) * bytesOf(m.Attribute)
		costs[key] += cost
		total += cost
		if rank[key] = own[key]; !protocol.IsAnchor(m.Attribute) {
			rank[key] = max(rank[key], otherMark)
		}
	}
	if total <= maxRepeated {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(costs), func(a, b markKey) int {
		return cmp.Or(cmp.Compare(rank[a], rank[b]), cmp.Compare(costs[b], costs[a]), compareKeys(a, b))
	}) {
		if rank[key] > longComment && total <= maxRepeated {
			return
		}
		aside[key] = true
		total -= costs[key]
	}
}

func compareKeys(a, b markKey) int {
	return cmp.Or(strings.Compare(a.typ, b.typ), strings.Compare(a.name, b.name))
}

// edgesOf returns the positions at which some marks start or end, in order.
func edgesOf(marks []text.Marked) (edges []int) {
	for _, m := range marks {
		edges = append(edges, m.At, m.At+m.Len)
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// read returns a text with all its other marks, whatever limit it has for display.
func (aside asideMarks) read(doc *text.Doc) delta.Delta {
	if len(aside) == 0 {
		return doc.Unlimited()
	}
	marks := slices.DeleteFunc(doc.Marks(), func(m text.Marked) bool { return aside.has(m.Attribute) })
	letters, at := []rune(doc.Text()), 0
	var out delta.Builder
	var open []text.Marked
	for _, edge := range append(edgesOf(marks), len(letters)) {
		var format delta.Attributes
		for _, m := range open {
			format = append(format, m.Attribute)
		}
		// Marks lists a name twice if it was first used under two cuts.
		format = slices.CompactFunc(format, func(a, b delta.Attribute) bool { return keyOf(a) == keyOf(b) })
		out.Insert(string(letters[at:edge]), format)
		at = edge
		open = slices.DeleteFunc(open, func(m text.Marked) bool { return m.At+m.Len == at })
		for ; len(marks) > 0 && marks[0].At == at; marks = marks[1:] {
			open = append(open, marks[0])
		}
		slices.SortFunc(open, func(a, b text.Marked) int { return compareKeys(keyOf(a.Attribute), keyOf(b.Attribute)) })
	}
	return out.Delta()
}
