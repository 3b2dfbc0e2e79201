package delta

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestMerge(t *testing.T) {
	for _, c := range []struct{ name, base, mine, theirs, want string }{
		{"apart", "one two three", "zero one two three", "one three", "zero one three"},
		{"a deletion is remade", "one two three", "one three", "one two three four", "one three four"},
		{"their words in my deletion stay", "one two three four", "one four", "one two new three four", "one new four"},
		{"no stray letters", "a. cat sat. z", "a. z", "a. concatenate satisfies. z", "a. concatenate satisfiesz"},
		{"no stray words", "Start. Feed the cat.\nEnd", "Start. End", "Start. Walking to the harbour\nEnd", "Start. Walking to the harbourEnd"},
		{"my words in their deletion stay", "one two three four", "one two new three four", "one four", "one new four"},
		{"my changed word stays whole", "the cat sat", "the cart sat", "the sat", "the cartsat"},
		{"a whole sentence", "Hi. The cat.", "Hi. The dog. The cat.", "Hi. ", "Hi. The dog. "},
		{"the same insertion", "a b", "a lost text b", "a lost text b c", "a lost text b c"},
		{"mine is longer", "a b", "a lost text here b", "a lost te b", "a lost text here b"},
		{"theirs is longer", "a b", "a lost te b", "a lost text here b", "a lost text here b"},
		{"longer within a word", "hel", "hello world", "hello wor", "hello world"},
		{"after a third writer's", "a\n", "a\nlost text here", "a\nother. lost text", "a\nother. lost text here"},
		{"different insertions", "a b", "a the cat b", "a the dog b", "a the dog the cat b"},
		{"a common phrase", "", "And then she said no. ", "And then she said yes. ", "And then she said yes. And then she said no. "},
		{"both ends of a word", "word", "words", "sword", "swords"},
		{"both change a word", "a b c", "a x c", "a y c", "a yx c"},
	} {
		theirs := plain(c.theirs)
		if got := Compose(theirs, Merge(plain(c.base), plain(c.mine), theirs)).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

// Every word here is unique, so it is clear what the result must hold, and which words must be bold.
func TestMergeKeepsEveryWordOnce(t *testing.T) {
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
		got := Compose(doc(theirs, ""), Merge(doc(base, ""), doc(mine, strong), doc(theirs, "")))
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

// book returns prose of about 600,000 characters with a small vocabulary, and a copy changed in 5,000 places.
func book() (a, b Delta, patch Delta) {
	r := rand.New(rand.NewPCG(3, 3))
	word := func() string {
		return fmt.Sprintf("%x%s", 1<<8+r.IntN(1+r.IntN(3000)), []string{" ", " ", " ", ". "}[r.IntN(4)])
	}
	var x, p Builder
	for range 140_000 {
		x.Insert(word(), Attributes(nil).Apply(randomChange(r)))
	}
	for range 5000 {
		p.Retain(r.IntN(190), nil).Insert(word(), nil).Delete(r.IntN(20)).Retain(r.IntN(9), randomChange(r))
	}
	a, patch = x.Delta(), p.Delta()
	return a, Compose(a, patch), patch
}

func TestDiffOfABookIsSmall(t *testing.T) {
	a, b, patch := book()
	d := Diff(a, b)
	if !Compose(a, d).Equal(b) || len(d.Text()) > len(patch.Text())*3/2 {
		t.Errorf("the diff is wrong, or inserts %d characters where %d were typed", len(d.Text()), len(patch.Text()))
	}
}

func BenchmarkBook(b *testing.B) {
	x, y, _ := book()
	data, same, other := x.AppendJSON(nil), plain(strings.Repeat("a b ", 150_000)), plain(strings.Repeat("a b b ", 100_000))
	for name, f := range map[string]func(){
		"diff":            func() { Diff(x, y) },
		"diff repetitive": func() { Diff(same, other) },
		"diff unrelated":  func() { Diff(x, other) },
		"merge":           func() { Merge(x, y, x) },
		"marshal":         func() { x.AppendJSON(nil) },
		"unmarshal":       func() { new(Delta).UnmarshalJSON(data) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}
