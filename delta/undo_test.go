package delta_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestABurstOfNestedCommentsIsUndoneInBoundedSteps(t *testing.T) {
	const comments = 150
	plain := delta.Delta{{Insert: strings.Repeat("x", 2*comments)}}
	doc := plain
	var undo delta.Undo
	for i := range comments {
		comment := delta.Attributes{{Type: "comment", Name: fmt.Sprint(i), Value: "true"}}
		patch := new(delta.Builder).Retain(i, nil).Retain(2*(comments-i), comment).Delta()
		undo.Record(delta.Invert(patch, doc), true)
		doc = delta.Compose(doc, patch)
	}
	steps := 0
	for ; undo.CanUndo(); steps++ {
		doc = delta.Compose(doc, undo.Undo(doc))
	}
	if steps < 2 || steps > 5 || len(doc) != 1 || len(doc[0].Attributes) > 0 {
		t.Errorf("%d steps have left %d pieces", steps, len(doc))
	}
}

// Only the newest step may be this large, so the keys that follow must join it.
func TestTypingOverAHugeFormattedTextIsUndoneInOneStep(t *testing.T) {
	var book delta.Builder
	for range 11_000 {
		book.Insert(strings.Repeat("x", 400), nil).Insert("y", delta.Attributes{{Type: "bold", Value: "true"}})
	}
	doc := book.Delta()
	want := doc
	var undo delta.Undo
	for _, patch := range []delta.Delta{{{Insert: "a"}, {Delete: doc.Len()}}, {{Retain: 1}, {Insert: "b"}}} {
		undo.Record(delta.Invert(patch, doc), true)
		doc = delta.Compose(doc, patch)
	}
	if doc = delta.Compose(doc, undo.Undo(doc)); !doc.Equal(want) {
		t.Errorf("%d of %d characters are back; can undo more: %t", doc.Len(), want.Len(), undo.CanUndo())
	}
}
