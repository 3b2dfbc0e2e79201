package delta

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var texts = flag.Uint64("texts", 500, "how many random texts to merge")

// marked reads a text of which the other has had what is in [brackets], never had what is in {braces}, and may have
// what is in <angles> from a salvage.
func marked(s string) (doc Delta, chars []Char) {
	var text []rune
	kin := Unknown
	for _, r := range s {
		if i := strings.IndexRune("[{<]}>", r); i >= 0 {
			kin = []Kinship{Had, Never, Copied, Unknown, Unknown, Unknown}[i]
			continue
		}
		c := Chars(plain(string(r)))[0]
		c.Kin = kin
		text, chars = append(text, r), append(chars, c)
	}
	return plain(string(text)), chars
}

func merged(mine, theirs string) string {
	_, m := marked(mine)
	doc, t := marked(theirs)
	patch, _ := Merge(m, t)
	return Compose(doc, patch).Text()
}

// restore merges a text whose history is unknown into one that still shows what it has changed since base.
func restore(base, mine, theirs Delta) Delta {
	m, old, shown := Chars(mine), Chars(base), Chars(theirs)
	for i := range m {
		m[i].Unsure = true
	}
	var t []Char
	b, now := flatten(base).text, flatten(theirs).text
	around(gap{0, len(b), 0, len(now)}, matchWords(b, now), func(g gap, same match) {
		for _, c := range old[g.a0:g.a1] {
			c.Kin, c.Dead = Had, true
			t = append(t, c)
		}
		for _, c := range shown[g.b0:g.b1] {
			c.Was = nil
			t = append(t, c)
		}
		for i, c := range shown[same.b : same.b+same.n] {
			c.Kin, c.Was = Had, old[same.a+i].Format
			t = append(t, c)
		}
	})
	patch, _ := Merge(m, t)
	return patch
}

func TestRestore(t *testing.T) {
	for _, c := range []struct{ name, base, mine, theirs, want string }{
		{"they have part of it", "a z", "a first second third z", "a first other third z", "a first other second third z"},
		{"a deletion is remade", "one two three", "one three", "one two three four", "one three four"},
		{"what they deleted stays deleted", "one two three and so on to ten", "one two three and so on to ten more", "one three and so on to ten", "one three and so on to ten more"},
		{"but not beside my change, where I may have typed it again", "one two three", "one two three four", "one three", "one two three four"},
		{"without a base nothing is deleted", "", "one three four", "one two three", "one two three four"},
	} {
		theirs := plain(c.theirs)
		if got := Compose(theirs, restore(plain(c.base), plain(c.mine), theirs)).Text(); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

// Every word here is unique, so it is clear what the result must hold, and which words must be bold.
func TestRestoreKeepsEveryWordOnce(t *testing.T) {
	bold := Attributes{{Type: "bold", Value: "true"}}
	near := func(words []string, w string) []string {
		i := slices.Index(words, w)
		return words[max(0, i-3):min(len(words), i+4)]
	}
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
		got := Compose(doc(theirs, ""), restore(doc(base, ""), doc(mine, strong), doc(theirs, "")))
		for _, w := range slices.Concat(base, mine, theirs) {
			b, m, th := slices.Contains(base, w), slices.Contains(mine, w), slices.Contains(theirs, w)
			n := strings.Count(got.Text(), w)
			marked := slices.ContainsFunc(got, func(o Op) bool { return o.Insert == w && o.Attributes.Equal(bold) })
			want := !b || m && th
			// Where both added a word and then edited around it, keeping too much is allowed. So it is if theirs has deleted
			// a word within three of a change in mine.
			exact := slices.Equal(lost, base) && (!b || !m || th || slices.Equal(near(base, w), near(mine, w)))
			if want && n == 0 || n > 1 && !(m && th) || exact && n != map[bool]int{true: 1}[want] || want && w == strong && !marked {
				t.Errorf("seed %d: %s occurs %d times\nbase   %v\nmine   %v\ntheirs %v\ngot    %v", seed, w, n, base, mine, theirs, got)
				break
			}
		}
	}
}

func TestRestoreFindsOneWordBesideALongPaste(t *testing.T) {
	paste := ""
	for i := range 2 * maxDistance {
		paste += fmt.Sprintf("word%d ", i)
	}
	theirs := plain("their shared ending")
	got := Compose(theirs, restore(nil, plain("my shared "+paste), theirs)).Text()
	if n := strings.Count(got, "shared"); n != 1 {
		t.Errorf("the word is there %d times", n)
	}
}

// Base, mine and theirs are aligned two at a time, and those alignments can disagree about which "of the" is new.
func TestRestoreKeepsNewWordsThatLookOld(t *testing.T) {
	const base, mine = "one of the end", "one of the red and blue of the end"
	theirs := plain("one new of the end")
	for _, base := range []string{base, "one gone of the end"} {
		if got := Compose(theirs, restore(plain(base), plain(mine), theirs)).Text(); strings.Count(got, "of the") != 2 {
			t.Errorf("from %q: got %q", base, got)
		}
	}
}

func TestRestoreDeletesWithoutABaseOnlyWhatWasSeen(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, want string }{
		{"their deletion holds", "[one three four five]", "[one three five]", "one three five"},
		{"but is in doubt if I have deleted too", "[one three four five]", "[one two three five]", "one three four five"},
		{"their words in my deletion stay", "[one four]", "[one two ]new [three four]", "one new four"},
		{"what they added to a word stays, as in an exact merge", "[the sat]", "[the cat]s[ sat]", "the s sat"},
		{"a word that I replaced", "[the ]dog [sat]", "[the cat sat]", "the dog sat"},
		{"a word that I made shorter", "[the cat sat]", "[the cats sat]", "the cat sat"},
		{"a word that they made shorter is not lost", "[the cats sat]", "[the cat sat]", "the cats sat"},
		{"the last word", "[one two.]", "[one two three.]", "one two."},
		{"a comma", "[one two]", "[one, two]", "one two"},
		{"new words like the old ones", "the cat [the dog]", "[the dog]", "the cat the dog"},
		{"and the other way round", "[the dog ]the cat", "[the dog ]", "the dog the cat"},
		{"my word starts one of theirs", "[we ate ]a [today]", "[we ate ]big apples [today]", "we ate big apples a today"},
		{"their word starts mine", "[we ate ]apples [today]", "[we ate ]a [today]", "we ate a apples today"},
		{"my word ends theirs", "[and ]he [went]", "[and ]she [went]", "and she he went"},
		{"we both typed one short word there", "[we ate ]fish in [town]", "[we ate ]in [town]", "we ate in fish in town"},
		{"a word in another place", "[so we sat and waited long]", "[we sat and waited long so]", "so we sat and waited long"},
	} {
		if got := strings.TrimSpace(merged(c.mine, c.theirs)); got != c.want {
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
		mine, theirs := branch("mine"), branch("theirs")
		got := strings.Fields(merged(mine, theirs))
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

func TestRestoreAddsNoScrapTwice(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, scrap string }{
		{"a word that both have had, in a passage that is in doubt",
			"[so it was. we sat up on a fox and we sat up on and on. The end]", "[so it was. ]%% %%% %% [fox ]%% %%%% [we]%% %[. The end]", "fox"},
	} {
		if got := merged(c.mine, c.theirs); strings.Count(got, c.scrap) != 1 {
			t.Errorf("%s: got %q", c.name, got)
		}
	}
}

func TestRestoreKeepsAWordThatBothSidesChanged(t *testing.T) {
	for _, c := range []struct{ mine, theirs string }{{"[C丞D]", "[丞CDJ]"}, {"[C, D]", "[, CDJ]"}} {
		if got := merged(c.mine, c.theirs); !strings.Contains(got, "C") || !strings.Contains(got, "D") {
			t.Errorf("%v: got %q", c, got)
		}
	}
}

func TestWhatOneSideNeverHadIsNotTakenForItsOwn(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, want string }{
		{"the same words", "we ate in the town today", "we ate {in the park }today", "we ate in the park in the town today"},
		{"a rare word", "so Zanzibar it is", "so {to Zanzibar }it is", "so to Zanzibar Zanzibar it is"},
		{"a rare word that may be mine", "so Zanzibar it is", "so <Zanzibar >it is", "so Zanzibar it is"},
		{"a word like one that I deleted", "we sat town", "[we sat ]{in }[town]", "we sat in town"},
		{"a newer word like one that they have", "we sat {down in the }town", "[we sat in town]", "we sat down in the town"},
		{"no spaces", "我的书。", "[我]{的猫}[。]", "我的猫的书。"},
		{"a word that a new sign splits", "[we sail]{-}[ed]", "[we ]{(}[sailed]", "we (sail-ed"},
	} {
		if got := merged(c.mine, c.theirs); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestRestoreLeavesOneOfTwoEqualWordsWhicheverAnotherDeletes(t *testing.T) {
	const want = "it was very good"
	for _, mine := range []string{want, "[" + want + "]"} {
		_, m := marked(mine)
		theirs, chars := marked("[it was very very good]")
		patch, _ := Merge(m, chars)
		for _, other := range []Delta{nil, {{Retain: 7}, {Delete: 5}}, {{Retain: 12}, {Delete: 5}}} {
			if got := Compose(Compose(theirs, patch), Transform(patch, other, true)).Text(); got != want {
				t.Errorf("%s with %v: got %q", mine, other, got)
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
	if got := merged(mine.String()+"[one]", "[one ]"+theirs.String()); !strings.Contains(got, "one") {
		t.Errorf("got %q", got)
	}
}

// Two letters can be aligned in any number of ways. Whichever is found, what theirs has had becomes just what mine shows.
func TestAnyAlignmentGivesMine(t *testing.T) {
	for seed := range *texts {
		r := rand.New(rand.NewPCG(seed, 3))
		toss := func() (s string) {
			for range r.IntN(80) {
				s += []string{"正", "反"}[r.IntN(2)]
			}
			return s
		}
		if mine := toss(); merged(mine, "["+toss()+"]") != mine {
			t.Errorf("seed %d", seed)
		}
	}
}

func TestTwinsNeedNoComparing(t *testing.T) {
	_, mine := marked("ab{x}cd")
	doc, theirs := marked("{y}dabc")
	for i, j := range map[int]int{0: 2, 1: 3, 3: 4, 4: 1} {
		mine[i].Twin, theirs[j].Twin = int32(j+1), int32(i+1)
	}
	mine[0].Dead, mine[4].Format = true, &Attributes{{Type: "bold", Value: "true"}}
	patch, guessed := Merge(mine, theirs)
	want := Delta{{Insert: "y"}, {Insert: "d", Attributes: *mine[4].Format}, {Insert: " bxc"}}
	if got := Compose(doc, patch); !got.Equal(want) || guessed || mine[0].At != Deleted || mine[2].At != 4 {
		t.Errorf("got %v, guessed %v, with %v", got, guessed, mine)
	}
}
