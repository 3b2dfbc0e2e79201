package away

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/text"
)

func TestTwoCorrectionsOfOneWordArePointedOut(t *testing.T) {
	for want, acts := range map[string][2]act{
		`doubled true The old [-cat][+dog] sat. at "dogdog"`: {replace("cat", "dog"), replace("cat", "dog")},
		`doubled true The old cat[+s] sat. at "ss"`:          {typeAfter("cat", "s"), typeAfter("cat", "s")},
		"": {replace("old", "big"), replace("cat", "dog")},
	} {
		for _, cuts := range []int{0, 1, 5} {
			if got := meet(story, acts[:1], acts[1:], cuts).reload().straysShown(); got != want {
				t.Errorf("after %d cuts the strays are %q, and not %q", cuts, got, want)
			}
		}
	}
}

func TestAMoveThatAnotherHasOvertakenIsPointedOut(t *testing.T) {
	swap := func(words, before string) act {
		return func(d *text.Doc, by text.Author) []text.Edit {
			at, n := find(d, words)
			to, _ := find(d, before)
			return must(d.Move(by, at, n, to))
		}
	}
	acts := []act{swap("\nC", "\nB"), swap("\nB", "\nA")}
	for mine, w := range map[bool]*writer{true: meet("\nA\nB\nC\nD", acts[:1], acts[1:], 1), false: meet("\nA\nB\nC\nD", acts[1:], acts[:1], 1)} {
		if got, want := w.straysShown(), fmt.Sprintf("overtaken %v A[>\nC] at \"\\nC\"", mine); got != want {
			t.Errorf("it reads %q, with the strays %q and not %q", w.doc.Text(), got, want)
		}
	}
}

func TestAFormatInAMovedPassageIsListed(t *testing.T) {
	const want = "Nobody came, not one of them.[>\nThe old cat sat.] | The old [*cat] sat."
	for _, cuts := range []int{0, 1, 5} {
		if got := meet(story, nil, []act{bold("cat"), moveToEnd("\nThe old cat sat.")}, cuts).changesShown(); got != want {
			t.Errorf("after %d cuts the changes are %q", cuts, got)
		}
	}
}
