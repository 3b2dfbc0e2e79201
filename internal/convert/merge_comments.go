package convert

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/wordbreak"
)

// restOfWords returns the patch to their text that puts my new comments on what they have typed in place of a part of a word.
// An editor spares the letters that two words share, so a comment on "owls" would otherwise be left on the "s" of "hens".
func (m merger) restOfWords(mine, theirs []*change) delta.Delta {
	var patch delta.Builder
	at := 0
	for _, their := range theirs {
		if their.Format != nil {
			continue
		}
		isInline := len(their.Insert) > 0 && !strings.Contains(their.Insert.Text(), blocks.Marker)
		var comments delta.Attributes
		for _, edge := range []int{their.From, their.To} {
			for len(mine) > 0 && mine[0].To <= edge {
				mine = mine[1:]
			}
			if isInline && len(mine) > 0 && mine[0].From < edge && wordbreak.IsLetter(m.base[edge-1]) && wordbreak.IsLetter(m.base[edge]) {
				isOther := func(a delta.Attribute) bool {
					return a.Type != "comment" || a.Value == "" || slices.Contains(their.Insert[0].Attributes, a)
				}
				comments = comments.Apply(slices.DeleteFunc(slices.Clone(mine[0].Format), isOther))
			}
		}
		patch.Retain(their.From-at, nil).Retain(their.Insert.Len(), comments)
		at = their.To
	}
	return patch.Delta()
}
