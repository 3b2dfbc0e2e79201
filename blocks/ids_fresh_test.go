package blocks

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
)

func paragraphSaying(words string) *Node { return New("paragraph", &Node{Type: "text", Text: words}) }

func pathsIn(text delta.Delta) (paths []string) {
	for _, op := range text {
		if in := stringIn(op.Attributes, "in"); in != "" {
			paths = append(paths, in)
		}
	}
	return paths
}

func TestRestylingAParagraphRenamesNoContainer(t *testing.T) {
	above := func(first *Node) *Node {
		row := func(a, b string) *Node {
			return New("tableRow", New("tableCell", paragraphSaying(a)), New("tableCell", paragraphSaying(b)))
		}
		return New("doc", first, New("table", row("Name", "Fee"), row("Alice", "100")))
	}
	quoted := func() *Node { return above(New("blockquote", paragraphSaying("The fees."))) }
	text, _ := Write(above(paragraphSaying("The fees.")))
	file := quoted()
	KeepIDs(file, Read(text))
	imported, _ := Write(file)
	patch, _ := Diff(text, quoted())
	for _, after := range []delta.Delta{imported, delta.Compose(text, patch)} {
		if !slices.Equal(pathsIn(after)[1:], pathsIn(text)) {
			t.Errorf("%q has become %q", pathsIn(text), pathsIn(after))
		}
	}
}

func TestTwoFilesThatRestyleDifferentParagraphsShareNoID(t *testing.T) {
	plain := func() *Node { return New("doc", paragraphSaying("She stayed."), paragraphSaying("Nobody came.")) }
	var paths []string
	for i := range 2 {
		file := plain()
		file.Content[i] = New("bulletList", New("listItem", file.Content[i]))
		KeepIDs(file, plain())
		text, _ := Write(file)
		paths = append(paths, pathsIn(text)...)
	}
	if paths[0] == paths[1] {
		t.Errorf("both are in %s", paths[0])
	}
}
