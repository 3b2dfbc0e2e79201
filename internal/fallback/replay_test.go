package fallback

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

// edit reads a patch in which "|" is a line break, (this) is typed and <this> is deleted. It returns that with its base.
func edit(s string) (base, change delta.Delta) {
	var text, patch delta.Builder
	mode := ' '
	for _, r := range strings.ReplaceAll(s, "|", "\n") {
		switch {
		case strings.ContainsRune("()<>", r):
			mode = r
		case mode == '(':
			patch.Insert(string(r), nil)
		case mode == '<':
			text.Insert(string(r), nil)
			patch.Delete(1)
		default:
			text.Insert(string(r), nil)
			patch.Retain(1, nil)
		}
	}
	return text.Delta(), patch.Delta()
}

func TestReplay(t *testing.T) {
	for _, c := range []struct{ name, edit, current, want, skipped string }{
		{"beside another's change", "|a<|b>|c", "|a|b|C", "|a|C", ""},
		{"the same, deleted with the next line break", "|a|<b|>c", "|a|b|C", "|a|C", "|"},
		{"deleted here, changed there", "|a<|b>|c", "|a|B|c", "|a|B|c", "|b"},
		{"deleted by both", "|a<|b>|c", "|a|c", "|a|c", ""},
		{"deleted here, moved and changed there", "<|a>|b", "|b|A", "|b|A", "|a"},
		{"one of two twins is left", "|a<|yes>|yes|c", "|a|yes|c|d", "|a|yes|c|d", "|yes"},
		{"a twin of another paragraph", "|yes|a(|yes)", "|yes|a", "|yes|a|yes", ""},
		{"a co-editor has added the same", "|a(|Yes.)|b", "|a|Yes.|b", "|a|Yes.[|Yes.]|b", ""},
		{"typed again in a paragraph that has gone", "|a|b(c)<c>|d", "|a|d", "|a[|bc]|d", ""},
		{"a word that may be left of the next paragraph", "|He <left.>|She left.|c", "|He left.|c", "|He left.[|He ]|c", "left."},
		{"the rest has gone", "|a( x)|b|c", "|a", "|a x", ""},
		{"joined to a changed paragraph", "|a<|>b", "|a|B", "|a|B[|ab]", "|"},
		{"far apart in a paragraph", "|a b c d e f g (x )h i", "|A b c d e f g h i", "|A b c d e f g x h i", ""},
		{"a deletion far apart", "|a b c d e f g <h >i", "|A b c d e f g h i", "|A b c d e f g h i[|a b c d e f g i]", "h "},
		{"close in a paragraph", "|a b c <d >e", "|a B c d e", "|a B c d e[|a b c e]", "d "},
		{"with neighbours that occur twice", "|x a b c( y)|z a b c", "|X a b c", "|X a b c[|x a b c y]", ""},
	} {
		base, change := edit(c.edit)
		patch, skipped := Replay(base, change, doc(c.current))
		listed := ""
		for _, s := range skipped {
			listed += strings.ReplaceAll(s.Text, "\n", "|")
		}
		if got := delta.Compose(doc(c.current), patch); !got.Equal(doc(c.want)) || listed != c.skipped {
			t.Errorf("%s: got %v and %q, want %s and %q", c.name, got, listed, c.want, c.skipped)
		}
	}
}

func TestCompleteListsWhatTheTextHasAlready(t *testing.T) {
	base, change := edit("|a|(new|)b|c")
	for _, current := range []string{"|a|new|b|c", "|a|new|b|C"} {
		patch, skipped := Complete(base, change, doc(current))
		if len(patch) > 0 || !reflect.DeepEqual(skipped, []Skipped{{Present: true, Text: "\nnew"}}) {
			t.Errorf("into %s: got %v and %v", current, patch, skipped)
		}
	}
}

func TestADeletionIsSaidToBeInDoubt(t *testing.T) {
	for change, inDoubt := range map[string]bool{"|a<|Yes.>|b": true, "|a(|Yes.)|b": false} {
		base, change := edit(change)
		if said := Describe(Replay(base, change, base)); strings.Contains(said, "others had typed again") != inDoubt {
			t.Errorf("of %v it says %q", change, said)
		}
	}
}

func TestProposeDeletesNothing(t *testing.T) {
	base, change := edit("|a( x)<|b>|c")
	patch, skipped := Propose(base, change, base)
	if got := delta.Compose(base, patch); !got.Equal(doc("|a[|a x]|b|c")) || !reflect.DeepEqual(skipped, []Skipped{{Text: "\nb"}}) {
		t.Errorf("got %v and %v", got, skipped)
	}
}

// A typist makes random prose and edits. With a vocabulary, words and paragraphs repeat; without, no word does.
type typist struct {
	*rand.Rand
	vocabulary, serial int
}

func (w *typist) words(n int) (s string) {
	for range n {
		w.serial++
		number := w.serial
		if w.vocabulary > 0 {
			number = w.IntN(w.vocabulary)
		}
		s += fmt.Sprintf("%sw%d.", []string{" ", " ", " ", " ", " ", " ", " ", "\n"}[w.IntN(8)], number)
	}
	return s
}

// change types, deletes and formats whole words.
func (w *typist) change(base delta.Delta, format delta.Attributes) delta.Delta {
	var patch delta.Builder
	run, kind := 0, 0
	for _, word := range strings.SplitAfter(base.Text(), ".") {
		if run--; run <= 0 {
			run, kind = 1+w.IntN(1+w.IntN(12)), w.IntN(16)
		}
		switch kind {
		case 0:
			patch.Delete(len(word))
		case 1:
			patch.Retain(len(word), format)
		case 2:
			patch.Insert(w.words(run), nil).Retain(len(word), nil)
			run = 0
		default:
			patch.Retain(len(word), nil)
		}
	}
	return patch.Delta()
}

// tally counts the words of a text that have a format, or all of them.
func tally(d delta.Delta, has func(delta.Attributes) bool) map[string]int {
	counts := map[string]int{}
	for _, op := range d {
		for _, word := range strings.Fields(op.Insert) {
			if has == nil || has(op.Attributes) {
				counts[word]++
			}
		}
	}
	return counts
}

// randomMerge returns a text, a laptop's change to it, what a co-editor has made of it, and their exact merge.
func randomMerge(seed, vocabulary int) (base, mine, current, exact delta.Delta) {
	w := &typist{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), vocabulary: vocabulary}
	base = delta.Delta{{Insert: w.words(60)}}
	mine, theirs := w.change(base, bold), w.change(base, delta.Attributes{{Type: "italic", Value: "true"}})
	current = delta.Compose(base, theirs)
	return base, mine, current, delta.Compose(current, delta.Transform(theirs, mine, true))
}

// The exact merge is the transformed patch. The fallback must lose none of its words, and must own up to each word that it
// keeps or leaves plain against that.
func TestReplayLosesNoWordAndListsWhatItSkips(t *testing.T) { judgeByTheExactMerge(t, Replay) }

// The service's merge has only the laptop's text, and not its change.
func TestMergeLosesNoWordAndListsWhatItSkips(t *testing.T) {
	t.Parallel()
	judgeByTheExactMerge(t, func(base, change, current delta.Delta) (delta.Delta, []Skipped) {
		return merge(base, delta.Compose(base, change), current)
	})
}

func judgeByTheExactMerge(t *testing.T, replay func(base, change, current delta.Delta) (delta.Delta, []Skipped)) {
	unmarked := func(a delta.Attributes) bool { return a.Get(MarkType, "") == "" }
	plain := func(a delta.Attributes) bool { return unmarked(a) && a.Get("bold", "") == "" }
	for _, vocabulary := range []int{0, 1000} {
		exactly := 0
		for seed := range *cases {
			base, mine, current, exact := randomMerge(seed, vocabulary)
			patch, skipped := replay(base, mine, current)
			got := delta.Compose(current, patch)
			fail := func(what, word string) {
				t.Fatalf("seed %d: %s %s\nbase    %v\nmine    %v\ncurrent %v\nresult  %v\nskipped %+v", seed, what, word, base, mine, current, got, skipped)
			}
			listed := func(word string, format bool) bool {
				return slices.ContainsFunc(skipped, func(s Skipped) bool { return strings.Contains(s.Text, word) && !s.Present && (format || !s.Format) })
			}
			has, wants := tally(got, nil), tally(exact, nil)
			for word, n := range wants {
				if has[word] < n {
					fail("lost", word)
				}
			}
			for word, n := range tally(got, unmarked) {
				if n > wants[word] && !listed(word, false) && vocabulary == 0 {
					fail("silently kept", word)
				}
			}
			wantsPlain := tally(exact, plain)
			for word, n := range tally(got, plain) {
				if n > wantsPlain[word] && !listed(word, true) && vocabulary == 0 {
					fail("silently left plain", word)
				}
			}
			if got.Equal(exact) {
				exactly++
			}
			if again, _ := replay(base, mine, base); !delta.Compose(base, again).Equal(delta.Compose(base, mine)) {
				fail("with no other changes the result is not the laptop's text", "")
			}
		}
		t.Logf("with a vocabulary of %d, %d of %d merges are exact", vocabulary, exactly, *cases)
	}
}

// With so few words, a co-editor now and then types just what was there. No method can tell that from having done nothing.
// The limits are in how many of the first 100,000 of these merges release 1.0 lost a word.
func TestReplayLosesNoMoreWordsThanRelease1(t *testing.T) {
	n := min(*cases, 100_000)
	if testing.Short() {
		n /= 10
	}
	for vocabulary, limit := range map[int]int{2: 6, 3: 6, 10: 2, 50: 2} {
		var seeds []int
		for seed := range n {
			base, mine, current, exact := randomMerge(seed, vocabulary)
			patch, skipped := Replay(base, mine, current)
			has := tally(delta.Compose(current, patch), nil)
			for word, n := range tally(exact, nil) {
				if has[word] >= n {
					continue
				}
				if !strings.Contains(Describe(patch, skipped), "others had typed again") {
					t.Errorf("with a vocabulary of %d, seed %d loses %s without a word of warning", vocabulary, seed, word)
				}
				seeds = append(seeds, seed)
				break
			}
		}
		t.Logf("with a vocabulary of %d, these seeds lose a word: %v", vocabulary, seeds)
		if len(seeds) > limit {
			t.Errorf("that is more than %d", limit)
		}
	}
}

// In these of the random merges, the laptop's text has a paragraph that only reads like one of the base.
func TestMergeTakesNoTwinOrSpliceForAnUnchangedParagraph(t *testing.T) {
	for vocabulary, seeds := range map[int][]int{2: {31807, 91723, 92613}, 3: {26996, 32837, 55959}, 10: {16484, 26996, 44866}} {
		for _, seed := range seeds {
			base, mine, current, exact := randomMerge(seed, vocabulary)
			patch, _ := merge(base, delta.Compose(base, mine), current)
			has := tally(delta.Compose(current, patch), nil)
			for word, n := range tally(exact, nil) {
				if has[word] < n {
					t.Errorf("with a vocabulary of %d, seed %d loses %s", vocabulary, seed, word)
				}
			}
		}
	}
}

func TestMergeListsNoDeletionOfAParagraphThatTheLaptopHas(t *testing.T) {
	_, skipped := merge(doc("|a|*|b|*|c"), doc("|a|*|B|more|*|c"), doc("|a|*|b!|*|c"))
	if want := []Skipped{{Text: "\nb"}}; !reflect.DeepEqual(skipped, want) {
		t.Errorf("it lists %v", skipped)
	}
}

func TestMergeMakesAChangeBetweenEmptyLinesExactly(t *testing.T) {
	current := doc("|a||b||C||d")
	patch, skipped := merge(doc("|a||b||c||d"), doc("|a||B||c||d"), current)
	if got := delta.Compose(current, patch); !got.Equal(doc("|a||B||C||d")) || len(skipped) > 0 {
		t.Errorf("got %v and %v", got, skipped)
	}
}

func TestMergeWarnsOfTypingThatItCannotSee(t *testing.T) {
	base := doc("|a|Yes.|b") // the laptop has typed "Yes." again, which leaves the same text
	for current, inDoubt := range map[string]bool{"|a|b": true, "|a|Yes.|b|c": false} {
		patch, skipped := merge(base, base, doc(current))
		if said := Retrace(base, base, doc(current), nil).DescribeMerge(patch, skipped); strings.Contains(said, "typed again just as") != inDoubt {
			t.Errorf("into %s it says %q", current, said)
		}
	}
}

// Another history has the same three inputs, and deserves the result that this one gets: the co-editor has done nothing.
func TestReplayTellsACoEditorsWordsFromEqualOnes(t *testing.T) {
	knownbug.Open(t, "BR5", "the word that the co-editor has typed again is not in")
	base, mine := edit("|a<|Yes.>|b")
	_, theirs := edit("|a(|Yes.)<|Yes.>|b")
	current := delta.Compose(base, theirs)
	patch, _ := Replay(base, mine, current)
	if got := delta.Compose(current, patch); tally(got, nil)["Yes."] == 0 {
		t.Errorf("the word that the co-editor has typed again is not in %v", got)
	}
}

// In these of the random merges, the laptop has typed words again in a paragraph that the co-editor has changed.
func TestMergeKeepsWordsThatItKnowsWereTypedAgain(t *testing.T) {
	for _, seed := range []int{20011, 58468} {
		base, mine, current, exact := randomMerge(seed, 2)
		patch, _ := merge(base, delta.Compose(base, mine), current, originsOf(base, mine)...)
		has := tally(delta.Compose(current, patch), nil)
		for word, n := range tally(exact, nil) {
			if has[word] < n {
				t.Errorf("seed %d loses %s", seed, word)
			}
		}
	}
}
