package player

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
)

// moveWordsOf does as after a triple click in the nth paragraph. It cuts the words, and pastes them on a new last line of the same
// style. It removes the emptied line never, before the paste or after it, and calls pause before the paste.
func (h *hand) moveWordsOf(nth, removal int, pause func()) {
	lineOf := func() (start, end int) {
		lines := strings.Split(h.Doc().Text(), "\n")
		start = len(strings.Join(lines[:nth+1], "\n"))
		return start, start + 1 + len(lines[nth+1])
	}
	start, end := lineOf()
	marker, words := h.Doc().Slice(start, start+1), h.Doc().Slice(start+1, end)
	h.patch(start+1, end-start-1, nil, view.Manner{Cut: true})
	if removal == 1 {
		h.patch(start, 1, nil, view.Manner{})
	}
	h.note("cuts " + words.Text())
	pause()
	h.patch(h.Doc().Len(), 0, delta.Delta{{Insert: "\n", Attributes: marker[0].Attributes}}, view.Manner{})
	h.patch(h.Doc().Len(), 0, words, view.Manner{Paste: true})
	if removal == 2 {
		start, _ = lineOf()
		h.patch(start, 1, nil, view.Manner{})
	}
	h.note("pastes")
}

// Whatever a writer does within a paragraph, while a co-editor cuts and pastes all of its words, ends as if it had come first.
func linesFollowTheirWords(seed uint64) (*table, bool) {
	const plain = "¶AaBbCc{block=heading:¶}DdEeFf¶GgHhIi¶JjKkLl"
	t, twin := newTable(seed, plain), newTable(seed, plain)
	nth, removal := t.IntN(3), t.IntN(3)
	own := "ABCDEFGHI"[3*nth:][:3]
	others := strings.Replace("ABCDEFGHIJKL", own, "", 1)
	t.part()
	for range 1 + t.IntN(3) {
		if d, ok := t.ben.choose("type type replace backspace retype mark", others); ok && (d.verb != "mark" || strings.HasPrefix(d.with, "block")) {
			t.ben.perform(d)
			twin.ben.perform(d)
		}
	}
	if !strings.ContainsAny(t.ben.Doc().Text(), own) { // a move saves the words from that
		return t, true
	}
	twin.ben.moveWordsOf(nth, removal, func() {})
	t.ann.moveWordsOf(nth, removal, func() {
		switch t.IntN(4) {
		case 0:
			t.ann.sync()
			t.maybeCut()
		case 1:
			t.merge()
		}
	})
	if t.IntN(2) == 0 {
		t.ben.sync()
	}
	t.merge()
	return t, t.same(fmt.Sprint(t.ann.paragraphs("", false)), fmt.Sprint(twin.ben.paragraphs("", false)))
}

func TestLawsOfLines(t *testing.T) {
	t.Parallel()
	checkLaw(t, linesFollowTheirWords)
}

func TestAMarkThatEndsWithMovedWordsTakesInNoNewParagraph(t *testing.T) {
	t.Parallel()
	inEveryOrder(t, "¶A fox¶The ¶End", func(ann, ben *hand) {
		ann.on("fox", "move", "The ")
		ann.merge()
		ann.on("The fox", "mark", "link=x")
		ben.on("fox", "enter", "¶New")
	}, reads("¶A ¶{link=x:The fox}¶New¶End"))
}
