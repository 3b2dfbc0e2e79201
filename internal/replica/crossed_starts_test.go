package replica

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestWordsAtABlocksStartFollowAllOfItsWords(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nOne. Two.\nEnd.\n"}}
	for name, c := range map[string]struct {
		moved       int
		typed, want string
	}{
		"all of them move":        {9, "Oh ", "\n\nEnd.\nOh One. Two."},
		"some stay":               {5, "Oh ", "\nOh Two.\nEnd.\nOne. "},
		"a paragraph is typed in": {9, "New.\n", "\nNew.\n\nEnd.\nOne. Two."},
	} {
		t.Run(name, func(t *testing.T) {
			crossing(t, start, movingText(1, c.moved, start.Len()), patching(delta.Delta{{Retain: 1}, {Insert: c.typed}}), delta.Delta.Text, c.want)
		})
	}
}
