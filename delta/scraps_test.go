package delta

import (
	"strings"
	"testing"
)

func TestRestoreAddsNoScrapTwice(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, scrap string }{
		{"a rare run between rewritten text", "那天我们一起坐船到了码头然后沿着河走了很久。", "那天风大雨急谁也不愿在码头等候末班渡轮靠岸。", "码头"},
		{"a word that both have had, in a passage that is in doubt",
			"[so it was. we sat up on a fox and we sat up on and on. The end]", "[so it was. ]%% %%% %% [fox ]%% %%%% [we]%% %[. The end]", "fox"},
	} {
		if got := restored(c.mine, c.theirs); strings.Count(got, c.scrap) != 1 {
			t.Errorf("%s: got %q", c.name, got)
		}
	}
}

func TestRestoreFindsARareRunThatASalvageHasPutElsewhere(t *testing.T) {
	mine, inMine := seamed("那天雨下了很久。港口。完")
	theirs, inTheirs := seamed("那天[(港口。)雨下了很久。]完")
	if got := Restore(nil, mine, theirs, Origins{Mine: inMine, Theirs: inTheirs}); len(got) > 0 {
		t.Errorf("got %v", got)
	}
}

// A salvage has deleted a word of the base and added a copy. Theirs is about to lose that copy, as the base's word.
func TestRestoreKeepsACopyOfADeletedWord(t *testing.T) {
	for _, word := range []string{"港", "port"} {
		base, theirs := plain("we all sailed to "+word+" at last, and slept"), plain("we all sailed to "+word+" last, and slept")
		mine, copied := known("we all sailed to [" + word + " ]at last, and slept")
		if got := Compose(theirs, Restore(base, mine, theirs, Origins{Delivered: copied, Newer: copied})).Text(); strings.Count(got, word) != 1 {
			t.Errorf("got %q", got)
		}
	}
}
