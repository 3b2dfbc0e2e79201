package blocks

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAnEditOfAnInlineNodeIsMadeToItsPresentValue(t *testing.T) {
	t.Parallel()
	value := func(words string) string {
		if words == "" {
			return ""
		}
		return delta.Quote(fmt.Sprintf(`json:[{"text":%q,"type":"text"}]`, words))
	}
	for _, c := range []struct{ was, now, present, want string }{
		{"Figure 2", "Figure 1", "Figure 2", "Figure 1"},
		{"Old Gibbon.", "See Gibbon.", "Old Gibbon. Bury.", "See Gibbon. Bury."},
		{"Smith", "Smyth", "Smyth", "Smyth"},
		{"a Smith b", "x Smyth b", "a Smyth y", "x Smyth y"},
		{"Gibon", "Gibbon", "Gibons", "Gibbons"},
		{"Old", "", "Old and new", " and new"},
		{"", "One", "Two", "TwoOne"},
	} {
		if got := RebaseInline(value(c.was), value(c.now), value(c.present)); got != value(c.want) {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}

func TestAnInlineNodeThatNobodyElseHasChangedIsStoredAsItIsWritten(t *testing.T) {
	t.Parallel()
	const was, present, now = `"json:[{\"text\":\"<\"}]"`, `"json:[{\"text\":\"\u003c\"}]"`, `"json:[{\"type\":\"text\",\"text\":\">\"}]"`
	if got := RebaseInline(was, now, present); got != now {
		t.Errorf("it gives %s", got)
	}
}
