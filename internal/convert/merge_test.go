package convert

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/book"
)

func TestMerging(t *testing.T) {
	const conflict = ""
	for _, c := range []struct{ base, mine, current, want string }{
		{"The old man slept.", "The old man woke.", "The young man slept.", "The young man woke."},
		{"The old man slept.", "The old man woke.", "The old man woke.", "The old man woke."},
		{"The old man slept.", "The old man woke.", "The old man **woke**.", "The old man **woke**."},
		{"The old man slept.", "The **old man** slept.", "The *old* man snored.", "The ***old* man** snored."},
		{"The old man slept.", "The old man woke.", "The old man snored.", conflict},
		{"The old man slept.", "The old man **woke**.", "The old man woke.", conflict},
		{"The old man slept.", "The man slept.", "The *old* man slept.", conflict},
		{"The old man slept.", "The [old](/a) man slept.", "The [old](/b) man slept.", conflict},
		{"A cat sat.", "A cats sat.", "A bat sat.", conflict},
		{"One.\n\nTwo three.\n\nFour.", "One.\n\nFour.", "One.\n\nTwo and three.\n\nFour.", conflict},
		{"One.\n\nTwo three.\n\nFour.", "One.\n\nTwo and three.\n\nFour.", "One.\n\nFour.", conflict},
		{"One.\n\nTwo.", "# One.\n\nTwo.", "One.\n\nTwo.\n\nThree.", "# One.\n\nTwo.\n\nThree."},
	} {
		current := parse(t, Markdown, c.current)
		patch, err := Merge(parse(t, Markdown, c.base), parse(t, Markdown, c.mine), current)
		if _, refused := errors.AsType[*Conflict](err); refused != (c.want == conflict) {
			t.Errorf("%+v: %v", c, err)
		} else if got := delta.Compose(current, patch); !refused && !got.Equal(parse(t, Markdown, c.want)) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAFormatThatBothHaveMadeIsNotMadeAgain(t *testing.T) {
	base, mine := parse(t, Markdown, "The old man slept."), parse(t, Markdown, "The *old* man slept.")
	if patch := must(Merge(base, mine, parse(t, Markdown, "The *old* man woke."))); len(patch) > 0 {
		t.Errorf("got %v", patch)
	}
}

// Each side's new words are unique, among old words that repeat a lot.
func TestAMergeKeepsBothSidesWordsOnceEvenIfRepeated(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	plain := func(words []string) delta.Delta { return delta.Delta{{Insert: strings.Join(words, " ")}} }
	edit := func(words []string, prefix string) (edited, added []string) {
		edited = slices.Clone(words)
		for i := range 1 + r.IntN(3) {
			at := r.IntN(len(edited))
			if word := fmt.Sprint(prefix, i); r.IntN(3) > 0 {
				edited, added = slices.Insert(edited, at, word), append(added, word)
			} else if slices.Contains(words, edited[at]) {
				edited = slices.Delete(edited, at, at+1)
			}
		}
		return edited, added
	}
	merged := 0
	for range 10 * documents() {
		var base []string
		for range 60 {
			base = append(base, strings.Fields("ha ho the a cat sat on mat and. it\n")[r.IntN(10)])
		}
		mine, myWords := edit(base, "mmm")
		theirs, theirWords := edit(base, "ttt")
		current := plain(theirs)
		for range 2 {
			patch, err := Merge(plain(base), plain(mine), current)
			if err != nil {
				break
			}
			merged++
			current = delta.Compose(current, patch)
			for _, word := range slices.Concat(myWords, theirWords) {
				if n := strings.Count(current.Text(), word); n != 1 {
					t.Fatalf("%q is there %d times\nbase   %q\nmine   %q\ntheirs %q\nresult %v", word, n, base, mine, theirs, current)
				}
			}
		}
	}
	if merged < 10*documents() {
		t.Errorf("only %d of %d merges succeeded", merged, 20*documents())
	}
}

func TestAFileCarriesItsVersion(t *testing.T) {
	d := parse(t, Markdown, chapter)
	for _, f := range []*Format{Markdown, HTML, Delta, ProseMirror} {
		file := f.Render(&document.Document{Text: d, Version: d.Digest()})
		for _, file := range []string{string(file), strings.ReplaceAll(string(file), "\n", "\r\n")} {
			if got := must(f.Parse([]byte(file))); got.Version != d.Digest() || treeOf(got.Text) != treeOf(d) {
				t.Errorf("%s: got version %q of\n%v", f.Name, got.Version, got.Text)
			}
		}
		if f.Version(file[:len(file)/2]) != "" {
			t.Errorf("%s: half a file has a version", f.Name)
		}
	}
}

var refusals = flag.Bool("refusals", false, "measure how often merging a book is refused, by words and by paragraphs")

func TestHowOftenAMergeIsRefused(t *testing.T) {
	if !*refusals {
		t.Skip("it is a measurement; use -refusals")
	}
	const trials = 50
	r := rand.New(rand.NewPCG(6, 6))
	words := strings.SplitAfter(book.Prose(1, 600_000), " ")
	base := delta.Delta{{Insert: strings.Join(words, "")}}
	// revise replaces some words, and returns the result with the numbers of the paragraphs that have changed.
	revise := func(changes int, with string) (delta.Delta, []int) {
		revised := slices.Clone(words)
		var paragraphs []int
		for range changes {
			if at := r.IntN(len(words)); !strings.Contains(words[at], "\n") {
				revised[at] = with
				paragraphs = append(paragraphs, strings.Count(strings.Join(words[:at], ""), "\n"))
			}
		}
		return delta.Delta{{Insert: strings.Join(revised, "")}}, paragraphs
	}
	for _, changes := range []int{10, 30, 100, 300} {
		byWords, byParagraphs := 0, 0
		for range trials {
			mine, myParagraphs := revise(changes, "qqq ")
			theirs, theirParagraphs := revise(changes, "zzz ")
			if _, err := Merge(base, mine, theirs); err != nil {
				byWords++
			}
			if slices.ContainsFunc(myParagraphs, func(p int) bool { return slices.Contains(theirParagraphs, p) }) {
				byParagraphs++
			}
		}
		t.Logf("%d changes on each side: of %d merges, %d refused by words and %d by paragraphs", changes, trials, byWords, byParagraphs)
	}
}
