package delta

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

func TestRestore(t *testing.T) {
	for _, c := range []struct{ name, base, mine, theirs, want string }{
		{"they have part of it", "a z", "a first second third z", "a first other third z", "a first other second third z"},
		{"a deletion is remade", "one two three", "one three", "one two three four", "one three four"},
		{"what they deleted stays deleted", "one two three", "one two three four", "one three", "one three four"},
		{"without a base nothing is deleted", "", "one three four", "one two three", "one two three four"},
		{"mine is longer", "hel", "hello world", "hello wor", "hello world"},
	} {
		theirs := plain(c.theirs)
		if got := Compose(theirs, Restore(plain(c.base), plain(c.mine), theirs, Origins{})).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

// Every word here is unique, so it is clear what the result must hold, and which words must be bold.
func TestRestoreKeepsEveryWordOnce(t *testing.T) {
	bold := Attributes{{Type: "bold", Value: "true"}}
	for seed := range uint64(2000) {
		r, count := rand.New(rand.NewPCG(seed, 2)), 0
		edit := func(words []string, times int) []string {
			words = slices.Clone(words)
			for range times {
				at := r.IntN(len(words) + 1)
				if r.IntN(3) == 0 {
					words = slices.Delete(words, at, min(len(words), at+r.IntN(6)))
					continue
				}
				for i := range 1 + r.IntN(6) {
					count++
					words = slices.Insert(words, at+i, fmt.Sprintf("w%03dx", count))
				}
			}
			return words
		}
		doc := func(words []string, strong string) Delta {
			var b Builder
			for _, w := range words {
				b.Insert(w, map[bool]Attributes{true: bold}[w == strong]).Insert(" ", nil)
			}
			return b.Delta()
		}
		base := edit(nil, 12)
		lost := edit(base, r.IntN(3)) // what both have, and base lacks
		mine, theirs := edit(lost, 1+r.IntN(3)), edit(lost, r.IntN(3))
		if len(mine) == 0 {
			continue
		}
		strong := mine[r.IntN(len(mine))]
		got := Compose(doc(theirs, ""), Restore(doc(base, ""), doc(mine, strong), doc(theirs, ""), Origins{}))
		for _, w := range slices.Concat(base, mine, theirs) {
			b, m, th := slices.Contains(base, w), slices.Contains(mine, w), slices.Contains(theirs, w)
			n := strings.Count(got.Text(), w)
			marked := slices.ContainsFunc(got, func(o Op) bool { return o.Insert == w && o.Attributes.Equal(bold) })
			want := !b || m && th
			// Where both added a word and then edited around it, or deleted the words beside it, keeping too much is allowed.
			if want && n == 0 || n > 1 && !(m && th) || slices.Equal(lost, base) && n != map[bool]int{true: 1}[want] || want && w == strong && !marked {
				t.Errorf("seed %d: %s occurs %d times\nbase   %v\nmine   %v\ntheirs %v\ngot    %v", seed, w, n, base, mine, theirs, got)
				break
			}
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

func TestRestoreKeepsWhatIsLeftOfADeliveredWord(t *testing.T) {
	base, origins := plain("the cats"), Origins{Delivered: slices.Repeat([]bool{true}, 7)}
	if got := Compose(base, Restore(base, plain("the cat"), base, origins)).Text(); got != "the cat" {
		t.Errorf("got %q", got)
	}
}

func TestRestoreFindsOneWordBesideALongPaste(t *testing.T) {
	paste := ""
	for i := range 2 * maxDistance {
		paste += fmt.Sprintf("word%d ", i)
	}
	theirs := plain("their shared ending")
	got := Compose(theirs, Restore(nil, plain("my shared "+paste), theirs, Origins{})).Text()
	if n := strings.Count(got, "shared"); n != 1 {
		t.Errorf("the word is there %d times", n)
	}
}

func TestRestoreGoesByOriginsWhereTheOrderDiffers(t *testing.T) {
	const mine, theirs = "at the harbour we waited all night long ", "we waited all night long at the harbour "
	bold := Attributes{{Type: "bold", Value: "true"}}
	formatted := Delta{{Insert: theirs[:32]}, {Insert: "harbour", Attributes: bold}, {Insert: " "}}
	copied := slices.Concat(slices.Repeat(Seams{{Loose: true}}, 25), slices.Repeat(Seams{{Loose: true, Layer: 1}}, 15))

	if got := Restore(nil, plain(mine), formatted, Origins{Theirs: copied}); len(got) > 0 {
		t.Errorf("a copy: got %v", got)
	}
	if got := Compose(formatted, Restore(nil, plain(mine), formatted, Origins{})).Text(); got != mine+"at the harbour " {
		t.Errorf("what somebody else may have typed: got %q", got)
	}
	delivered := slices.Concat(slices.Repeat([]bool{true}, 15), make([]bool, 25))
	if got := Restore(nil, plain(mine), formatted, Origins{Delivered: delivered}); len(got) > 0 {
		t.Errorf("what theirs is known to have had: got %v", got)
	}
	// Mine adds nothing here, so to take the copy away would lose it.
	if got := Restore(plain(mine), plain(mine), formatted, Origins{Theirs: copied}); len(got) > 0 {
		t.Errorf("text of the base: got %v", got)
	}
}
