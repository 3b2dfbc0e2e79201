package delta

import (
	"strings"
	"testing"
)

func TestRebase(t *testing.T) {
	for _, c := range []struct {
		name, base   string
		at, n        int
		typed        string
		theirs, want string
	}{
		{"apart", "one two three", 0, 0, "zero ", "one three", "zero one three"},
		{"the same words are still typed twice", "a b", 2, 0, "the cat ", "a the cat b", "a the cat the cat b"},
		{"their words in my deletion stay", "one two three four", 4, 10, "", "one two new three four", "one new four"},
		{"my words in their deletion stay", "one two three four", 8, 0, "new ", "one four", "one new four"},
		{"within a word that they made longer", "the cat sat", 6, 0, "r", "the cats sat", "the carts sat"},
		{"two words are joined on purpose", "a some thing", 6, 1, "", "a some thing more", "a something more"},
		{"but never by accident", "old ", 4, 0, "mine ", "theirs", "mine theirs"},
	} {
		patch, theirs := new(Builder).Retain(c.at, nil).Insert(c.typed, nil).Delete(c.n).Delta(), plain(c.theirs)
		if got := Compose(theirs, Rebase(plain(c.base), patch, theirs)).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestRebaseFormatsAWordThatHasChangedPlaces(t *testing.T) {
	bold := Attributes{{Type: "bold", Value: "true"}}
	base, theirs := Delta{{Insert: "an orange purple sky"}}, Delta{{Insert: "an purple orange sky"}}
	patch := Delta{{Retain: 3}, {Retain: 6, Attributes: bold}, {Retain: 1}, {Retain: 6, Attributes: bold}}
	want := Delta{{Insert: "an "}, {Insert: "purple", Attributes: bold}, {Insert: " "}, {Insert: "orange", Attributes: bold}, {Insert: " sky"}}
	if got := Compose(theirs, Rebase(base, patch, theirs)); !got.Equal(want) {
		t.Errorf("got %v", got)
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

func TestADeletionSparesATwinBesideAnUnsureMatch(t *testing.T) {
	const base, theirs = "it was long ago then so very very good for all of us", "it was long ago and far away so much and more very good for all of us"
	patch := new(Builder).Retain(strings.LastIndex(base, "very"), nil).Delete(5).Delta()
	if got := Compose(plain(theirs), Rebase(plain(base), patch, plain(theirs))).Text(); got != theirs {
		t.Errorf("got %q", got)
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

func TestAnUnsureDeletionTakesNoCharacter(t *testing.T) {
	for _, c := range []struct {
		base, theirs string
		at           int
	}{{"我的猫和的书", "我的书", 1}, {"我的猫和的书", "我的书", 4}, {"我的书", "我和你的书", 1}} {
		if patch := Rebase(plain(c.base), Delta{{Retain: c.at}, {Delete: 1}}, plain(c.theirs)); len(patch) > 0 {
			t.Errorf("%v: got %v", c, patch)
		}
	}
}
