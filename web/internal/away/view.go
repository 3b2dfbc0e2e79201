package away

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// context is how many characters on each side of an edit are its surroundings.
const context = 60

// A View is a report as a page gets it. web/src/away.ts describes the fields.
type View struct {
	Changes     []Passage   `json:"changes"`
	Strays      []StrayView `json:"strays"`
	MoreChanges bool        `json:"moreChanges"`
	MoreStrays  bool        `json:"moreStrays"`
}

// A Passage is some changes to a range of the present text, in their surroundings.
type Passage struct {
	Range
	Parts []Part `json:"parts"`
}

// A Part is a stretch of a passage. Its kind is same, added, removed or formatted.
type Part struct {
	Kind string `json:"kind"`
	Text string `json:"text"`
}

// A StrayView is a Stray as it stands in the present text.
type StrayView struct {
	ID    int      `json:"id"`
	Mine  bool     `json:"mine"`
	Was   []Part   `json:"was"`
	Left  *Range   `json:"left,omitempty"`
	Moved *Passage `json:"moved,omitempty"`
}

// View describes the report in terms of the present text.
func (r *Report) View(now delta.Source) View {
	v := View{Changes: []Passage{}, Strays: []StrayView{}, MoreChanges: r.MoreChanges, MoreStrays: r.MoreStrays}
	close := func(a, b spot) bool { return b.From-a.To <= context }
	for _, spots := range groupBy(r.changedSpots(now), close) {
		v.Changes = append(v.Changes, passage(now, spots))
	}
	for _, s := range r.Strays {
		v.Strays = append(v.Strays, s.view(now))
	}
	return v
}

// A spot is a range of a text, and what to show in its place.
type spot struct {
	Range
	parts []Part
}

func (r *Report) changedSpots(now delta.Source) (spots []spot) {
	at := 0
	for _, op := range r.Back {
		here := Range{at, at + op.Retain + op.Delete}
		switch {
		case op.Insert != "":
			spots = append(spots, spot{here, []Part{{"removed", op.Insert}}})
		case op.Delete > 0:
			spots = append(spots, spot{here, []Part{{"added", shorten([]rune(readShown(now, here)))}}})
		case len(op.Attributes) > 0 && readShown(now, here) == "":
			spots = append(spots, spot{here, []Part{{"removed", shorten([]rune(read(now, here)))}}})
		case len(op.Attributes) > 0:
			spots = append(spots, spot{here, []Part{{"formatted", shorten([]rune(read(now, here)))}}})
		}
		at = here.To
	}
	return spots
}

func (s Stray) view(now delta.Source) StrayView {
	v := StrayView{ID: s.ID, Mine: s.Mine, Was: s.Was}
	var targets []spot
	for _, e := range s.unsettled() {
		if e.Typed && v.Left == nil {
			v.Left = &e.Left
		} else if e.Typed {
			v.Left.To = e.Left.To
		}
		if e.Target != nil {
			e = e.asItStands(now)
			targets = append(targets, spot{*e.Target, e.parts([]rune(read(now, e.Left)))})
		}
	}
	if len(targets) > 0 {
		moved := passage(now, targets)
		v.Moved = &moved
	}
	return v
}

func (e Edit) parts(typed []rune) []Part {
	if e.Format != nil {
		return []Part{{"formatted", e.Old}}
	}
	return []Part{{"removed", e.Old}, {"added", shorten(typed)}}
}

func passage(now delta.Source, spots []spot) Passage {
	return Passage{Range{spots[0].From, spots[len(spots)-1].To}, quote(now, spots)}
}

// quote returns some spots with the text between them, and their surroundings in the same blocks.
func quote(text delta.Source, spots []spot) []Part {
	at := spots[0].From
	parts := []Part{{"same", leadIn(readShown(text, Range{at - context, at}))}}
	for _, s := range spots {
		parts = append(parts, Part{"same", shorten([]rune(readShown(text, Range{at, s.From})))})
		parts = append(parts, s.parts...)
		at = s.To
	}
	parts = append(parts, Part{"same", leadOut(readShown(text, Range{at, at + context}))})
	return slices.DeleteFunc(parts, func(p Part) bool { return p.Text == "" })
}

// leadIn starts the text before a change at its block, or else at a word.
func leadIn(s string) string {
	if i := strings.LastIndex(s, "\n"); i >= 0 || len([]rune(s)) < context {
		return s[i+1:]
	}
	return "…" + s[strings.Index(s, " ")+1:]
}

// leadOut ends the text after a change with its block, or else with a word.
func leadOut(s string) string {
	if block, _, ends := strings.Cut(s, "\n"); ends || len([]rune(s)) < context {
		return block
	}
	if i := strings.LastIndex(s, " "); i >= 0 {
		s = s[:i]
	}
	return s + "…"
}

// shorten leaves out the middle of a long text.
func shorten(text []rune) string {
	const gap = " … "
	if len(text) <= mostQuoted+len(gap) {
		return string(text)
	}
	return string(text[:mostQuoted/2]) + gap + string(text[len(text)-mostQuoted/2:])
}

func read(text delta.Source, r Range) string {
	return text.Slice(max(r.From, 0), max(r.From, r.To)).Text()
}

// readShown leaves out tracked changes that have been dropped, which editors hide until they can be deleted.
func readShown(text delta.Source, r Range) string {
	isDropped := func(op delta.Op) bool {
		return slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == blocks.Dropped })
	}
	return slices.DeleteFunc(slices.Clone(text.Slice(max(r.From, 0), max(r.From, r.To))), isDropped).Text()
}

// plainText is a delta.Source without formatting.
type plainText []rune

func (t plainText) Slice(from, to int) delta.Delta {
	to = min(to, len(t))
	return delta.Delta{{Insert: string(t[min(from, to):to])}}
}
