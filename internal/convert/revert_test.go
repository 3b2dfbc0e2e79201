package convert

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

// A wordsmith writes paragraphs in which no word is used twice.
type wordsmith struct {
	*rand.Rand
	made int
}

func (w *wordsmith) words(n int) (all []string) {
	for range n {
		w.made++
		all = append(all, fmt.Sprintf("%c%c%dq", 'a'+w.IntN(26), 'a'+w.IntN(26), w.made))
	}
	return all
}

// change replaces, deletes and adds words, and adds, deletes and moves paragraphs.
func (w *wordsmith) change(book [][]string, n int) [][]string {
	book = slices.Clone(book)
	for range n {
		i := w.IntN(len(book))
		p, j := slices.Clone(book[i]), w.IntN(len(book[i]))
		switch kind := w.IntN(6); {
		case kind == 1:
			book[i] = slices.Replace(p, j, j+1, w.words(1)...)
		case kind == 2 && len(p) > 2:
			book[i] = slices.Delete(p, j, j+1)
		case kind == 3:
			book = slices.Insert(book, i, w.words(4))
		case kind == 4 && len(book) > 3:
			book = slices.Delete(book, i, i+1)
		case kind == 5:
			book = slices.Delete(book, i, i+1)
			book = slices.Insert(book, w.IntN(len(book)), p)
		default:
			book[i] = slices.Insert(p, j, w.words(1)...)
		}
	}
	return book
}

func TestARevertKeepsAllLaterTypingAndDeletions(t *testing.T) {
	t.Parallel()
	write := func(book [][]string) (text delta.Delta) {
		var all delta.Builder
		for _, p := range book {
			all.Insert("\n"+strings.Join(p, " "), nil)
		}
		return all.Delta()
	}
	count := func(text delta.Delta) map[string]int {
		words := map[string]int{}
		for word := range strings.FieldsSeq(text.Text()) {
			words[word]++
		}
		return words
	}
	added, gone := 0, 0
	for seed := range uint64(200) {
		w, first := &wordsmith{Rand: rand.New(rand.NewPCG(seed, 1))}, make([][]string, 20)
		for i := range first {
			first[i] = w.words(30)
		}
		second := w.change(first, 12)
		before, after, current := write(first), write(second), write(w.change(second, 1+w.IntN(20)))
		if patch, skipped, err := Revert(before, after, after, new(document.Document)); err != nil || len(skipped) > 0 || !delta.Compose(after, patch).Equal(before) {
			t.Fatalf("seed %d: with no later work it is not exact: %q, %v", seed, skipped, err)
		}
		patch, _, err := Revert(before, after, current, new(document.Document))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		b, a, c, now := count(before), count(after), count(current), count(delta.Compose(current, patch))
		for word := range c {
			if a[word] > 0 && b[word] == 0 {
				added, gone = added+1, gone+1-now[word]
			} else if now[word] == 0 {
				t.Errorf("seed %d loses %s", seed, word)
			}
		}
		for word, n := range now {
			if n > 1 || a[word] > 0 && c[word] == 0 || a[word]+b[word]+c[word] == 0 {
				t.Errorf("seed %d doubles, revives or makes up %s", seed, word)
			}
		}
	}
	if t.Logf("%d of %d added words are gone", gone, added); gone < added/2 {
		t.Error("that is too few")
	}
}

// An import deletes paragraphs, and a writer then starts new ones, also just where those were.
func TestARevertBringsBackParagraphsBesideNewOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		w := &wordsmith{Rand: rand.New(rand.NewPCG(seed, 2))}
		var before, after, current, want []string
		for i := range 6 {
			old := "\n" + strings.Join(w.words(8), " ")
			if before, want = append(before, old), append(want, old); i == 0 || w.IntN(2) == 0 {
				after, current = append(after, old), append(current, old)
			}
			if typed := "\n" + strings.Join(w.words(5), " "); w.IntN(2) == 0 {
				current, want = append(current, typed), append(want, typed)
			}
		}
		text := func(lines []string) delta.Delta { return delta.Delta{{Insert: strings.Join(lines, "")}} }
		sorted := func(text delta.Delta) []string { return slices.Sorted(strings.SplitSeq(text.Text(), "\n")) }
		patch, skipped, err := Revert(text(before), text(after), text(current), new(document.Document))
		if got := delta.Compose(text(current), patch); err != nil || len(skipped) > 0 || !slices.Equal(sorted(got), sorted(text(want))) {
			t.Fatalf("seed %d: %q, not %q; it skips %q (%v)", seed, got.Text(), want, skipped, err)
		}
	}
}

func TestTheWrongFileIsTakenBackBesideANewParagraph(t *testing.T) {
	const book = "\nThe ferry came back.\nMarta kept the accounts.\nThe storm is still spoken of. Roofs were found in the next parish.\nThe gulls returned.\nSo ends the first part."
	const wrong, typed = "\nShopping\nMilk and eggs.\nBread, butter and jam.\nCall the plumber about the sink.", "\nBen typed this later."
	current := delta.Delta{{Insert: wrong + typed}}
	patch, skipped, err := Revert(delta.Delta{{Insert: book}}, delta.Delta{{Insert: wrong}}, current, new(document.Document))
	if got := delta.Compose(current, patch).Text(); err != nil || len(skipped) > 0 || strings.Replace(got, typed, "", 1) != book || got == book {
		t.Errorf("%q; it skips %q (%v)", got, skipped, err)
	}
}
