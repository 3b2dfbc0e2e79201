package replica

import (
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestTypingIsNotLeftAloneAndStruckByAVerdict(t *testing.T) {
	t.Parallel()
	strikeAndAccept := func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
		marks, _ := doc.Mark(by, 5, 12, struck)
		hides, err := doc.Hide(by, 5, 12, asVerdict)
		return append(marks, hides...), err
	}
	isSound := func(d delta.Delta) string {
		const back, alone = "\nOne. It sure rains. A End.", "\nOne.sure  End."
		if d.Text() == back || d.Equal(delta.Delta{{Insert: alone}}) {
			return "sound"
		}
		return string(d.AppendJSON(nil))
	}
	typing := patching(delta.Delta{{Retain: 9}, {Insert: "sure "}})
	crossing(t, delta.Delta{{Insert: "\nOne. It rains. A End."}}, strikeAndAccept, typing, isSound, "sound")
}
