package delta

import (
	"slices"
	"strings"
	"testing"
)

// veiled returns a text, and the same as it is compared with mine, if what is in brackets has the given kinship.
func veiled(mine Delta, theirs string, k Kinship) (doc, veil Delta) {
	doc, marks := known(theirs)
	kin := make([]Kinship, len(marks))
	for i := range kin {
		if marks[i] {
			kin[i] = k
		}
	}
	return doc, Veil(mine, doc, kin)
}

func TestWhatIsVeiledIsNotTakenForMine(t *testing.T) {
	for _, c := range []struct {
		name, base, mine, theirs string
		kin                      Kinship
		want                     string
	}{
		{"the same words", "", "we ate in the town today", "we ate [in the park ]today", Unlikely, "we ate in the park in the town today"},
		{"a rare word", "", "so Zanzibar it is", "so [to Zanzibar ]it is", Never, "so to Zanzibar Zanzibar it is"},
		{"a rare word that may be mine", "", "so Zanzibar it is", "so [Zanzibar ]it is", Unlikely, "so Zanzibar it is"},
		{"a long passage that may be", "", "so it is as it was and so on", "so [it is as it was and ]so on", Unlikely, "so it is as it was and so on"},
		{"a word like one that I deleted", "we sat in town", "we sat town", "we sat [in ]town", Never, "we sat in town"},
		{"no spaces", "", "我的书。", "我[的猫]。", Never, "我的猫的书。"},
		{"the letter that veils", "", "a 𐐀 b", "a [x ]b", Never, "a x 𐐀 b"},
	} {
		theirs, veil := veiled(plain(c.mine), c.theirs, c.kin)
		if got := Compose(theirs, Restore(plain(c.base), plain(c.mine), veil, Origins{})).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestADeletionThatBothMadeTakesNoEqualWord(t *testing.T) {
	const base = "we saw the cat the dog and all"
	for _, c := range []struct {
		at, n        int
		theirs, want string
	}{
		{7, 8, "we saw the dog and all", "we saw the dog and all"},
		{11, 8, "we saw the dog and all", "we saw the dog and all"},
		{7, 16, "we saw the dog and all", "we saw and all"},
		{3, 4, "we saw the dog and all", "we the dog and all"},
	} {
		patch, theirs := new(Builder).Retain(c.at, nil).Delete(c.n).Delta(), plain(c.theirs)
		if got := Compose(theirs, Rebase(plain(base), patch, theirs)).Text(); got != c.want {
			t.Errorf("deleting %q: got %q, want %q", base[c.at:c.at+c.n], got, c.want)
		}
	}
}

// Base, mine and theirs are aligned two at a time, and those alignments can disagree about which "of the" is new.
func TestRestoreKeepsNewWordsThatLookOld(t *testing.T) {
	const base, mine = "one of the end", "one of the red and blue of the end"
	theirs := plain("one new of the end")
	for _, base := range []string{base, "one gone of the end"} {
		if got := Compose(theirs, Restore(plain(base), plain(mine), theirs, Origins{})).Text(); strings.Count(got, "of the") != 2 {
			t.Errorf("from %q: got %q", base, got)
		}
	}
}

func TestRestoreTakesNoNewerWordForADeletedOne(t *testing.T) {
	mine, newer := known("we sat [down in the ]town")
	for _, c := range []struct{ base, theirs string }{{"we sat in town", "we sat town"}, {"", "[we sat in town]"}} {
		theirs, seen := known(c.theirs)
		patch := Restore(plain(c.base), mine, theirs, Origins{Newer: newer, Seen: seen})
		if got := Compose(theirs, patch); !got.Equal(mine) || !strings.Contains(patch.Text(), "down in the") {
			t.Errorf("%v: got %q, by adding %q", c, got.Text(), patch.Text())
		}
	}
}

func TestRestoreLeavesOneOfTwoEqualWordsWhicheverAnotherDeletes(t *testing.T) {
	theirs, seen := known("[it was very very good]")
	mine, had := known("[it was very good]")
	for _, patch := range []Delta{Restore(theirs, mine, theirs, Origins{}), Restore(nil, mine, theirs, Origins{Delivered: had, Seen: seen})} {
		for _, other := range []Delta{nil, {{Retain: 7}, {Delete: 5}}, {{Retain: 12}, {Delete: 5}}} {
			if got := Compose(Compose(theirs, patch), Transform(patch, other, true)); !got.Equal(mine) {
				t.Errorf("with %v: got %q", other, got.Text())
			}
		}
	}
}

func TestRestoreKeepsAWordThatASalvageHasPutElsewhere(t *testing.T) {
	var mine, theirs strings.Builder
	for _, s := range []string{"and so we sat and waited all night long ", "while the rain went on falling on the town ", "until the boats came home with the tide "} {
		mine.WriteString("[" + s + "]new ")
		theirs.WriteString("[" + s + "]")
	}
	m, had := known(mine.String() + "[one]")
	doc, seen := known("[one ]" + theirs.String())
	got := Compose(doc, Restore(nil, m, doc, Origins{Delivered: had, Seen: seen, Theirs: slices.Repeat(Seams{{Loose: true}}, doc.Len())})).Text()
	if !strings.Contains(got, "one") {
		t.Errorf("got %q", got)
	}
}

func TestADeletionSparesATwinBesideAnUnsureMatch(t *testing.T) {
	const base, theirs = "it was long ago then so very very good for all of us", "it was long ago and far away so much and more very good for all of us"
	patch := new(Builder).Retain(strings.LastIndex(base, "very"), nil).Delete(5).Delta()
	if got := Compose(plain(theirs), Rebase(plain(base), patch, plain(theirs))).Text(); got != theirs {
		t.Errorf("got %q", got)
	}
}

// Mine has split a word, and theirs has typed before it. What is hidden in each must not match.
func TestRestoreKeepsBothHalvesOfAWordThatANewSignSplits(t *testing.T) {
	mine, had := known("[we sail]-[ed]")
	_, newer := known("we sail[-]ed")
	theirs, seen := known("[we ]([sailed]")
	got := Compose(theirs, Restore(nil, mine, theirs, Origins{Delivered: had, Newer: newer, Seen: seen})).Text()
	if !strings.Contains(got, "sail-ed") {
		t.Errorf("got %q", got)
	}
}
