package book

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stetsync/stet/internal/lab/script"
)

// markKinds gives, for each type, its share of the marks laid (percent) and their greatest length (words) in each
// mode, and the percentage that history mode sets out to remove later.
var markKinds = []markKind{
	{name: "bold", share: 20, words: 3, removed: 20, visibleShare: 25, visibleWords: 1},
	{name: "italic", share: 35, words: 6, removed: 20, visibleShare: 30, visibleWords: 1},
	{name: "link", share: 10, words: 4, removed: 25, visibleShare: 15, visibleWords: 1},
	{name: "comment", share: 35, words: 20, removed: 75, visibleShare: 30, visibleWords: 3},
}

type markKind struct {
	name                       string
	share, words, removed      int
	visibleShare, visibleWords int
}

// A marker formats the text near an editor's cursor.
type marker struct {
	editor   *editor
	rng      *rand.Rand
	prefix   string     // of comment ids
	comments int        // comment ids issued
	steps    int        // mark and unmark steps taken
	doomed   []laidMark // marks waiting to be removed
	backlog  int        // the most that can wait; it sets how long they last
}

type laidMark struct {
	kind, value string
	covered     []cell
}

// step tries to lay one mark or to remove an earlier one.
func (m *marker) step() {
	if m.rng.IntN(m.backlog) < len(m.doomed) {
		m.unmark()
		return
	}
	doc := m.editor.doc
	if doc.length == 0 {
		m.steps++ // a tiny text was cut to nothing
		return
	}
	kind, p := markKinds[0], m.rng.IntN(100)
	for _, kind = range markKinds {
		if p -= kind.share; p < 0 {
			break
		}
	}
	at := min(max(m.editor.cursor+between(m.rng, -400, 200), 0), doc.length-1)
	from, to := doc.words(at, between(m.rng, 1, kind.words))
	if from == to {
		from, to = at, at+1
	}
	value := m.lay(kind.name, from, to)
	if m.rng.IntN(100) < kind.removed {
		m.doomed = append(m.doomed, laidMark{kind.name, value, doc.slice(from, to)})
	}
}

// lay marks a range and returns the mark's value.
func (m *marker) lay(kind string, from, to int) (value string) {
	switch kind {
	case "link":
		value = m.editor.prose.url(m.rng)
	case "comment":
		m.comments++
		value = fmt.Sprint(m.prefix, m.comments)
	}
	m.emit(script.Mark, kind, value, from, to)
	return value
}

// unmark removes a waiting mark, from the first to the last of its characters that are still alive, if any are.
func (m *marker) unmark() {
	i, doc := m.rng.IntN(len(m.doomed)), m.editor.doc
	mark := m.doomed[i]
	m.doomed = slices.Delete(m.doomed, i, i+1)
	live := slices.DeleteFunc(mark.covered, func(c cell) bool { return doc.home[c.id] == nil })
	if len(live) == 0 {
		return
	}
	if mark.kind != "comment" {
		mark.value = ""
	}
	m.emit(script.Unmark, mark.kind, mark.value, doc.position(live[0].id), doc.position(live[len(live)-1].id)+1)
}

func (m *marker) emit(op script.Op, kind, value string, from, to int) {
	m.steps++
	m.editor.out.emit(script.Step{Op: op, By: m.editor.name, At: from, Len: to - from, Type: kind, Value: value})
}

// A plannedMark covers two surviving characters and all between, once due characters have been typed.
type plannedMark struct {
	kind        string
	first, last int32
	due         int
}

// planVisibleMarks chooses words of the final text to mark, each some time after it was typed. A word gets each type
// once at most, and only comments take in the spaces between words, so marks rarely hide or join one another.
func planVisibleMarks(c config, final *text) []plannedMark {
	rng := c.random(streamMarks)
	var starts []int
	cells := final.slice(0, final.length)
	for i, c := range cells {
		if inWord(c.r) && (i == 0 || !inWord(cells[i-1].r)) {
			starts = append(starts, i)
		}
	}
	var plan []plannedMark
	share := 0
	for _, kind := range markKinds {
		share += kind.visibleShare
		order := rng.Perm(len(starts))
		for i := 0; len(plan) < c.marks*share/100; i++ {
			from, to := final.words(starts[order[i%len(order)]], between(rng, 1, kind.visibleWords))
			typed := int(slices.MaxFunc(cells[from:to], func(a, b cell) int { return cmp.Compare(a.id, b.id) }).id) + 1
			wait := rng.IntN((final.typed()-typed)/4 + 1)
			plan = append(plan, plannedMark{kind.name, cells[from].id, cells[to-1].id, typed + wait})
		}
	}
	slices.SortStableFunc(plan, func(a, b plannedMark) int { return cmp.Compare(a.due, b.due) })
	return plan
}

func (m *marker) layPlanned(p plannedMark) {
	doc := m.editor.doc
	m.lay(p.kind, doc.position(p.first), doc.position(p.last)+1)
}
