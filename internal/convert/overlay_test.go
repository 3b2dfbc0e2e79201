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

func TestAnOverlayHasTheFilesWordingWhereBothHaveChangedIt(t *testing.T) {
	const head = "|a|b|\n|-|-|\n"
	read := func(s string) delta.Delta { return parse(t, Markdown, strings.ReplaceAll(s, " / ", "\n\n")) }
	for _, c := range []struct{ base, mine, current, want string }{
		{"The old man slept.", "The old man woke.", "The young man snored.", "The young man woke."},
		{"The old man slept.", "The old man woke.", "The old man **woke**.", "The old man **woke**."},
		{"The old man slept.", "The man slept.", "The *old* man slept.", "The man slept."},
		{"The old man slept.", "The [old](/a) man slept.", "The [old](/b) man slept.", "The [old](/a) man slept."},
		{"A cat sat.", "A cats sat.", "A bat sat.", "A cats sat."},
		{"One. / Two three. / Four.", "One. / Four.", "One. / Two and three. / Four.", "One. / Four."},
		{"One. / Two three. / Four. / Five.", "One. / Two and three. / Four. / Five.", "One. / Five.", "One. / Two and three. / Five."},
		{"One. / Two.", "One. / Mine. / Two.", "One. / Theirs. / Two.", "One. / Theirs. / Mine. / Two."},
		{"The cat sat. / Two. / Three.", "The dog sat. / Two. / Three.", "Two. / Three. / The cat sat.", "Two. / Three. / The dog sat."},
		{"A cat. / Two of them. / Three of them.", "A dog. / Two of them. / Three of them.", "Two of them. / Three of them. / A cat.", "Two of them. / Three of them. / A dog."},
		{"One. / Two. / Three.", "Two. / Three.", "Two. / Three. / One.", "Two. / Three."},
		{"One. / Two. / Three. / Four.", "Two. / Three. / One. / Four.", "Two. / Three. / Four. / One.", "Two. / Three. / One. / Four."},
		{head + "|c|d|\n|e|f|", head + "|c|x|\n|e|f|", head + "|e|f|", head + "|c|x|\n|e|f|"},
		{head + "|c|d|\n|e|f|\n|g|h|", head + "|c|x|\n|e|f|\n|g|h|", head + "|e|f|\n|g|h|\n|c|d|", head + "|e|f|\n|g|h|\n|c|x|"},
	} {
		base := read(c.base)
		edited := func(s string) delta.Delta {
			return delta.Compose(base, must(Markdown.Patch(base, nil, &document.Document{Text: read(s)})))
		}
		current := edited(c.current)
		if got := delta.Compose(current, Overlay(base, edited(c.mine), current, new(document.Document))); treeOf(got) != treeOf(read(c.want)) {
			t.Errorf("%+v: got %q", c, got.Text())
		}
	}
}

// Every word is unique. Both sides reword, delete, add and move paragraphs.
func TestAnOverlayListsEachChangeOfTheirsThatItTakesBack(t *testing.T) {
	read := func(s string) delta.Delta {
		return parse(t, Markdown, "It stays as it was.\n\n"+s+"\n\nSo does the last.")
	}
	base, mine := read("The mayor recieved a bribe."), read("The mayor received a bribe.")
	for current, want := range map[string]string{
		"":                              "deleted the text at",
		"Nothing was ever proved.":      "the text at",
		"The mayor refused a bribe.":    "changed the text at",
		"The mayor recieved a warning.": "",
		"The mayor received a bribe.":   "",
	} {
		var file document.Document
		Overlay(base, mine, read(current), &file)
		conflicts := slices.DeleteFunc(file.Lost.Lines(), func(line string) bool { return !strings.HasPrefix(line, "in conflict") })
		if said := strings.Join(conflicts, "\n"); (said == "") != (want == "") || want != "" && !(strings.Contains(said, want) && strings.Contains(said, "recieved")) {
			t.Errorf("over %q it lists %q", current, file.Lost.Lines())
		}
	}
}

func TestAnOverlayHasEachOfMyWordsOnceAndTheirsWhereIChangedNothing(t *testing.T) {
	for seed := range uint64(10 * documents()) {
		r, made := rand.New(rand.NewPCG(seed, 9)), 0
		word := func(side string) string { made++; return fmt.Sprint(side, made, side) }
		var base [][]string
		for range 8 {
			base = append(base, []string{word("b"), word("b"), word("b"), word("b")})
		}
		edit := func(side string) (text [][]string, touched map[string]bool) {
			text, touched = slices.Clone(base), map[string]bool{}
			deletes := r.IntN(2) == 0 // or adds; both in one place would be a rewording
			for range 1 + r.IntN(3) {
				i := r.IntN(len(text))
				p := slices.Clone(text[i])
				if touched[p[0]] {
					continue
				}
				touched[p[0]] = true
				switch kind := r.IntN(5); {
				case kind == 0 && deletes:
					text = slices.Delete(text, i, i+1)
				case kind == 0:
					text = slices.Insert(text, i, []string{word(side), word(side), word(side), word(side)})
				case kind == 1:
					text = slices.Insert(slices.Delete(text, i, i+1), r.IntN(len(text)), p)
				default:
					p[1+r.IntN(3)], text[i] = word(side), p
				}
			}
			return text, touched
		}
		write := func(text [][]string) delta.Delta {
			var out delta.Builder
			for _, p := range text {
				out.Insert("\n"+strings.Join(p, " "), nil)
			}
			return out.Delta()
		}
		mine, touched := edit("m")
		theirs, _ := edit("t")
		var file document.Document
		got := delta.Compose(write(theirs), Overlay(write(base), write(mine), write(theirs), &file)).Text()
		times := map[string]int{}
		for _, w := range strings.Fields(got) {
			times[w]++
		}
		for side, text := range map[byte][][]string{'m': mine, 't': theirs} {
			for _, p := range text {
				for _, w := range p {
					needed := w[0] == side && (side == 'm' || !touched[p[0]])
					if (times[w] > 1 || needed && times[w] == 0) && (len(file.Lost) == 0 || w[0] == 'm') {
						t.Fatalf("seed %d: %s is there %d times\nmine%s\ntheirs%s\nresult%s", seed, w, times[w], write(mine).Text(), write(theirs).Text(), got)
					}
				}
			}
		}
	}
}
