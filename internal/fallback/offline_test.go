package fallback

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// originsOf returns those of a change's result.
func originsOf(base, change delta.Delta) (origins []text.Origin) {
	left, next := base.Len(), text.Old
	for _, op := range append(slices.Clone(change), delta.Op{Retain: math.MaxInt32}) {
		if op.Retain == 0 {
			origins = append(origins, slices.Repeat([]text.Origin{text.Typed}, op.Len()-op.Delete)...)
			left, next = left-op.Delete, text.Old
		}
		for range min(op.Retain, left) {
			origins = append(origins, next)
			left, next = left-1, text.OldNeighbour
		}
	}
	return origins
}

// followedBy returns what a text reads after a merge's patch and a change that was made without it.
func followedBy(current, patch, offline delta.Delta) delta.Delta {
	return delta.Compose(delta.Compose(current, patch), delta.Transform(patch, offline, true))
}

func TestMergeLeavesAnOfflineChangeInPlace(t *testing.T) {
	for _, c := range []struct{ name, mine, offline, want string }{
		{"typing and a deletion", "|The (old )man was guilty of secret theft.", "|The man was (not )guilty of <secret >theft.", "|The old man was not guilty of theft."},
		{"beside a deleted word", "|of the <secret >theft", "|of <the >secret theft", "|of theft"},
		{"a word that was typed again", "|a (fox )<fox >ran( off)", "|a <fox >ran", "|a fox ran off"},
		{"a paragraph that reads as before", "|a|(Yes.)<Yes.>|b", "|a|<Yes.>|b", "|a|Yes.|b"},
		{"the first of two twins is deleted", "|(Oh )<no, >no, (x)not now", "|<no, >no, not now", "|Oh no, xnot now"},
		{"the second of two twins is deleted", "|(Oh )no, <no, >(x)not now", "|no, <no, >not now", "|Oh no, xnot now"},
		{"a split paragraph", "|één(|) twee", "|één tw(w)ee", "|één| twwee"},
		{"joined paragraphs", "|one<|> two", "|one| t(w)wo", "|one twwo"},
	} {
		base, mine := edit(c.mine)
		_, offline := edit(c.offline)
		patch, _ := merge(base, delta.Compose(base, mine), base, originsOf(base, mine)...)
		if got := followedBy(base, patch, offline); !got.Equal(doc(c.want)) {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}

func TestWithoutOriginsAMergeChangesOnlyTheWordsThatDiffer(t *testing.T) {
	for _, change := range []string{
		"|The quick fox ran off( today).|b",
		"|a|The (slow)<quick> fox ran off to bed.",
		"|She said (no, )<no, no, >not now.",                   // either could be left, so neither is
		"|a|(Then he shut the door)<Rain fell on the roof>.|b", // a word by itself is chance
		"|一二三(百)<四>五六七",
	} {
		base, want := edit(change)
		patch := merged(base, delta.Compose(base, want), base)
		if trim := func(d delta.Delta) string { return strings.Trim(d.Text(), " ,") }; trim(patch) != trim(want) {
			t.Errorf("%s is made by %v", change, patch)
		}
	}
}

func TestAConflictLeavesTheNextParagraphsWordsInPlace(t *testing.T) {
	base, mine := edit("|one( a)|two( b)")
	current := doc("|ONE|two")
	patch, _ := merge(base, delta.Compose(base, mine), current, originsOf(base, mine)...)
	if got := delta.Compose(current, patch); !got.Equal(doc("|ONE[|one a]|two b")) || slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 }) {
		t.Errorf("got %v by %v", got, patch)
	}
}

// A co-editor has changed the base offline, and sends that after the merge. No word of the exact merge may be missing, however few
// words there are to choose from. If none repeats, the result must have just its words.
func TestMergeLosesNoWordToAnOfflineChange(t *testing.T) {
	t.Parallel()
	for _, vocabulary := range []int{0, 2, 3, 10} {
		exactly, retyping := 0, 0
		for seed := range *cases {
			w := &typist{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), vocabulary: vocabulary}
			base := delta.Delta{{Insert: w.words(60)}}
			mine, offline := w.change(base, bold), w.change(base, delta.Attributes{{Type: "italic", Value: "true"}})
			patch, _ := merge(base, delta.Compose(base, mine), base, originsOf(base, mine)...)
			got, exact := followedBy(base, patch, offline), followedBy(base, mine, offline)
			fail := func(what string) {
				t.Fatalf("seed %d of %d: %s\nbase    %v\nmine    %v\noffline %v\npatch   %v\nresult  %v", seed, vocabulary, what, base, mine, offline, patch, got)
			}
			if !delta.Compose(base, patch).Equal(delta.Compose(base, mine)) {
				fail("the merge's result is not the laptop's text")
			}
			has, wants := tally(got, nil), tally(exact, nil)
			for word, n := range wants {
				if has[word] < n {
					fail("lost " + word)
				}
			}
			if vocabulary == 0 && !maps.Equal(has, wants) {
				fail("undid a deletion")
			}
			if got.Text() == exact.Text() {
				exactly++
			}
			if len(patch.Text()) > len(mine.Text()) {
				retyping++
			}
		}
		t.Logf("with a vocabulary of %d, %d of %d have the exact text, and %d type more than the laptop did", vocabulary, exactly, *cases, retyping)
	}
}

func TestMergeWithOriginsLosesNoWordAndListsWhatItSkips(t *testing.T) {
	t.Parallel()
	judgeByTheExactMerge(t, func(base, change, current delta.Delta) (delta.Delta, []Skipped) {
		return merge(base, delta.Compose(base, change), current, originsOf(base, change)...)
	})
}
