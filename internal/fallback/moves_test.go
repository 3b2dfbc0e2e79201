package fallback

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A draft is one writer's copy of a text, in the real engine.
type draft struct {
	*text.Doc
	t     *testing.T
	by    text.Author
	start []text.IDSpan
	edits []text.Edit
}

func newDraft(t *testing.T, words string) *draft {
	d := &draft{Doc: text.New(), t: t, by: text.Author{Replica: 1}}
	d.did(d.Insert(d.by, 0, words))
	return d.copyFor(1, d.edits)
}

func (d *draft) did(edits []text.Edit, err error) {
	if d.edits = append(d.edits, edits...); err != nil {
		d.t.Fatal(err)
	}
}

// copyFor returns the logged text, once the log has some more edits.
func (d *draft) copyFor(replica uint64, logged ...[]text.Edit) *draft {
	next := &draft{Doc: d.Logged(), t: d.t, by: text.Author{Replica: replica}}
	for _, e := range slices.Concat(logged...) {
		next.did(nil, next.Apply(e))
	}
	next.start = next.IDs(0, next.Len())
	return next
}

func (d *draft) move(words, before string) {
	d.did(d.Move(d.by, strings.Index(d.Text(), words), len(words), strings.Index(d.Text(), before)))
}

// revise moves some paragraphs or words, and then makes other changes.
func (d *draft) revise(w *typist, moves int, format delta.Attributes) *draft {
	for range moves {
		edges, separators := []int{d.Len()}, []string{"\n", "\n "}[w.IntN(2)]
		for at, r := range d.Text() {
			if strings.ContainsRune(separators, r) {
				edges = append(edges, at)
			}
		}
		slices.Sort(edges)
		i := w.IntN(len(edges))
		end := edges[min(i+1+w.IntN(3*len(separators)), len(edges)-1)]
		d.did(d.Move(d.by, edges[i], end-edges[i], edges[w.IntN(len(edges))]))
	}
	d.did(d.Edit(d.by, w.change(d.Delta(), format)))
	return d
}

// A method brings a laptop's draft into the current one.
type method func(base, mine *draft, current delta.Delta) (Rearranged, delta.Delta)

func lateMerge(isPinned bool) method {
	return func(base, mine *draft, current delta.Delta) (Rearranged, delta.Delta) {
		var origins []text.Origin
		if isPinned {
			isEarlier := func(s text.Stamp) bool { return s.Replica == 1 }
			origins = base.copyFor(0, mine.edits).Origins(text.Point{IsEarlier: isEarlier, IsLater: func(s text.Stamp) bool { return !isEarlier(s) }})
		}
		r := Retrace(base.Delta(), mine.Delta(), current, origins)
		patch, _ := r.Merge()
		return r, patch
	}
}

var methods = map[string]method{
	"a late merge":               lateMerge(true),
	"a late merge without a pin": lateMerge(false),
	"a laptop's fallback": func(base, mine *draft, current delta.Delta) (Rearranged, delta.Delta) {
		stay, moved := view.Compare(mine.start, mine.IDs(0, mine.Len()))
		r, change := Rearrange(base.Delta(), mine.Delta(), current, append(stay, moved...))
		patch, _ := Complete(r.Base, change, r.Current)
		return r, patch
	},
}

func (d *draft) bringIn(how method, base, mine *draft) (typed string) {
	r, patch := how(base, mine, d.Delta())
	if d.did(r.Apply(d.Doc, d.by, patch)); d.Text() != delta.Compose(r.Current, patch).Text() {
		d.t.Fatalf("the shifts %v do not lead to %v", r.Shifts, r.Current)
	}
	return patch.Text()
}

func TestAMoveIsMadeAsAMove(t *testing.T) {
	t.Parallel()
	const start = "\nOne apple.\nTwo pears.\nThree plums. Not ripe.\nFour figs.\nFive limes.\nEnd."
	insert := func(d *draft, words, before string) { d.did(d.Insert(d.by, strings.Index(d.Text(), before), words)) }
	moveTwo := func(d *draft) { d.move("\nTwo pears.", "\nEnd") }
	for _, c := range []struct {
		name         string
		mine, others func(*draft)
		want         string
	}{
		{"a paragraph", moveTwo, func(*draft) {}, "|One apple.|Three plums. Not yet ripe.|Four figs.|Five limes.|Two big pears.|End."},
		{"one that others have changed", moveTwo, func(d *draft) { insert(d, "Just ", "Two") },
			"|One apple.|Three plums. Not yet ripe.|Four figs.|Five limes.|Just Two big pears.|End."},
		{"one that the text has made already", moveTwo, func(d *draft) { moveTwo(d); insert(d, "red ", "apple") },
			"|One red apple.|Three plums. Not yet ripe.|Four figs.|Five limes.|Two big pears.|End."},
		{"a sentence, which is then added to", func(d *draft) { d.move(" Not ripe.", "\nEnd"); insert(d, "..", "\nEnd") }, func(*draft) {},
			"|One apple.|Two big pears.|Three plums.|Four figs.|Five limes. Not yet ripe...|End."},
	} {
		for name, how := range methods {
			base := newDraft(t, start)
			mine, current, offline := base.copyFor(2), base.copyFor(3), base.copyFor(4)
			c.mine(mine)
			c.others(current)
			insert(offline, "big ", "pears")
			insert(offline, "yet ", "ripe")
			typed := strings.Trim(current.bringIn(how, base, mine), ". ")
			if got := base.copyFor(0, current.edits, offline.edits).Delta(); !got.Equal(doc(c.want)) || typed != "" {
				t.Errorf("%s, by %s: it types %q, and reads %v", c.name, name, typed, got)
			}
		}
	}
}

// Moving the short paragraph would read the same. But a move protects its text, and so would undo a co-editor's deletion of that.
func TestALateMergeMovesWhatTheLostLogMoved(t *testing.T) {
	base := newDraft(t, "\nStart.\nA much longer paragraph.\nShort.\nEnd.")
	mine, current, offline := base.copyFor(2), base.copyFor(3), base.copyFor(4)
	mine.move("\nA much longer paragraph.", "\nEnd")
	offline.did(offline.Hide(offline.by, strings.Index(base.Text(), "\nShort."), len("\nShort."), text.Claim{}))
	current.bringIn(lateMerge(true), base, mine)
	if got := base.copyFor(0, current.edits, offline.edits).Text(); got != "\nStart.\nA much longer paragraph.\nEnd." {
		t.Errorf("it reads %q", got)
	}
}

// The laptop moves and edits. So does a co-editor, before its text is brought in, or else offline. No word repeats.
func TestMovesLoseNoWord(t *testing.T) {
	t.Parallel()
	words := regexp.MustCompile(`w\d+`)
	for name, how := range methods {
		exactly, sameWords, n := 0, 0, *cases/10
		for seed := range n {
			w := &typist{Rand: rand.New(rand.NewPCG(uint64(seed), 3))}
			base := newDraft(t, w.words(60))
			mine, italic := base.copyFor(2).revise(w, 1+seed%3, bold), delta.Attributes{{Type: "italic", Value: "true"}}
			alone, offline, others := base.copyFor(2), base.copyFor(3).revise(w, 0, italic), base.copyFor(4).revise(w, seed%2, italic)
			judge := func(got, exact *draft) {
				has := words.FindAllString(got.Text(), -1)
				for _, word := range words.FindAllString(exact.Text(), -1) {
					if !slices.Contains(has, word) {
						t.Fatalf("%s, seed %d: lost %s\nbase   %q\nmine   %q\nexact  %q\nresult %q", name, seed, word, base.Text(), mine.Text(), exact.Text(), got.Text())
					}
				}
			}
			if alone.bringIn(how, base, mine); !alone.Delta().Equal(mine.Delta()) {
				t.Fatalf("%s, seed %d: with no other changes the result is %v, not %v", name, seed, alone.Delta(), mine.Delta())
			}
			got, exact := base.copyFor(0, alone.edits, offline.edits), base.copyFor(0, mine.edits, offline.edits)
			if judge(got, exact); got.Text() == exact.Text() {
				exactly++
			}
			if maps.Equal(tally(got.Delta(), nil), tally(exact.Delta(), nil)) {
				sameWords++
			}
			exact = base.copyFor(0, mine.edits, others.edits)
			others.bringIn(how, base, mine)
			judge(others, exact)
		}
		t.Logf("%s: of %d that an offline change follows, %d have the exact words, and %d the exact text", name, n, sameWords, exactly)
	}
}

func TestAnOfflineChangeAfterMergedMovesGivesTheExactText(t *testing.T) {
	knownbug.Open(t, "KN136", "is not the exact")
	for seed := range 1000 {
		for name, how := range methods {
			w := &typist{Rand: rand.New(rand.NewPCG(uint64(seed), 3))}
			base := newDraft(t, w.words(60))
			mine, merged, offline := base.copyFor(2).revise(w, 1+seed%3, bold), base.copyFor(2), base.copyFor(3).revise(w, 0, bold)
			merged.bringIn(how, base, mine)
			if got, exact := base.copyFor(0, merged.edits, offline.edits), base.copyFor(0, mine.edits, offline.edits); got.Text() != exact.Text() {
				t.Fatalf("%s, seed %d: %q is not the exact %q", name, seed, got.Text(), exact.Text())
			}
		}
	}
}
