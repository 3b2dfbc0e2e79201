package delta

import (
	"strings"
	"testing"
)

// names reads a name for each character, or a dot for none.
func names(s string) Names { return Names(strings.ReplaceAll(s, ".", "\x00")) }

// Another laptop has deleted the old character too, and does not know of the salvage.
func TestRestoreLetsNoOldCharacterStandForAnother(t *testing.T) {
	for _, c := range []struct {
		base, mine, inMine string
		other              Delta
	}{
		{"我的书很好", "我的猫很好", "a..de", Delta{{Retain: 1}, {Delete: 2}}},
		{"我，，很好", "我，很好", "acde", Delta{{Retain: 1}, {Delete: 1}}},
		{"我，，很好", "我，很好", "abde", Delta{{Retain: 2}, {Delete: 1}}},
	} {
		base, old := plain(c.base), names("abcde")
		patch := Restore(base, plain(c.mine), base, Origins{InBase: old, InMine: names(c.inMine), InTheirs: old})
		if got := Compose(Compose(base, patch), Transform(patch, c.other, true)).Text(); got != c.mine {
			t.Errorf("%v: got %q", c, got)
		}
	}
}

func TestADeletionTakesNoOtherCharacter(t *testing.T) {
	for _, c := range []struct {
		base, inBase, theirs, inTheirs string
		at                             int
		want                           string
	}{
		{"我的书", "abc", "我的书", "a.c", 1, "我的书"},
		{"我的的书", "abcd", "我的书", "abd", 2, "我的书"},
		{"我的的书", "abcd", "我的书", "acd", 2, "我书"},
		{"我的猫和的书", "", "我的书", "", 1, "我的书"},
		{"我的猫和的书", "", "我的书", "", 4, "我的书"},
		{"我的书", "", "我和你的书", "", 1, "我和你的书"},
	} {
		patch, theirs := Delta{{Retain: c.at}, {Delete: 1}}, plain(c.theirs)
		if got := Compose(theirs, RebaseNamed(plain(c.base), patch, theirs, names(c.inBase), names(c.inTheirs))).Text(); got != c.want {
			t.Errorf("%v: got %q", c, got)
		}
	}
}

func TestRestoreKeepsAWordThatBothSidesChanged(t *testing.T) {
	for _, c := range []struct{ mine, theirs string }{{"[C丞D]", "[丞CDJ]"}, {"[C, D]", "[, CDJ]"}} {
		if got := restored(c.mine, c.theirs); !strings.Contains(got, "C") || !strings.Contains(got, "D") {
			t.Errorf("%v: got %q", c, got)
		}
	}
}

func TestASparedDeletionSplitsNoEarlierWord(t *testing.T) {
	patch := Delta{{Retain: 4}, {Insert: "dis"}, {Retain: 13}, {Delete: 4}}
	for _, c := range []struct{ base, theirs, want string }{
		{"the colouring of the sea\n", "the colour of the sea\n", "the discolour of sea\n"},
		{"the colouring of the sea\n", "the colouring of sea\n", "the discolouring of sea\n"},
	} {
		if got := Compose(plain(c.theirs), Rebase(plain(c.base), patch, plain(c.theirs))).Text(); got != c.want {
			t.Errorf("%v: got %q", c, got)
		}
	}
}
