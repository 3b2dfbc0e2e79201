//go:build linux

package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A typist keeps a manuscript short, so that edits, marks and tombstones keep meeting.
type typist struct {
	*rand.Rand
	next          rune
	paste, longer int
	desks         map[string]*desk
}

// A desk is what a typist has of one manuscript. It writes as the Go client's own methods do, but learns the edits.
type desk struct {
	*view.Writer
	clipboard string
	touched   map[rune]bool // the letters that this run has typed or deleted, which its undo may take away
	moved     map[rune]bool // its undo may delete these again, if the move had saved them from a co-editor's deletion
}

func (t *typist) desk(doc string, l *replica.Manuscript) *desk {
	if t.desks[doc] == nil {
		t.desks[doc] = &desk{Writer: view.NewWriter(l), touched: map[rune]bool{}, moved: map[rune]bool{}}
	}
	return t.desks[doc]
}

// still manuscripts have no moves by typists, so that where a tab's text lands can be told from the stored order.
func still(doc string) bool { return doc == "web1" || doc == "two" }

// act makes one action, and fails if that does not show as it was asked for.
func (t *typist) act(doc string, l *replica.Manuscript) (Event, error) {
	var (
		d      = t.desk(doc, l)
		e      = Event{What: "made"}
		was    = l.Doc().Delta()
		before = []rune(was.Text())
		at     = t.IntN(len(before) + 1)
		n      = min(1+t.IntN(1+t.IntN(12)), len(before)-at)
		want   = func() string { return string(before[:at]) + e.Typed + string(before[at+len([]rune(e.Deleted)):]) }
		edits  []text.Edit
		err    error
	)
	switch roll := t.IntN(100); {
	case t.paste > 0:
		e.Typed, t.paste = noise(t.Rand, t.paste), 0
		edits, err = d.Insert(at, e.Typed, view.Manner{Irreversible: true})
	case n > 0 && roll < 22:
		edits, err = d.Mark(at, n, t.attribute(), view.Manner{})
	case n > 0 && roll < 23:
		edits, err = l.Act(false, func(by text.Author) ([]text.Edit, error) { return l.Doc().Keep(by, at, n, text.Claim{Verdict: true}) })
	case n > 0 && roll < 25 && !still(doc):
		n = min(n*n, len(before)-at)
		rest, to := slices.Concat(before[:at], before[at+n:]), t.IntN(len(before)-n+1)
		want = func() string { return string(rest[:to]) + string(before[at:at+n]) + string(rest[to:]) }
		for _, r := range before[at : at+n] {
			d.moved[r] = true
		}
		switch {
		case t.IntN(3) == 0:
			e.Got, e.Deleted = undoing, string(before[at:at+n])
			edits, err = d.cutAndPaste(at, e.Deleted, to)
		case to > at:
			edits, err = d.Move(at, n, to+n, view.Manner{})
		default:
			edits, err = d.Move(at, n, to, view.Manner{})
		}
	case n > 0 && roll < 25+min(len(before)/15/(1+t.longer), 50):
		e.Deleted = string(before[at : at+n])
		how := view.Manner{Verdict: t.IntN(8) == 0, Cut: t.IntN(16) == 0 && !still(doc)}
		if edits, err = d.Delete(at, n, how); how.Cut {
			d.clipboard = e.Deleted
		}
	case roll >= 97:
		e.Got, want = undoing, l.Doc().Text
		edits, err = d.undo(l.Doc(), []int{1, 1, 2, 3, -1}[t.IntN(5)], &e)
	case roll == 96 && n > 0:
		edits, err = d.deleteAndUndo(l.Doc(), at, n, &e)
		want = was.Text
	case roll == 95 && d.clipboard != "":
		e.Got, want = pasting, l.Doc().Text // what co-editors have done to the passage since it was cut comes along
		edits, err = d.paste(at)
	default:
		e.Typed = []string{"a", " ", "é ", "the ", "\n"}[t.IntN(5)]
		if t.IntN(3) == 0 && (t.next-firstMarked)%markedPerRun < markedPerRun-3 {
			e.Typed, t.next = string([]rune{t.next, t.next + 1, t.next + 2, ' '}), t.next+3
		}
		edits, err = d.Insert(at, e.Typed, view.Manner{})
	}
	for _, r := range e.Typed + e.Deleted {
		d.touched[r] = true
	}
	if got := l.Doc().Text(); err == nil && got != want() {
		err = fmt.Errorf("an edit at %d does not show as it was made: %s", at, asJSON(editsOf(edits)))
	}
	e.Edits = editsOf(edits)
	return e, err
}

func (t *typist) attribute() delta.Attribute {
	a := []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "italic", Value: "true"},
		{Type: "link", Value: fmt.Sprintf(`"https://example.org/%d"`, t.IntN(3))},
		{Type: "comment", Name: fmt.Sprint("c", t.IntN(3)), Value: "true"}}[t.IntN(4)]
	if t.IntN(2) == 0 {
		a.Value = ""
	}
	return a
}

// undo takes back so many steps, or with -1 makes one again. It notes the marked letters that go.
func (d *desk) undo(doc *text.Doc, steps int, e *Event) (edits []text.Edit, err error) {
	take := d.Undo
	if steps < 0 {
		take, steps = d.Redo, -steps
	}
	for ; steps > 0 && err == nil; steps-- {
		gone := count([]Piece{{Insert: doc.Text()}})
		var more []text.Edit
		more, err = take()
		edits = append(edits, more...)
		for _, r := range doc.Text() {
			gone[r]--
		}
		endsRescue := slices.ContainsFunc(more, func(e text.Edit) bool { return e.Kind == text.Hide && e.Claim.Size == text.Weakest })
		for r, n := range gone {
			switch {
			case n <= 0:
			case d.touched[r]:
				e.Deleted += string(r)
			case endsRescue && d.moved[r]: // it is not noted, so the letter counts as lost unless somebody else has deleted it
			default:
				err = fmt.Errorf("an undo takes away %U, which is a co-editor's", r)
			}
		}
	}
	return edits, err
}

func (d *desk) paste(at int) ([]text.Edit, error) {
	patch := delta.Delta{{Retain: at}, {Insert: d.clipboard}}[1-min(at, 1):]
	d.clipboard = ""
	return d.Edit(view.Change{Patch: patch}, view.Manner{Paste: true})
}

func (d *desk) cutAndPaste(at int, passage string, to int) ([]text.Edit, error) {
	cut, err := d.Delete(at, len([]rune(passage)), view.Manner{Cut: true})
	d.clipboard = passage
	pasted, errPaste := d.paste(to)
	return append(cut, pasted...), errors.Join(err, errPaste)
}

// deleteAndUndo must leave the text and its formatting as they were.
func (d *desk) deleteAndUndo(doc *text.Doc, at, n int, e *Event) ([]text.Edit, error) {
	was := doc.Delta()
	e.Got, e.Deleted = undoing, string([]rune(was.Text())[at:at+n])
	edits, err := d.Delete(at, n, view.Manner{})
	back, errUndo := d.Undo()
	if err = errors.Join(err, errUndo); err == nil && !slices.Equal(glyphsOf(piecesOf(was)), glyphsOf(piecesOf(doc.Delta()))) {
		err = fmt.Errorf("undoing a deletion at %d does not bring back what was there", at)
	}
	return append(edits, back...), err
}

// tag puts a comment of its own, which nobody removes, on some marked character and the two after it.
func tag(name string, pick int) func(*replica.Manuscript) (Event, error) {
	return func(l *replica.Manuscript) (Event, error) {
		text := []rune(l.Doc().Delta().Text())
		for i := range text {
			if at := (pick + i) % len(text); marked(text[at]) {
				covered := text[at:min(at+3, len(text))]
				edits, err := l.Mark(at, len(covered), delta.Attribute{Type: "comment", Name: name, Value: "true"})
				return Event{What: "made", Text: name, Linked: string(covered), Edits: editsOf(edits)}, err
			}
		}
		return Event{}, nil
	}
}

// noise is text that hardly compresses.
func noise(r *rand.Rand, n int) string {
	text := make([]rune, n)
	for i := range text {
		text[i] = 0x4E00 + r.Int32N(20000)
	}
	return string(text)
}
