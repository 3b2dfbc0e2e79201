package delta

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var texts = flag.Uint64("texts", 500, "how many random texts to restore")

// known parses a text in which brackets mark what both sides have had.
func known(s string) (doc Delta, marks []bool) {
	in := false
	for _, r := range s {
		if r == '[' || r == ']' {
			in = r == '['
		} else {
			marks = append(marks, in)
		}
	}
	return plain(strings.NewReplacer("[", "", "]", "").Replace(s)), marks
}

func restored(mine, theirs string) string {
	m, had := known(mine)
	t, seen := known(theirs)
	return Compose(t, Restore(nil, m, t, Origins{Delivered: had, Seen: seen})).Text()
}

func TestRestoreDeletesWithoutABaseOnlyWhatWasSeen(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, want string }{
		{"each side's deletion holds", "[one three four five]", "[one two three five]", "one three five"},
		{"their words in my deletion stay", "[one four]", "[one two ]new [three four]", "one new four"},
		{"a word that they made longer stays", "[the sat]", "[the cat]s[ sat]", "the cats sat"},
		{"a word that I replaced", "[the ]dog [sat]", "[the cat sat]", "the dog sat"},
		{"a word that I made shorter", "[the cat sat]", "[the cats sat]", "the cat sat"},
		{"a word that they made shorter is not lost", "[the cats sat]", "[the cat sat]", "the cats sat"},
		{"the last word", "[one two.]", "[one two three.]", "one two."},
		{"a comma", "[one two]", "[one, two]", "one two"},
		{"new words like the old ones", "the cat [the dog]", "[the dog]", "the cat the dog"},
		{"and the other way round", "[the dog ]the cat", "[the dog ]", "the dog the cat"},
		{"my word starts one of theirs", "[we ate] a [today]", "[we ate] big apples [today]", "we ate big apples a today"},
		{"their word starts mine", "[we ate] apples [today]", "[we ate] a [today]", "we ate a apples today"},
		{"my word ends theirs", "[and] he [went]", "[and] she [went]", "and she he went"},
		{"we both typed one short word there", "[we ate] fish in [town]", "[we ate] in [town]", "we ate in fish in town"},
		{"a word in another place", "[so we sat and waited long]", "[we sat and waited long so]", "so we sat and waited long"},
	} {
		if got := strings.TrimSpace(restored(c.mine, c.theirs)); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

// Words repeat as in prose, so that the two texts can be aligned wrongly.
func TestRestoreLosesNoWordThatNeitherSideDeleted(t *testing.T) {
	deleted, back := 0, 0
	for seed := range *texts {
		r := rand.New(rand.NewPCG(seed, 0))
		zipf := rand.NewZipf(r, 1.1, 2, 3000)
		words := make([]string, 20+r.IntN(400))
		for i := range words {
			words[i] = fmt.Sprintf("w%d ", zipf.Uint64())
		}
		want, dead := map[string]int{}, make([]bool, len(words))
		branch := func(name string) string {
			kept := slices.Clone(words)
			for range r.IntN(6) {
				from := r.IntN(len(words))
				for i := range min(len(words)-from, 1+r.IntN([]int{2, 5, 30}[r.IntN(3)])) {
					kept[from+i], dead[from+i] = "", true
				}
			}
			for i := range r.IntN(6) {
				at, typed := r.IntN(len(kept)), fmt.Sprint(name, i, " ")
				if from := max(0, at+r.IntN(40)-30); name == "mine" && from < len(words) && r.IntN(2) == 0 { // a paste from near by
					typed = strings.Join(words[from:min(len(words), from+1+r.IntN(20))], "")
				}
				kept[at] += "]" + typed + "["
				for _, w := range strings.Fields(typed) {
					want[w]++
				}
			}
			return "[" + strings.Join(kept, "")
		}
		got := strings.Fields(restored(branch("mine"), branch("theirs")))
		for i, w := range words {
			if dead[i] {
				deleted++
			} else {
				want[strings.TrimSpace(w)]++
			}
		}
		for _, w := range got {
			if want[w]--; want[w] < 0 {
				back++
			}
		}
		for w, n := range want {
			if n > 0 {
				t.Errorf("seed %d loses %s", seed, w)
			}
		}
	}
	t.Logf("%d of %d deleted words came back", back, deleted)
}
