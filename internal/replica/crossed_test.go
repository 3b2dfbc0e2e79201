package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

type deed func(*text.Doc, text.Author) ([]text.Edit, error)

// crossing has Ann and Bob each change a text unseen by the other, and checks what both end with, however the later catches up.
func crossing(t *testing.T, start delta.Delta, ann, bob deed, read func(delta.Delta) string, want string) {
	crossingIn(t, []bool{true, false}, start, ann, bob, read, want)
}

func crossingIn(t *testing.T, orders []bool, start delta.Delta, ann, bob deed, read func(delta.Delta) string, want string) {
	for _, isAnnFirst := range orders {
		t.Run(fmt.Sprintf("both cold, Ann first %v", isAnnFirst), func(t *testing.T) {
			s := leaveUntilCold(t, start, ann, bob)
			if !isAnnFirst {
				slices.Reverse(s.away)
			}
			s.returnTogether()
			s.catchUp()
			if s.settle(); read(s.ann.Doc().Delta()) != want {
				t.Errorf("it reads %.200s, not %.200s", read(s.ann.Doc().Delta()), want)
			}
		})
	}
	for _, cuts := range []int{0, 1, 6} {
		for _, isAnnFirst := range orders {
			t.Run(fmt.Sprintf("%d cuts, Ann first %v", cuts, isAnnFirst), func(t *testing.T) {
				meeting{cuts: cuts, isAnnFirst: isAnnFirst}.play(t, start, ann, bob, read, want)
				meeting{cuts: cuts, isAnnFirst: isAnnFirst, isOffline: true}.play(t, start, ann, bob, read, want)
				meeting{cuts: cuts, isAnnFirst: isAnnFirst, isUnheard: true}.play(t, start, ann, bob, read, want)
			})
		}
	}
}

// A meeting is one way for the later laptop to catch up.
type meeting struct {
	cuts       int
	isAnnFirst bool
	isUnheard  bool // it loses its connection just after sending, before the cuts
	isOffline  bool // it hears nothing until after the cuts
}

func (m meeting) play(t *testing.T, start delta.Delta, ann, bob deed, read func(delta.Delta) string, want string) {
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	do := func(a *actor, d deed) {
		_, err := a.Act(false, func(by text.Author) ([]text.Edit, error) { return d(a.Doc(), by) })
		s.ok(err)
	}
	first, later := s.open(1, nil), s.open(2, nil)
	do(first, patching(start))
	s.ok(s.sync(first))
	s.ok(s.sync(later))
	do(first, ann)
	do(later, bob)
	if !m.isAnnFirst {
		first, later = later, first
	}
	if m.isOffline {
		later.link.Close()
	}
	s.ok(s.sync(first))
	if m.isUnheard {
		s.bob = first
		s.saveUnheard(later)
	}
	for range m.cuts {
		s.ok(s.service.Cut())
		s.ok(s.sync(first))
	}
	if m.isUnheard || m.isOffline {
		s.comeBack(later)
	}
	for _, a := range []*actor{later, first} {
		s.ok(s.sync(a))
		if got := read(a.Doc().Delta()); got != want {
			t.Errorf("it reads %.200s, not %.200s, after %+v", got, want, m)
		}
	}
}

func patching(patch delta.Delta) deed {
	return func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Edit(by, patch) }
}

func movingText(at, n, to int) deed {
	return func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Move(by, at, n, to) }
}

func tableMarker(path string, isEnd bool) delta.Op {
	marks := delta.Attributes{{Type: "end", Value: "true"}, {Type: "in", Value: `"table:t` + path + `"`}}
	if !isEnd {
		marks = marks[1:]
	}
	return delta.Op{Insert: "\n", Attributes: marks}
}

// cellsOf returns a cell of three characters for each letter. That is its text, and names its column.
func cellsOf(row, letters string) (cells delta.Delta) {
	for letter := range strings.SplitSeq(letters, "") {
		path := "/tableRow:" + row + "/tableCell:" + strings.ToLower(letter)
		cells = append(cells, tableMarker(path, false), delta.Op{Insert: letter}, tableMarker(path, true))
	}
	return cells
}

func rowOf(row, letters string) delta.Delta {
	return append(cellsOf(row, letters), tableMarker("/tableRow:"+row, true))
}

func wordsIn(n *blocks.Node) string {
	words := n.Text
	for _, child := range n.Content {
		words += wordsIn(child)
	}
	return words + map[string]string{"tableCell": "|", "tableRow": "/", "sidenote": "|"}[n.Type]
}

func asTree(d delta.Delta) string { return wordsIn(blocks.Read(d)) }

func TestCellsStayInTheirRowsAndColumns(t *testing.T) {
	t.Parallel()
	table := append(rowOf("1", "ABC"), tableMarker("", true))
	addRow := patching(slices.Concat(delta.Delta{{Retain: 10}}, rowOf("2", "abc")))
	crossing(t, table, movingText(0, 3, 9), addRow, asTree, "B|C|A|/b|c|a|/")
	replaceColumn := patching(slices.Concat(delta.Delta{{Retain: 3}, {Delete: 3}, {Retain: 3}}, cellsOf("1", "D")))
	crossing(t, table, replaceColumn, addRow, asTree, "A||C|D|/a|b|c||/")
}

func TestBothWritersWordsStayInAnInlineNode(t *testing.T) {
	t.Parallel()
	content := func(words string) delta.Attribute {
		return delta.Attribute{Type: inlineContent, Value: fmt.Sprintf("%q", `json:[{"text":"`+words+`","type":"text"}]`)}
	}
	saying := func(words string) deed {
		return patching(delta.Delta{{Retain: 1}, {Retain: 1, Attributes: delta.Attributes{content(words)}}})
	}
	start := delta.Delta{{Insert: "\n"}, {Insert: "\ufffc", Attributes: delta.Attributes{{Type: "atom", Value: `"sidenote"`}, content("Old Gibbon.")}}}
	crossing(t, start, saying("See Gibbon."), saying("Old Gibbon. <Bury> too."), asTree, "See Gibbon. <Bury> too.|")

	count := func(d delta.Delta) string {
		return fmt.Sprint(strings.Count(asTree(d), "x"), strings.Count(asTree(d), "y"), strings.Count(asTree(d), "|"))
	}
	crossing(t, start, saying(strings.Repeat("x", 9000)), saying(strings.Repeat("y", 9000)), count, "9000 9000 2")
}

// Release 1.1 kept text just by taking its suggestion off.
func TestAVerdictYieldsToOneThatAnEarlierReleaseHasSaved(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "is "}, {Insert: "not ", Attributes: delta.Attributes{struck}}, {Insert: "so"}}
	accept := func(doc *text.Doc, by text.Author) ([]text.Edit, error) { return doc.Hide(by, 3, 4, asVerdict) }
	reject := patching(delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{{Type: "deletion", Name: "d"}}}})
	bobFirst := []bool{false}
	crossingIn(t, bobFirst, start, accept, reject, delta.Delta.Text, "is not so")
	acceptToo := patching(delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{oldVerdict}}})
	crossing(t, start, accept, acceptToo, delta.Delta.Text, "is so")
}

func TestAReaderSeesNoTextThatAnEarlierReleaseHasDropped(t *testing.T) {
	t.Parallel()
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	ann, reader := s.open(1, nil), s.open(2, nil)
	reader.options.ReadOnly = true
	s.ok(s.sync(ann))
	_, err = ann.Edit(delta.Delta{{Insert: "is "}, {Insert: "not ", Attributes: delta.Attributes{struck, oldVerdict}}, {Insert: "so"}})
	s.ok(err)
	s.ok(s.sync(ann))
	var watched delta.Delta
	reader.Doc().Watch(func(patch delta.Delta) { watched = delta.Compose(watched, patch) })
	check := func(when, want string) {
		s.ok(s.sync(reader))
		if got := reader.Doc().Text(); got != want || watched.Text() != want {
			t.Errorf("%s it reads %q, and its patches give %q", when, got, watched.Text())
		}
	}
	check("at first", "is so")
	for _, cutting := range []func(*text.Cut){nil, func(*text.Cut) {}, func(*text.Cut) {}} {
		reader.options.Cutting = cutting
		s.ok(s.service.Cut())
		check("after a cut", "is so")
	}
	reader.SetReadOnly(false)
	check("as a writer", "is so")
	_, err = reader.Edit(delta.Delta{{Retain: 3}, {Insert: "quite "}})
	s.ok(err)
	check("after an edit", "is quite so")
	if s.ok(s.sync(ann)); ann.Doc().Text() != "is quite so" || reader.Doc().Unsent() > 0 {
		t.Errorf("a co-editor reads %q", ann.Doc().Text())
	}
}
