package away

import (
	"cmp"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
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

// A Part is a stretch of a passage.
type Part struct {
	Kind string `json:"kind"`
	Text string `json:"text"`
}

// A StrayView is a stray as it stands in the present text.
type StrayView struct {
	ID   int    `json:"id"`
	Kind string `json:"kind"`
	Mine bool   `json:"mine"`
	Was  []Part `json:"was"`
	Left Range  `json:"left"`
}

// View describes the report in terms of the present text.
func (r *Report) View(doc *text.Doc) View {
	r.tidy(doc)
	v := View{Changes: []Passage{}, Strays: r.viewStrays(doc), MoreChanges: r.moreChanges, MoreStrays: r.moreStrays}
	var spots []spot
	for _, c := range r.changes {
		where := c.ranges(doc)[0]
		if c.kind == suggested {
			c.kind = formatted
		}
		next := spot{where, []Part{{c.kind, cmp.Or(c.text, readShort(doc, where))}}}
		if c.kind == moved { // it may have other changes within it
			v.Changes = append(v.Changes, passage(doc, []spot{next}))
		} else {
			spots = append(spots, next)
		}
	}
	for _, group := range groupBy(spots, func(a, b spot) bool { return b.From-a.To <= context }) {
		v.Changes = append(v.Changes, passage(doc, group))
	}
	slices.SortStableFunc(v.Changes, func(a, b Passage) int { return cmp.Compare(a.From, b.From) })
	return v
}

// viewStrays leaves out those whose words somebody has removed since.
func (r *Report) viewStrays(doc *text.Doc) []StrayView {
	list := []StrayView{}
	for i := range r.strays {
		s := &r.strays[i]
		if ranges := s.ranges(doc); len(ranges) > 0 {
			// If they have been parted since, the first part stands for all, so that no other words are taken for theirs.
			list = append(list, StrayView{s.id, s.kind, s.mine, s.was, ranges[0]})
		}
	}
	return list
}

// A spot is a range of a text, and what to show in its place.
type spot struct {
	Range
	parts []Part
}

func passage(now delta.Source, spots []spot) Passage {
	return Passage{Range{spots[0].From, spots[len(spots)-1].To}, quote(now, spots)}
}

// quote returns some spots with the text between them, and their surroundings in the same blocks.
func quote(text delta.Source, spots []spot) []Part {
	at := spots[0].From
	parts := []Part{{same, leadIn(read(text, Range{at - context, at}))}}
	for _, s := range spots {
		parts = append(parts, Part{same, readShort(text, Range{at, s.From})})
		parts = append(parts, s.parts...)
		at = max(at, s.To)
	}
	parts = append(parts, Part{same, leadOut(read(text, Range{at, at + context}))})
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

// readShort is shorten of read, and does not read what that leaves out.
func readShort(text delta.Source, r Range) string {
	if r.len() <= 2*mostQuoted {
		return shorten([]rune(read(text, r)))
	}
	return shorten([]rune(read(text, Range{r.From, r.From + mostQuoted}) + read(text, Range{r.To - mostQuoted, r.To})))
}

// plainText is a delta.Source without formatting.
type plainText []rune

func (t plainText) Slice(from, to int) delta.Delta {
	to = min(to, len(t))
	return delta.Delta{{Insert: string(t[min(from, to):to])}}
}
